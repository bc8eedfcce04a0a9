package sim

import (
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/base/quorum"
	"github.com/lomafreight/septet/internal/cli/doctor"
	"github.com/lomafreight/septet/internal/replica/peers"
)

// observeCluster returns what `septet status` would collect now.
func (r *randomRun) observeCluster() *doctor.Observation {
	observation := &doctor.Observation{Membership: r.getLatestMembership(), Size: r.checker.getCommittedSize(r.Now())}
	for _, member := range r.listMembers() {
		report := client.MemberStatus{Member: *observation.Membership.ByName(member.Name), Err: errTimeout}
		// After a pause, a process needs handshakeInterval to notice closed connections.
		if member.Node != nil && r.Now() > member.process.pausedUntil+handshakeInterval {
			status := member.Node.Status()
			report.Status, report.Err = &status, nil
		}
		observation.Members = append(observation.Members, report)
	}
	return observation
}

// waitForFullMargin returns after timeout, or as soon as status allows f failures, which is when a
// premature report shows.
func (r *randomRun) waitForFullMargin(timeout time.Duration) error {
	deadline := r.Now() + timeout
	return r.RunUntil(timeout, "the margin is full", func() bool {
		return r.Now() >= deadline || r.observeCluster().Assess().Margin() >= quorum.MaxFaulty(memberCount)
	})
}

// assessMembers returns the largest margin that `septet status` or an honest member reports, less one
// for each faulty member, and the honest members that count as healthy.
func (r *randomRun) assessMembers() (margin int, healthy []*Replica) {
	observation, faultyCount := r.observeCluster(), 0
	assessment := observation.Assess()
	margin = assessment.Margin()
	for i, member := range r.listMembers() {
		if member.IsFaulty {
			faultyCount++
		} else if status := observation.Members[i].Status; assessment.Members[i].Impairments == 0 {
			healthy = append(healthy, member)
			if member.Node.Chain().Epoch() == observation.Membership.Epoch {
				margin = max(margin, status.Margin)
			}
		}
	}
	return margin - faultyCount, healthy
}

// checkHealthyLogs requires the retained log of every honest member that counts as healthy.
func (r *randomRun) checkHealthyLogs() {
	r.checker.checkLogs()
	r.invariants.checkInvariants()
	_, healthy := r.assessMembers()
	for _, member := range healthy {
		if err := r.invariants.checkRetainedLog(member); err != nil {
			r.violate("a member counts as healthy without the retained log: %w", err)
		}
	}
}

// cutLinksOneWay drops the messages of one or two members to one or two others, until the recipients have noticed.
func (r *randomRun) cutLinksOneWay() error {
	members := r.listMembers()
	r.Random.Shuffle(len(members), func(i, j int) { members[i], members[j] = members[j], members[i] })
	senders, recipients := members[:1+r.Random.IntN(2)], members[2:3+r.Random.IntN(2)]
	r.logf("cut the links from %v to %v", listNames(senders), listNames(recipients))
	r.Network.IsBlocked = func(from, to *Replica) bool { return slices.Contains(senders, from) && slices.Contains(recipients, to) }
	// delayMessages and pauseReplica can deliver an announcement from before the cut 2 s after it.
	return r.RunFor(2*time.Second + peers.SilenceTimeout + time.Second/2)
}

// checkMargin stops as many healthy members as status allows, starts no other replica, and requires the
// retained log, issuance and fresh lookups.
func (r *randomRun) checkMargin() error {
	if r.drawChance(2) || len(r.runbooks) > 0 {
		err := r.waitForFullMargin(r.DrawDuration(0, 2*time.Second))
		if err != nil {
			return err
		}
	}
	if r.drawChance(4) {
		defer func() { r.Network.IsBlocked = nil }()
		if err := r.cutLinksOneWay(); err != nil {
			return err
		}
	}
	r.checkHealthyLogs()
	margin, healthy := r.assessMembers()
	if r.Err() != nil || margin < 0 || margin >= len(healthy) {
		return r.Err()
	}
	r.Random.Shuffle(len(healthy), func(i, j int) { healthy[i], healthy[j] = healthy[j], healthy[i] })
	r.logf("the margin is %d: destroy %v", margin, listNames(healthy[:margin]))
	for _, member := range healthy[:margin] {
		member.Crash()
	}
	err := r.requireService()
	if err != nil {
		return fmt.Errorf("after the destruction of %v at a margin of %d: %w", listNames(healthy[:margin]), margin, err)
	}
	return nil
}
