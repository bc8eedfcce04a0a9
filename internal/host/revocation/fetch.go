package revocation

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
	"github.com/lomafreight/septet/internal/base/crl"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/publication"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	// hedgeDelay separates the attempts to fetch a CRL. The whole fleet fetches at once, so an
	// early hedge would dial from every host. Two silent replicas still leave time within 5 seconds.
	hedgeDelay = 1500 * time.Millisecond
	// relayHedgeDelay is that of a relay, for which its hosts wait.
	relayHedgeDelay = 400 * time.Millisecond
	// memberRetryDelay separates the calls to one member in a poll.
	memberRetryDelay = 500 * time.Millisecond
	// lookupRetryDelay only paces the retries of a lookup. The resolver limits the rate of its syncs.
	lookupRetryDelay = 20 * time.Millisecond
)

// FetchLatest returns a verified CRL that is at most 5 seconds behind the latest committed revocation. It fails without a quorum.
func (t *Tracker) FetchLatest(scope *sched.Scope, done func(*List, error)) {
	startedAt, retryScope := t.env.Now(), scope.WithTimeout(names.MaxStaleness)
	// The resolver may ask too few members to show that a quorum is lost.
	t.config.Peers.ScheduleQuorumProbe(retryScope, func(*peers.Peer) bool { return false })
	t.resolveAnnouncement(scope, retryScope, nil, env.CloseBefore(retryScope, func(index int64, err error) {
		switch {
		case errors.Is(err, submit.ErrNoHostKey):
			t.config.Reader.GetChain(scope, env.Then(done, func(*verify.Chain) { t.PollLatest(scope, done) }))
		case errors.Is(err, names.ErrNotFresh):
			done(nil, t.config.Peers.AddQuorumLoss(err, startedAt))
		case err != nil:
			done(nil, err)
		case index == 0:
			t.PollLatest(scope, done)
		default:
			t.fetchList(scope, index, peers.Options{}, done)
		}
	}))
}

// PollLatest returns a verified CRL with every revocation that had committed before the call. It asks a quorum of members
// and needs no sync, so it also serves a revoked host.
func (t *Tracker) PollLatest(scope *sched.Scope, done func(*List, error)) {
	t.pollLatestIndex(scope, env.Then(done, func(index int64) { t.fetchList(scope, index, peers.Options{}, done) }))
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
	t.fetchList(scope, t.getMinListIndex(), peers.Options{HedgesEarly: true}, done)
}

// A query is a call for a CRL, with what its reply may omit.
type query struct {
	*protocol.GetRevocationList
	// base is the list of the first BaseIndex, and bundle the encoded one of BundleHash. Either may be empty.
	base   publication.Base
	bundle []byte
}

// buildQuery asks for a patch to base, unless that is nil.
func (t *Tracker) buildQuery(minIndex int64, base *List) *query {
	q := &query{base: base.makeBase()}
	if bundle := t.config.Trust.GetBundle(); bundle != nil {
		q.bundle = bundle.Encoded
	}
	q.GetRevocationList = &protocol.GetRevocationList{Query: protocol.RevocationListQuery{MinIndex: minIndex, BaseIndex: base.getIndex(), BundleHash: sha256.Sum256(q.bundle)}}
	return q
}

// fetchList gets a CRL with an index of at least minIndex, as a patch to the held one, and returns the newer of the two.
func (t *Tracker) fetchList(scope *sched.Scope, minIndex int64, options peers.Options, done func(*List, error)) {
	options.Route, options.MinTimeout = peers.ViaRelays, hedgeDelay
	if t.config.IsRelay {
		options.MinTimeout = relayHedgeDelay
	}
	t.sendQuery(scope, t.buildQuery(minIndex, t.GetList()), options, env.Then(done, func(list *List) { t.observeFetch(scope, list, done) }))
}

// sendQuery takes a patch that fails for no proof of a lie, since the base may be of a dropped branch. After two, the further
// attempts ask for the whole list. They belong to the same call, so that no invalid reply counts as a result of the relays.
func (t *Tracker) sendQuery(scope *sched.Scope, q *query, options peers.Options, done func(*List, error)) {
	failedPatchCount, baseIndex := 0, q.Query.BaseIndex
	options.Download = func(scope *sched.Scope, server trust.Peer, long *protocol.LongRevocationList, done func(protocol.Message, error)) {
		t.startDownload(scope, server, q, long, done)
	}
	minIndex := q.Query.MinIndex
	peers.CallWithAccept(t.config.Peers, scope, options, q.GetRevocationList, func(message protocol.Message, done func(*List, error)) {
		reply, err := q.castReply(message)
		if err == nil && reply.Receipt.Index < minIndex {
			err = fmt.Errorf("revocation list has index %d, expected at least %d", reply.Receipt.Index, minIndex)
		}
		if err != nil {
			done(nil, err)
			return
		}
		env.Compute(t.env, sched.Urgent, func() (*List, error) { return t.verifyReply(q, reply) }, func(list *List, err error) {
			if err != nil && reply.mayBeInconsistent {
				if failedPatchCount++; failedPatchCount == 2 {
					q.Query.BaseIndex = 0
				}
				err = schema.Refuse(schema.Unavailable, "patch to the revocation list with index %d: %v", baseIndex, err)
			}
			done(list, err)
		})
	}, done)
}

// castReply takes the result of a download, or a reply that has needed none.
func (q *query) castReply(message protocol.Message) (*assembledReply, error) {
	if assembled, isAssembled := message.(*assembledReply); isAssembled {
		return assembled, nil
	}
	reply, err := trust.CastReply[*protocol.Committed](message)
	if err != nil {
		return nil, err
	}
	return &assembledReply{reply, q.base.Entries, q.base.Index != 0 && crl.IsPatch(reply.Signed)}, nil
}

// verifyReply runs off the loop.
func (t *Tracker) verifyReply(q *query, reply *assembledReply) (*List, error) {
	der, err := reply.base.ApplyPatch(reply.Signed)
	if err != nil {
		return nil, err
	}
	list, err := verifyPublication(t.config.Trust.GetChain(), der, reply.Committed, q.bundle)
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
		t.queryMember(scope, connection, t.buildQuery(0, t.GetList()), retryLater, done)
	}))
}

// queryMember calls retry if no reply arrives. It asks for the whole list after a patch that fails.
func (t *Tracker) queryMember(scope *sched.Scope, connection *peers.Connection, q *query, retry, done func(*List, error)) {
	t.callServer(scope, connection, q, env.Then(retry, func(message protocol.Message) {
		reply, err := q.castReply(message)
		if err != nil {
			retry(nil, err)
			return
		}
		env.Compute(t.env, sched.Urgent, func() (*List, error) { return t.verifyReply(q, reply) }, func(list *List, err error) {
			if err != nil && reply.mayBeInconsistent {
				t.queryMember(scope, connection, t.buildQuery(0, nil), retry, done)
			} else {
				done(list, err)
			}
		})
	}))
}
