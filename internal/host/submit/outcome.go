package submit

import (
	"errors"
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/read"
	"github.com/lomafreight/septet/schema"
)

// The state forgets a committed request when it expires, so a refusal as expired does not say whether
// the request has committed. This file decides such an outcome, and read.Reader.GetRecentHead keeps them rare.

// maxSearchedEntries bounds the entries that are read to decide the outcome of one request.
const maxSearchedEntries = 64

// An OutcomeUnknownError says that a request was sent and did not get a result. It may have
// committed, or may still commit until the log's age passes Request.Expiry. Submitting Request
// again is safe, and until then returns the original entry if there is one.
type OutcomeUnknownError struct {
	Request *schema.Request
	// Cause is, or wraps, a *peers.UnavailableError.
	Cause error
	// Rejection is set if f+1 members have refused the request, and another replica may have forwarded it or its cancellation has failed.
	// The request then commits only if the cause of the refusal ends.
	Rejection *peers.RejectedError
}

func (e *OutcomeUnknownError) Error() string {
	return fmt.Sprintf("%v; the request was sent, so its outcome is unknown until log age %v", e.Cause, e.Request.Expiry.Round(time.Second))
}

func (e *OutcomeUnknownError) Unwrap() error { return e.Cause }

// FindRejection returns the *peers.RejectedError in err, or the Rejection of its *OutcomeUnknownError, or nil.
// It is for callers that need the cluster's reason, and not the request's outcome.
func FindRejection(err error) *peers.RejectedError {
	if unknown, isUnknown := errors.AsType[*OutcomeUnknownError](err); isUnknown {
		return unknown.Rejection
	}
	rejected, _ := errors.AsType[*peers.RejectedError](err)
	return rejected
}

// NewOutcomeUnknownError returns the error for a request that was sent. It keeps only the text of a cause
// that is no *peers.UnavailableError, since a *peers.RejectedError in it would say that the log is unchanged.
func (s *Submitter) NewOutcomeUnknownError(request *schema.Request, cause error) error {
	if !peers.IsUnavailable(cause) {
		cause = s.config.Peers.NewUnavailableError(errors.New(cause.Error()))
	}
	unknown := &OutcomeUnknownError{Request: request, Cause: cause}
	if unconfirmed, isUnconfirmed := errors.AsType[*peers.UnconfirmedRejectionError](cause); isUnconfirmed {
		unknown.Rejection = unconfirmed.Rejection
	}
	return unknown
}

// resolveExpiry decides the outcome of a request that was sent after sentHead, and rejected as expired.
// It returns the request's result, rejection if the call has not changed the log, or an *OutcomeUnknownError.
func (e *execution) resolveExpiry(sentHead *schema.Head, sent Result, rejection error, done func(*Result, error)) {
	search := &logSearch{reader: e.config.Reader, scope: e.scope, genesis: e.config.Trust.GetGenesisHash(), request: sent.Request, start: sentHead}
	search.done = func(receipt *schema.Receipt, err error) {
		switch {
		case receipt != nil && !e.request.NeedsCertificate:
			sent.Receipt = receipt
			done(&sent, nil)
		case receipt != nil:
			done(nil, e.NewOutcomeUnknownError(sent.Request, fmt.Errorf("the request has committed at index %d, and expired before its certificate arrived", receipt.Index)))
		case err != nil:
			done(nil, e.NewOutcomeUnknownError(sent.Request, err))
		default:
			done(nil, rejection)
		}
	}
	search.readEntry(sentHead, sentHead.Size, sentHead.Seal.Age)
}

// A logSearch returns the receipt of request if it follows start, or nil if the log's age has passed its expiry without it.
type logSearch struct {
	reader  *read.Reader
	scope   *sched.Scope
	genesis schema.Hash
	request *schema.Request
	start   *schema.Head
	done    func(*schema.Receipt, error)
}

// readEntry continues at index, which follows a seal with age, and is at most the size of head.
func (s *logSearch) readEntry(head *schema.Head, index int64, age time.Duration) {
	switch {
	case age > s.request.Expiry:
		s.done(nil, nil)
	case index == head.Size:
		s.reader.GetLargerHead(s.scope, index, env.Then(s.done, func(larger *schema.Head) { s.readEntry(larger, index, age) }))
	case head.Size-s.start.Size > maxSearchedEntries:
		s.done(nil, fmt.Errorf("the request expired before its result arrived, and may have committed at an index from %d on", s.start.Size))
	default:
		s.reader.GetReceipt(s.scope, index, env.Then(s.done, func(logged read.Entry) {
			if seal, isSeal := logged.Entry.(*schema.Seal); isSeal {
				age = seal.Age
			} else if request := schema.RequestOf(logged.Entry); request != nil && request.ID(s.genesis) == s.request.ID(s.genesis) {
				s.done(logged.Receipt, nil)
				return
			}
			s.readEntry(head, index+1, age)
		}))
	}
}
