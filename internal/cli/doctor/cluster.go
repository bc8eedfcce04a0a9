package doctor

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/internal/net/protocol"
)

// checkCluster runs the checks that every machine shares. It returns nil if no replica answers.
func (r *Report) checkCluster(ctx context.Context, cluster *blocking.Client) *Observation {
	observation, err := ObserveCluster(ctx, cluster)
	if err != nil {
		r.lacksQuorum = true
		r.beginCheck("reachability")
		r.fail(err.Error(), "Start the replicas, open their TLS port to this machine, and compare the genesis hash with the admins'. The other cluster checks did not run.")
		return nil
	}
	r.checkObservation(observation)
	return observation
}

func (r *Report) checkObservation(observation *Observation) {
	isVoting := func(status *client.Status) bool {
		return status.Impairments&(health.CannotVote|health.CannotWrite) == 0
	}
	r.lacksQuorum = len(observation.listReporters("", isVoting)) < observation.Membership.Quorum()
	r.checkReachability(observation)
	r.checkMembers(observation)
	r.checkRSARoots(observation)
	r.checkRevocationLists(observation)
	if observation.countAnswers() > 0 {
		r.checkClocks(observation)
	}
	r.checkPlacement(observation.Membership)
	r.checkGroups(observation)
}

func (r *Report) checkReachability(s *Observation) {
	defer r.beginCheck("reachability")("all %d members answer, and reach each other", len(s.Members))
	for _, site := range ListSiteLosses(s.Membership) {
		runsInSite := func(m client.MemberStatus) bool {
			return m.Member.Datacenter == site.Datacenter && (m.Status != nil || s.isHeardByPeers(m.Member.Name))
		}
		if site.RemainingCount < len(s.Members)-1 && !slices.ContainsFunc(s.Members, runsInSite) {
			r.warn("no member in "+site.Datacenter+" answers", "See runbooks/lost-datacenter.md.")
		}
	}
	for _, member := range s.Members {
		name, address := member.Member.Name, member.Member.Address
		disconnected := s.listPeerReporters(name, func(peer protocol.PeerStatus) bool { return peer.Channel == protocol.ChannelDown })
		switch {
		case member.Status == nil && s.isHeardByPeers(name):
			r.warn(fmt.Sprintf("%s does not answer this machine, although other members hear it: %v", name, member.Err),
				"Check DNS, routes and firewalls from this machine to %s.", address)
		case member.Status == nil:
			r.warn(fmt.Sprintf("%s does not answer: %v", name, member.Err),
				"Start %s, or run `septet doctor` on its machine. %s", name, r.recommendChange("If it is lost, see runbooks/replace-member.md."))
		case member.AddressErr != nil:
			r.warn(fmt.Sprintf("%s answers at another address, but not at its logged address %s: %v", name, address, member.AddressErr),
				"Hosts may know only the logged one. Check DNS, routes and firewalls from this machine to it, or correct it with `septet member set-address`.")
		case len(disconnected) > 0:
			r.warn(fmt.Sprintf("%s answers, but has no connection according to %s", name, strings.Join(disconnected, ", ")),
				"Unless one of them has just started, check the firewalls between them and %s, in both directions.", address)
		}
	}
}

// isHeardByPeers reports whether at least one correct member hears the named one vote.
func (s *Observation) isHeardByPeers(name string) bool {
	return len(s.listPeerReporters(name, func(peer protocol.PeerStatus) bool { return peer.Voting })) > s.Membership.MaxFaulty()
}

func (r *Report) checkMembers(s *Observation) {
	servingCount, quorum := len(s.listReporters("", isServing)), s.Membership.Quorum()
	assessment := s.Assess()
	margin := assessment.Margin()
	defer r.beginCheck("quorum")("%d of %d members serve and the quorum is %d, so %d more may fail", servingCount, len(s.Members), quorum, margin)
	summary := fmt.Sprintf("%d of %d members answer, %d are healthy, and the quorum is %d", s.countAnswers(), len(s.Members), assessment.CountHealthy(), quorum)
	const remedy = "Restore the missing members before any maintenance."
	switch {
	case servingCount < quorum || !assessment.CanServe():
		r.fail(summary+", so writes and fresh lookups may be refused", "Start the missing members. `septet status` shows what each running one waits for.")
	case assessment.IsLimitedByPending() && assessment.CountHealthy() >= quorum:
		r.warn(fmt.Sprintf("%s, but a pending membership may activate with %d healthy members and a quorum of %d, so %d more may fail",
			summary, assessment.Pending.CountHealthy(), assessment.Pending.Quorum, max(margin, 0)), "Start the new members, or cancel the change.")
	case margin < 0:
		r.fail(summary+", so none may fail", remedy)
	case assessment.CountHealthy() < len(s.Members):
		r.warn(fmt.Sprintf("%s, so %d more may fail", summary, margin), remedy)
	}
	for index, member := range s.Members {
		name, status, impairments := member.Member.Name, member.Status, assessment.Members[index].Impairments
		isAwaited := func(other *client.Status) bool { return slices.Contains(other.CeremonyWaitingFor, name) }
		if len(s.listReporters(name, isAwaited)) > s.Membership.MaxFaulty() {
			r.warn("a key ceremony waits for "+name, "The first boot and each resharing need every member. %s", r.recommendChange("If this lasts, see runbooks/stalled-ceremony.md."))
		}
		switch {
		case status == nil:
			continue
		case status.LearnerMark != nil && r.lacksQuorum:
			r.warn(name+" has lost its data and does not vote", "If its data volume is not mounted, mount it. If too few members have their data, see runbooks/recovery.md.")
		case status.LearnerMark != nil:
			r.warn(name+" has lost its data and does not vote", "It rejoins by itself; see runbooks/lost-data.md.")
		case impairments&^health.WrongAddress != 0 && servingCount >= quorum:
			r.warn(s.describeProblem(member, impairments), "If this lasts, read the log of %s and see operations.md#health.", name)
		}
		for _, evidence := range status.Evidence {
			if s.Membership.ByName(evidence.Member) != nil {
				r.warn(fmt.Sprintf("%s reports evidence against %s (%s)", name, evidence.Member, evidence.Kind),
					"Check %s in the data directory of %s with `septet evidence verify`. %s", evidence.File, name, r.recommendChange("Then see runbooks/replace-member.md."))
			}
		}
	}
}

// checkClocks compares each clock with the members' median, which a minority cannot move outside
// the honest range. The limit is half of max_clock_skew, since two clocks may err in opposite directions.
func (r *Report) checkClocks(s *Observation) {
	var offsets, uncertainties, maxSkews []time.Duration
	var names []string
	for _, member := range s.Members {
		if member.Status != nil {
			// The bound keeps the differences below from overflowing.
			const maxOffset = 100 * 365 * 24 * time.Hour
			offset := member.Status.WallTime.Sub(member.SentAt.Add(member.RoundTrip / 2))
			offsets, uncertainties = append(offsets, min(max(offset, -maxOffset), maxOffset)), append(uncertainties, member.RoundTrip/2)
			names, maxSkews = append(names, member.Member.Name), append(maxSkews, member.Status.Parameters.MaxClockSkew)
		}
	}
	median, maxSkew := findMedian(offsets), findMedian(maxSkews)
	medianUncertainty := uncertainties[slices.Index(offsets, median)]
	defer r.beginCheck("clocks")("this machine and %d members are within %v of the members' median", len(names), maxSkew/2)
	names, offsets, uncertainties = append(names, "this machine"), append(offsets, 0), append(uncertainties, 0)
	for i, name := range names {
		difference, direction := offsets[i]-median, "ahead of"
		if difference < 0 {
			direction = "behind"
		}
		summary := fmt.Sprintf("the clock of %s is %v %s the members' median, and max_clock_skew is %v", name, difference.Abs().Round(100*time.Millisecond), direction, maxSkew)
		const remedy = "Fix time synchronization on %s; see runbooks/clocks.md."
		switch provenDifference := difference.Abs() - uncertainties[i] - medianUncertainty; {
		case provenDifference > maxSkew:
			r.fail(summary, remedy, name)
		case provenDifference > maxSkew/2:
			r.warn(summary, remedy, name)
		}
	}
}

func findMedian(values []time.Duration) time.Duration {
	return slices.Sorted(slices.Values(values))[len(values)/2]
}
