package disk_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestUncachedReadsAgreeAtAnyAlignment(t *testing.T) {
	pinned := testutil.Must(disk.Directory(t.TempDir()).Pin())
	defer pinned.Close()
	block := int(disk.BlockLength)
	content := make([]byte, 2*block+100)
	testutil.Must(rand.NewChaCha8([32]byte{}).Read(content))
	for _, directory := range []disk.FS{disk.Directory(t.TempDir()), pinned, memdisk.New(1)} {
		for _, size := range []int{0, 1, 2 * block, len(content)} {
			testutil.RequireNoError(t, disk.RemoveIfExists(directory, "file"))
			unsynced := testutil.Must(directory.Create("file", 0o600))
			testutil.Must(unsynced.WriteAt(content[:size], 0))
			file := testutil.Must(directory.OpenUncached("file"))
			for _, offset := range []int{0, 1, block - 1, block, 2*block + 99, 4*block + 1} {
				for _, length := range []int{1, block, block + 1, 3 * block} {
					buffer, expected := make([]byte, length), content[min(offset, size):min(offset+length, size)]
					count, err := file.ReadAt(buffer, int64(offset))
					if !bytes.Equal(buffer[:count], expected) || errors.Is(err, io.EOF) != (count < length) || err != nil && count == length {
						t.Fatalf("%T, size %d, offset %d, length %d: ReadAt returned %d bytes and %v, expected %d", directory, size, offset, length, count, err, len(expected))
					}
				}
			}
			testutil.RequireNoError(t, errors.Join(file.Close(), unsynced.Close()))
		}
	}
}
