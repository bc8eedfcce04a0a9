package recovery

import (
	"errors"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// storeHistoryPages precedes the control record of view, which refers to them.
func (p *Participant) storeHistoryPages(view *state.View) error {
	last := view.GetLastHistoryPage()
	if last == p.lastStoredPage {
		return nil
	}
	p.lastStoredPage = last
	return p.Keys.UpdateHistoryPages(view.ListHistoryPages(), last.Number)
}

// checkHistoryPages returns two nils if the member holds all that it needs to apply plan, which has passed every other check.
func (p *Participant) checkHistoryPages(plan *schema.RecoveryPlan) (protocol.Message, *schema.Refusal) {
	_, err := state.LoadHistoryPages(plan, p.Keys.FindHistoryPage)
	if missing, isMissing := errors.AsType[*state.MissingPageError](err); isMissing {
		p.awaitedPage = missing.ID
		return &protocol.MissingHistoryPage{ID: missing.ID}, nil
	}
	if err != nil {
		return nil, schema.Refuse(schema.Malformed, "%v", err)
	}
	return nil, nil
}

// ServeHistoryPage answers a GetHistoryPage.
func (p *Participant) ServeHistoryPage(id schema.HistoryPageID, reply func(protocol.Message)) *schema.Refusal {
	page := p.Keys.FindHistoryPage(id)
	if page == nil {
		return schema.Refuse(schema.NotFound, "%s lacks page %d of the revocations", p.Name, id.Number)
	}
	reply(&protocol.HistoryPageReply{Page: *page})
	return nil
}

// ReceiveHistoryPage answers a StoreHistoryPage. Anybody may send one, so it stores only the page that it has asked for.
func (p *Participant) ReceiveHistoryPage(page *schema.HistoryPage, reply func(protocol.Message)) *schema.Refusal {
	if id := page.ComputeID(); id != p.awaitedPage {
		return schema.Refuse(schema.Unavailable, "%s has not asked for that page %d of the revocations", p.Name, id.Number)
	}
	if err := p.Keys.WriteHistoryPage(page); err != nil {
		return schema.Refuse(schema.Unavailable, "%s: %v", p.Name, err)
	}
	p.awaitedPage = schema.HistoryPageID{}
	reply(&protocol.Accepted{})
	return nil
}
