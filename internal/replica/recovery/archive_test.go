package recovery

import (
	"testing"

	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestArchiveListsOnlyValidRecordsOfTheChain(t *testing.T) {
	log, directory := verifytest.NewLog(4), memdisk.New(1)
	genesis, earlierChain, fork := log.Chain.GenesisHash(), log.Chain, log.Fork()
	fork.RotateKey(2)
	first, second, damaged := *log.Recover(2, 3), *log.Recover(2, 3), *log.Recover(2, 3)
	damaged.Endorsements[0].Signature[0] ^= 1
	for _, records := range []Records{
		{Pending: []schema.RecoveryRecord{first}},
		{Complete: []schema.RecoveryRecord{first}},
		{Pending: []schema.RecoveryRecord{first}},
		{Complete: []schema.RecoveryRecord{second, damaged}},
		{},
	} {
		testutil.RequireNoError(t, testutil.Must(OpenArchive(directory, genesis)).MergeRecords(records))
	}
	archive, store := testutil.Must(OpenArchive(directory, genesis)), testutil.Must(Open(memdisk.New(1), log.Chain))
	for chain, expected := range map[*verify.Chain]int{log.Chain: 2, earlierChain: 0, fork.Chain: 0} {
		if count := len(archive.ListComplete(chain, store)); count != expected {
			t.Errorf("ListComplete returned %d records for the chain of epoch %d, expected %d", count, chain.Epoch(), expected)
		}
	}
}

func TestHasDroppedIgnoresOnlyAReplacedRecovery(t *testing.T) {
	buildRecord := func(epoch uint64, size int64, signedAt, linkedAt schema.Timestamp) schema.RecoveryRecord {
		return schema.RecoveryRecord{
			Recovery: schema.Recovery{Tree: schema.Tree{Size: size}, Terms: &schema.RecoveryTerms{Epoch: epoch, Time: signedAt, Head: new(schema.Head)}},
			Link:     &schema.EpochLink{Boundary: schema.Head{Seal: schema.Seal{Time: linkedAt}}},
		}
	}
	for name, test := range map[string]struct {
		firstLinkTime schema.Timestamp
		secondEpoch   uint64
		expected      bool
	}{
		"applied":                      {11, 1, true},
		"replaced in its epoch":        {21, 0, false},
		"replaced after an older link": {9, 1, false},
	} {
		store := Store{Records: Records{Complete: []schema.RecoveryRecord{buildRecord(0, 50, 10, test.firstLinkTime), buildRecord(test.secondEpoch, 78, 20, 21)}}}
		if actual := store.HasDropped(&schema.Head{Tree: schema.Tree{Size: 62}}); actual != test.expected {
			t.Errorf("%s: HasDropped = %v, expected %v", name, actual, test.expected)
		}
	}
}
