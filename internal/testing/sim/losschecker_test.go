package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
)

// Each case falsifies the checker's record of one recovery that has passed.
func TestLossCheckerFindsEachViolation(t *testing.T) {
	f := newLossFixture(t, func(f *lossFixture) { rotate(t, f.Workload, f.lost[0]) })
	f.startParticipants(t)
	cluster, observer := f.cluster, f.lost[0]
	plan := recoverCluster(t, cluster, acceptLoss(f.abandoned...))
	requireRecovered(t, f.Workload, 0)
	require(t, cluster.RunFor(names.MaxStaleness))
	k, original, view := &cluster.checker, cluster.checker, observer.Node.CommittedView()
	markEntriesAsDropped := func() {
		dropped := &branch{entries: slices.Clone(k.entries), committedSize: view.LogSize()}
		dropped.entries[plan.GetStartSize()] = k.entries[0]
		k.branches = []*branch{dropped, k.branch}
	}
	for expected, falsifyRecord := range map[string]func(){
		"no signed recovery covers it":       markEntriesAsDropped,
		"the CRL lacks the lost certificate": markEntriesAsDropped,
		"is used as a serial number":         markEntriesAsDropped,
		"is used as a CRL number":            markEntriesAsDropped,
		"repeats a *schema.Issue":            markEntriesAsDropped,
		"that the admins have not signed":    func() { k.approvals = nil; k.addBranch(plan) },
		"that no replica had":                func() { k.addBranch(&schema.RecoveryPlan{Kept: schema.Tree{Size: 2}}) },
		"keeps or gives up only":             func() { k.addBranch(&schema.RecoveryPlan{Generation: 1, Kept: plan.Kept}) },
		"generation 2 replaces it": func() {
			k.branches = append(k.branches[:2:2], &branch{plan: &schema.RecoveryPlan{Generation: 2}})
			k.checkCommittedBranches()
		},
		"undoes a committed change": func() { k.checkControl(&schema.RecoveryPlan{Control: *k.controls[0]}) },
		"the CRL lists the kept certificate": func() {
			k.checkRevocationsAreSigned(k.parseEntries(k.entries), map[int64]bool{f.Issued[len(f.Issued)-1].Receipt.Index: true})
		},
		"does not replay": func() {
			k.branch = &branch{entries: slices.Concat(k.branches[0].entries[:f.keptSize+1], k.entries[f.keptSize+1:])}
		},
		"disagree on whether the boundary": func() {
			k.branch = k.branches[0]
			k.checkChain("r1", observer.Node.Chain())
			k.branch = original.branch
		},
		"stale lookup": func() { k.checkFreshness(names.Answer{Head: f.droppedChain.Head}) },
		"after it has signed generation 2": func() {
			k.observePromise(observer, &schema.RecoveryPlan{Generation: 2, ParentGeneration: 1, LostSize: 1 << 20})
			k.checkVoter(observer.process, "vote", 1<<20)
		},
		"whose votes it has lost": func() { k.approvals = nil; k.checkVoter(f.lost[1].process, "vote", 1<<20) },
		"fork:": func() {
			k.branch = &branch{plan: plan, entries: slices.Concat(k.entries[:3], k.entries[:1], k.entries[4:])}
			k.branches, observer.process.checkedSize = []*branch{k.branches[0], k.branch}, 0
			k.checkLogs()
		},
	} {
		cluster.checker, cluster.violations = original, nil
		k.branches = slices.Clip(k.branches)
		falsifyRecord()
		k.checkLosses(view)
		if err := cluster.Err(); !strings.Contains(fmt.Sprint(err), expected) {
			t.Errorf("violations are %v, expected one with %q", err, expected)
		}
	}
}
