package signing

import (
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/crypto/rsaissuer"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/publication"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const (
	// revocationWaitTimeout bounds a call's wait for a CRL that is executed and not yet signed.
	revocationWaitTimeout = 2 * time.Second
	// Each signer hashes the whole list. So after a signature the next waits signingDelayPerByte for each byte, which
	// is half a second for 150,000 entries, but at most maxSigningDelay.
	signingDelayPerByte, maxSigningDelay = 150 * time.Nanosecond, time.Second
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
	// latest and served are the stored and the served form of one publication, and nil until one is signed.
	latest *ledger.SignedPublication
	served *publication.Signed
	// isSigning lasts until the next publication may be signed.
	isSigning bool
	// isRestored is set while latest is from an earlier run.
	isRestored bool
	// startIndex is that of the committed publication when the replica had first caught up, which sets hasCaughtUp.
	startIndex  int64
	hasCaughtUp bool
	waiters     publication.Waiters
	version3    version3Patches
	rsa         rsaLists
}

// Init must precede all other calls. stored is the result of GetLatest in an earlier run, or nil.
func (r *RevocationCache) Init(config RevocationConfig, stored *ledger.SignedPublication) {
	r.RevocationConfig = config
	r.rsa = rsaLists{signatures: map[rsaissuer.Target][]byte{}, byName: map[string][]byte{}, signedIndexes: map[schema.RSARootID]int64{}, isSigning: map[schema.RSARootID]bool{}}
	if stored == nil {
		return
	}
	restored, err := assemblePublication(r.Ledger, nil, stored)
	if err != nil {
		r.Logger.Warn("ignoring the stored revocation list", "index", stored.Index, "error", err)
		return
	}
	r.latest, r.served, r.isRestored = stored, restored, true
}

// assemblePublication runs off the loop. Previous may be nil.
func assemblePublication(log *ledger.Ledger, previous *publication.Signed, signed *ledger.SignedPublication) (*publication.Signed, error) {
	receipt, err := log.ReadReceipt(signed.Index, &signed.Head)
	if err != nil {
		return nil, err
	}
	var lists [][]byte
	for i, list := range signed.Lists {
		lists = append(lists, pki.Assemble(list.JoinTBS(), signed.Signatures[i]))
	}
	return publication.New(previous, receipt, lists, signed.Bundle), nil
}

// GetLatest returns the served publication, which is immutable, or nil.
func (r *RevocationCache) GetLatest() *ledger.SignedPublication { return r.latest }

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
			return r.served.Lists[i]
		}
	}
	return r.rsa.byName[name]
}

// mayHaveMissedPublication reports whether latest may have been replaced while the replica was down.
func (r *RevocationCache) mayHaveMissedPublication() bool {
	r.recordStartIndex()
	return !r.hasCaughtUp || r.served.GetIndex() < r.startIndex
}

func (r *RevocationCache) recordStartIndex() {
	if r.hasCaughtUp || !r.MayVote() || !r.IsResumed() {
		return
	}
	r.hasCaughtUp = true
	if committed := r.Committer.GetView().Publication(); committed != nil {
		r.startIndex = committed.Index
	}
}

// canAnswerWaiter delays a restored CRL that may be outdated until the waiter's deadline. With a quorum the
// caller has a newer one by then, from this replica or from another.
func (r *RevocationCache) canAnswerWaiter(waiter *publication.Waiter) bool {
	isDelayed := r.isRestored && r.mayHaveMissedPublication() && r.Scheduler.Now() < waiter.Deadline
	return r.served.GetIndex() >= waiter.MinIndex && !isDelayed
}

// ServeQuery either returns a refusal or arranges for reply to be called.
func (r *RevocationCache) ServeQuery(account string, query protocol.RevocationListQuery, reply func(protocol.Message)) *schema.Refusal {
	executed := r.Executor.GetView().Publication()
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
	waiter := publication.Waiter{RevocationListQuery: query, Account: account, Deadline: r.Scheduler.Now() + revocationWaitTimeout, Reply: func(latest *publication.Signed) {
		if latest == nil {
			reply(RefuseLogged(query.MinIndex, issuer.ErrTimeout))
		} else {
			reply(latest.BuildReply(query))
		}
	}}
	if r.canAnswerWaiter(&waiter) {
		waiter.Reply(r.served)
	} else {
		r.waiters.Add(waiter)
		r.SignCommitted()
	}
	return nil
}

// Refresh repeats a failed signature, and ends the calls that have waited too long.
func (r *RevocationCache) Refresh() {
	r.SignCommitted()
	r.signLatestRSALists()
	r.waiters.Answer(r.Scheduler, r.served, r.canAnswerWaiter)
}

// SignCommitted has a new CRL signed before a client asks, so that it can be read without a quorum.
func (r *RevocationCache) SignCommitted() {
	r.recordStartIndex()
	committed := r.Committer.GetView().Publication()
	if r.isSigning || committed == nil || committed.Index <= r.served.GetIndex() || !r.HasQuorum() || !r.IsResumed() {
		return
	}
	r.isSigning = true
	r.signNextList(&ledger.SignedPublication{Publication: *committed, Head: *r.Committer.GetHead()})
}

// signNextList signs the CRLs that lack a signature in turn, since a session admits one long message.
func (r *RevocationCache) signNextList(signed *ledger.SignedPublication) {
	if len(signed.Signatures) == len(signed.Lists) {
		served := r.served
		var err error
		r.Scheduler.Go(sched.Urgent, func() { served, err = assemblePublication(r.Ledger, served, signed) }, func() { r.finishSigning(signed, served, err) })
		return
	}
	target := issuer.Target{Kind: issuer.Certificate, Index: signed.Lists[len(signed.Signatures)].Index}
	r.Signer.Sign([]issuer.Target{target}, issuer.BulkLane, Timeout, func(_ issuer.Target, signature schema.Signature, err error) {
		if err != nil {
			r.finishSigning(nil, nil, err)
			return
		}
		signed.Signatures = append(signed.Signatures, signature)
		r.signNextList(signed)
	})
}

func (r *RevocationCache) finishSigning(signed *ledger.SignedPublication, served *publication.Signed, err error) {
	if err != nil {
		r.isSigning = false
		r.Logger.Warn("cannot sign the revocation list", "error", err)
		return
	}
	r.latest, r.served, r.isRestored = signed, served, false
	r.Refresh()
	r.Scheduler.After(min(signingDelayPerByte*time.Duration(len(served.Lists)*len(served.Lists[0])), maxSigningDelay), func() {
		r.isSigning = false
		r.SignCommitted()
	})
}
