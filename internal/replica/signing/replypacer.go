package signing

import (
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/schema"
)

const (
	// A reply of at most maxUnpacedLength bytes costs no more than a name sync, and never waits.
	maxUnpacedLength = 4 << 10
	// pacedReplyRate is in bytes a second, for all longer replies together.
	pacedReplyRate = 16 << 20
	// maxPacingDelay is less than the delay after which a client asks another replica too.
	maxPacingDelay = time.Second
)

// A replyPacer spaces long replies, so that a CRL that the whole fleet fetches at once leaves the
// link to consensus and name syncs. Each account has at most one reply in its queue.
type replyPacer struct {
	idleAt         time.Duration
	queuedAccounts map[string]bool
}

// scheduleReply calls send when it is the turn of a reply of length bytes to account, or returns a refusal.
func (p *replyPacer) scheduleReply(scheduler sched.Scheduler, account string, length int, send func()) *schema.Refusal {
	if length <= maxUnpacedLength {
		send()
		return nil
	}
	delay := max(0, p.idleAt-scheduler.Now())
	if delay > maxPacingDelay || p.queuedAccounts[account] {
		return protocol.RefuseFor(max(delay, env.PollInterval), schema.Overloaded, "%d long replies are queued, and each account may have one", len(p.queuedAccounts))
	}
	if p.queuedAccounts == nil {
		p.queuedAccounts = map[string]bool{}
	}
	endDelay := delay + time.Second*time.Duration(length)/pacedReplyRate
	p.idleAt, p.queuedAccounts[account] = scheduler.Now()+endDelay, true
	scheduler.After(delay, send)
	scheduler.After(endDelay, func() { delete(p.queuedAccounts, account) })
	return nil
}
