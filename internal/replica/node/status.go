package node

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/base/histogram"
	"github.com/lomafreight/septet/internal/base/program"
	"github.com/lomafreight/septet/internal/base/statetimer"
	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/ingress"
	"github.com/lomafreight/septet/internal/replica/liveness"
	"github.com/lomafreight/septet/schema"
)

// unavailableRetryDelay is the retry-after of a replica that cannot serve.
const unavailableRetryDelay = 250 * time.Millisecond

// Counters count events since the Node was opened.
type Counters struct {
	Batches, ViewChanges, Renewals, SnapshotsInstalled uint64
	// SnapshotsRepaired counts the snapshots of past states that were fetched from peers.
	SnapshotsRepaired uint64
	// Requests are those for which this replica was the entry.
	RequestsCommitted, RequestsRefused, RequestsDropped, OverdueRequests uint64
	// PeerFaults counts invalid messages and shares from peers.
	PeerFaults uint64
	// WastedRequests counts the executed requests that added no entry.
	WastedRequests uint64
	// RequestDurations holds the time from the arrival of each committed request to its answer.
	RequestDurations histogram.Histogram
	// StageDurations divides the sum of RequestDurations.
	StageDurations ingress.StageDurations
	// CommitDurations holds the time from the arrival of each proposal to its committed head.
	CommitDurations histogram.Histogram
}

// Stats are the figures for metrics that Status does not hold.
type Stats struct {
	Counters
	// Voters is the number of responsive members that vote, and Quorum the number required.
	Voters, Quorum int
	// Latency is the smoothed time from forwarding a request to answering it.
	Latency time.Duration
	Issuer  issuer.Stats
	Names   names.ServerStats
	Hosts   liveness.Stats
	Log     logstore.Stats
	// StateTimes says how long each component has been busy, or has waited for each of its limits.
	StateTimes map[string]statetimer.Totals
	// RevocationListExpiry is the end of the CRL that the replica serves, or 0 without one.
	RevocationListExpiry schema.Timestamp
	// DamagedFileCount counts the damage found in files other than tiles.
	DamagedFileCount uint64
}

// Stats returns the current figures.
func (n *Node) Stats() Stats {
	requests := n.frontend.GetCounters()
	counters := Counters{
		Batches: n.executor.CountBatches(), CommitDurations: n.executor.GetCommitDurations(),
		ViewChanges: n.proposer.CountViewChanges(), WastedRequests: n.proposer.CountWastedRequests(),
		RequestsCommitted: requests.CommittedCount, RequestsRefused: requests.RefusedCount, RequestsDropped: requests.DroppedCount,
		OverdueRequests: requests.OverdueCount, RequestDurations: requests.Durations, StageDurations: requests.StageDurations,
		Renewals: n.renewer.CountRenewals(), PeerFaults: n.peers.CountFaults(),
	}
	counters.SnapshotsInstalled, counters.SnapshotsRepaired = n.syncer.CountSnapshots()
	issuerStats, stateTimes := n.signer.Stats(), n.proposer.GetStateTimes()
	stateTimes["window"], stateTimes["signing"] = n.frontend.GetWindowTimes(), issuerStats.BulkTimes
	return Stats{
		Counters: counters, Voters: n.peers.CountVoters(), Quorum: n.chain.Latest().Quorum(),
		Latency: n.frontend.GetLatency(), Issuer: issuerStats, StateTimes: stateTimes, Names: n.names.Stats(), Hosts: n.liveness.GetStats(), Log: n.ledger.Log.Stats(),
		RevocationListExpiry: n.getRevocationListExpiry(), DamagedFileCount: n.ledger.CountDamagedFiles() + n.diskHealth.restoreCount,
	}
}

// getRevocationListExpiry ignores a withdrawn CRL, which wrong clocks have dated in the future.
func (n *Node) getRevocationListExpiry() schema.Timestamp {
	if n.committer.GetView().FindWithholdingEnd() != 0 {
		return 0
	}
	return n.revocations.GetExpiry()
}

// Status describes the replica for operators.
func (n *Node) Status() protocol.Status {
	view := n.committer.GetView()
	status := protocol.Status{
		Name: n.config.Name, Version: program.GetVersion(), WallTime: n.scheduler.WallTime().UTC(),
		Epoch: n.chain.Epoch(), View: n.proposer.GetViewNumber(), Leader: n.proposer.GetLeaderName(), Size: n.committer.GetSize(),
		QueuedRequests: n.frontend.CountUnanswered(), Sharing: n.signer.GetSharingID(),
		CeremonyWaitingFor: n.listCeremonyLaggards(), PendingMembers: view.PendingMembers(), MayActivateSoon: view.MayActivateSoon(),
		Parameters: *view.Parameters(), Admins: *view.Admins(), Evidence: slices.Clone(n.evidence.ListFiles()),
		GroupsWithAbsentHosts: view.ListGroupsWithAbsentHosts(), RootRotation: view.RootRotation(), DistributionPoint: view.DistributionPoint(),
	}
	status.Phase, status.WaitingFor = n.getPhase()
	status.FirstIndex = n.ledger.Log.FirstIndex()
	status.RSARoots, status.RevocationListsWithheldUntil = n.reportRSARoots(), view.FindWithholdingEnd()
	status.Backfill, status.IsAdoptingDeadlines = n.syncer.GetBackfillStatus(), n.liveness.IsAdoptingDeadlines()
	status.Margin, status.Impairments, status.ImpairmentCauses = n.assessHealth().Margin(), n.getImpairments(), n.listImpairmentCauses()
	if n.config.CountRecoveryConnections != nil {
		status.Recovery = n.config.CountRecoveryConnections()
	}
	status.CertificateExpiry, status.Generation, status.RecoveryPhase = n.renewer.GetCertificateExpiry(), n.chain.Generation(), n.recovery.GetPhase()
	if !n.keys.MayVote() {
		status.LearnerMark = &n.keys.Learner.Mark
	}
	for _, other := range n.peers.List() {
		described := protocol.PeerStatus{Name: other.Name, Channel: other.Channel, Voting: n.peers.IsVoter(other), Size: other.Announced.Size}
		described.Impairments = n.peers.GetImpairments(other)
		if n.chain.Latest().ByID(other.ID) == nil {
			described.IsPending, described.Impairments = true, n.assessAddedMember(other.Member)
		}
		described.RoundTrip = n.consensus.GetRoundTrip(other.ID)
		if n.peers.IsResponsive(other) {
			described.Backfill = other.Announced.Backfill
		}
		status.Peers = append(status.Peers, described)
	}
	return status
}

// getPhase returns the replica's position on the start path, and what it needs in order to serve.
func (n *Node) getPhase() (phase protocol.Phase, waitingFor string) {
	latest := n.chain.Latest()
	isAdded := !n.peers.IsMember() && n.committer.GetView().PendingMembers() != nil
	switch {
	case n.failed:
		return protocol.PhaseReadOnly, "free disk space, after this error: " + n.failure.Error()
	case n.isRetired():
		return protocol.PhaseRetired, "nothing: its signing key was rotated or removed, so the admins must replace it"
	case n.peers.GetSelf() == 0:
		return protocol.PhaseLearner, "a membership change that adds its key " + schema.PublicKeyOf(n.keys.Signing).String()
	case !n.startup.heard:
		return protocol.PhaseStarting, n.startup.describeMissingQuorum()
	case n.startup.hasLaterVotes:
		return protocol.PhaseStarting, fmt.Sprintf("a member with an intact epoch chain; its own ends at epoch %d, and it has voted in a later one", latest.Epoch)
	case n.recovery.IsPromised():
		return protocol.PhaseStarting, fmt.Sprintf("the link of the admin recovery of generation %d, which it has signed", n.keys.Record.Promise.Generation)
	case !n.startup.isComplete():
		return protocol.PhaseStarting, fmt.Sprintf("catch-up from size %d to %d", n.executor.GetSize(), n.committer.GetTargetSize())
	case !n.recovery.MayVote():
		return protocol.PhaseStarting, fmt.Sprintf("the %d entries that an admin recovery keeps; it has %d", n.chain.GetLastRecovery().Plan.Kept.Size, n.executor.GetSize())
	case isAdded && !n.hearsPendingQuorum():
		return protocol.PhaseLearner, "a quorum of the pending membership that has its data"
	case isAdded && n.awaitsBackfill():
		return protocol.PhaseLearner, "its backfill of the retained log"
	case !n.peers.IsMember():
		return protocol.PhaseLearner, "the resharing of a membership change, which waits for " + strings.Join(n.listCeremonyLaggards(), ", ")
	case !n.keys.MayVote() && !n.hasQuorum():
		return protocol.PhaseLearner, n.describeQuorum() + ", or an admin recovery"
	case !n.keys.MayVote():
		return protocol.PhaseLearner, "the rotation of its signing key, after a loss of data"
	}
	phase = protocol.PhaseServing
	if !n.renewer.HasCertificate() {
		phase, waitingFor = protocol.PhaseRenewing, "its transport certificate"
	} else if view, now := n.executor.GetView(), schema.TimestampOf(n.scheduler.WallTime()); !view.HasCertifiedQuorum(now) && !view.HasCertifiedQuorum(view.AdvanceToLogTime(now)) {
		phase, waitingFor = protocol.PhaseRenewing, "the transport certificates of a quorum"
	}
	switch {
	case !n.hasQuorum():
		waitingFor = n.describeQuorum()
	case n.isUnheard():
		waitingFor = "a quorum that hears it; its messages do not reach " + strings.Join(n.peers.ListUnreachedVoters(), ", ")
	case !n.recovery.IsResumed():
		waitingFor = "the first head after an admin recovery"
	case n.committer.GetView().Sharing() == nil:
		waitingFor = "the first key generation, which waits for " + strings.Join(n.listCeremonyLaggards(), ", ")
	}
	return phase, waitingFor
}

func (n *Node) describeQuorum() string {
	absent := n.peers.ListUnheardPeers()
	return fmt.Sprintf("a quorum of %d voting members; %d vote, and %s do not", n.chain.Latest().Quorum(), n.peers.CountVoters(), strings.Join(absent, ", "))
}

func (n *Node) listCeremonyLaggards() (laggards []string) {
	view := n.committer.GetView()
	if view.Ceremony() == nil {
		return nil
	}
	if view.IsConfirmingMembership() {
		// The others delay their acknowledgements for these.
		if absent := n.listAbsentPendingPeers(); len(absent) > 0 {
			return absent
		}
	}
	members := schema.Membership{Members: slices.Concat(view.Membership().Members, view.PendingMembers())}
	for _, id := range view.Ceremony().WaitingFor() {
		if member := members.ByID(id); member != nil {
			laggards = append(laggards, member.Name)
		}
	}
	return laggards
}

func (n *Node) hasQuorum() bool {
	return !n.failed && n.peers.CountVoters() >= n.chain.Latest().Quorum()
}

// checkQuorum returns a refusal unless this replica votes and hears from a quorum of voters.
func (n *Node) checkQuorum() *schema.Refusal {
	if n.mayVote() && n.hasQuorum() {
		return nil
	}
	return n.checkServing()
}

// checkServing returns a refusal unless the replica admits service requests.
func (n *Node) checkServing() *schema.Refusal {
	if phase, waitingFor := n.getPhase(); waitingFor != "" {
		return protocol.RefuseFor(unavailableRetryDelay, schema.Unavailable, "%s is %s and waits for %s", n.config.Name, phase, waitingFor)
	}
	return nil
}

func (n *Node) reportRSARoots() []schema.RSARootReport {
	reports := n.committer.GetView().ReportRSARoots()
	for i := range reports {
		report := &reports[i]
		if report.HasShare, report.Margin = n.keys.FindRSAShare(report.ID) != nil, -report.Threshold; report.HasShare {
			report.Margin++
		}
		for _, other := range n.peers.List() {
			if other.Channel != protocol.ChannelDown && slices.Contains(report.Holders, other.Name) {
				report.Margin++
			}
		}
	}
	return reports
}
