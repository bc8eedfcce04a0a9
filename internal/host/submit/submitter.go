// Package submit signs a host's requests, commits them, and decides their outcome.
//
// Invariants: fewer than f+1 members can neither make a request fail nor make the host sign it again. A
// *peers.RejectedError says that the call has not committed the request and, for one that it may cancel, that nobody can. A
// *peers.UnavailableError says that no replica has received the request, and every other failure is an *OutcomeUnknownError.
package submit

import (
	"container/list"
	"crypto/ed25519"
	"crypto/x509"
	"errors"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/read"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/schema"
)

// MaxRequestsInFlight fills the five replicas that still work when two of seven have failed.
const MaxRequestsInFlight = 5 * calling.MaxAttemptsPerReplica

var (
	// ErrNoHostKey is returned by operations that need a host key.
	ErrNoHostKey = errors.New("client has no host key")
	// ErrObsolete ends a Request whose Build has returned nil. No request that it has built before can commit.
	ErrObsolete = errors.New("the request is no longer needed")
)

// Config configures a Submitter.
type Config struct {
	Trust  *trust.Store
	Peers  *peers.Set
	Reader *read.Reader
	// HostKey may be nil.
	HostKey ed25519.PrivateKey
	// Validity is the log age for which a request can commit.
	Validity time.Duration
}

// A Request describes what to commit. Exactly one of Build and Signed is set.
type Request struct {
	// Build runs each time that a sequence number is drawn, so a higher one always carries the later intent.
	// It runs again only if its last request has not committed, and no longer can.
	Build func(head *schema.Head) schema.Operation
	// Signers holds the author and then the approvers. If it is nil, the host key signs. With Signed,
	// it lets the call cancel that request.
	Signers []ed25519.PrivateKey
	// Validity, unless 0, replaces Config.Validity.
	Validity time.Duration
	// Signed is sent as it is. If it has committed and not expired, the result is that of the original entry.
	Signed *schema.Request
	// NeedsCertificate accepts only a reply with the certificate of an Issue, or the blinded signature of an IssueJWT.
	NeedsCertificate bool
	// FailsOverQuota makes a refusal as schema.QuotaExceeded end the call, which otherwise waits for the quota.
	FailsOverQuota bool
	// IsRepeated says that the caller sends the operation again after a rejection, so that a late commit does no harm.
	// The rejected request is then not cancelled.
	IsRepeated bool
}

// Fixed returns the Request.Build that always returns operation.
func Fixed(operation schema.Operation) func(*schema.Head) schema.Operation {
	return func(*schema.Head) schema.Operation { return operation }
}

// A Result is a committed request with its verified receipt.
type Result struct {
	Request *schema.Request
	Receipt *schema.Receipt
	// Leaf and the BundleVersion of its entry are set for a Request with NeedsCertificate, or BlindedSignature if that is an IssueJWT.
	Leaf             *x509.Certificate
	BundleVersion    int64
	BlindedSignature []byte
	// Signers is that of the Request for a Request.Signed, unless it has completed a RotateHostKey.
	Signers []ed25519.PrivateKey
	// IsByHost says that the author was the host key when the request was sent.
	IsByHost bool
}

// A Submitter runs a host's requests.
type Submitter struct {
	// Commits is published before the callback of each request that has committed.
	Commits sched.Event[*Result]
	// HostKeyChanges is published with the current key after a rotation, and after the repetition of a lost one.
	HostKeyChanges sched.Event[ed25519.PrivateKey]

	env      *env.Env
	config   Config
	sequence uint64
	signer   requestSigner
	// inFlightCount requests hold a slot, and slotWaiters holds the func() of each that waits for one.
	inFlightCount int
	slotWaiters   list.List

	hostKey atomic.Pointer[ed25519.PrivateKey]
	// pendingHostKeys holds the new key of each RotateHostKey with an unknown outcome.
	pendingHostKeys []ed25519.PrivateKey
	// rotations holds those that have committed, oldest first.
	rotations            []*keyRotation
	isRepeatingRotations bool
	// lastCommitIndex is that of the host's latest request, which was created after lastCommitCreatedAt.
	lastCommitIndex     int64
	lastCommitCreatedAt time.Duration
	// hasHostCommit is set when a request of the host commits, and cleared by MaintainEnrolment.
	hasHostCommit bool
}

// New returns a Submitter.
func New(e *env.Env, config Config) *Submitter {
	s := &Submitter{env: e, config: config, signer: requestSigner{env: e, genesis: config.Trust.GetGenesisHash()}}
	s.hostKey.Store(&config.HostKey)
	config.Trust.Losses.Subscribe(s.rewindSequence)
	config.Trust.Losses.Subscribe(s.markLostRotations)
	return s
}

// rewindSequence takes back the numbers of a dropped branch that was longer than the recovered log, which would refuse their successors.
func (s *Submitter) rewindSequence(loss trust.Loss) {
	s.sequence = min(s.sequence, schema.NextSequence(0, loss.Plan.GetStartSize()))
}

// Execute commits request once.
func (s *Submitter) Execute(scope *sched.Scope, request Request, done func(*Result, error)) {
	isHostRequest, createdAt := request.Signed == nil && request.Signers == nil, s.env.Now()
	if isHostRequest && s.GetHostKey() == nil {
		done(nil, ErrNoHostKey)
		return
	}
	s.acquireSlot(scope, env.ThenRun(done, func() {
		e := &execution{Submitter: s, scope: scope, request: request, done: func(result *Result, err error) {
			s.releaseSlot()
			if err == nil {
				if isHostRequest {
					s.lastCommitIndex, s.lastCommitCreatedAt, s.hasHostCommit = result.Receipt.Index, createdAt, true
				}
				s.config.Trust.ObserveHead(&result.Receipt.Head)
				s.completeRotation(result)
				s.Commits.Publish(result)
			}
			done(result, err)
		}}
		s.config.Reader.GetRecentHead(scope, env.Then(e.done, e.startAttempt))
	}))
}

// ExecuteAtLatestHead is Execute after a poll of all members. Not every operation is refused as superseded,
// so the author of such a one must see the latest head.
func (s *Submitter) ExecuteAtLatestHead(scope *sched.Scope, request Request, done func(*Result, error)) {
	s.config.Reader.GetHead(scope, env.Then(done, func(*schema.Head) { s.Execute(scope, request, done) }))
}

// Prepare returns a request for operation, signed by author, that can commit during the next validity of log age.
func (s *Submitter) Prepare(scope *sched.Scope, operation schema.Operation, validity time.Duration, author ed25519.PrivateKey, done func(*schema.Request, error)) {
	if validity <= 0 || validity > schema.MaxAdminValidity {
		done(nil, invalid.Errorf("validity is %v, expected a positive duration of at most %v", validity, schema.MaxAdminValidity))
		return
	}
	s.config.Reader.GetHead(scope, env.Then(done, func(head *schema.Head) { s.Sign(head, operation, validity, []ed25519.PrivateKey{author}, done) }))
}

// Sign returns a request for operation with the next sequence number, dated by head. Signers holds the author first.
func (s *Submitter) Sign(head *schema.Head, operation schema.Operation, validity time.Duration, signers []ed25519.PrivateKey, done func(*schema.Request, error)) {
	request, err := s.buildRequest(head, operation, validity, signers)
	if err != nil {
		done(nil, err)
		return
	}
	s.signer.signAlone(request, signers, func() { done(request, nil) })
}

// buildRequest returns a request that lacks only its signatures.
func (s *Submitter) buildRequest(head *schema.Head, operation schema.Operation, validity time.Duration, signers []ed25519.PrivateKey) (*schema.Request, error) {
	for _, key := range signers {
		if len(key) != ed25519.PrivateKeySize {
			return nil, invalid.Errorf("signing key has %d bytes, expected %d", len(key), ed25519.PrivateKeySize)
		}
	}
	request := &schema.Request{Author: schema.PublicKeyOf(signers[0]), Generation: head.Seal.Generation, Operation: operation}
	if _, err := wire.Encode(request); err != nil {
		return nil, invalid.Errorf("encode %T: %w", operation, err)
	}
	s.sequence, request.Expiry = schema.DrawSequenceAndExpiryFrom(s.env.Random, s.sequence, head.Size, &head.Seal, validity)
	request.Sequence = s.sequence
	return request, nil
}

func (s *Submitter) acquireSlot(scope *sched.Scope, done func(error)) {
	if s.inFlightCount < MaxRequestsInFlight {
		s.inFlightCount++
		done(nil)
		return
	}
	var waiter *list.Element
	startedAt := s.env.Now()
	removeCallback := scope.OnCancel(func() {
		s.slotWaiters.Remove(waiter)
		done(s.config.Peers.NewWaitError(scope.Err(), startedAt))
	})
	waiter = s.slotWaiters.PushBack(func() {
		removeCallback()
		s.env.After(0, func() { done(nil) })
	})
}

// releaseSlot passes the slot to the request that has waited longest.
func (s *Submitter) releaseSlot() {
	if first := s.slotWaiters.Front(); first != nil {
		s.slotWaiters.Remove(first).(func())()
	} else {
		s.inFlightCount--
	}
}
