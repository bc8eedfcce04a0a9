package planner

import (
	"slices"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A PageCollector returns the pages of plan back to firstIndex, oldest first, and the ID for which findPage has returned nil, or zero.
type PageCollector func(plan *schema.RecoveryPlan, firstIndex int64, findPage func(schema.HistoryPageID) *schema.HistoryPage) ([]*schema.HistoryPage, schema.HistoryPageID)

func (p *Planner) fetchHistoryPages(s *survey, plan *schema.RecoveryPlan, firstIndex int64) (pages []*schema.HistoryPage, missing schema.HistoryPageID) {
	return p.collectPages(plan, firstIndex, func(id schema.HistoryPageID) *schema.HistoryPage { return p.fetchHistoryPage(s, id) })
}

// fetchHistoryPage asks the participants in turn, and returns nil if none has the page.
func (p *Planner) fetchHistoryPage(s *survey, id schema.HistoryPageID) *schema.HistoryPage {
	if page := p.pages[id]; page != nil {
		return page
	}
	sources := s.listParticipants()
	if index := slices.IndexFunc(sources, func(m *member) bool { return m.ID == p.pageSource }); index > 0 {
		sources = slices.Concat(sources[index:], sources[:index])
	}
	for _, source := range sources {
		reply, err := getMessage[*protocol.HistoryPageReply](p.callAll([]Call{{source.answeredAddress, &protocol.GetHistoryPage{ID: id}}})[0])
		if err == nil && reply.Page.ComputeID() == id {
			p.pages[id], p.pageSource = &reply.Page, source.ID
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

// sendSignRequests returns the last reply of each of asked to request. It supplies each page that a member lacks, at most once.
func (p *Planner) sendSignRequests(s *survey, asked []*member, request *protocol.SignRecovery) []Reply {
	type supply struct {
		member schema.MemberID
		page   schema.HistoryPageID
	}
	if plan := &request.Plan; plan.FirstRepeatedIndex != 0 {
		p.fetchHistoryPages(s, plan, plan.FirstRepeatedIndex)
	}
	isSupplied := map[supply]bool{}
	replies := make([]Reply, len(asked))
	for remaining := asked; len(remaining) > 0; {
		var signCalls, storeCalls []Call
		for _, member := range remaining {
			signCalls = append(signCalls, Call{member.answeredAddress, request})
		}
		var supplied []*member
		for index, reply := range p.callAll(signCalls) {
			member := remaining[index]
			if missing, isMissing := reply.Message.(*protocol.MissingHistoryPage); isMissing {
				reply.Message, reply.Err = nil, schema.Refuse(schema.Unavailable, "it lacks page %d of the lost revocations", missing.ID.Number)
				if page := p.pages[missing.ID]; page != nil && !isSupplied[supply{member.ID, missing.ID}] {
					isSupplied[supply{member.ID, missing.ID}] = true
					supplied = append(supplied, member)
					storeCalls = append(storeCalls, Call{member.answeredAddress, &protocol.StoreHistoryPage{Page: *page}})
				}
			}
			replies[slices.Index(asked, member)] = reply
		}
		if len(storeCalls) > 0 {
			p.callAll(storeCalls) // The next reply to request shows a failure.
		}
		remaining = supplied
	}
	return replies
}
