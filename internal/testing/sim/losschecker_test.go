package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/names"
)

// Each case falsifies the checker's record of one history that has passed.
func TestLossCheckerFindsEachViolation(t *testing.T) {
	r, err := bootRecoveryRun(newCluster(t))
	require(t, err)
	for range 4 {
		if len(r.checker.branches) == 0 { // not every outage loses entries
			require(t, r.runLoss())
		}
	}
	require(t, r.RunFor(names.MaxStaleness))
	r.checker.checkLogs()
	k, observer := &r.checker, r.listMembers()[0].Node
	original, view := r.checker, observer.CommittedView()
	branch, recovery := k.branches[0], k.recoveries[0]
	markEntriesAsDropped := func() {
		k.branches = []*droppedBranch{{checker: original, forkIndex: recovery.Terms.LostSize, committedSize: view.LogSize()}}
	}
	for expected, falsifyRecord := range map[string]func(){
		"no signed recovery covers it":       markEntriesAsDropped,
		"the CRL lacks the lost certificate": markEntriesAsDropped,
		"is used as a serial number":         markEntriesAsDropped,
		"is used as a CRL number":            markEntriesAsDropped,
		"repeats a *schema.Issue":            markEntriesAsDropped,
		"repeats a *schema.KeyCeremony":      markEntriesAsDropped,
		"that the admins have not signed":    func() { k.recoveries = nil },
		"the CRL lists the kept certificate": func() {
			k.checkRevocationsAreSigned(k.parseEntries(k.entries), map[int64]bool{r.workload.Issued[len(r.workload.Issued)-1].Receipt.Index: true})
		},
		"does not replay": func() { k.entries = slices.Concat(branch.entries[:branch.forkIndex+1], k.entries[branch.forkIndex+1:]) },
		"keeps the dropped link": func() {
			k.hashes = slices.Repeat(k.hashes[:1], len(k.hashes))
			k.checkChain("r1", observer.Chain())
		},
		"was dropped at": func() {
			k.branches = []*droppedBranch{{checker: original}}
			k.checkFreshness(names.Answer{Head: r.workload.head})
		},
		"fork:": func() {
			k.recoveries = []signedRecovery{{recovery.Recovery, recovery.minKeptSize, view.LogSize()}}
			k.entries = slices.Concat(k.entries[:recovery.minKeptSize-1], k.entries[:1], k.entries[recovery.minKeptSize:])
			r.listMembers()[0].process.checkedSize = 0
			k.checkLogs()
		},
	} {
		r.checker, r.violations = original, nil
		falsifyRecord()
		k.checkLosses(view)
		if err := r.Err(); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("violations are %v, expected one with %q", err, expected)
		}
	}
}
