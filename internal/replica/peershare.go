package replica

import (
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
)

const (
	// A peer's messages may take one part in peerTimeDivisor of the loop's time, and peerTimeBurst more at once.
	// See journal/peer-cost.md.
	peerTimeDivisor = 4
	peerTimeBurst   = 500 * time.Millisecond
	// maxMessageCharge keeps a stall of the process during one message from using up its sender's burst.
	maxMessageCharge = peerTimeBurst / 2
	// After a message that has taken peerTimeSlice, the peer's next one waits for the callbacks that are queued.
	peerTimeSlice = time.Millisecond
)

// A peerShare paces the messages of one peer by the time that they take on the loop, whether they are valid or not.
// It keeps their order, and runs on the loop.
type peerShare struct {
	scheduler sched.Scheduler
	// paidAt is the time by which the peer has earned what its messages have taken.
	paidAt   time.Duration
	isPaused bool
	// delayed is bounded by the gates of the peer's lanes.
	delayed []func()
}

// runMessage runs handle after the peer's earlier messages, and once the peer is within its share.
func (s *peerShare) runMessage(handle func()) {
	if s.isPaused {
		s.delayed = append(s.delayed, handle)
		return
	}
	start := s.scheduler.Now()
	handle()
	end := s.scheduler.Now()
	s.paidAt = max(s.paidAt, start) + min(end-start, maxMessageCharge)*peerTimeDivisor
	pause := s.paidAt - end - peerTimeBurst*peerTimeDivisor
	if pause > 0 || end-start >= peerTimeSlice {
		s.isPaused = true
		s.scheduler.After(pause, s.resumeMessages)
	}
}

func (s *peerShare) resumeMessages() {
	delayed := s.delayed
	s.isPaused, s.delayed = false, nil
	for _, handle := range delayed {
		s.runMessage(handle)
	}
}
