package submit

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/schema"
)

// A faulty replica or relay can keep a refused request, and commit it once the state accepts it. So a rejection is reported only
// after the log has ended the request. See journal/cancelled-requests.md.

const (
	// firstCancellingVersion is the first state version with schema.CancelRequest.
	firstCancellingVersion = 5
	// cancellationMargin is the time before its deadline at which a call stops waiting for a quota, in order to cancel its request.
	cancellationMargin = time.Second
)

// mayCancel reports whether the execution cancels a request that signers have signed, if that is rejected.
func (e *execution) mayCancel(signers []ed25519.PrivateKey) bool {
	return len(signers) > 0 && !e.request.IsRepeated && e.config.Trust.GetHead().Seal.StateVersion >= firstCancellingVersion
}

// sendUntilFinal is sendWithinQuota, and reports a rejection only for a request that can no longer commit, if mayCancel holds.
func (e *execution) sendUntilFinal(head *schema.Head, request *schema.Request, signers []ed25519.PrivateKey, done func(*Result, error)) {
	e.sendWithinQuota(head, request, signers, func(result *Result, err error) {
		rejected := FindRejection(err)
		if rejected == nil || rejected.Refusal.Code.EndsRequest() || !e.mayCancel(signers) {
			done(result, err)
			return
		}
		e.cancelRequest(head, request, signers[0], func(_ *Result, err error) {
			switch {
			case err == nil:
				done(nil, rejected)
			case hasRejection(err, schema.Unauthorized) && request.Expiry < head.Seal.Age+schema.MaxValidity:
				done(nil, rejected) // The key has ended, or its registration would supersede the request.
			case hasRejection(err, schema.Conflict): // The request has committed, or may have before it expired.
				e.sendRequest(head, request, signers, func(result *Result, err error) {
					if again := FindRejection(err); again != nil && !again.Refusal.Code.EndsRequest() {
						err = e.newUncancelledError(request, rejected, err)
					}
					done(result, err)
				})
			default:
				done(nil, e.newUncancelledError(request, rejected, err))
			}
		})
	})
}

// cancelRequest commits the cancellation of request, which head has dated, in the execution's slot.
func (e *execution) cancelRequest(head *schema.Head, request *schema.Request, author ed25519.PrivateKey, done func(*Result, error)) {
	cancellation := &execution{Submitter: e.Submitter, scope: e.scope, cancelled: request, done: done, request: Request{
		Build: Fixed(schema.NewCancelRequest(e.config.Trust.GetGenesisHash(), request)), Signers: []ed25519.PrivateKey{author},
		FailsOverQuota: true, IsRepeated: true,
	}}
	cancellation.startAttempt(head)
}

func hasRejection(err error, code schema.RefusalCode) bool {
	rejected := FindRejection(err)
	return rejected != nil && rejected.Refusal.Code == code
}

// newUncancelledError returns the unknown outcome of a rejected request whose cancellation has failed with cause.
func (e *execution) newUncancelledError(request *schema.Request, rejected *peers.RejectedError, cause error) error {
	if unknown, isUnknown := errors.AsType[*OutcomeUnknownError](cause); isUnknown {
		cause = unknown.Cause
	}
	// Neither is wrapped, since a *peers.RejectedError would say that the log remains unchanged.
	cause = e.config.Peers.NewUnavailableError(fmt.Errorf("%s; it could not be cancelled: %s", rejected.Error(), cause.Error()))
	return &OutcomeUnknownError{Request: request, Cause: cause, Rejection: rejected}
}
