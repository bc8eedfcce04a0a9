package signing

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/crypto/pki"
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
	// HasQuorum reports whether a quorum of voters is responsive.
	HasQuorum func() bool
}

// The RevocationCache has each committed CRL signed, one at a time, and serves the latest.
type RevocationCache struct {
	RevocationConfig
	pacer replyPacer
	// latest is nil until a CRL is signed. patches holds the same reply as a patch, by the hash of its base.
	latest  *protocol.Committed
	patches map[schema.Hash]*protocol.Committed
	// expiry is the end of the validity of latest.
	expiry    schema.Timestamp
	isSigning bool
	waiters   []revocationWaiter
}

// Init must precede all other calls.
func (r *RevocationCache) Init(config RevocationConfig) { r.RevocationConfig = config }

// GetExpiry returns the end of the validity of the served CRL, or zero.
func (r *RevocationCache) GetExpiry() schema.Timestamp { return r.expiry }

type revocationWaiter struct {
	protocol.RevocationListQuery
	key      schema.PublicKey
	deadline time.Duration
	reply    func(protocol.Message)
}

// getSignedIndex returns the index of latest, or 0.
func (r *RevocationCache) getSignedIndex() int64 {
	if r.latest == nil {
		return 0
	}
	return r.latest.Receipt.Index
}

// ServeQuery either returns a refusal or arranges for reply to be called.
func (r *RevocationCache) ServeQuery(key schema.PublicKey, query protocol.RevocationListQuery, reply func(protocol.Message)) *schema.Refusal {
	executed := r.Executor.GetView().RevocationList()
	switch {
	case executed == nil:
		return protocol.RefuseFor(time.Second, schema.Unavailable, "the log holds no revocation list yet")
	case executed.Index < query.MinIndex:
		return protocol.RefuseFor(env.PollInterval, schema.Unavailable, "latest revocation list has index %d, expected at least %d", executed.Index, query.MinIndex)
	case query.MinIndex == 0 && !r.MayVote():
		return protocol.RefuseFor(time.Second, schema.Unavailable, "%s does not vote yet, and may lack the latest revocation list", r.Name)
	case query.MinIndex == 0:
		query.MinIndex = executed.Index
	}
	waiter := revocationWaiter{query, key, r.Scheduler.Now() + revocationWaitTimeout, reply}
	switch {
	case r.getSignedIndex() >= query.MinIndex:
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
	logged, head := r.Committer.GetView().RevocationList(), r.Committer.GetHead()
	if r.isSigning || logged == nil || logged.Index <= r.getSignedIndex() || !r.HasQuorum() {
		return
	}
	r.isSigning = true
	target := issuer.Target{Kind: issuer.Certificate, Index: logged.Index}
	r.Signer.Sign([]issuer.Target{target}, issuer.BulkLane, Timeout, func(_ issuer.Target, signature schema.Signature, err error) {
		if err != nil {
			r.finishSigning(0, RefuseLogged(logged.Index, err))
			return
		}
		var message protocol.Message
		r.Scheduler.Go(sched.Urgent, func() { message = r.Signer.BuildReply(logged.Index, head, &signature) }, func() { r.finishSigning(logged.Entry.NotAfter, message) })
	})
}

func (r *RevocationCache) finishSigning(expiry schema.Timestamp, message protocol.Message) {
	r.isSigning = false
	switch message := message.(type) {
	case *protocol.Refused:
		r.Logger.Warn("cannot sign the revocation list", "error", message.Reason)
	case *protocol.Committed:
		r.latest, r.expiry, r.patches = message, expiry, map[schema.Hash]*protocol.Committed{}
		r.Refresh()
	}
}

func (r *RevocationCache) answerWaiters() {
	waiters := r.waiters
	r.waiters = nil
	waiters = slices.DeleteFunc(waiters, func(waiter revocationWaiter) bool {
		switch {
		case r.getSignedIndex() >= waiter.MinIndex:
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
	message := r.latest
	if waiter.BaseHash != (schema.Hash{}) {
		message = r.getPatch(waiter.BaseHash)
	}
	refusal := r.pacer.scheduleReply(r.Scheduler, waiter.key, len(message.Signed), func() { waiter.reply(message) })
	if refusal != nil {
		waiter.reply(&protocol.Refused{Refusal: *refusal})
	}
}

// getPatch computes each patch once. Unknown bases, and those below half of the list's length, share
// the patch from no base, so all patches together are at most about twice as long as the history.
func (r *RevocationCache) getPatch(baseHash schema.Hash) *protocol.Committed {
	if patch := r.patches[baseHash]; patch != nil {
		return patch
	}
	base := r.Signer.history.findTBS(baseHash)
	if len(base) < len(r.latest.Signed)/2 {
		base, baseHash = nil, schema.Hash{}
	}
	if r.patches[baseHash] == nil {
		r.patches[baseHash] = &protocol.Committed{Receipt: r.latest.Receipt, Signed: pki.DiffRevocationLists(base, r.latest.Signed)}
	}
	return r.patches[baseHash]
}
