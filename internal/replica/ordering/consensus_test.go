package ordering

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wal"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestRecordsThatWaitForAHungDiskAreBounded(t *testing.T) {
	f, directory := newExecutorFixture(t), memdisk.New(1)
	log, err := wal.Create(directory, "wal", nil)
	testutil.RequireNoError(t, err)
	var consensus Consensus
	consensus.Init(ConsensusConfig{Env: f.Env, MayVote: func() bool { return false }}, StoredVotes{WAL: log, Records: [][]byte{[]byte("compacted")}})
	record := make([]byte, 1<<20)
	for range 3 * compactionThreshold / len(record) {
		consensus.queueRecords([][]byte{record})
		if size := len(consensus.unwritten) * len(record); size > compactionThreshold {
			t.Fatalf("%d bytes wait for the disk, expected at most %d", size, compactionThreshold)
		}
	}
	consensus.writeRecords()
	f.Clock.RunFor(time.Second)
	testutil.RequireNoError(t, f.Failure)
	testutil.RequireNoError(t, consensus.Close())
	_, _, records, err := wal.Open(directory, "wal")
	testutil.RequireNoError(t, err)
	if len(records) != 1 || string(records[0]) != "compacted" {
		t.Errorf("the WAL has %d records, expected only the compacted one", len(records))
	}
}
