package node

import (
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/protocol"
)

// A host whose relays stall calls the replicas once f+1 of them report a light load. See journal/relay-routing.md.
const (
	loadSampleInterval = 250 * time.Millisecond
	// A load counts as heavy for heavyLoadDuration after a heavy sample.
	heavyLoadDuration = time.Second
	// It also does for resumptionDuration after a start, or after an outage of minOutage, while the relays catch up.
	resumptionDuration, minOutage = 5 * time.Second, time.Second
	// At heavyEntryRate log entries a second the relays may be what limits a burst.
	heavyEntryRate = 5000
	// heavySessionRate is about half of the handshakes that package transport serves in a second beside relays.
	heavySessionRate = 400
)

// A loadMeter samples what load probes report.
type loadMeter struct {
	load atomic.Uint32
	// sessionCount counts the sessions since the last sample, which has seen logSize at sampledAt.
	sessionCount          int
	logSize               int64
	sampledAt, heavyUntil time.Duration
	// outageAt is minOutage after the last sample with a quorum, or 0.
	outageAt time.Duration
}

// GetLoad returns the answer to a load probe. It may be called from any goroutine.
func (n *Node) GetLoad() protocol.Load { return protocol.Load(n.loadMeter.load.Load()) }

func (n *Node) startLoadMeter() {
	n.loadMeter.logSize, n.loadMeter.sampledAt = n.committer.GetSize(), n.scheduler.Now()
	sched.Every(n.scheduler, loadSampleInterval, func() {
		n.loadMeter.load.Store(uint32(n.sampleLoad()))
		n.dialGrants.setFull(!n.names.HasRoom())
	})
}

func (n *Node) sampleLoad() protocol.Load {
	m, now, logSize := &n.loadMeter, n.scheduler.Now(), n.committer.GetSize()
	seconds := (now - m.sampledAt).Seconds()
	if n.frontend.IsBusy() || float64(logSize-m.logSize) >= heavyEntryRate*seconds || float64(m.sessionCount) >= heavySessionRate*seconds {
		m.heavyUntil = max(m.heavyUntil, now+heavyLoadDuration)
	}
	if now >= m.outageAt {
		m.heavyUntil = now + resumptionDuration
	}
	if m.sessionCount, m.logSize, m.sampledAt = 0, logSize, now; !n.mayVote() || !n.hasQuorum() {
		return protocol.LoadUnavailable
	}
	if m.outageAt = now + minOutage; now < m.heavyUntil {
		return protocol.LoadHeavy
	}
	return protocol.LoadLight
}
