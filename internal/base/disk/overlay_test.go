package disk_test

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math/rand/v2"
	"testing"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// applyRandomOperation returns what the operation that seed selects has observed.
func applyRandomOperation(directory disk.FS, seed uint64) string {
	random := rand.New(rand.NewPCG(seed, 0))
	if random.IntN(3) == 0 {
		directory = testutil.Must(directory.Sub(fmt.Sprint("directory", random.IntN(3))))
	}
	name, offset, buffer := fmt.Sprint("file", random.IntN(4)), random.Int64N(100), make([]byte, 1+random.IntN(60))
	describe := func(result any, err error) string {
		return fmt.Sprint(result, err == nil, errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrExist), errors.Is(err, io.EOF))
	}
	open := directory.Open
	switch random.IntN(12) {
	case 0:
		return describe(nil, directory.Remove(name))
	case 1:
		return describe(nil, directory.Rename(name, fmt.Sprint("file", random.IntN(4))))
	case 2:
		return describe(directory.List())
	case 3:
		return describe(directory.ReadFile(name))
	case 4, 5:
		open = func(name string) (disk.File, error) { return directory.Create(name, 0o600) }
	}
	file, err := open(name)
	if err != nil {
		return describe(nil, err)
	}
	defer file.Close()
	switch random.IntN(6) {
	case 0:
		return describe(nil, file.Truncate(offset))
	case 1:
		return describe(file.Size())
	case 2, 3:
		length, err := file.ReadAt(buffer, offset)
		return describe(buffer[:length], err)
	default:
		for i := range buffer {
			buffer[i] = byte(random.Uint32())
		}
		return describe(file.WriteAt(buffer, offset))
	}
}

func TestOverlayBehavesLikeACopyAndChangesNothing(t *testing.T) {
	const operationCount = 300
	for round := range uint64(100) {
		base, firstSeed := memdisk.New(round), 2*round*operationCount
		for seed := range round % 4 * operationCount / 3 {
			applyRandomOperation(base, firstSeed+seed)
		}
		copied, overlay, baseOperationCount := base.Clone(), disk.NewOverlay(base), base.OperationCount()
		for index := range uint64(operationCount) {
			seed := firstSeed + operationCount + index
			if actual, expected := applyRandomOperation(overlay, seed), applyRandomOperation(copied, seed); actual != expected {
				t.Fatalf("operation %d observes %s, expected %s", seed, actual, expected)
			}
		}
		if count := base.OperationCount() - baseOperationCount; count > 0 {
			t.Fatalf("the overlay has made %d changes to its base", count)
		}
	}
}
