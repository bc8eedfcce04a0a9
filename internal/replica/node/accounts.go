package node

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// A request is charged to the connection that submits it, since anyone can replay another author's.
// See journal/host-isolation.md.
const (
	// guestAccount is shared by the connections whose keys are not enrolled, since anyone can create keys.
	guestAccount admission.Account = "guests"
	// maxBacklogBytes bounds the unanswered requests, each of which counts as at least minBacklogCharge.
	// One account's half of it is 209,715 requests, more than the whole fleet.
	maxBacklogBytes  = 256 << 20
	minBacklogCharge = 640
	// minGuestCharge lets the guests hold 32,768.
	minGuestCharge = 4096
)

// getAccount returns the account of a key that the log knows. A host keeps it when it rotates its key.
func getAccount(view *state.View, key schema.PublicKey) admission.Account {
	if name, isHost := view.FindHost(key); isHost {
		return admission.Account("host " + name)
	}
	return admission.Account("key " + key.String())
}

// getAccount is evaluated for each call, since a host enrols or is revoked on an open connection.
func (s *Session) getAccount() admission.Account {
	view := s.node.executor.getView()
	if !view.MayReadNames(s.key) {
		return guestAccount
	}
	if s.account == "" {
		s.account = getAccount(view, s.key)
	}
	return s.account
}

func getBacklogCharge(account admission.Account, encoded []byte) int {
	if account == guestAccount {
		return max(len(encoded), minGuestCharge)
	}
	return max(len(encoded), minBacklogCharge)
}

// reserveBacklog charges account for one waiter of the request encoded.
func (i *intake) reserveBacklog(account admission.Account, encoded []byte) *schema.Refusal {
	if i.backlog.Reserve(account, getBacklogCharge(account, encoded), maxBacklogBytes) {
		return nil
	}
	retryAfter := min(max(i.estimateWait()/4, time.Second), 10*time.Second)
	return refuseFor(retryAfter, schema.Overloaded, "%s has a backlog of %d requests, and the share of %s is full", i.config.Name, len(i.submissions), account)
}

func (i *intake) releaseBacklog(account admission.Account, encoded []byte) {
	i.backlog.Release(account, getBacklogCharge(account, encoded))
}

// chargeAuthor moves the guests that wait for a valid, new request to an account of its author, so that
// a host that connects anonymously delays no enrolment.
func (i *intake) chargeAuthor(s *submission) *schema.Refusal {
	view := i.executor.getView()
	for index := range s.waiters {
		guest := &s.waiters[index]
		if guest.account != guestAccount {
			continue
		}
		if _, isLogged := view.FindRequest(&s.verified); isLogged {
			return nil
		}
		account := "guests of " + getAccount(view, s.verified.Author)
		refusal := i.reserveBacklog(account, s.encoded)
		if refusal != nil {
			return refusal
		}
		i.releaseBacklog(guest.account, s.encoded)
		guest.account = account
	}
	return nil
}

// pushTicket adds s to its queue under account. It has a ticket for each waiter's account, so that nobody
// can delay a request by submitting it first, behind a backlog of their own.
func (s *submission) pushTicket(account admission.Account) {
	if slices.ContainsFunc(s.tickets, func(ticket *admission.Ticket[*submission]) bool { return ticket.Account() == account }) {
		return
	}
	priority := schema.PriorityService
	if s.admitted {
		priority = s.verified.Operation.Priority()
	}
	s.tickets = append(s.tickets, s.queue.Push(s, account, priority, s.deadline))
}

// popSubmission returns the next submission of queue, with only the ticket that is in flight, or nil.
func popSubmission(queue *admission.Queue[*submission]) *submission {
	popped := queue.Pop()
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

func (s *submission) releaseTickets(isUseful bool) {
	for _, ticket := range s.tickets {
		ticket.Release(isUseful)
	}
	s.queue, s.tickets = nil, nil
}
