package blocking

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A refusal leaves no entry. So a replica that has admitted a request in an earlier state can have it committed in a
// later one, after f+1 others have refused it. This file reports a rejection only if no correct replica can do that.

// rejectionTimeout is how long a rejected call waits for the other replicas that have received its request.
const rejectionTimeout = 5 * time.Second

// senderLimitTimeout replaces rejectionTimeout before a fallback, which is safe without a confirmed rejection.
const senderLimitTimeout = time.Second

// An unconfirmedRejectionError does not wrap its rejection, which would say that the log remains unchanged.
type unconfirmedRejectionError struct {
	rejection *RejectedError
	replicas  []string
}

func (e *unconfirmedRejectionError) Error() string {
	return e.rejection.Error() + "; " + strings.Join(e.replicas, ", ") + " may have forwarded the request before"
}

// FindRejection returns the *RejectedError in err, or the Rejection of its *OutcomeUnknownError, or nil.
// It is for callers that need the cluster's reason, and not the request's outcome.
func FindRejection(err error) *RejectedError {
	if unknown, isUnknown := errors.AsType[*OutcomeUnknownError](err); isUnknown {
		return unknown.Rejection
	}
	rejected, _ := errors.AsType[*RejectedError](err)
	return rejected
}

// mayBeForwarded reports whether the replica of an ended exchange may have forwarded its request.
func (s exchangeState) mayBeForwarded() bool {
	refusal := getRefusal(s.err)
	return s.wasSent && (refusal == nil || protocol.IsForwarded(refusal))
}

// isPermanentlyInvalid reports whether no later state accepts a request that is refused with code.
func isPermanentlyInvalid(code schema.RefusalCode) bool {
	return code == schema.Malformed || code == schema.Superseded || code == schema.Expired
}

// confirmRejection ends a call whose attempts the loop has ended with rejected. It returns nil if a pending
// exchange has a valid result, and an *UnavailableError if a correct replica may still have the request committed.
func (c *call) confirmRejection(ctx context.Context, rejected *RejectedError) error {
	_, isSubmit := c.message.(*protocol.Submit)
	needsConfirmation := isSubmit && !isPermanentlyInvalid(rejected.Refusal.Code)
	hasResult := needsConfirmation && c.awaitSentExchanges(ctx, c.getRejectionTimeout(ctx, rejected.Refusal.Code))
	c.cancelExchanges()
	switch {
	case hasResult || needsConfirmation && c.verifyReplies():
		return nil
	case !needsConfirmation || len(c.unrefused) == 0:
		return rejected
	}
	unconfirmed := &unconfirmedRejectionError{rejection: rejected}
	for _, unrefused := range c.unrefused {
		unconfirmed.replicas = append(unconfirmed.replicas, unrefused.getName())
	}
	slices.Sort(unconfirmed.replicas)
	unconfirmed.replicas = slices.Compact(unconfirmed.replicas)
	return c.client.newUnavailableError(unconfirmed, nil, 0)
}

// getRejectionTimeout reserves at least half of the remaining time of ctx for the fallback at the sender limit.
func (c *call) getRejectionTimeout(ctx context.Context, code schema.RefusalCode) time.Duration {
	if code != schema.SenderLimit || !c.client.config.SendHeartbeats {
		return rejectionTimeout
	}
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		return min(senderLimitTimeout, time.Until(deadline)/2)
	}
	return senderLimitTimeout
}

// awaitSentExchanges waits for up to timeout, and reports whether an exchange has had a valid result.
func (c *call) awaitSentExchanges(ctx context.Context, timeout time.Duration) bool {
	for _, e := range c.exchanges {
		e.cancelIfUnsent()
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for !c.verifyReplies() {
		if len(c.exchanges) == 0 {
			return false
		}
		select {
		case <-c.wakeup:
		case <-ctx.Done():
			return false
		case <-c.client.lifetime.Done():
			return false
		}
	}
	return true
}
