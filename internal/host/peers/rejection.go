package peers

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A refusal leaves no entry. So a replica that has admitted a request in an earlier state can have it committed in a
// later one, after f+1 others have refused it. This file reports a rejection only if no correct replica can do that.

// rejectionTimeout is how long a rejected call waits for the other replicas that have received its request.
const rejectionTimeout = 5 * time.Second

// An UnconfirmedRejectionError does not wrap its Rejection, which would say that the log remains unchanged.
type UnconfirmedRejectionError struct {
	Rejection *RejectedError
	replicas  []string
}

func (e *UnconfirmedRejectionError) Error() string {
	return e.Rejection.Error() + "; " + strings.Join(e.replicas, ", ") + " may have forwarded the request before"
}

// needsConfirmation reports whether the call has a request that a later state may accept.
func (c *call) needsConfirmation() bool {
	_, isSubmit := c.message.(*protocol.Submit)
	code := c.rejection.Refusal.Code
	return isSubmit && code != schema.Malformed && code != schema.Superseded && code != schema.Expired && code != schema.IncarnationEnded
}

// startConfirmation runs within Attempt.Finish, after which the call advances. It has ended the unsent exchanges.
func (c *call) startConfirmation(refusals []calling.Failure[*Peer]) {
	c.state, c.rejection = confirming, newRejectedError(refusals)
	if !c.needsConfirmation() {
		c.cancelExchanges()
		c.exchanges = nil
		return
	}
	c.scope.After(rejectionTimeout, c.scope.Close)
}

// getConfirmedError returns an *UnavailableError if a correct replica may still have the request committed.
func (c *call) getConfirmedError() error {
	if !c.needsConfirmation() || len(c.unrefused) == 0 {
		return c.rejection
	}
	var names []string
	for _, unrefused := range c.unrefused {
		names = append(names, unrefused.getName())
	}
	slices.Sort(names)
	return c.set.NewUnavailableError(&UnconfirmedRejectionError{c.rejection, slices.Compact(names)})
}

func newRejectedError(refusals []calling.Failure[*Peer]) *RejectedError {
	rejected, countByReason := new(RejectedError), make(map[string]int)
	for _, failure := range refusals {
		rejected.Members = append(rejected.Members, failure.Replica.getName())
		countByReason[GetRefusal(failure.Err).Reason]++
	}
	slices.Sort(rejected.Members)
	rejected.Reasons = slices.Sorted(maps.Keys(countByReason))
	rejected.Refusal = *GetRefusal(slices.MaxFunc(refusals, func(a, b calling.Failure[*Peer]) int {
		return cmp.Compare(countByReason[GetRefusal(a.Err).Reason], countByReason[GetRefusal(b.Err).Reason])
	}).Err)
	return rejected
}
