package keystore

import (
	"testing"

	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestSyncedSizeMarkSurvivesATornAdvance(t *testing.T) {
	for seed := range uint64(50) {
		simulated := memdisk.New(seed)
		file := SizeFile{Directory: simulated, Name: LogSizeFileName}
		testutil.RequireNoError(t, file.Replace(SizeMark{Size: 1}))
		testutil.RequireNoError(t, file.Advance(SizeMark{Size: 2}))
		testutil.RequireNoError(t, file.Sync())
		testutil.RequireNoError(t, file.Advance(SizeMark{Size: 3}))
		simulated.Crash()
		if mark, err := file.Read(); err != nil || mark.Size < 2 {
			t.Fatalf("seed %d: Read returned size %d and %v, expected 2 or 3", seed, mark.Size, err)
		}
	}
}
