package transport

import (
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// A server cannot know its network's capacity, so it measures whether its clients receive what it
// writes. See journal/sync-congestion.md.
const (
	// About samplesPerPeriod of the keys that are written to in a samplePeriod are sampled. Each has one
	// equal chance, however much it draws, so a minority of the clients supplies a minority of the samples.
	samplePeriod     = time.Second
	samplesPerPeriod = 100
	// The samples of the last period count, and at least the last minSampleCount.
	minSampleCount = 32
	// A sample is late if TCP has not delivered it maxDeliveryDelay after it was queued, which allows for a delayed ACK.
	maxDeliveryDelay = 400 * time.Millisecond
	// A late sample makes the server congested for congestionDuration if most that count are late.
	congestionDuration = 2 * time.Second
)

// A congestionMeter samples the delivery of the writes to all clients.
type congestionMeter struct {
	mutex     sync.Mutex
	periodEnd time.Time
	// writtenKeys holds the keys of this period, and previousKeyCount counts those of the last.
	writtenKeys      map[string]bool
	previousKeyCount int
	late             sampleWindow
}

// A sampleWindow says whether most recent samples have exceeded one limit.
type sampleWindow struct {
	mutex sync.Mutex
	// samples holds at most one per key, oldest first, so no 16 keys can make the server congested.
	samples       []deliverySample
	exceededUntil time.Time
}

type deliverySample struct {
	key     string
	takenAt time.Time
	isLate  bool
}

// EnableSampling lets the connection count toward Server.IsCongested. The connections with one key count once
// together, so key must name an enrolled host: anyone can create other identities.
func (c *Conn) EnableSampling(key string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.samplingKey = key
}

// recordWrite takes a write to socket that has waited for queueDelay. It ignores an empty key.
func (m *congestionMeter) recordWrite(key string, socket controller, queueDelay time.Duration) {
	if key == "" || !m.isSampleDue(key) {
		return
	}
	before, ok := readTCPState(socket)
	if !ok {
		return
	}
	time.AfterFunc(maxDeliveryDelay-queueDelay, func() {
		if after, ok := readTCPState(socket); ok {
			m.late.recordSample(key, queueDelay > maxDeliveryDelay || after.deliveredCount < before.deliveredCount+before.queuedCount)
		}
	})
}

func (m *congestionMeter) isSampleDue(key string) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if now := time.Now(); !now.Before(m.periodEnd) {
		m.periodEnd, m.previousKeyCount = now.Add(samplePeriod), len(m.writtenKeys)
		m.writtenKeys = make(map[string]bool, m.previousKeyCount)
	}
	if m.writtenKeys[key] {
		return false
	}
	m.writtenKeys[key] = true
	return rand.N(max(m.previousKeyCount, len(m.writtenKeys))) < samplesPerPeriod
}

func (w *sampleWindow) recordSample(key string, isLate bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.samples = slices.DeleteFunc(w.samples, func(sample deliverySample) bool { return sample.key == key })
	w.samples = append(w.samples, deliverySample{key, time.Now(), isLate})
	for len(w.samples) > minSampleCount && time.Since(w.samples[0].takenAt) > samplePeriod {
		w.samples = w.samples[1:]
	}
	lateCount := 0
	for _, sample := range w.samples {
		if sample.isLate {
			lateCount++
		}
	}
	if isLate && 2*lateCount > max(len(w.samples), minSampleCount) {
		w.exceededUntil = time.Now().Add(congestionDuration)
	}
}

func (w *sampleWindow) isExceeded() bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return time.Now().Before(w.exceededUntil)
}

// IsCongested reports whether the recent writes to most clients took over 400 ms to arrive.
// Only Linux reports that.
func (s *Server) IsCongested() bool { return s.admission.output.late.isExceeded() }

// minClientBacklog handshakes take a worker 50 to 300 ms.
const minClientBacklog = 256

// HasClientBacklog reports whether the server is congested, or minClientBacklog clients await a handshake or a read.
func (s *Server) HasClientBacklog() bool {
	return s.IsCongested() || s.admission.clientCPU.countQueuedJobs()+s.admission.directCPU.countQueuedJobs() >= minClientBacklog
}
