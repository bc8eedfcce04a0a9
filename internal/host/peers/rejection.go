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
// It serves the requests that package submit does not cancel.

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
	_, isForwarded := c.message.(*protocol.RelayedSubmit)
	return (isSubmit || isForwarded) && !c.rejection.Refusal.Code.EndsRequest()
}

// startConfirmation runs within a verification, after which the call advances. It ends the unsent exchanges.
func (c *call) startConfirmation(rejection *RejectedError) {
	c.cancelPolicies()
	c.state, c.rejection = confirming, rejection
	if !c.needsConfirmation() {
		c.cancelExchanges()
		c.exchanges = nil
		return
	}
	timeout := rejectionTimeout
	if c.options.SkipsConfirmation {
		timeout = 0
	}
	c.scope.After(timeout, c.scope.Close)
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

// A namedRefusal is the refusal of the member with that name.
type namedRefusal struct {
	*schema.Refusal
	member string
}

func (c *call) newRejectedError(failures []calling.Failure[*Peer]) *RejectedError {
	var refusals []namedRefusal
	var signed []protocol.SignedRefusal
	for _, failure := range failures {
		refusal := GetRefusal(failure.Err)
		refusals = append(refusals, namedRefusal{refusal, failure.Replica.getName()})
		if index := slices.IndexFunc(c.signedRefusals, func(s *protocol.SignedRefusal) bool { return &s.Refusal == refusal }); index >= 0 {
			signed = append(signed, *c.signedRefusals[index])
		}
	}
	rejected := summarizeRefusals(refusals)
	rejected.signed = signed
	return rejected
}

func summarizeRefusals(refusals []namedRefusal) *RejectedError {
	rejected, countByReason := new(RejectedError), make(map[string]int)
	for _, refusal := range refusals {
		rejected.Members = append(rejected.Members, refusal.member)
		countByReason[refusal.Reason]++
	}
	slices.Sort(rejected.Members)
	rejected.Reasons = slices.Sorted(maps.Keys(countByReason))
	rejected.Refusal = *slices.MaxFunc(refusals, func(a, b namedRefusal) int {
		return cmp.Compare(countByReason[a.Reason], countByReason[b.Reason])
	}).Refusal
	return rejected
}
