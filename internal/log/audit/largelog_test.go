package audit

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// At 2^32 entries the log gains its fifth level of tiles, at 2^38 a second file of leaf hashes, and at 2^40 its sixth level.
// Its hash files are sparse.
func TestLogAndAuditBeyondFourBillionEntries(t *testing.T) {
	t.Parallel()
	for _, boundary := range []int64{1 << 32, 1 << 38, 1 << 40, 1<<43 - 1<<16} {
		t.Run(fmt.Sprint(boundary), func(t *testing.T) {
			t.Parallel()
			checkLogAcrossBoundary(t, boundary)
		})
	}
}

func checkLogAcrossBoundary(t *testing.T, boundary int64) {
	f := newFixture(t)
	earlyHead := f.GetHead()
	f.SkipEntries(boundary - 400)
	snapshotSize := f.GetHead().Size
	f.issue("before", 1)
	f.advanceAge(testRetention)
	config := Config{Directory: t.TempDir(), AcceptedGapEnd: snapshotSize}
	f.expectSuccess(f.runAudit(config), snapshotSize)

	f.issue("across", 900)
	f.Execute(f.signIssue("revoked"))
	revokedIndex := f.Publish().Size - 2
	f.Execute(f.Sign("admin", &schema.RevokeCertificate{Name: schema.InstanceName{Service: "revoked", Instance: "i1502"}, Index: revokedIndex}))
	head := f.Publish()
	f.expectSuccess(f.runAudit(config), snapshotSize)

	result, err := Search(t.Context(), config.Directory, Query{Service: "across", Limit: 1000})
	testutil.RequireNoError(t, err)
	if len(result.Records) != 900 || !slices.ContainsFunc(result.Records, func(r Record) bool { return r.Index < boundary }) ||
		!slices.ContainsFunc(result.Records, func(r Record) bool { return r.Index > boundary }) {
		t.Errorf("the search finds %d records, expected 900 on both sides of index %d", len(result.Records), boundary)
	}

	if numbers := testutil.Must(listSegments(config.Directory)); len(numbers) > 3 {
		t.Errorf("the search index has %d files, expected none within the gap", len(numbers))
	}

	// A reopened store reads from its files what the first had in memory.
	testutil.RequireNoError(t, f.Store.Maintain())
	testutil.RequireNoError(t, f.Store.Close())
	f.Store, err = logstore.Open(disk.Directory(f.directory))
	testutil.RequireNoError(t, err)
	entries, err := f.Store.ReadEntries(snapshotSize, head.Size, math.MaxInt)
	testutil.RequireNoError(t, err)
	for offset, entry := range entries {
		index := snapshotSize + int64(offset)
		proof, err := f.Store.ProveInclusion(index, head.Size)
		testutil.RequireNoError(t, err)
		testutil.RequireNoError(t, tlog.CheckRecord(proof, head.Size, head.Root, index, tlog.RecordHash(entry)))
	}
	proof, err := f.Store.ProveConsistency(earlyHead.Size, head.Size)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, tlog.CheckTree(proof, head.Size, head.Root, earlyHead.Size, earlyHead.Root))
	if int64(len(entries)) != head.Size-snapshotSize || revokedIndex <= boundary {
		t.Errorf("read %d entries and revoked index %d, expected %d and one above %d", len(entries), revokedIndex, head.Size-snapshotSize, boundary)
	}
}
