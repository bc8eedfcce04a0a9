package keystore

import (
	"testing"

	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// The sizes also fall and repeat, as they do for a new WAL and at a start.
func TestSizeMarkSurvivesAPowerLossAtEveryWrite(t *testing.T) {
	sizes := []int64{2, 3, 4, 4, 1, 2, 3}
	for seed := range uint64(400) {
		simulated := memdisk.New(seed)
		file := SizeFile{Directory: simulated, Name: WALSizeFileName}
		stored, attempted := int64(5), int64(5)
		testutil.RequireNoError(t, file.Replace(SizeMark{Size: stored}))
		simulated.FailAt(int(seed%40), memdisk.PowerLoss)
		for _, attempted = range sizes {
			if file.Advance(SizeMark{Size: attempted}) != nil {
				break
			}
			stored = attempted
		}
		simulated.Crash()
		if mark, err := file.Read(); err != nil || mark.Size != stored && mark.Size != attempted {
			t.Fatalf("seed %d: Read returned size %d and %v, expected %d or %d", seed, mark.Size, err, stored, attempted)
		}
	}
}
