package relay

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/read"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/schema"
)

const (
	// maxUpstreamReads is half of the log reads that a replica allows one account.
	maxUpstreamReads = 32
	// maxUpstreamListings serves the two listings of 5,000 hosts in 8 s, if loaded replicas take 200 ms for each.
	maxUpstreamListings = 256
	// maxWaitingReads bounds the calls that await a fetch, and the cached replies.
	maxWaitingReads = 1 << 16
	fetchTimeout    = 3 * time.Second
	// replyLifetime is how long a reply serves equal calls.
	replyLifetime = time.Second
	// The hosts that enrol within headLifetime get one head, and so need the same consistency proof.
	headLifetime = 200 * time.Millisecond
	// headPollTimeout bounds each call for a head while the mirror is not fresh.
	headPollTimeout = time.Second
)

// A readCache serves the reads that need a replica. Equal calls share one fetch and its reply.
type readCache struct {
	host *host.Host
	// entries is indexed by the encoded call.
	entries                  map[string]*readEntry
	logWindow, listingWindow *fairWindow[*readEntry]
	waiting                  fairshare.Budget[string]
	stats                    ReadStats
}

// ReadStats counts the calls for receipts, proofs and registrations, and those of them that have caused a fetch.
type ReadStats struct{ Calls, Fetches uint64 }

type fetchFunc func(*sched.Scope, func(protocol.Message, error))

type readEntry struct {
	key    string
	fetch  fetchFunc
	window *fairWindow[*readEntry]
	// isStarted is set once one of its jobs has entered the window.
	isStarted bool
	// reply is nil until fetched is published.
	reply   protocol.Message
	fetched sched.Event[protocol.Message]
}

func newReadCache(h *host.Host) *readCache {
	r := &readCache{host: h, entries: map[string]*readEntry{}}
	r.logWindow = newFairWindow(h.Scheduler, maxUpstreamReads, r.startFetch)
	r.listingWindow = newFairWindow(h.Scheduler, maxUpstreamListings, r.startFetch)
	return r
}

// serveRead answers c with the result of fetch, which must verify it.
func (r *readCache) serveRead(c *call, window *fairWindow[*readEntry], fetch fetchFunc) {
	r.stats.Calls++
	key, account := string(wire.Marshal(&protocol.Frame{Message: c.Message})), c.GetAccount()
	entry := r.entries[key]
	if entry != nil && entry.reply != nil {
		c.Reply(entry.reply)
		return
	}
	if !r.waiting.Reserve(account, 1, maxWaitingReads) {
		c.Refuse(protocol.RefuseFor(time.Second, schema.Overloaded, "%d reads wait at the relay, and the host's share is full", r.waiting.GetTotal()))
		return
	}
	if entry == nil {
		entry = &readEntry{key: key, fetch: fetch, window: window}
		r.entries[key] = entry
	}
	var queued *job[*readEntry]
	if !entry.isStarted { // Each account queues it, so that none can delay another's read by asking first.
		queued = window.addJob(account, entry)
	}
	c.Reply(&protocol.Accepted{})
	entry.fetched.Subscribe(func(reply protocol.Message) {
		if queued != nil {
			window.removeJob(queued)
		}
		r.waiting.Release(account, 1)
		c.Reply(reply)
	})
}

func (r *readCache) startFetch(started *job[*readEntry]) {
	entry := started.value
	if entry.isStarted {
		entry.window.removeJob(started)
		return
	}
	r.stats.Fetches++
	entry.isStarted = true
	scope := r.host.Lifetime.WithTimeout(fetchTimeout)
	entry.fetch(scope, env.CloseBefore(scope, func(reply protocol.Message, err error) {
		if err != nil || len(r.entries) > maxWaitingReads {
			delete(r.entries, entry.key)
		} else {
			r.entries[entry.key] = &readEntry{reply: reply}
			r.host.After(replyLifetime, func() { delete(r.entries, entry.key) })
		}
		if err != nil {
			reply = &protocol.Refused{Refusal: *describeFetchFailure(err)}
		}
		entry.fetched.Publish(reply)
	}))
}

// describeFetchFailure keeps the code of a rejection. The host cannot verify it, and so asks the replicas.
func describeFetchFailure(err error) *schema.Refusal {
	if rejected, isRejected := errors.AsType[*peers.RejectedError](err); isRejected {
		return &rejected.Refusal
	}
	return protocol.RefuseFor(time.Second, schema.Unavailable, "relay: %v", err)
}

func (r *readCache) serveReceipt(c *call, message *protocol.GetReceipt) {
	r.serveRead(c, r.logWindow, func(scope *sched.Scope, done func(protocol.Message, error)) {
		r.host.Reader.GetReceipt(scope, message.Index, env.Then(done, func(entry read.Entry) { done(&protocol.Committed{Receipt: *entry.Receipt}, nil) }))
	})
}

func (r *readCache) serveRegistrations(c *call, message *protocol.GetRegistrations) {
	r.serveRead(c, r.listingWindow, func(scope *sched.Scope, done func(protocol.Message, error)) {
		peers.Call(r.host.Peers, scope, peers.Options{IsProxied: true}, message, func(reply *protocol.RegistrationsReply) (protocol.Message, error) {
			if err := r.host.Reader.VerifyStateHead(&reply.Head, message.MinSize); err != nil {
				return nil, err
			}
			_, err := registry.CheckPage(reply.Head.Seal.StateRoot, message.HostKey, message.Process, message.First, reply.Page)
			return reply, err
		}, done)
	})
}

// serveConsistency needs one proof from f+1 members, since the call lacks the roots that would verify it.
func (r *readCache) serveConsistency(c *call, message *protocol.GetConsistency) {
	r.serveRead(c, r.logWindow, func(scope *sched.Scope, done func(protocol.Message, error)) {
		membership, pollScope := r.host.Trust.GetChain().Latest(), scope.NewChild()
		var agreed protocol.Message
		var lastErr error
		countByProof := map[string]int{}
		env.ForEach(membership.Members, func(member *schema.Member, done func()) {
			peers.CallMember(r.host.Peers, pollScope, member, message, func(reply *protocol.ConsistencyReply, err error) {
				if lastErr = cmp.Or(err, lastErr); err == nil {
					proof := string(wire.Marshal(reply))
					if countByProof[proof]++; countByProof[proof] > membership.MaxFaulty() {
						agreed = reply
						pollScope.Close()
					}
				}
				done()
			})
		}, func() {
			if agreed != nil {
				done(agreed, nil)
			} else {
				done(nil, errors.Join(fmt.Errorf("fewer than %d members agree on the proof", membership.MaxFaulty()+1), lastErr))
			}
		})
	})
}

// getHead returns the latest head of the mirror and of the receipts, or nil. It changes at most once in headLifetime.
func (c *Core) getHead() *schema.Head {
	store, now := c.host.Trust, c.host.Now()
	if status := c.names.Status(); status.TTL > 0 {
		store.ObserveHead(status.Head)
	}
	if c.head == nil || now >= c.headExpiry || store.IsHeadDropped(c.head) {
		c.head, c.headExpiry = store.GetHead(), now+headLifetime
	}
	return c.head
}

// pollHead asks one replica after another for its head while the mirror has no fresh one, as at a start. After a cold restart
// no host can sign a request before that has succeeded, so it polls as often as the served head may change.
func (c *Core) pollHead(rank int) {
	schedulePoll := func() { c.host.Lifetime.After(headLifetime, func() { c.pollHead(rank + 1) }) }
	c.getHead()
	if c.names.Status().TTL > 0 {
		schedulePoll()
		return
	}
	scope := c.host.Lifetime.WithTimeout(headPollTimeout)
	c.host.Reader.FetchHead(scope, rank%(c.host.Trust.GetChain().Latest().MaxFaulty()+1), func(error) { // The next poll repeats it.
		scope.Close()
		schedulePoll()
	})
}

// buildChainReply needs no enrolment, as at a replica.
func (c *Core) buildChainReply(call *protocol.GetChain) *protocol.ChainReply {
	head, chain := c.getHead(), c.host.Trust.GetChain()
	links := chain.LinksFrom(call.Epoch)
	reply := &protocol.ChainReply{Links: protocol.ListReplyLinks(links)}
	if head != nil && !c.host.Trust.IsHeadDropped(head) {
		reply.Head = head
	}
	if call.WithGenesis {
		reply.Genesis = chain.Genesis()
	}
	return reply
}
