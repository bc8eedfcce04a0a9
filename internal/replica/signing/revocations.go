package signing

import (
	"errors"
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

// Errors of FindList.
var (
	ErrUnknownList  = errors.New("no root has a CRL with that name, which is <root ID>.crl")
	ErrListOutdated = errors.New("this replica cannot confirm that it holds the latest CRL; ask another")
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
	// BoundCommittedSize returns a size that no committed head exceeds, if enough voters are responsive to tell.
	BoundCommittedSize func() (size int64, isKnown bool)
}

// The RevocationCache has the CRLs of each committed publication signed, one publication at a time, and serves the latest.
type RevocationCache struct {
	RevocationConfig
	// latest and served are the stored and the served form of one publication, and nil until one is signed.
	latest *ledger.SignedPublication
	served *publication.Signed
	// signingIndex is that of the publication whose signature, or the pause after it, delays the next. It is 0 without one.
	signingIndex int64
	// isRestored is set while latest is from an earlier run.
	isRestored bool
	currency   listCurrency
	waiters    publication.Waiters
	rsa        rsaLists
}

// Init must precede all other calls. stored is the result of GetLatest in an earlier run, or nil.
func (r *RevocationCache) Init(config RevocationConfig, stored *ledger.SignedPublication) {
	r.RevocationConfig = config
	r.rsa = rsaLists{signatures: map[rsaissuer.Target][]byte{}, latest: map[schema.RSARootID]signedRSAList{}, isSigning: map[schema.RSARootID]bool{}}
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

// FindList returns the DER CRL whose name below a distribution point is name. It returns none that may have been
// replaced over currencyWindow ago.
func (r *RevocationCache) FindList(name string) ([]byte, error) {
	if r.latest == nil || !r.isCurrent(r.latest.Index) {
		return nil, ErrListOutdated
	}
	for i, list := range r.latest.Lists {
		if pki.FormatRevocationListName(list.Entry.Issuer.Root) == name {
			return r.served.Lists[i], nil
		}
	}
	return r.findRSAList(name)
}

func (r *RevocationCache) isCurrent(publicationIndex int64) bool {
	return r.currency.isCurrent(r.Scheduler.Now(), publicationIndex)
}

// ConfirmCurrency compares the executed state with the peers'. Call it at each poll.
func (r *RevocationCache) ConfirmCurrency() {
	now, executed := r.Scheduler.Now(), r.Executor.GetView()
	if !r.IsResumed() || executed.Publication() == nil {
		return
	}
	if size, isKnown := r.BoundCommittedSize(); isKnown {
		r.currency.addBound(now, size)
	}
	r.currency.observeExecution(now, executed.LogSize(), executed.Publication().Index)
	r.SignCommitted()
}

// canAnswerWaiter delays a CRL that may be outdated, since it is restored or the replica is read-only, until the waiter's deadline.
// With a quorum the caller has a newer one by then, from this replica or from another.
func (r *RevocationCache) canAnswerWaiter(waiter *publication.Waiter) bool {
	isDelayed := (r.isRestored || r.IsStopped()) && !r.isCurrent(r.served.GetIndex()) && r.Scheduler.Now() < waiter.Deadline
	return r.served.GetIndex() >= waiter.MinIndex && !isDelayed
}

// ServeQuery either returns a refusal or arranges for reply to be called.
func (r *RevocationCache) ServeQuery(account string, query protocol.RevocationListQuery, reply func(protocol.Message)) *schema.Refusal {
	executed := r.Executor.GetView().Publication()
	switch {
	case !r.IsResumed():
		return protocol.RefuseFor(env.PollInterval, schema.Unavailable, "%s waits for the first head after an admin recovery", r.Name)
	case executed == nil:
		return protocol.RefuseFor(time.Second, schema.Unavailable, "%s", r.Executor.GetView().ExplainMissingPublication())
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

// ServePage either returns a refusal or calls reply. A page need not be current, since its caller ends with ServeQuery.
func (r *RevocationCache) ServePage(query *protocol.GetRevocationPage, reply func(protocol.Message)) *schema.Refusal {
	if r.served == nil {
		return protocol.RefuseFor(time.Second, schema.Unavailable, "%s has no signed revocation list", r.Name)
	}
	reply(r.served.BuildPage(query))
	return nil
}

// Refresh starts the signatures that are due, and ends the calls that have waited too long.
func (r *RevocationCache) Refresh() {
	r.SignCommitted()
	r.signLatestRSALists()
	r.waiters.Answer(r.Scheduler, r.served, r.canAnswerWaiter)
}

// SignCommitted has a new CRL signed before a client asks, so that it can be read without a quorum. The peers may have
// forgotten a publication that is no longer current, so none is signed or waited for.
func (r *RevocationCache) SignCommitted() {
	committed := r.Committer.GetView().Publication()
	if committed == nil || committed.Index <= max(r.served.GetIndex(), r.signingIndex) || !r.HasQuorum() {
		return
	}
	if !r.isCurrent(committed.Index) || r.signingIndex != 0 && r.isCurrent(r.signingIndex) {
		return
	}
	r.signingIndex = committed.Index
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
			r.finishSigning(signed, nil, err)
			return
		}
		signed.Signatures = append(signed.Signatures, signature)
		r.signNextList(signed)
	})
}

func (r *RevocationCache) finishSigning(signed *ledger.SignedPublication, served *publication.Signed, err error) {
	allowNext := func() {
		if r.signingIndex == signed.Index {
			r.signingIndex = 0
		}
	}
	if signed.Index <= r.served.GetIndex() {
		allowNext()
		return
	}
	if err != nil {
		r.Logger.Warn("cannot sign the revocation list", "error", err)
		r.Scheduler.After(env.MaintenanceInterval, allowNext)
		return
	}
	r.latest, r.served, r.isRestored = signed, served, false
	r.rsa.recordServedIndex(signed.Index)
	r.Refresh()
	r.Scheduler.After(min(signingDelayPerByte*time.Duration(len(served.Lists)*len(served.Lists[0])), maxSigningDelay), func() {
		allowNext()
		r.SignCommitted()
	})
}
