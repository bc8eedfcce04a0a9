package issuer

import (
	"slices"
	"sort"
	"time"

	"github.com/lomafreight/septet/schema"
)

// A coordinator starts a session for each slot, so about ten include a member at the moment when that fails.
// The first sign of the failure starts a competitor for all of them. See journal/stalled-signers.md.

const (
	// stallCost is what a stall adds to the cost of a member. One that keeps withholding its shares soon has more lateness.
	stallCost = time.Second
	// pauseDivisor keeps the pauses of a correct member on a noisy machine below the largest value of an estimate.
	pauseDivisor = 8
	// A member's minLag follows a lasting increase of its lag by one part in minLagGrowthDivisor of the elapsed time.
	minLagGrowthDivisor = 100
)

// A progressRecord says that this replica's log has had size entries since time.
type progressRecord struct {
	size int64
	time time.Duration
}

// ObserveProgress takes the log size that member has just executed. That of a peer may be unverified:
// it affects only whether that peer is chosen as a signer.
func (i *Issuer) ObserveProgress(member schema.MemberID, size int64) {
	c, now := i.coordinator, i.config.Scheduler.Now()
	if member != i.config.Self {
		c.lanes[InteractiveLane].recordReport(now, c.getPeer(member), size)
		return
	}
	// One expired record remains, for the members that are further behind.
	for len(c.ownProgress) > 1 && now-c.ownProgress[1].time > sessionTimeout {
		c.ownProgress = c.ownProgress[1:]
	}
	c.ownProgress = append(c.ownProgress, progressRecord{size, now})
}

// recordReport ignores a size that is no increase, with which a liar could restart its estimates or dilute them.
func (l *coordinatorLane) recordReport(now time.Duration, reporter *peer, size int64) {
	if size <= reporter.executedSize {
		return
	}
	lag := l.measureLag(now, reporter)
	if reporter.executedSize == 0 {
		reporter.minLag = lag
	} else {
		l.chargePause(now, reporter, size)
	}
	reporter.minLag = min(lag, reporter.minLag+(now-reporter.usualLag.sampledAt)/minLagGrowthDivisor)
	reporter.usualLag.record(now, lag)
	reporter.executedSize = size
	member := l.findMember(reporter.id)
	if member == nil {
		return
	}
	for _, s := range member.unanswered {
		s.updateReportTime(now, member)
	}
}

// updateReportTime starts to time the shares of member once it has reported the targets of s, truly or not.
func (s *session) updateReportTime(now time.Duration, member *peerLane) {
	if position := slices.Index(s.signers, member); s.reportTimes[position] == 0 && member.executedSize >= s.requiredSize {
		s.reportTimes[position] = now
	}
}

// chargePause adds the delay of each batch up to size that reporter had not reported. It counts from minLag, since
// a liar could raise usualLag in small steps.
func (l *coordinatorLane) chargePause(now time.Duration, reporter *peer, size int64) {
	var sum time.Duration
	for _, record := range l.listUnreported(reporter) {
		delay := now - record.time - reporter.minLag - l.getMargin()
		if record.size > size || delay <= 0 {
			break
		}
		sum += min(delay, l.hedgeTimeout)
	}
	if sum > 0 {
		reporter.pauses.record(now, reporter.pauses.get(now)+sum/pauseDivisor)
	}
}

// listUnreported returns the end of ownProgress that exceeds the size which member has reported.
func (c *coordinator) listUnreported(member *peer) []progressRecord {
	index := sort.Search(len(c.ownProgress), func(i int) bool { return c.ownProgress[i].size > member.executedSize })
	return c.ownProgress[index:]
}

// measureLag returns for how long this replica has had entries that member has not reported, or 0.
func (c *coordinator) measureLag(now time.Duration, member *peer) time.Duration {
	if unreported := c.listUnreported(member); len(unreported) > 0 {
		return now - unreported[0].time
	}
	return 0
}

// getEarlyTimeout returns how long after this replica member may report or sign an entry. False alarms spend the upper half
// of the hedge credit, and lengthen the timeout as they do, so that it settles above the noise of the machines.
func (l *coordinatorLane) getEarlyTimeout(now time.Duration, member *peerLane) time.Duration {
	timeout := l.earlyHedgeTimeout
	if member.executedSize > 0 {
		timeout = min(timeout, member.usualLag.get(now)+l.getMargin())
	}
	halfCredit := l.getMaxHedgeCredit() / 2
	spentCredit := min(l.getMaxHedgeCredit()-l.hedgeCredit, halfCredit)
	return timeout + (l.hedgeTimeout-timeout)*time.Duration(spentCredit)/time.Duration(halfCredit)
}

// measureDelay returns by how much the response of member to s is overdue. The result is negative if it is not.
func (l *coordinatorLane) measureDelay(now time.Duration, s *session, member *peerLane) time.Duration {
	switch {
	case s.awaitsTargets:
		return -l.hedgeTimeout
	case s.isEarly:
		return now - max(s.startedAt+l.getEarlyTimeout(now, member), s.sentAt+l.earlyHedgeTimeout)
	default:
		return now - s.startedAt - l.hedgeTimeout
	}
}

// isPresumedLost reports whether s is so old that a signer which has not answered is asked again.
func (l *coordinatorLane) isPresumedLost(now time.Duration, s *session) bool {
	return s.isConfirmed && now-s.startedAt >= lossFactor*l.hedgeTimeout
}

// isOverdue reports whether the response that member owes s is late, and not yet presumed lost.
func (l *coordinatorLane) isOverdue(now time.Duration, s *session, member *peerLane) bool {
	return s.isConfirmed && l.measureDelay(now, s, member) >= 0 && !l.isPresumedLost(now, s)
}

// detectStalls sets isStalled for each member whose log lags, or that has answered neither an overdue session nor a later one.
// In a backlog both are normal.
func (l *coordinatorLane) detectStalls(now time.Duration) {
	for _, member := range l.members {
		member.isStalled, member.isAbsent = false, false
		if l.isBusy() || member.id == l.config.Self {
			continue
		}
		lag := l.measureLag(now, member.peer)
		member.isAbsent = lag >= l.hedgeTimeout
		member.isStalled = lag >= l.getEarlyTimeout(now, member) || slices.ContainsFunc(member.unanswered, func(s *session) bool {
			return s.number > member.lastAnsweredNumber && !s.failed && l.isOverdue(now, s, member)
		})
	}
}

// needsCompetitor reports whether s awaits a response that is overdue, or one of a stalled member. The second
// reason is a prediction, which leaves a quarter of the credit to the first.
func (l *coordinatorLane) needsCompetitor(now time.Duration, s *session) bool {
	mayPredict := l.hedgeCredit > l.getMaxHedgeCredit()/4
	return slices.ContainsFunc(s.signers, func(member *peerLane) bool {
		isLate := mayPredict && member.isStalled || s.isConfirmed && l.measureDelay(now, s, member) >= 0
		return isLate && slices.Contains(member.unanswered, s)
	})
}

// recordLateness charges member for the time by which it has kept the batch of s waiting. In an early
// session that counts from its report of the targets, since recordReport charges for a late report.
func (l *coordinatorLane) recordLateness(now time.Duration, s *session, member *peerLane) {
	if s.awaitsTargets || s.failed || s.batch.isSigned || l.isBusy() {
		return
	}
	delay := l.measureDelay(now, s, member)
	if s.isEarly && member.executedSize > 0 {
		delay = 0
		if reportedAt := s.reportTimes[slices.Index(s.signers, member)]; reportedAt > 0 {
			delay = now - max(reportedAt, s.sentAt+l.roundTrip) - l.getMargin()
		}
	}
	if delay > 0 {
		member.lateness.record(now, member.lateness.get(now)+delay)
	}
}

// getMargin returns by how much a correct member's response or report may exceed its usual time.
func (l *coordinatorLane) getMargin() time.Duration { return max(l.roundTrip/2, hedgeMargin) }
