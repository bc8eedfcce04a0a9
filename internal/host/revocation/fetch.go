package revocation

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	// hedgeDelay separates the attempts to fetch a CRL. The whole fleet fetches at once, so an
	// early hedge would dial from every host. Two silent replicas still leave time within 5 seconds.
	hedgeDelay = 1500 * time.Millisecond
	// memberRetryDelay separates the calls to one member in a poll.
	memberRetryDelay = 500 * time.Millisecond
	// lookupRetryDelay only paces the retries of a lookup. The resolver limits the rate of its syncs.
	lookupRetryDelay = 20 * time.Millisecond
)

// FetchLatest returns a verified CRL that is at most 5 seconds behind the latest committed revocation. It fails without a quorum.
func (t *Tracker) FetchLatest(scope *sched.Scope, done func(*List, error)) {
	fetchFrom := func(index int64) { t.fetchList(scope, index, peers.Options{}, done) }
	pollMembers := func() { t.pollLatestIndex(scope, env.Then(done, fetchFrom)) }
	startedAt, retryScope := t.env.Now(), scope.WithTimeout(names.MaxStaleness)
	// The resolver may ask too few members to show that a quorum is lost.
	t.config.Peers.ScheduleQuorumProbe(retryScope, func(*peers.Peer) bool { return false })
	t.resolveAnnouncement(scope, retryScope, nil, env.CloseBefore(retryScope, func(index int64, err error) {
		switch {
		case errors.Is(err, submit.ErrNoHostKey):
			t.config.Reader.GetChain(scope, env.Then(done, func(*verify.Chain) { pollMembers() }))
		case errors.Is(err, names.ErrNotFresh):
			done(nil, t.config.Peers.AddQuorumLoss(err, startedAt))
		case err != nil:
			done(nil, err)
		case index == 0:
			pollMembers()
		default:
			fetchFrom(index)
		}
	}))
}

// resolveAnnouncement retries ErrNotFresh during retryScope, since the resolver reports it after one failed sync, which
// may be older than this call. It then returns the error of the last sync that completed, which names the cause.
func (t *Tracker) resolveAnnouncement(scope, retryScope *sched.Scope, lastError error, done func(index int64, err error)) {
	t.config.Lookups.Resolve(scope, names.RevocationListQuery, func(answer names.Answer, err error) {
		if !errors.Is(err, names.ErrNotFresh) {
			done(getAnnouncedIndex(answer), err)
			return
		}
		if lastError == nil || retryScope.Err() == nil {
			lastError = err
		}
		retryScope.Sleep(lookupRetryDelay, func() {
			if retryScope.Err() != nil {
				done(0, lastError)
			} else {
				t.resolveAnnouncement(scope, retryScope, lastError, done)
			}
		})
	})
}

// FetchStale returns a verified CRL without a quorum. The replica that supplied it may have withheld any number of newer lists.
func (t *Tracker) FetchStale(scope *sched.Scope, done func(*List, error)) {
	t.fetchList(scope, t.getMinListIndex(), peers.Options{HedgesEarly: true}, func(list *List, err error) {
		if errors.Is(err, trust.ErrBranchDropped) {
			t.FetchStale(scope, done)
		} else {
			done(list, err)
		}
	})
}

// buildQuery returns the query for a CRL, and the encoded bundle that the reply may omit.
func (t *Tracker) buildQuery(minIndex int64) (query protocol.RevocationListQuery, heldBundle []byte) {
	if bundle := t.config.Trust.GetBundle(); bundle != nil {
		heldBundle = bundle.Encoded
	}
	return protocol.RevocationListQuery{MinIndex: minIndex, BundleHash: sha256.Sum256(heldBundle)}, heldBundle
}

// fetchList gets a CRL with an index of at least minIndex, as a patch to the held one, and returns the newer of the two.
func (t *Tracker) fetchList(scope *sched.Scope, minIndex int64, options peers.Options, done func(*List, error)) {
	query, heldBundle := t.buildQuery(minIndex)
	base, isBundleIndex := t.GetList(), minIndex == t.getMinListIndex()
	options.MinTimeout, options.IsDropped = hedgeDelay, func() bool { return isBundleIndex && minIndex > t.getMinListIndex() }
	env.Compute(t.env, sched.Urgent, func() (*protocol.GetRevocationList, error) {
		if base != nil {
			query.BaseHash = sha256.Sum256(base.RawTBSRevocationList)
		}
		return &protocol.GetRevocationList{Query: query}, nil
	}, func(message *protocol.GetRevocationList, _ error) {
		peers.Call(t.config.Peers, scope, options, message, func(reply *protocol.Committed) (list *List, err error) {
			der := reply.Signed
			if base != nil {
				der, err = pki.PatchRevocationList(base.RawTBSRevocationList, reply.Signed)
			}
			if err == nil {
				list, err = t.verifyReply(der, reply, heldBundle)
			}
			if err == nil && list.getIndex() < minIndex {
				err = fmt.Errorf("revocation list has index %d, expected at least %d", list.getIndex(), minIndex)
			}
			return list, err
		}, env.Then(done, func(list *List) { t.observeFetch(scope, list, done) }))
	})
}

// verifyReply runs off the loop.
func (t *Tracker) verifyReply(der []byte, reply *protocol.Committed, heldBundle []byte) (*List, error) {
	list, err := verifyPublication(t.config.Trust.GetChain(), der, reply, heldBundle)
	if err != nil {
		return nil, err
	}
	// A CRL that follows the announced one must also follow the head of the announcement.
	if answer, _ := t.config.Lookups.Lookup(names.RevocationListQuery); getAnnouncedIndex(answer) > 0 && list.getIndex() > getAnnouncedIndex(answer) {
		err = t.config.Trust.CheckHeadEpoch(&list.Receipt.Head, answer.Head.Seal.Epoch)
	}
	return list, err
}

// pollLatestIndex returns the largest index of the latest CRLs of a quorum of members. One of them is a correct
// cosigner of any committed CRL. It serves where no sync announces the index: under state version 1, and without a key.
func (t *Tracker) pollLatestIndex(scope *sched.Scope, done func(index int64, err error)) {
	membership, pollScope := t.config.Trust.GetChain().Latest(), scope.NewChild()
	var index int64
	var replyCount int
	var lastError error
	env.ForEach(membership.Members, func(member *schema.Member, done func()) {
		countReply := func(list *List, err error) {
			if err != nil {
				lastError = fmt.Errorf("%s: %w", member.Name, err)
			} else if index, replyCount = max(index, list.getIndex()), replyCount+1; replyCount == membership.Quorum() {
				pollScope.Close()
			}
			done()
		}
		t.fetchFromMember(pollScope, member, t.config.Peers.ConnectToMember, env.Then(countReply, func(list *List) {
			if list.getIndex() < t.getMinListIndex() { // One member's word must not replace the stored bundle.
				countReply(list, nil)
			} else {
				t.observeFetch(scope, list, countReply)
			}
		}))
	}, func() {
		if pollScope.Close(); replyCount >= membership.Quorum() {
			done(index, nil)
		} else {
			done(0, fmt.Errorf("%w: %d members supplied their latest revocation list, expected %d: %w", peers.ErrNoQuorum, replyCount, membership.Quorum(), lastError))
		}
	})
}

type connectFunc func(*sched.Scope, *schema.Member, func(*peers.Connection, error))

// fetchFromMember asks member for its latest CRL until it replies or scope is cancelled.
func (t *Tracker) fetchFromMember(scope *sched.Scope, member *schema.Member, connect connectFunc, done func(*List, error)) {
	retryLater := func(_ *List, err error) {
		scope.Sleep(backoff.AddJitter(t.env.Random, memberRetryDelay), func() {
			if scope.Err() != nil {
				done(nil, err)
			} else {
				t.fetchFromMember(scope, member, t.config.Peers.ReconnectToMember, done)
			}
		})
	}
	connect(scope, member, env.Then(retryLater, func(connection *peers.Connection) {
		query, heldBundle := t.buildQuery(0)
		trust.CallPeer(scope, connection, &protocol.GetRevocationList{Query: query}, env.Then(retryLater, func(reply *protocol.Committed) {
			env.Compute(t.env, sched.Urgent, func() (*List, error) { return t.verifyReply(reply.Signed, reply, heldBundle) }, done)
		}))
	}))
}
