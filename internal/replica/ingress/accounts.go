package ingress

import (
	"time"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// A request is charged to the connection that submits it, since anyone can replay another author's. A granted relay
// names that connection, within its own share. See journal/host-isolation.md and journal/relay-shares.md.
const (
	// unenrolledAccount is shared by the connections whose keys are not enrolled, since anyone can create keys.
	unenrolledAccount admission.Account = "unenrolled keys"
	// maxBacklogBytes bounds the unanswered requests, each of which counts as at least minBacklogCharge.
	// One account's half of it is 209,715 requests, more than the whole fleet.
	maxBacklogBytes  = 256 << 20
	minBacklogCharge = 640
	// minUnenrolledCharge lets those connections hold 32,768.
	minUnenrolledCharge = 4096
	// relayedRefusalDelay is how long a relayed request that has added no entry keeps its slot. That bounds the rate of those for
	// each host and each relay. The refusals of a direct caller pause its connection instead, which would stop a relay's other hosts.
	relayedRefusalDelay = 100 * time.Millisecond
)

// GetAccount returns the account of a key that the log knows. A host keeps it when it rotates its key.
func GetAccount(view *state.View, key schema.PublicKey) admission.Account {
	if name, isHost := view.FindHost(key); isHost {
		return admission.Account("host " + name)
	}
	return admission.Account("key " + key.String())
}

func getBacklogCharge(account admission.Account, encoded []byte) int {
	if account == unenrolledAccount {
		return max(len(encoded), minUnenrolledCharge)
	}
	return max(len(encoded), minBacklogCharge)
}

// A backlog divides a capacity among direct accounts and relays, and what a relay may hold among its accounts.
type backlog struct {
	total   fairshare.Budget[admission.Payer]
	byRelay map[admission.Account]*fairshare.Budget[admission.Account]
}

func newBacklog() backlog {
	return backlog{byRelay: map[admission.Account]*fairshare.Budget[admission.Account]{}}
}

// getShare returns the key of payer in backlog.total.
func getShare(payer admission.Payer) admission.Payer {
	if payer.Relay != "" {
		payer.Account = ""
	}
	return payer
}

func (b *backlog) reserve(payer admission.Payer, charge, capacity int) bool {
	if payer.Relay == "" {
		return b.total.Reserve(payer, charge, capacity)
	}
	accounts := b.byRelay[payer.Relay]
	if accounts == nil {
		accounts = new(fairshare.Budget[admission.Account])
	}
	if !accounts.Reserve(payer.Account, charge, (capacity-b.total.GetTotal()+accounts.GetTotal())/2) {
		return false
	}
	b.byRelay[payer.Relay] = accounts
	return b.total.Reserve(getShare(payer), charge, capacity) // It has room for all of the capacity of accounts.
}

func (b *backlog) release(payer admission.Payer, charge int) {
	b.total.Release(getShare(payer), charge)
	if accounts := b.byRelay[payer.Relay]; accounts != nil {
		if accounts.Release(payer.Account, charge); accounts.GetTotal() == 0 {
			delete(b.byRelay, payer.Relay)
		}
	}
}

// reserveBacklog charges payer for one waiter of the request encoded.
func (f *Frontend) reserveBacklog(payer admission.Payer, encoded []byte) *schema.Refusal {
	if f.backlog.reserve(payer, getBacklogCharge(payer.Account, encoded), maxBacklogBytes) {
		return nil
	}
	retryAfter := min(max(f.EstimateWait()/4, time.Second), 10*time.Second)
	return protocol.RefuseFor(retryAfter, schema.Overloaded, "%s has a backlog of %d requests, and the share of %s is full", f.Name, len(f.submissions), payer.Account)
}

// chargeAuthor moves the unenrolled waiters of a valid, new request to an account of its author, so that
// a host that connects anonymously delays no enrolment. It refuses the request only if no waiter has room.
func (f *Frontend) chargeAuthor(s *submission) (refusal *schema.Refusal) {
	view, isCharged := f.Executor.GetView(), false
	for _, w := range s.waiters {
		if w.payer.Account == unenrolledAccount {
			if _, isLogged := view.FindRequest(&s.Verified); isLogged {
				return nil
			}
			payer := admission.Payer{Relay: w.payer.Relay, Account: "unenrolled keys of " + GetAccount(view, s.Verified.Author)}
			if refusal = f.reserveBacklog(payer, s.Encoded); refusal != nil {
				continue
			}
			f.backlog.release(w.payer, getBacklogCharge(unenrolledAccount, s.Encoded))
			w.payer = payer
		}
		isCharged = true
	}
	if isCharged {
		return nil
	}
	return refusal
}

// pushTicket adds s to its queue under payer. It has a ticket for each waiter, so that nobody
// can delay a request by submitting it first, behind a backlog of their own.
func (s *submission) pushTicket(payer admission.Payer) {
	ticket := s.queue.Push(s, payer, s.priority, s.deadline, s.position)
	if len(s.tickets) > 0 {
		ticket.MarkDuplicate()
	}
	s.tickets = append(s.tickets, ticket)
}

// popSubmission returns the next submission of queue, with only the ticket that is in flight, or nil.
func popSubmission(queue *admission.SharedQueue[*submission]) *submission {
	return takeTicket(queue.Pop())
}

// takeTicket is popSubmission for a ticket that has been popped, or nil.
func takeTicket(popped *admission.Ticket[*submission]) *submission {
	if popped == nil {
		return nil
	}
	s := popped.Value
	for _, ticket := range s.tickets {
		if ticket != popped {
			ticket.Release(false)
		}
	}
	s.queue, s.tickets = nil, append(s.tickets[:0], popped)
	return s
}

func (f *Frontend) releaseTickets(s *submission, isUseful bool) {
	for _, ticket := range s.tickets {
		if isUseful || !ticket.IsInFlight() || ticket.GetPayer().Relay == "" {
			ticket.Release(isUseful)
			continue
		}
		ticket.Value = nil
		f.Scheduler.After(relayedRefusalDelay, func() {
			ticket.Release(false)
			f.admitting.Request(f.Scheduler, f.startAdmission)
			f.forwarding.Request(f.Scheduler, f.fillWindow)
		})
	}
	s.queue, s.tickets = nil, s.tickets[:0]
}

// isAbandoned reports whether every call for s is cancelled.
func (s *submission) isAbandoned() bool { return s.awaitedCount == 0 }

// isDroppable reports whether a submission that has its order, and has not been forwarded, is no longer needed. A removal or a
// control request still is, since its caller may have gone because it is shutting down.
func (s *submission) isDroppable() bool {
	return s.isAbandoned() && s.priority == schema.PriorityService
}

// dropSubmission ends an abandoned submission. Other replicas may commit its request.
func (f *Frontend) dropSubmission(s *submission) {
	for _, ticket := range s.tickets {
		ticket.Abandon()
	}
	s.tickets = nil
	f.counters.DroppedCount++
	f.finishSubmission(s, nil)
}
