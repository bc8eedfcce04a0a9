package liveness

import (
	"maps"
	"time"

	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/schema"
)

// While the hosts cannot reach the cluster, silence says nothing about them, and the members abstain. Liars can withhold
// heartbeats from any f members, and from others a moment later. So a member that hears too few hosts believes f+1
// that have just heard enough. A delivered heartbeat reaches f+1 correct members, so one live host keeps them all from
// abstaining, unless they have had an outage, have heard nobody but relays or have a backlog. See journal/bugs/endpoints/abstention-without-end.md.

const (
	// A member that hears enough hosts says so every connectivityInterval, which counts for connectivityLifetime.
	connectivityInterval, connectivityLifetime = time.Second, 3 * time.Second
	// hearingWindow exceeds the time between two delivered heartbeats. The members abstain half a timeout into a cut.
	hearingWindow = heartbeat.Timeout/2 - connectivityLifetime
	// maxAbstention is what an abstention adds to the timeout. Without a bound, the processes of a fleet that
	// runs them only briefly would stay live, and reach state.MaxLiveIncarnations.
	maxAbstention = 10 * time.Minute
)

// isolation is the part of a Detector that decides whether it abstains.
type isolation struct {
	// connectedAt has the time of the latest Connectivity of each member, this one included.
	connectedAt map[schema.MemberID]time.Duration
	// isolatedUntil is a timeout after both this member and a quorum last heard too few hosts.
	isolatedUntil time.Duration
}

// updateIsolation must run at every tick.
func (d *Detector) updateIsolation(now time.Duration) {
	maps.DeleteFunc(d.connectedAt, func(_ schema.MemberID, receivedAt time.Duration) bool { return now-receivedAt > connectivityLifetime })
	isIsolated := d.tracker.checkIsolation(now, now < d.isolatedUntil || d.config.HasClientBacklog() || !d.hearsHostOtherThanRelay(now))
	switch announcedAt, hasAnnounced := d.connectedAt[d.self]; {
	case len(d.tracker.hosts) == 0:
	case isIsolated && len(d.connectedAt) <= d.membership.MaxFaulty():
		d.isolatedUntil = now + heartbeat.Timeout
	case !isIsolated && d.self != 0 && (!hasAnnounced || now-announcedAt >= connectivityInterval):
		d.connectedAt[d.self] = now
		d.broadcast(new(Connectivity))
	}
}

// hearsHostOtherThanRelay exists because relays usually run beside the replicas, and so show nothing about the fleet's network.
func (d *Detector) hearsHostOtherThanRelay(now time.Duration) bool {
	view, firstStep := d.config.GetView(), getStep(now-hearingWindow)
	for index := range d.tracker.slots {
		if host := d.tracker.slots[index].host; host != nil && host.activeStep >= firstStep {
			if _, isRelay := view.FindRelay(host.publicKey); !isRelay {
				return true
			}
		}
	}
	return false
}

// isAbstaining reports whether the whole cluster may have been cut off from the hosts. A member that was cut off alone
// learns so from the suspicions of f+1 others.
func (d *Detector) isAbstaining(now time.Duration) bool {
	connectedCount := 0
	for _, received := range d.suspicions {
		if !received.WasIsolated {
			connectedCount++
		}
	}
	return now < d.isolatedUntil && connectedCount <= d.membership.MaxFaulty()
}

// getExtraTimeout returns the time past its deadline for which this member suspects no incarnation.
func (d *Detector) getExtraTimeout(now time.Duration) time.Duration {
	if d.isAbstaining(now) {
		return maxAbstention
	}
	if d.config.HasRefusedHeartbeats() {
		return maxPartialIsolation
	}
	return 0
}

// activityStep is the resolution of activityCounts.
const activityStep = 100 * time.Millisecond

// activityCounts has the number of hosts with each recent activeStep, so that no tick visits every host.
type activityCounts map[int64]int

func getStep(at time.Duration) int64 { return int64(max(at, 0)/activityStep) + 1 }

func (c *activityCounts) recordHost(host *trackedHost, activeAt time.Duration) {
	if *c == nil {
		*c = activityCounts{}
	}
	if step := getStep(activeAt); step > host.activeStep {
		c.removeHost(host)
		host.activeStep = step
		(*c)[step]++
	}
}

func (c *activityCounts) removeHost(host *trackedHost) {
	if (*c)[host.activeStep] > 0 {
		(*c)[host.activeStep]--
	}
}

// countHostsAfter forgets the steps before start, which must not decrease.
func (c *activityCounts) countHostsAfter(start time.Duration) (count int) {
	maps.DeleteFunc(*c, func(step int64, _ int) bool { return step < getStep(start) })
	for _, hostCount := range *c {
		count += hostCount
	}
	return count
}
