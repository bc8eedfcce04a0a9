package recovery

import (
	"testing"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

func FuzzOpen(f *testing.F) {
	log := verifytest.NewLog(4)
	records := []schema.RecoveryRecord{*log.Recover(2, 3)}
	f.Add(wire.Marshal(&Records{Complete: records}))
	f.Add(wire.Marshal(&Records{Pending: records}))
	f.Fuzz(func(t *testing.T, data []byte) {
		directory := memdisk.New(1)
		err := disk.WriteFile(directory, FileName, data, 0o600)
		if err != nil {
			t.Fatal(err)
		}
		store, err := Open(directory, log.Chain)
		if count := len(store.Complete) + len(store.Pending); err != nil && count > 0 {
			t.Fatalf("Open returned %d records with the error %v, expected none", count, err)
		}
		if len(store.Complete) > 0 && !store.IsComplete(&records[0].Recovery) {
			t.Fatalf("Open accepted %+v, which no member has endorsed", store.Complete)
		}
		err = store.EndorseLinks(log.Chain, log.Keys[4])
		if err != nil {
			t.Fatal(err)
		}
	})
}
