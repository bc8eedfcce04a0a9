package transport

import (
	"slices"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
)

// A replica measures the queue on its own link with the announcements to its peers, which share their TCP stream
// with nothing. Each has its time of sending, and the peer reports the transit time in its own next announcement.

// A transit time is compared with the shortest of the last one or two periods of baseDelayPeriod. A longer
// route then ceases to count as a queue, and clocks that differ by 100 ppm add at most 2 ms.
const baseDelayPeriod = 10 * time.Second

// A transitTime is a one-way delay plus the unknown offset between two monotonic clocks.
type transitTime time.Duration

func (t *transitTime) Wire(c *wire.Codec) {
	bits := uint64(*t) // it may be negative
	wire.Uint64(c, &bits)
	*t = transitTime(bits)
}

// A delayEstimator turns one peer's reports into a queueing delay. It is safe for concurrent use.
type delayEstimator struct {
	mutex sync.Mutex
	// reports holds the last two, since one may have waited for the peer's processor.
	reports [2]transitTime
	// minimums holds those of this period and the last.
	minimums  [2]transitTime
	periodEnd time.Time
}

func (e *delayEstimator) recordReport(report transitTime) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.periodEnd.IsZero() {
		e.reports[0], e.minimums[0] = report, report
	}
	if now := time.Now(); now.After(e.periodEnd) {
		e.minimums, e.periodEnd = [2]transitTime{report, e.minimums[0]}, now.Add(baseDelayPeriod)
	}
	e.reports, e.minimums[0] = [2]transitTime{report, e.reports[0]}, min(e.minimums[0], report)
}

func (e *delayEstimator) getDelay() time.Duration {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return time.Duration(slices.Min(e.reports[:]) - slices.Min(e.minimums[:]))
}

// measureLinkDelay returns the last known queueing delay, and asks the peers for a prompt report.
func (s *Server) measureLinkDelay() time.Duration {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	var peerDelays []time.Duration
	for _, remote := range s.remotes {
		if conn := remote.links[LaneControl].current.Load(); conn != nil {
			peerDelays = append(peerDelays, conn.delay.getDelay())
			remote.isProbeDue.Store(true)
			remote.announcementDue.notify()
		}
	}
	return selectLinkDelay(peerDelays)
}

// selectLinkDelay returns the lower median of peerDelays, or 0. A queue on this replica's link delays every peer,
// whereas a minority that is slow or lies changes nothing.
func selectLinkDelay(peerDelays []time.Duration) time.Duration {
	if len(peerDelays) == 0 {
		return 0
	}
	slices.Sort(peerDelays)
	return peerDelays[(len(peerDelays)-1)/2]
}

// A delayProbe is the part of an announcement that measures delays.
type delayProbe struct {
	sentAt time.Duration
	// needsPromptReport is unset in a heartbeat, which the next heartbeat answers.
	needsPromptReport bool
	// report is that of the latest announcement in the other direction, or nil if that is reported already.
	report *transitTime
}

func (p *delayProbe) Wire(c *wire.Codec) {
	wire.Int64(c, &p.sentAt)
	c.Bool(&p.needsPromptReport)
	wire.Optional(c, &p.report)
}

func (r *remote) createProbe() delayProbe {
	probe := delayProbe{sentAt: sched.BootTime(), needsPromptReport: r.isProbeDue.Swap(false)}
	if conn := r.links[LaneControl].current.Load(); conn != nil {
		probe.report = conn.unsentReport.Swap(nil)
	}
	return probe
}

// receiveProbe keeps its results in the outbound control connection, which ends if either clock restarts.
func (r *remote) receiveProbe(probe delayProbe) {
	conn := r.links[LaneControl].current.Load()
	if conn == nil {
		return
	}
	conn.unsentReport.Store(new(transitTime(sched.BootTime() - probe.sentAt)))
	if probe.report != nil {
		conn.delay.recordReport(*probe.report)
	}
	if probe.needsPromptReport {
		r.announcementDue.notify()
	}
}
