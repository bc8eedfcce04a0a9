package planner

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A pageNetwork adds the transfer of pages to a fixture. Its first replica is slow, and never stops asking for pages.
type pageNetwork struct {
	*fixture
	pages []*schema.HistoryPage
	// missingCounts has the number of pages that each address lacks.
	missingCounts map[string]int
}

func (n *pageNetwork) CallAll(calls []Call) (replies []Reply) {
	for _, call := range calls {
		isSlow, delay := call.Address == n.replicas[0].Address, time.Millisecond
		if isSlow {
			delay = time.Second
		}
		var reply Reply
		switch message := call.Message.(type) {
		case *protocol.GetHistoryPage:
			reply.Message = &protocol.HistoryPageReply{Page: *n.pages[message.ID.Number-1]}
		case *protocol.StoreHistoryPage:
			if !isSlow {
				n.missingCounts[call.Address]--
			}
		case *protocol.SignRecovery:
			if count := n.missingCounts[call.Address]; count > 0 {
				reply.Message = &protocol.MissingHistoryPage{ID: n.pages[count-1].ComputeID()}
			} else {
				reply = n.fixture.CallAll([]Call{call})[0]
			}
		default:
			reply, delay = n.fixture.CallAll([]Call{call})[0], 0
		}
		replies, n.now = append(replies, reply), n.now.Add(delay)
	}
	return replies
}

func TestSlowMemberDoesNotDelayEachPage(t *testing.T) {
	f := newFixture(t)
	n := &pageNetwork{fixture: f, missingCounts: map[string]int{}}
	for number := range uint64(schema.MaxHistoryPages) {
		n.pages = append(n.pages, &schema.HistoryPage{Previous: schema.HistoryPageID{Number: number}})
	}
	for _, replica := range f.replicas[:4] {
		n.missingCounts[replica.Address] = len(n.pages)
	}
	request := f.requirePlan(Options{})
	request.Plan.FirstRepeatedIndex = request.Plan.Kept.Size
	collectPages := func(_ *schema.RecoveryPlan, _ int64, findPage func(schema.HistoryPageID) *schema.HistoryPage) (pages []*schema.HistoryPage, missing schema.HistoryPageID) {
		for _, page := range n.pages {
			pages = append(pages, findPage(page.ComputeID()))
		}
		return pages, missing
	}
	p := New(Config{Network: n, Chain: f.log.Chain, Timeout: time.Hour, CollectPages: collectPages})
	start, signatures := f.now, map[schema.MemberID]schema.Cosignature{}
	_ = p.requestSignatures(p.runSurvey(nil, func(schema.Member) bool { return false }), request, signatures) // The request lacks approvals.
	if elapsed := f.now.Sub(start); len(signatures) != 6 || elapsed > 15*time.Second {
		t.Errorf("%d members have signed after %v of virtual time, expected 6 within 15s", len(signatures), elapsed)
	}
}
