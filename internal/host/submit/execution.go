package submit

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// An execution is one call of Execute that holds a slot.
type execution struct {
	*Submitter
	scope   *sched.Scope
	request Request
	done    func(*Result, error)
	// refused is the latest signed request that the members have refused as superseded or expired, or nil.
	refused *schema.Request
	// cancelled is nil, unless the execution commits the cancellation of that request.
	cancelled *schema.Request
}

// startAttempt sends the request, which head dates unless it is already signed.
func (e *execution) startAttempt(head *schema.Head) {
	if e.request.Signed != nil {
		e.sendUntilFinal(head, e.request.Signed, e.request.Signers, e.done)
		return
	}
	operation, signers := e.request.Build(head), e.request.Signers
	if operation == nil {
		e.done(nil, ErrObsolete)
		return
	}
	if signers == nil {
		signers = []ed25519.PrivateKey{e.GetHostKey()}
	}
	request, err := e.buildRequest(head, operation, cmp.Or(e.request.Validity, e.config.Validity), signers)
	if err != nil {
		e.done(nil, err)
		return
	}
	issue, isShared := operation.(*schema.Issue)
	isShared = isShared && len(signers) == 1 && head.Seal.StateVersion >= 2
	sendSigned := func() {
		e.sendUntilFinal(head, request, signers, func(result *Result, err error) {
			if isShared {
				e.signer.finishRequest()
			}
			e.finishAttempt(head, request, result, err)
		})
	}
	if isShared {
		e.signer.signIssue(request, signers[0], issue.Name, sendSigned)
	} else {
		e.signer.signAlone(request, signers, sendSigned)
	}
}

func (e *execution) finishAttempt(head *schema.Head, request *schema.Request, result *Result, err error) {
	_, isUnknown := errors.AsType[*OutcomeUnknownError](err)
	switch {
	case peers.IsRejected(err, schema.Superseded) || peers.IsRejected(err, schema.Expired):
		// With either code the request has not committed, and no longer can. Each repetition needs a larger head.
		e.refused = request
		e.config.Reader.GetLargerHead(e.scope, head.Size, func(larger *schema.Head, err error) {
			if err != nil {
				e.done(nil, e.NewOutcomeUnknownError(request, err))
			} else {
				e.startAttempt(larger)
			}
		})
	case e.refused != nil && peers.IsUnavailable(err) && !isUnknown:
		e.done(nil, e.NewOutcomeUnknownError(e.refused, err))
	default:
		e.done(result, err)
	}
}

// sendWithinQuota is sendRequest, and sends the same request again while a quota refuses it, so that it commits once.
// If the call ends meanwhile, its error is the last refusal.
func (e *execution) sendWithinQuota(head *schema.Head, request *schema.Request, signers []ed25519.PrivateKey, done func(*Result, error)) {
	e.sendRequest(head, request, signers, func(result *Result, err error) {
		rejected := FindRejection(err)
		if rejected == nil || rejected.Refusal.Code != schema.QuotaExceeded || e.request.FailsOverQuota {
			done(result, err)
			return
		}
		delay := GetQuotaDelay(&rejected.Refusal)
		if remaining, hasDeadline := e.scope.GetRemainingTime(); hasDeadline && remaining < delay+cancellationMargin && e.mayCancel(signers) {
			done(result, err)
			return
		}
		e.scope.Sleep(delay, func() {
			if e.scope.Err() != nil {
				done(nil, err)
				return
			}
			e.sendWithinQuota(head, request, signers, func(result *Result, nextErr error) {
				if _, isUnknown := errors.AsType[*OutcomeUnknownError](nextErr); !isUnknown && peers.IsUnavailable(nextErr) {
					nextErr = err // It has not been sent again.
				}
				done(result, nextErr)
			})
		})
	})
}

// GetQuotaDelay returns the time to wait after refusal. It bounds RetryAfter, which a lying member may have chosen.
func GetQuotaDelay(refusal *schema.Refusal) time.Duration {
	return min(max(refusal.RetryAfter, time.Second), env.MaxRetryDelay)
}

// sendRequest commits one signed request. The host has verified head before the request could leave it.
func (e *execution) sendRequest(head *schema.Head, request *schema.Request, signers []ed25519.PrivateKey, done func(*Result, error)) {
	encoded, err := encodeRequest(request)
	if err != nil {
		done(nil, err)
		return
	}
	store, hostKey := e.config.Trust, e.GetHostKey() // A rotation may complete before the receipt arrives.
	sent := Result{Request: request, Signers: signers, IsByHost: hostKey != nil && request.Author == schema.PublicKeyOf(hostKey)}
	mayBePublished := request.Path != nil // Another request may have published a shared signature.
	options := peers.Options{
		Route: selectRoute(cmp.Or(e.cancelled, request).Operation), IsRedundant: true, OnSent: func() { mayBePublished = true },
		SkipsConfirmation: e.cancelled != nil || e.mayCancel(signers),
	}
	e.checkClockSkew(e.scope, request.Operation, env.ThenRun(done, func() {
		sentEpoch, needsCertificate := store.GetChain().Epoch(), e.request.NeedsCertificate
		peers.Call(e.config.Peers, e.scope, options, &protocol.Submit{Request: encoded}, func(reply *protocol.Committed) (*Result, error) {
			result, err := verifyCommit(store.GetChain(), sent, reply, needsCertificate)
			return result, cmp.Or(err, store.CheckHeadEpoch(&reply.Receipt.Head, sentEpoch))
		}, func(result *Result, err error) {
			switch {
			case e.request.Signed == nil && isPrunedCommit(err): // Only this call can have committed it.
				done(nil, e.NewOutcomeUnknownError(request, errors.New(err.Error())))
			case mayBePublished && peers.IsUnavailable(err):
				done(nil, e.NewOutcomeUnknownError(request, err))
			case peers.IsRejected(err, schema.Expired):
				e.resolveExpiry(head, sent, err, done)
			default:
				done(result, err)
			}
		})
	}))
}

// isPrunedCommit reports whether err is a rejection, confirmed or not, of a request that has committed.
func isPrunedCommit(err error) bool {
	rejected := FindRejection(err)
	if unconfirmed, isUnconfirmed := errors.AsType[*peers.UnconfirmedRejectionError](err); isUnconfirmed {
		rejected = unconfirmed.Rejection
	}
	return rejected != nil && rejected.Refusal.Code == schema.Conflict && slices.ContainsFunc(rejected.Reasons, protocol.IsPruned)
}

// selectRoute sends the operations of hosts through relays. Those of admins and operators are few, and may revoke a relay.
func selectRoute(operation schema.Operation) peers.Route {
	switch operation.(type) {
	case *schema.Issue, *schema.Register, *schema.Deregister, *schema.Release, *schema.Enroll, *schema.RotateHostKey,
		*schema.IssueJWT, *schema.RenewEnrolment, *schema.OpenIncarnation:
		return peers.ViaRelays
	default:
		return peers.Direct
	}
}

// verifyCommit completes sent from the reply that claims to commit its request.
func verifyCommit(chain *verify.Chain, sent Result, reply *protocol.Committed, needsCertificate bool) (_ *Result, err error) {
	_, isJWT := sent.Request.Operation.(*schema.IssueJWT)
	switch sent.Receipt = &reply.Receipt; {
	case !needsCertificate:
		err = chain.VerifyCommit(sent.Receipt, sent.Request)
	case sent.Receipt.Head.OriginSignature == nil:
		err = invalid.Errorf("receipt lacks the origin signature")
	case isJWT:
		sent.BlindedSignature, err = reply.Signed, chain.VerifyBlindedJWT(reply.Signed, sent.Receipt, sent.Request)
	default:
		var entry *schema.CertificateEntry
		if sent.Leaf, entry, err = chain.VerifyCertificateWithEntry(reply.Signed, sent.Receipt, sent.Request); err == nil {
			sent.BundleVersion = entry.Terms.BundleVersion
		}
	}
	return &sent, err
}

func encodeRequest(request *schema.Request) ([]byte, error) {
	encoded, err := wire.Encode(request)
	if err == nil && len(encoded) > schema.MaxRequestLength {
		err = invalid.Errorf("%d bytes exceed the maximum of %d", len(encoded), schema.MaxRequestLength)
	}
	if err != nil {
		return nil, invalid.Errorf("encode request: %w", err)
	}
	return encoded, nil
}
