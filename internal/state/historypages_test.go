package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/schema"
)

// fillPages makes changeCount changes of a group, each of which is longer than the list of the control record.
func (h *harness) fillPages(changeCount int) {
	grant := makeGrant("web-*")
	for number := range 200 {
		grant.Services = append(grant.Services, fmt.Sprintf("%s%03d.%[1]s", strings.Repeat("s", 45), number))
	}
	for range changeCount {
		h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
	}
}

func TestPagedRevocationSurvivesTwoLosses(t *testing.T) {
	t.Parallel()
	h, first := newBranches(t)
	second := newServingHarness(t)
	for _, branch := range []*harness{first, second} {
		branch.accept(branch.signAsAdmins(&schema.RevokeHost{Host: "h1"}))
		branch.fillPages(2)
	}
	first.accept(first.signAsAdmins(&schema.RevokeHost{Host: "h2"}))
	first.fillPages(2)
	second.recoverFrom(first)
	requireEqual(t, "pages of the first recovery", len(second.pages), 3)
	h.recoverFrom(second)
	for _, host := range []string{"h1", "h2"} {
		h.refuse(schema.Unauthorized, "revoked", h.sign(host, makeIssue("a", "")))
	}
	h.requireModelAgrees()
}

func TestRecoveryNeedsEachPageThatItRepeats(t *testing.T) {
	t.Parallel()
	h, dropped := newBranches(t)
	dropped.fillPages(3)
	plan := h.planRecovery(dropped)
	altered := *h.pages[1]
	altered.Revocations = h.pages[0].Revocations
	for _, pages := range [][]*schema.HistoryPage{nil, h.pages[1:], {h.pages[0], &altered, h.pages[2]}} {
		requireEqual(t, "the error names a missing page", strings.Contains(fmt.Sprint(h.getView().CheckRecovery(plan, pages...)), "is missing"), true)
	}

	plan.FirstRepeatedIndex, h.pages = h.pages[1].FirstIndex, h.pages[1:]
	expected := fmt.Sprintf("%s, before entry %d", revocationsText, plan.FirstRepeatedIndex)
	requireEqual(t, "the request names the revocations of the omitted page", slices.Contains(ListLostChanges(plan), expected), true)
	h.applyRecovery(plan)
}

func TestRequestNamesTheRevocationsBeforeTheOldestPageAsLost(t *testing.T) {
	t.Parallel()
	h, dropped := newBranches(t)
	dropped.fillPages(schema.MaxHistoryPages + 1)
	requireEqual(t, "pages of the state", len(slices.Collect(dropped.getView().ListHistoryPages())), schema.MaxHistoryPages)
	plan := h.planRecovery(dropped)
	expected := fmt.Sprintf("%s, before entry %d", revocationsText, h.pages[0].FirstIndex)
	requireEqual(t, "the request names the evicted revocations", slices.Contains(ListLostChanges(plan), expected), true)
	h.applyRecovery(plan)
}
