package planner

import (
	"cmp"
	"slices"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A PageCollector returns the pages of plan back to firstIndex, oldest first, and the ID for which findPage has returned nil, or zero.
type PageCollector func(plan *schema.RecoveryPlan, firstIndex int64, findPage func(schema.HistoryPageID) *schema.HistoryPage) ([]*schema.HistoryPage, schema.HistoryPageID)

func (p *Planner) fetchHistoryPages(s *survey, plan *schema.RecoveryPlan, firstIndex int64) (pages []*schema.HistoryPage, missing schema.HistoryPageID) {
	return p.collectPages(plan, firstIndex, func(id schema.HistoryPageID) *schema.HistoryPage { return p.fetchHistoryPage(s, id) })
}

// compareTransferTimes orders members by the time spent on them, so that a slow one costs no more than any other.
func (p *Planner) compareTransferTimes(a, b *member) int {
	return cmp.Compare(p.transferTimes[a.ID], p.transferTimes[b.ID])
}

func (p *Planner) callTimed(callee *member, message protocol.Message) Reply {
	start := p.network.Now()
	reply := p.callAll([]Call{{callee.answeredAddress, message}})[0]
	p.transferTimes[callee.ID] += p.network.Now().Sub(start)
	return reply
}

// fetchHistoryPage asks the participants in turn, and returns nil if none has the page.
func (p *Planner) fetchHistoryPage(s *survey, id schema.HistoryPageID) *schema.HistoryPage {
	if page := p.pages[id]; page != nil {
		return page
	}
	for _, source := range slices.SortedStableFunc(slices.Values(s.listParticipants()), p.compareTransferTimes) {
		reply, err := getMessage[*protocol.HistoryPageReply](p.callTimed(source, &protocol.GetHistoryPage{ID: id}))
		if err == nil && reply.Page.ComputeID() == id {
			p.pages[id] = &reply.Page
			return &reply.Page
		}
	}
	return nil
}

// selectHistoryPages makes plan repeat the lost revocations that its control record has evicted, as far as the participants hold them.
func (p *Planner) selectHistoryPages(s *survey, plan *schema.RecoveryPlan) (warnings []string) {
	if plan.ControlSource != 0 { // The admins must see all that they take on one member's word.
		return nil
	}
	pages, missing := p.fetchHistoryPages(s, plan, plan.Kept.Size)
	if len(pages) > 0 {
		plan.FirstRepeatedIndex = max(pages[0].FirstIndex, plan.Kept.Size)
	}
	if missing == (schema.HistoryPageID{}) {
		return nil
	}
	return []string{"no participant has supplied the oldest of the lost revocations, which the request names after UNDO; to keep them, start every member and plan again"}
}

// pageRequests holds the page that each member has last asked for.
type pageRequests map[*member]schema.HistoryPageID

// addReply reports whether the reply of sender to a SignRecovery asks for a page.
func (r pageRequests) addReply(sender *member, reply Reply) bool {
	missing, isMissing := reply.Message.(*protocol.MissingHistoryPage)
	if !isMissing || missing.ID == (schema.HistoryPageID{}) {
		return false
	}
	r[sender] = missing.ID
	return true
}

// supplyApplyingMembers continues the transfer once request has a link, since the first head may need members that have not signed.
func (p *Planner) supplyApplyingMembers(request *protocol.SignRecovery) {
	s, awaited := p.runSurvey(nil, func(schema.Member) bool { return false }), pageRequests{}
	applying := s.selectParticipants(func(status *protocol.RecoveryStatus) bool { return status.Phase == protocol.RecoveryApplying })
	for i, reply := range p.callMembers(applying, request) {
		awaited.addReply(applying[i], reply)
	}
	p.supplyHistoryPages(s, request, awaited, func(sender *member, reply Reply) { awaited.addReply(sender, reply) }, func() bool { return true })
}

// supplyHistoryPages gives the members of awaited the pages that they ask for, and passes each further reply to request to handleReply.
// It ends at the timeout, or settleTimeout after hasQuorum. A member keeps its pages, so a later call continues the transfer.
func (p *Planner) supplyHistoryPages(s *survey, request *protocol.SignRecovery, awaited pageRequests, handleReply func(*member, Reply), hasQuorum func() bool) {
	if len(awaited) == 0 || request.Plan.FirstRepeatedIndex == 0 {
		return
	}
	p.fetchHistoryPages(s, &request.Plan, request.Plan.FirstRepeatedIndex)
	suppliedCounts, hadQuorum := map[*member]int{}, false
	for deadline := p.network.Now().Add(p.timeout); len(awaited) > 0 && p.network.Now().Before(deadline); {
		if !hadQuorum && hasQuorum() {
			hadQuorum, deadline = true, p.network.Now().Add(settleTimeout)
		}
		next := slices.MinFunc(s.selectMembers(func(m *member) bool { return awaited[m] != schema.HistoryPageID{} }), p.compareTransferTimes)
		page := p.pages[awaited[next]]
		delete(awaited, next)
		if suppliedCounts[next]++; page != nil && suppliedCounts[next] <= len(p.pages) {
			p.callTimed(next, &protocol.StoreHistoryPage{Page: *page}) // The next reply shows a failure.
			handleReply(next, p.callTimed(next, request))
		}
	}
}
