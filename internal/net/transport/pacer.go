package transport

import (
	"sync"
	"time"
)

// A replica cannot know its link's capacity, and cannot reorder a queue that builds below TCP. So it lowers
// the rate of its replies while the one-way delays to its peers exceed their minimum, as LEDBAT (RFC 6817)
// lowers a window. See journal/client-priority.md.
const (
	// targetLinkDelay is the queueing delay that replies may add to a message between replicas.
	targetLinkDelay = 5 * time.Millisecond
	// pacingInterval is the time between adjustments of the rate.
	pacingInterval = 25 * time.Millisecond
	// The rate in bytes per second never falls below minReplyRate, since a delay may have another cause.
	minReplyRate, initialReplyRate = 8e6, 125e6
	// The factors of one adjustment.
	rateDecrease, rateIncrease = 0.85, 1.02
)

// A pacer limits the rate of all replies together. It is safe for concurrent use.
type pacer struct {
	mutex sync.Mutex
	// rate is in bytes per second, and the bytes so far have left at that rate by idleAt.
	rate   float64
	idleAt time.Time
	// peerRate is the smoothed rate of the messages to peers.
	peerRate float64
	// linkDelay is that of the last interval. In this one, byteCount bytes were written, and wasLimiting
	// says whether any had to wait.
	linkDelay   time.Duration
	byteCount   int
	wasLimiting bool
}

func newPacer() *pacer { return &pacer{rate: initialReplyRate} }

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
	switch {
	case linkDelay <= targetLinkDelay && p.wasLimiting:
		p.rate *= rateIncrease
	case linkDelay > targetLinkDelay && linkDelay >= p.linkDelay:
		p.rate *= rateDecrease
	}
	// If messages to peers fill the link, starving the clients drains no queue, and makes them retry.
	p.rate = max(p.rate, minReplyRate, p.peerRate)
	p.linkDelay, p.wasLimiting = linkDelay, false
}

// endInterval takes the bytes sent to peers in the last pacingInterval, and reports whether its replies were
// enough to need an adjustment.
func (p *pacer) endInterval(peerByteCount int64) (isActive bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	isActive = p.wasLimiting || float64(p.byteCount) > minReplyRate*pacingInterval.Seconds()
	p.byteCount = 0
	p.peerRate += (float64(peerByteCount)/pacingInterval.Seconds() - p.peerRate) / 8
	if !isActive {
		p.linkDelay = 0
	}
	return isActive
}

func (p *pacer) getState() (linkDelay time.Duration, rate float64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.linkDelay, p.rate
}

func (s *Server) controlPacer() {
	for s.ctx.Err() == nil {
		initialByteCount := s.bytesSent.Load()
		sleep(s.ctx, pacingInterval)
		if s.pacer.endInterval(s.bytesSent.Load() - initialByteCount) {
			s.pacer.adjustRate(s.measureLinkDelay())
		}
	}
}
