package issuer

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// A slotLoad is the early sessions of member 2, one for each slot, while members 1 and 4 may fail.
type slotLoad struct {
	*testCluster
	// isPaused stops the two members, and shareDelay only applies to their shares.
	isPaused   bool
	shareDelay time.Duration
	// executionDelays has what a pause adds to the execution of the next slots.
	executionDelays map[schema.MemberID]time.Duration
	// forgeReports, unless nil, returns the sizes that the two members report in place of size.
	forgeReports func(size int64) []int64
}

const (
	slotInterval = 3 * time.Millisecond
	// executionDelay is the time from a proposal's arrival to its execution outside the leader's site.
	executionDelay = 2 * oneWayDelay
)

func isFaultyLeader(id schema.MemberID) bool { return id == 1 || id == 4 }

func newSlotLoad(t *testing.T) *slotLoad {
	l := &slotLoad{testCluster: newTestCluster(t, 0)}
	l.intercept = func(from, _ schema.MemberID, message Message) time.Duration {
		_, isResponse := message.(*SignResponse)
		switch {
		case isFaultyLeader(from) && l.isPaused:
			return dropMessage
		case isFaultyLeader(from) && isResponse:
			return l.shareDelay
		default:
			return 0
		}
	}
	l.setAvailable(1)
	return l
}

// runSlots replaces the recorded latencies, which count from the coordinator's execution.
func (l *slotLoad) runSlots(slotCount int) {
	l.latencies = nil
	for range slotCount {
		targets := l.createTargets(1)
		l.nodes[2].SignEarly(targets)
		for _, id := range allMembers {
			delay := executionDelay + l.executionDelays[id]
			if id%3 == 1 { // The leader's site executes first.
				delay -= oneWayDelay
			}
			l.clock.After(delay, func() { l.executeSlot(id, targets) })
		}
		l.clock.RunFor(slotInterval)
	}
}

func (l *slotLoad) executeSlot(id schema.MemberID, targets []Target) {
	if l.isPaused && isFaultyLeader(id) {
		return
	}
	size, reportDelay := targets[0].Index+1, oneWayDelay
	if id%3 == 2 {
		reportDelay = 0
	}
	size = max(size, l.nodes[id].availableBelow)
	l.nodes[id].availableBelow = size
	reportedSizes := []int64{size}
	if l.forgeReports != nil && isFaultyLeader(id) {
		reportedSizes, reportDelay = l.forgeReports(size), reportDelay+l.shareDelay
	}
	l.clock.After(reportDelay, func() {
		for _, reportedSize := range reportedSizes {
			l.nodes[2].ObserveProgress(id, reportedSize)
		}
	})
	l.nodes[id].ResumeTargets()
	if id == 2 {
		l.signTargets(2, InteractiveLane, targets...)
	}
}

// pauseMembers keeps members from executing for slotCount slots.
func (l *slotLoad) pauseMembers(slotCount int, members ...schema.MemberID) {
	l.executionDelays = map[schema.MemberID]time.Duration{}
	for remainingCount := slotCount; remainingCount > 0; remainingCount-- {
		for _, id := range members {
			l.executionDelays[id] = time.Duration(remainingCount) * slotInterval
		}
		l.runSlots(1)
	}
	l.executionDelays = nil
}

func (l *slotLoad) countSlowerThan(limit time.Duration) int {
	return len(slices.DeleteFunc(slices.Clone(l.latencies), func(latency time.Duration) bool { return latency <= limit }))
}

func TestFirstOverdueResponseRepeatsEverySessionOfItsSigner(t *testing.T) {
	for name, injectFault := range map[string]func(*slotLoad){
		"paused":           func(l *slotLoad) { l.isPaused = true },
		"withholds shares": func(l *slotLoad) { l.shareDelay = dropMessage },
	} {
		t.Run(name, func(t *testing.T) {
			l := newSlotLoad(t)
			l.runSlots(200)
			l.runSlots(20)
			if latency, retryCount := l.getLatency(100), l.nodes[2].Stats().Retries; latency > oneWayDelay/2 || retryCount > 0 {
				t.Fatalf("without a fault the largest latency is %v with %d retries, expected the leader's site to sign at once", latency, retryCount)
			}
			injectFault(l)
			l.runSlots(100)
			l.waitForSignatures()
			// Only the sessions whose targets were available before the timeout wait for more than their competitor.
			if count, expected := l.countSlowerThan(3*oneWayDelay), int(oneWayDelay/slotInterval)+1; count > expected {
				t.Errorf("%d sessions took over three delays, expected at most %d: %v", count, expected, l.latencies[:20])
			}
		})
	}
}

func TestCompetitorOmitsAPausedMemberThatWasNoSigner(t *testing.T) {
	l := newSlotLoad(t)
	lane := l.nodes[2].coordinator.lanes[InteractiveLane]
	for id, lateness := range map[schema.MemberID]time.Duration{4: 300 * time.Millisecond, 6: 600 * time.Millisecond} {
		lane.findMember(id).lateness.record(l.clock.Now(), lateness)
	}
	l.runSlots(200)
	l.isPaused = true
	l.runSlots(100)
	l.waitForSignatures()
	if latency, expected := l.getLatency(100), hedgeMargin+2*oneWayDelay+2*tickInterval; latency > expected {
		t.Errorf("the largest latency is %v, expected one timeout and one round trip, or %v", latency, expected)
	}
}

// Members 3 and 6 have paused before, which must not count for more than delays that recur.
func TestSignerThatReportsItsLogAndDelaysItsSharesIsAvoided(t *testing.T) {
	l := newSlotLoad(t)
	lane := l.nodes[2].coordinator.lanes[InteractiveLane]
	for _, id := range []schema.MemberID{3, 6} {
		lane.findMember(id).lateness.record(l.clock.Now(), 50*time.Millisecond)
	}
	l.shareDelay = 22 * time.Millisecond
	l.runSlots(200)
	l.runSlots(1000)
	if count := l.countSlowerThan(oneWayDelay); count > 5 {
		t.Errorf("%d of 1000 sessions have waited for the late signers, expected at most 5 probes", count)
	}
}

// The slots are far enough apart that the liars owe no response when the signers of the next are chosen.
func TestSignerThatForgesItsReportsAndDelaysItsSharesIsAvoided(t *testing.T) {
	for name, forgeReports := range map[string]func(int64) []int64{
		"a size that the log never reaches": func(int64) []int64 { return []int64{math.MaxInt64} },
		"size 0 before repeated true ones":  func(size int64) []int64 { return append([]int64{0}, slices.Repeat([]int64{size}, 30)...) },
	} {
		t.Run(name, func(t *testing.T) {
			l := newSlotLoad(t)
			runSparseSlots := func(slotCount int) (slowCount int) {
				for range slotCount {
					l.runSlots(1)
					l.clock.RunFor(100 * time.Millisecond)
					slowCount += l.countSlowerThan(oneWayDelay * 3 / 2)
				}
				return slowCount
			}
			l.runSlots(100)
			l.forgeReports, l.shareDelay = forgeReports, 40*time.Millisecond
			runSparseSlots(50)
			if count := runSparseSlots(200); count > 2 {
				t.Errorf("%d of 200 sessions have waited for the late signers, expected at most 2 probes", count)
			}
		})
	}
}

func TestFalseAlarmsLeaveCreditForAFault(t *testing.T) {
	l := newSlotLoad(t)
	lane := l.nodes[2].coordinator.lanes[InteractiveLane]
	l.runSlots(20)
	member := lane.findMember(1)
	shortest := lane.getEarlyTimeout(l.clock.Now(), member)
	lane.hedgeCredit = lane.getMaxHedgeCredit() / 2
	if timeout := lane.getEarlyTimeout(l.clock.Now(), member); shortest >= lane.earlyHedgeTimeout || timeout != lane.hedgeTimeout {
		t.Errorf("the timeout is %v with all credit and %v with half, expected less than %v, and %v", shortest, timeout, lane.earlyHedgeTimeout, lane.hedgeTimeout)
	}
}

// No report is later than the previous one by more than the margin.
func TestSignerThatRaisesItsLagInSmallStepsIsAvoided(t *testing.T) {
	l := newSlotLoad(t)
	runCycles := func(cycleCount int) (slowCount int) {
		for range cycleCount {
			for _, slotCount := range []int{2, 4, 6, 8, 8, 8, 7, 6, 5, 4, 3, 2, 1} {
				l.executionDelays = map[schema.MemberID]time.Duration{1: time.Duration(slotCount) * slotInterval}
				l.runSlots(1)
				slowCount += l.countSlowerThan(oneWayDelay)
			}
			l.executionDelays = nil
			l.runSlots(20)
			slowCount += l.countSlowerThan(oneWayDelay)
		}
		return slowCount
	}
	l.runSlots(100)
	runCycles(10)
	if count := runCycles(20); count > 0 {
		t.Errorf("%d sessions have waited for member 1, expected none", count)
	}
}

func TestNearSignersAreChosenIfAllMembersPauseAlike(t *testing.T) {
	l := newSlotLoad(t)
	l.runSlots(100)
	for _, id := range []schema.MemberID{3, 6, 1, 4, 5, 7} {
		l.pauseMembers(20, id)
		l.runSlots(50)
	}
	l.runSlots(100)
	if latency := l.getLatency(100); latency > oneWayDelay/2 {
		t.Errorf("the largest latency is %v, expected the leader's site to sign at once", latency)
	}
}

func TestMemberThatPausesIsChargedWhileItIsNoSigner(t *testing.T) {
	l := newSlotLoad(t)
	l.runSlots(100)
	for range 3 {
		l.pauseMembers(20, 3)
		l.runSlots(50)
	}
	l.nodes[2].SetPeerConnected(1, false)
	shareCount := l.nodes[3].Stats().Shares
	l.runSlots(1000)
	if count := l.nodes[3].Stats().Shares - shareCount; count > 0 {
		t.Errorf("member 3 has signed %d targets, expected member 6 to replace the disconnected one", count)
	}
}
