package transport

import (
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/lomafreight/septet/schema"
)

// A server cannot know its network's capacity, so it measures whether its clients receive what it
// writes. See journal/sync-congestion.md.
const (
	// One write is sampled for every sampleByteCount bytes, at least minSampleInterval apart.
	sampleByteCount   = 64 << 10
	minSampleInterval = 10 * time.Millisecond
	// A sample is late if TCP has not delivered it after maxDeliveryDelay, which allows for a delayed ACK.
	maxDeliveryDelay = 400 * time.Millisecond
	// A late sample makes the server congested for congestionDuration if most of the last 16 were late.
	congestionDuration = 2 * time.Second
)

// A congestionMeter samples the delivery of the writes to all clients.
type congestionMeter struct {
	mutex              sync.Mutex
	unsampledByteCount int
	sampledAt          time.Time
	// lateBits has a bit for each of the last samples.
	lateBits uint16
	// sampledKeys holds the clients of the last samples, oldest first. None is sampled again while it is
	// there, so no 8 clients can make the server congested.
	sampledKeys    [16]schema.PublicKey
	congestedUntil time.Time
}

// EnableSampling lets the connection count toward Server.IsCongested. Call it only for an enrolled key,
// since anyone can create others.
func (c *Conn) EnableSampling() { c.isSampled.Store(true) }

// recordWrite takes a completed write of byteCount bytes to c. It does nothing on a nil meter.
func (m *congestionMeter) recordWrite(c *Conn, byteCount int) {
	if m == nil || !c.isSampled.Load() || !m.isSampleDue(c.peerKey, byteCount) {
		return
	}
	s := c.socket
	if deliveredCount, queuedCount, ok := readDelivery(s.Conn); ok {
		time.AfterFunc(maxDeliveryDelay, func() {
			if laterCount, _, ok := readDelivery(s.Conn); ok {
				m.recordSample(laterCount < deliveredCount+queuedCount)
			}
		})
	}
}

func (m *congestionMeter) isSampleDue(key schema.PublicKey, byteCount int) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.unsampledByteCount += byteCount; m.unsampledByteCount < sampleByteCount || time.Since(m.sampledAt) < minSampleInterval ||
		slices.Contains(m.sampledKeys[:], key) {
		return false
	}
	copy(m.sampledKeys[:], m.sampledKeys[1:])
	m.sampledKeys[len(m.sampledKeys)-1] = key
	m.unsampledByteCount, m.sampledAt = 0, time.Now()
	return true
}

func (m *congestionMeter) recordSample(isLate bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.lateBits <<= 1; !isLate {
		return
	}
	if m.lateBits |= 1; bits.OnesCount16(m.lateBits) > 8 {
		m.congestedUntil = time.Now().Add(congestionDuration)
	}
}

func (m *congestionMeter) isCongested() bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return time.Now().Before(m.congestedUntil)
}

// IsCongested reports whether most of the recent writes to clients took over 400 ms to arrive.
// Only Linux reports that.
func (s *Server) IsCongested() bool { return s.admission.output.isCongested() }
