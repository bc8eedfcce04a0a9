package recovery

import (
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/net/protocol"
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

func TestArchiveListsEvictedRecordsBeforeAnEpoch(t *testing.T) {
	const recordCount = protocol.MaxRecoveryRecords + 3
	log, directory := verifytest.NewLog(4), memdisk.New(1)
	genesis, fork := log.Chain.GenesisHash(), log.Fork()
	fork.RotateKey(2)
	var records []schema.RecoveryRecord
	for range recordCount {
		log.Time++
		records = append(records, *log.Recover(2, 3))
	}
	for _, record := range append(records, records[0]) { // a restored data directory has an evicted record
		testutil.RequireNoError(t, testutil.Must(OpenArchive(directory, genesis)).MergeRecords(Records{Complete: []schema.RecoveryRecord{record}}))
	}
	archive := testutil.Must(OpenArchive(directory, genesis))
	latest := archive.ListComplete(log.Chain, testutil.Must(Open(memdisk.New(1), log.Chain)))
	for endEpoch := 1; endEpoch <= recordCount; endEpoch++ {
		actual, expected := archive.ListBeforeEpoch(log.Chain, latest, uint64(endEpoch)), records[max(0, endEpoch-protocol.MaxRecoveryRecords):endEpoch]
		if !slices.EqualFunc(actual, expected, func(a, b schema.RecoveryRecord) bool { return a.Tree == b.Tree }) {
			t.Errorf("endEpoch %d: ListBeforeEpoch returned %d records, expected the %d from epoch %d", endEpoch, len(actual), len(expected), expected[0].Terms.Epoch)
		}
	}
	if count := len(archive.ListBeforeEpoch(fork.Chain, nil, recordCount)); count > 0 {
		t.Errorf("ListBeforeEpoch returned %d records for a chain without their links, expected 0", count)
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
