package main

import (
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/schema"
)

// congestionDelay is the delay from which package transport reports congestion, and its time to notice that.
const congestionDelay = 400 * time.Millisecond

// A link is the measured resolvers' share of their replica's output, as one FIFO queue.
type link struct {
	clock                  sched.Scheduler
	bytesPerSecond         float64
	idleAt, congestedUntil time.Duration
	delays                 []time.Duration
}

func (l *link) sendMessage(length int, deliver func()) {
	now := l.clock.Now()
	l.idleAt = max(l.idleAt, now) + time.Duration(float64(length)/l.bytesPerSecond*float64(time.Second))
	l.delays = append(l.delays, l.idleAt-now)
	l.clock.After(l.idleAt-now, deliver)
	if l.idleAt-now > congestionDelay {
		l.clock.After(congestionDelay, func() { l.congestedUntil = l.clock.Now() + 2*time.Second })
	}
}

// attachServer puts the first member's messages to its peers on the link.
func (l *link) attachServer(config *names.ServerConfig) {
	if send := config.Send; config.Self() == 1 {
		config.Send = func(to schema.MemberID, payload []byte) { l.sendMessage(0, func() { send(to, payload) }) }
		config.IsCongested = func() bool { return l.clock.Now() < l.congestedUntil }
	}
}

// A linkClient receives its replies over the link, and gets none to a hedge.
type linkClient struct {
	*namestest.Client
	link *link
}

func (c linkClient) Sync(member schema.MemberID, payload []byte, reply func([]byte, error)) {
	if member == 1 {
		c.Client.Sync(member, payload, func(payload []byte, err error) {
			c.link.sendMessage(len(payload), func() { reply(payload, err) })
		})
	}
}
