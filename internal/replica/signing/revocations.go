package signing

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const (
	// revocationWaitTimeout bounds a call's wait for a CRL that is executed and not yet signed.
	revocationWaitTimeout = 2 * time.Second
	maxRevocationWaiters  = 65536
)

// RevocationConfig holds the inputs of a RevocationCache.
type RevocationConfig struct {
	env.Env
	Executor  interface{ GetView() *state.View }
	Committer interface {
		GetHead() *schema.Head
		GetView() *state.View
	}
	Signer *Signer
	// MayVote reports whether the replica may sign votes and cosignatures.
	MayVote func() bool
	// IsResumed is false until the committed state follows the last recovery, which may have retired a root or revoked certificates.
	IsResumed func() bool
	// HasQuorum reports whether a quorum of voters is responsive.
	HasQuorum func() bool
}

// The RevocationCache has the CRLs of each committed publication signed, one publication at a time, and serves the latest.
type RevocationCache struct {
	RevocationConfig
	pacer replyPacer
	// latest is nil until a publication is signed.
	latest    *signedPublication
	isSigning bool
	// isRestored is set while latest is from an earlier run.
	isRestored bool
	// startIndex is that of the committed publication when the replica had first caught up, which sets hasCaughtUp.
	startIndex  int64
	hasCaughtUp bool
	waiters     []revocationWaiter
}

// Init must precede all other calls. stored is the result of GetLatest in an earlier run, or nil.
func (r *RevocationCache) Init(config RevocationConfig, stored *ledger.SignedPublication) {
	r.RevocationConfig = config
	if stored == nil {
		return
	}
	restored, err := assemblePublication(r.Ledger, stored)
	if err != nil {
		r.Logger.Warn("ignoring the stored revocation list", "index", stored.Index, "error", err)
		return
	}
	r.latest, r.isRestored = restored, true
}

// GetLatest returns the served publication, which is immutable, or nil.
func (r *RevocationCache) GetLatest() *ledger.SignedPublication {
	if r.latest == nil {
		return nil
	}
	return r.latest.SignedPublication
}

// GetExpiry returns the end of the validity of the served CRL, or zero.
func (r *RevocationCache) GetExpiry() schema.Timestamp {
	if r.latest == nil {
		return 0
	}
	return r.latest.Lists[0].Entry.NotAfter
}

// FindList returns the served DER CRL whose name below a distribution point is name, or nil. It returns
// none that was replaced while the replica was down.
func (r *RevocationCache) FindList(name string) []byte {
	if r.mayHaveMissedPublication() {
		return nil
	}
	for i := 0; r.latest != nil && i < len(r.latest.Lists); i++ {
		if pki.FormatRevocationListName(r.latest.Lists[i].Entry.Issuer.Root) == name {
			return r.latest.signedLists[i]
		}
	}
	return nil
}

// mayHaveMissedPublication reports whether latest may have been replaced while the replica was down.
func (r *RevocationCache) mayHaveMissedPublication() bool {
	r.recordStartIndex()
	return !r.hasCaughtUp || r.getSignedIndex() < r.startIndex
}

func (r *RevocationCache) recordStartIndex() {
	if r.hasCaughtUp || !r.MayVote() || !r.IsResumed() {
		return
	}
	r.hasCaughtUp = true
	if publication := r.Committer.GetView().Publication(); publication != nil {
		r.startIndex = publication.Index
	}
}

type revocationWaiter struct {
	protocol.RevocationListQuery
	// isForFirstRoot is set if the query was empty.
	isForFirstRoot bool
	account        string
	deadline       time.Duration
	reply          func(protocol.Message)
}

// getSignedIndex returns the index of latest, or 0.
func (r *RevocationCache) getSignedIndex() int64 {
	if r.latest == nil {
		return 0
	}
	return r.latest.Index
}

// canAnswerWaiter delays a restored CRL that may be outdated until the waiter's deadline. With a quorum the
// caller has a newer one by then, from this replica or from another.
func (r *RevocationCache) canAnswerWaiter(waiter *revocationWaiter) bool {
	isDelayed := r.isRestored && r.mayHaveMissedPublication() && r.Scheduler.Now() < waiter.deadline
	return r.getSignedIndex() >= waiter.MinIndex && !isDelayed
}

// ServeQuery either returns a refusal or arranges for reply to be called.
func (r *RevocationCache) ServeQuery(account string, query protocol.RevocationListQuery, reply func(protocol.Message)) *schema.Refusal {
	executed, isForFirstRoot := r.Executor.GetView().Publication(), query == protocol.RevocationListQuery{}
	switch {
	case !r.IsResumed():
		return protocol.RefuseFor(env.PollInterval, schema.Unavailable, "%s waits for the first head after an admin recovery", r.Name)
	case executed == nil:
		return protocol.RefuseFor(time.Second, schema.Unavailable, "the log holds no revocation list yet")
	case executed.Index < query.MinIndex:
		return protocol.RefuseFor(env.PollInterval, schema.Unavailable, "latest revocation list has index %d, expected at least %d", executed.Index, query.MinIndex)
	case query.MinIndex == 0 && !r.MayVote():
		return protocol.RefuseFor(time.Second, schema.Unavailable, "%s does not vote yet, and may lack the latest revocation list", r.Name)
	case query.MinIndex == 0:
		query.MinIndex = executed.Index
	}
	waiter := revocationWaiter{query, isForFirstRoot, account, r.Scheduler.Now() + revocationWaitTimeout, reply}
	switch {
	case r.canAnswerWaiter(&waiter):
		r.sendLatest(waiter)
	case len(r.waiters) >= maxRevocationWaiters:
		return protocol.RefuseFor(time.Second, schema.Overloaded, "%d calls wait for the revocation list", len(r.waiters))
	default:
		r.waiters = append(r.waiters, waiter)
		r.SignCommitted()
	}
	return nil
}

// Refresh repeats a failed signature, and ends the calls that have waited too long.
func (r *RevocationCache) Refresh() {
	r.SignCommitted()
	r.answerWaiters()
}

// SignCommitted has a new CRL signed before a client asks, so that it can be read without a quorum.
func (r *RevocationCache) SignCommitted() {
	r.recordStartIndex()
	publication, head := r.Committer.GetView().Publication(), r.Committer.GetHead()
	if r.isSigning || publication == nil || publication.Index <= r.getSignedIndex() || !r.HasQuorum() || !r.IsResumed() {
		return
	}
	r.isSigning = true
	r.signNextList(publication, head, nil)
}

// signNextList signs the CRLs that follow those of signatures in turn, since a session admits one long message.
func (r *RevocationCache) signNextList(publication *state.Publication, head *schema.Head, signatures []schema.Signature) {
	if len(signatures) == len(publication.Lists) {
		parts := &ledger.SignedPublication{Publication: *publication, Head: *head, Signatures: signatures}
		var signed *signedPublication
		var err error
		r.Scheduler.Go(sched.Urgent, func() { signed, err = assemblePublication(r.Ledger, parts) }, func() { r.finishSigning(signed, err) })
		return
	}
	target := issuer.Target{Kind: issuer.Certificate, Index: publication.Lists[len(signatures)].Index}
	r.Signer.Sign([]issuer.Target{target}, issuer.BulkLane, Timeout, func(_ issuer.Target, signature schema.Signature, err error) {
		if err != nil {
			r.finishSigning(nil, err)
			return
		}
		r.signNextList(publication, head, append(signatures, signature))
	})
}

func (r *RevocationCache) finishSigning(signed *signedPublication, err error) {
	r.isSigning = false
	if err != nil {
		r.Logger.Warn("cannot sign the revocation list", "error", err)
		return
	}
	r.latest, r.isRestored = signed, false
	r.Refresh()
}

func (r *RevocationCache) answerWaiters() {
	waiters := r.waiters
	r.waiters = nil
	waiters = slices.DeleteFunc(waiters, func(waiter revocationWaiter) bool {
		switch {
		case r.canAnswerWaiter(&waiter):
			r.sendLatest(waiter)
		case r.Scheduler.Now() >= waiter.deadline:
			waiter.reply(RefuseLogged(waiter.MinIndex, issuer.ErrTimeout))
		default:
			return false
		}
		return true
	})
	r.waiters = append(r.waiters, waiters...)
}

func (r *RevocationCache) sendLatest(waiter revocationWaiter) {
	message, refusal := r.latest.buildReply(&waiter, &r.Signer.history)
	if refusal == nil {
		refusal = r.pacer.scheduleReply(r.Scheduler, waiter.account, len(message.Signed)+len(message.Publication.Bundle), func() { waiter.reply(message) })
	}
	if refusal != nil {
		waiter.reply(&protocol.Refused{Refusal: *refusal})
	}
}
