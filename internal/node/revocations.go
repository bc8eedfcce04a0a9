package node

import (
	"time"

	"github.com/lomafreight/septet/internal/issuer"
	"github.com/lomafreight/septet/internal/protocol"
	"github.com/lomafreight/septet/internal/sched"
	"github.com/lomafreight/septet/schema"
)

const (
	revocationSigningTimeout = 2 * time.Second
	maxRevocationWaiters     = 65536
)

// The revocationCache holds the latest CRL with its signature.
type revocationCache struct {
	*Node
	latest  *protocol.Committed
	waiters []func(protocol.Message)
}

// refresh has a new CRL signed before a client asks, so that it can be read without a quorum.
func (r *revocationCache) refresh() {
	if len(r.waiters) == 0 && r.hasQuorum() {
		_ = r.get(func(protocol.Message) {}) // a refusal only says that there is no list yet
	}
}

func (r *revocationCache) get(reply func(protocol.Message)) *schema.Refusal {
	logged, head := r.committer.view.RevocationList(), r.committer.head
	switch {
	case logged == nil:
		return refuseFor(time.Second, schema.Unavailable, "the log holds no revocation list yet")
	case r.latest != nil && r.latest.Receipt.Index == logged.Index:
		reply(r.latest)
		return nil
	case len(r.waiters) >= maxRevocationWaiters:
		return refuseFor(time.Second, schema.Overloaded, "%d calls wait for the revocation list", len(r.waiters))
	}
	if r.waiters = append(r.waiters, reply); len(r.waiters) > 1 {
		return nil
	}
	target := issuer.Target{Kind: issuer.Certificate, Index: logged.Index}
	r.signing.sign([]issuer.Target{target}, false, revocationSigningTimeout, func(_ issuer.Target, signature schema.Signature, err error) {
		if err != nil {
			r.answer(refuseLogged(logged.Index, err))
			return
		}
		var message protocol.Message
		r.scheduler.Go(sched.Urgent, func() { message = r.completion.buildReply(result{logged.Index, head, &signature}) }, func() { r.answer(message) })
	})
	return nil
}

func (r *revocationCache) answer(message protocol.Message) {
	if committed, signed := message.(*protocol.Committed); signed {
		r.latest = committed
	}
	waiters := r.waiters
	r.waiters = nil
	for _, reply := range waiters {
		reply(message)
	}
}
