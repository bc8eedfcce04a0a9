package relay

import (
	"crypto/x509"
	"slices"
	"strconv"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/revocation"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/publication"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

const (
	// revocationWaitTimeout bounds a call's wait for a CRL that the relay does not have yet.
	revocationWaitTimeout = 2 * time.Second
	// While calls wait, the relay reads the index of the latest CRL in its mirror every revocationCheckInterval.
	revocationCheckInterval = 50 * time.Millisecond
	// A reply of more than maxPromptReplyLength bytes may wait for the link, so an Accepted precedes it.
	maxPromptReplyLength = 16 << 10
	maxRecentLists       = 4
)

// A revocationCache serves the CRL that the relay's own host holds. No call decides what that fetches, so the replicas
// get one fetch at a time from each relay.
type revocationCache struct {
	core *Core
	// served is the publication of list. Both are nil before the first.
	served *publication.Signed
	list   *revocation.List
	// recentLists holds the last served lists that have an RSA root, whose signatures hosts ask for next.
	recentLists []*revocation.List

	waiters                       publication.Waiters
	isPreparing, isCheckScheduled bool
}

func newRevocationCache(core *Core) *revocationCache {
	r := &revocationCache{core: core}
	core.host.Revocations.Changes.Subscribe(func(struct{}) { r.preparePublication() })
	return r
}

func (r *revocationCache) preparePublication() {
	list, served := r.core.host.Revocations.GetList(), r.served
	if r.isPreparing || list == r.list || list.Receipt == nil {
		return
	}
	r.isPreparing = true
	r.core.host.Go(sched.Urgent, func() {
		served = publication.New(served, list.Receipt, revocation.ListOwnEncodings(list), list.Bundle.Encoded)
	}, func() {
		r.served, r.list, r.isPreparing = served, list, false
		if len(list.Bundle.RSARoots) > 0 {
			r.recentLists = append(slices.Delete(r.recentLists, 0, max(0, len(r.recentLists)+1-maxRecentLists)), list)
		}
		r.waiters.Answer(r.core.host.Scheduler, served, r.canAnswerWaiter)
		r.preparePublication()
	})
}

func (r *revocationCache) canAnswerWaiter(waiter *publication.Waiter) bool {
	return r.list != nil && r.core.host.Revocations.RankList(r.list) >= waiter.MinIndex
}

// serveQuery needs no enrolment, as at a replica.
func (r *revocationCache) serveQuery(c *call, query protocol.RevocationListQuery) {
	r.core.host.Revocations.Start()
	waiter := publication.Waiter{RevocationListQuery: query, Account: c.GetAccount(), Deadline: r.core.host.Now() + revocationWaitTimeout, Reply: func(latest *publication.Signed) {
		if latest == nil {
			c.Refuse(schema.Refuse(schema.Unavailable, "relay has the revocation list with index %d, expected at least %d", r.served.GetIndex(), query.MinIndex))
			return
		}
		reply := latest.BuildReply(query)
		if publication.MeasureReply(reply) > maxPromptReplyLength {
			c.Reply(&protocol.Accepted{})
		}
		c.Reply(reply)
	}}
	if r.canAnswerWaiter(&waiter) {
		waiter.Reply(r.served)
		return
	}
	c.Reply(&protocol.Accepted{})
	if r.waiters.Add(waiter); !r.isCheckScheduled {
		r.checkWaiters()
	}
}

func (r *revocationCache) servePage(c *call, query *protocol.GetRevocationPage) {
	if r.served == nil {
		c.Refuse(protocol.RefuseFor(time.Second, schema.Unavailable, "relay has no revocation list"))
		return
	}
	c.Reply(r.served.BuildPage(query))
}

// checkWaiters passes on the announcement of the mirror, which a host may have seen before the relay's own resolver has.
func (r *revocationCache) checkWaiters() {
	host := r.core.host
	address, _ := r.core.names.FindAddress(nametrie.MakeRevocationListEndpoint(0).InstanceName)
	if index, err := strconv.ParseInt(address, 10, 64); err == nil {
		host.Revocations.ObserveAnnouncement(index)
	}
	r.waiters.Answer(host.Scheduler, r.served, r.canAnswerWaiter)
	if r.isCheckScheduled = r.waiters.CountWaiting() > 0; r.isCheckScheduled {
		host.Lifetime.After(revocationCheckInterval, r.checkWaiters)
	}
}

// serveRSASignature needs the list, so that no replica can make the relay pass on a wrong signature.
func (r *revocationCache) serveRSASignature(c *call, message *protocol.GetRSASignature) {
	index := slices.IndexFunc(r.recentLists, func(list *revocation.List) bool {
		return list.Number.Int64() == message.ListIndex && list.Bundle.FindRSARoot(message.Root) != nil
	})
	if index < 0 {
		r.core.host.Revocations.Start()
		c.Refuse(protocol.RefuseFor(revocationCheckInterval, schema.Unavailable, "relay has no revocation list with index %d and RSA root %d", message.ListIndex, message.Root))
		return
	}
	list := r.recentLists[index]
	r.core.reads.serveRead(c, r.core.reads.logWindow, func(scope *sched.Scope, done func(protocol.Message, error)) {
		r.core.host.Revocations.FetchRSAList(scope, list, message.Root, env.Then(done, func(signed *x509.RevocationList) {
			done(&protocol.RSASignature{Signature: slices.Clone(signed.Signature)}, nil)
		}))
	})
}
