package transport

import (
	"slices"
	"sync"
	"time"
)

// A replica cannot know its link's capacity, and cannot reorder a queue that builds below TCP. So it lowers
// the rate of its replies while the round trips to its peers exceed their minimum, as LEDBAT (RFC 6817)
// lowers a window. See journal/client-priority.md.
const (
	// targetLinkDelay is the queueing delay that replies may add to a message between replicas.
	targetLinkDelay = 5 * time.Millisecond
	// pacingInterval is the time between adjustments of the rate.
	pacingInterval = 25 * time.Millisecond
	// A round trip is compared with the shortest of the last one or two periods of baseRoundTripPeriod.
	baseRoundTripPeriod = 30 * time.Second
	// The rate in bytes per second never falls below minReplyRate, since a delay may have another cause.
	minReplyRate, initialReplyRate = 8e6, 1e9
	// The factors of one adjustment.
	rateDecrease, rateIncrease = 0.85, 1.02
)

// A pacer limits the rate of all replies together. It is safe for concurrent use.
type pacer struct {
	mutex sync.Mutex
	// rate is in bytes per second, and the bytes so far have left at that rate by idleAt.
	rate   float64
	idleAt time.Time
	// linkDelay is that of the last adjustment, at adjustedAt. Since then byteCount bytes were
	// written, and wasLimiting says whether any had to wait.
	linkDelay   time.Duration
	adjustedAt  time.Time
	byteCount   int
	wasLimiting bool
}

func newPacer() *pacer { return &pacer{rate: initialReplyRate, adjustedAt: time.Now()} }

// paceBytes takes a write of byteCount bytes, and sleeps until the next may start.
func (p *pacer) paceBytes(byteCount int) {
	p.mutex.Lock()
	now := time.Now()
	backlog := max(0, p.idleAt.Sub(now)) + time.Duration(float64(byteCount)/p.rate*float64(time.Second))
	pause := backlog - targetLinkDelay/2
	p.idleAt, p.byteCount, p.wasLimiting = now.Add(backlog), p.byteCount+byteCount, p.wasLimiting || pause > 0
	p.mutex.Unlock()
	time.Sleep(pause)
}

// adjustRate takes the current queueing delay. The rate holds while a queue drains.
func (p *pacer) adjustRate(linkDelay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	actualRate := float64(p.byteCount) / time.Since(p.adjustedAt).Seconds()
	switch {
	case linkDelay > targetLinkDelay && linkDelay >= p.linkDelay && actualRate > minReplyRate:
		p.rate = max(minReplyRate, min(p.rate, actualRate)*rateDecrease)
	case linkDelay <= targetLinkDelay && p.wasLimiting:
		p.rate *= rateIncrease
	}
	p.linkDelay, p.adjustedAt, p.byteCount, p.wasLimiting = linkDelay, time.Now(), 0, false
}

func (p *pacer) getState() (linkDelay time.Duration, rate float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.linkDelay, p.rate
}

func (s *Server) controlPacer() {
	for s.ctx.Err() == nil {
		sleep(s.ctx, pacingInterval)
		s.pacer.adjustRate(selectLinkDelay(s.measurePeerDelays()))
	}
}

// selectLinkDelay returns the lower median of peerDelays, or 0. A queue on this replica's link delays every peer,
// whereas a minority that is congested itself, or that delays its acknowledgements, changes nothing.
func selectLinkDelay(peerDelays []time.Duration) time.Duration {
	if len(peerDelays) == 0 {
		return 0
	}
	slices.Sort(peerDelays)
	return peerDelays[(len(peerDelays)-1)/2]
}

// measurePeerDelays returns the queueing delay of each outbound control connection. Only Linux reports any.
func (s *Server) measurePeerDelays() (delays []time.Duration) {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	for _, remote := range s.remotes {
		conn := remote.links[LaneControl].current.Load()
		if conn == nil {
			continue
		}
		raw, err := getRawConn(conn.socket.Conn)
		if err != nil {
			continue
		}
		if state, ok := readTCPState(raw); ok {
			delays = append(delays, remote.baseRoundTrip.measureExcess(state.roundTrip))
		}
	}
	return delays
}

// A roundTripMinimum is a windowed minimum, so that a longer route ceases to count as a queue.
type roundTripMinimum struct {
	current, previous time.Duration
	periodEnd         time.Time
}

// measureExcess records roundTrip, and returns by how much it exceeds the minimum.
func (m *roundTripMinimum) measureExcess(roundTrip time.Duration) time.Duration {
	if m.periodEnd.IsZero() {
		m.current = roundTrip
	}
	if now := time.Now(); now.After(m.periodEnd) {
		*m = roundTripMinimum{current: roundTrip, previous: m.current, periodEnd: now.Add(baseRoundTripPeriod)}
	}
	m.current = min(m.current, roundTrip)
	return roundTrip - min(m.current, m.previous)
}
