package admission

import "time"

const (
	// overdueTimeout, plus two round trips, is how long the leader may leave a request unproposed.
	overdueTimeout = 250 * time.Millisecond
	// maxSkippedProposals is how many proposals may pass a request by. It covers a pipeline that
	// was already in flight and the other senders' full windows.
	maxSkippedProposals = 32
	// slowTurnaround, plus two round trips, is the turnaround that counts as slow.
	slowTurnaround = 40 * time.Millisecond
	// A leader is slow after slowPeriodCount consecutive sample periods in which at least a
	// quarter of the turnarounds were slow. At a low request rate a period lasts until it has
	// minSlowSamples samples.
	minSlowSamples  = 2
	samplePeriod    = 250 * time.Millisecond
	slowPeriodCount = 2
	// It is slow at once if all the requests that were forwarded during slowStreakDuration have been
	// slow, whether or not they have been proposed yet.
	slowStreakDuration = 150 * time.Millisecond
	// maxTickStep keeps this replica's own pauses from being charged to the leader.
	maxTickStep = 25 * time.Millisecond
	// Each leader change beyond freeLeaderChanges doubles the timeouts, up to maxDoublings, because
	// the cause is then likely load and not lying. One change is forgotten every backoffDecay.
	freeLeaderChanges = 2
	maxDoublings      = 6
	backoffDecay      = 10 * time.Second
)

// A Monitor times the leader from the forwarding of a request to its proposal. Whether proposals
// are then decided is the concern of consensus.
//
// Time is charged to the leader only while its pipeline has room. A leader that keeps the pipeline
// full of other requests is caught by counting proposals instead.
type Monitor struct {
	current   Stamp
	roundTrip time.Duration

	leaderChanges int
	lastDecay     time.Duration

	periodStart                       time.Duration
	samples, slowSamples, slowPeriods int

	// The slow streak is the charged times at which its first and its last request were forwarded.
	// It holds only requests that were forwarded after lastTimelyStart.
	hasSlowStreak                                  bool
	firstSlowStart, lastSlowStart, lastTimelyStart time.Duration
}

// A Stamp is the moment at which a request was forwarded.
type Stamp struct {
	time, chargedTime time.Duration
	proposals         uint64
}

// Tick advances the clock. RoundTrip is the time within which a quorum of peers answers.
func (m *Monitor) Tick(now, roundTrip time.Duration, pipelineHasRoom bool) {
	if pipelineHasRoom {
		m.current.chargedTime += min(now-m.current.time, maxTickStep)
	}
	m.current.time, m.roundTrip = now, roundTrip
	if now-m.lastDecay >= backoffDecay {
		m.lastDecay, m.leaderChanges = now, max(0, m.leaderChanges-1)
	}
	if now-m.periodStart >= samplePeriod && m.samples >= minSlowSamples {
		if m.slowPeriods++; m.slowSamples < minSlowSamples || m.slowSamples*4 < m.samples {
			m.slowPeriods = 0
		}
		m.periodStart, m.samples, m.slowSamples = now, 0, 0
	}
}

// Stamp returns the current moment.
func (m *Monitor) Stamp() Stamp { return m.current }

// ObserveProposal counts one proposal.
func (m *Monitor) ObserveProposal() { m.current.proposals++ }

// ObserveTurnaround samples a request that was forwarded at start and has now been proposed.
func (m *Monitor) ObserveTurnaround(start Stamp) {
	m.samples++
	if m.isSlow(start) {
		m.slowSamples++
	} else {
		m.hasSlowStreak, m.lastTimelyStart = false, start.chargedTime
	}
}

// ObserveUnproposed notes that a request which was forwarded at start still waits. Call it after
// each Tick, for the oldest request first.
func (m *Monitor) ObserveUnproposed(start Stamp) {
	if !m.isSlow(start) || start.chargedTime < max(m.lastTimelyStart, m.lastSlowStart) {
		return
	}
	if !m.hasSlowStreak || start.chargedTime-m.lastSlowStart > samplePeriod {
		m.hasSlowStreak, m.firstSlowStart = true, start.chargedTime
	}
	m.lastSlowStart = start.chargedTime
}

func (m *Monitor) isSlow(start Stamp) bool {
	return m.current.chargedTime-start.chargedTime > m.scale(slowTurnaround)
}

// ObserveLeaderChange starts timing a new leader. Stamps must be taken again.
func (m *Monitor) ObserveLeaderChange() {
	m.leaderChanges = min(m.leaderChanges+1, freeLeaderChanges+maxDoublings)
	m.lastDecay = m.current.time
	m.samples, m.slowSamples, m.slowPeriods, m.hasSlowStreak = 0, 0, 0, false
}

// IsOverdue reports whether an honest leader would have proposed a request forwarded at start.
func (m *Monitor) IsOverdue(start Stamp) bool {
	timeout := m.scale(overdueTimeout)
	return m.current.chargedTime-start.chargedTime > timeout ||
		m.current.time-start.time > timeout && m.current.proposals-start.proposals > maxSkippedProposals
}

// IsLeaderSlow reports whether the leader's turnaround stays far above the round trip.
func (m *Monitor) IsLeaderSlow() bool {
	isStreakRecent := m.hasSlowStreak && m.current.chargedTime-m.lastSlowStart < m.scale(overdueTimeout)
	return m.slowPeriods >= slowPeriodCount || isStreakRecent && m.lastSlowStart-m.firstSlowStart >= slowStreakDuration
}

func (m *Monitor) scale(base time.Duration) time.Duration {
	return (base + 2*m.roundTrip) << max(0, m.leaderChanges-freeLeaderChanges)
}
