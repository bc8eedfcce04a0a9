package statuspage

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// maxHeadAge is three heartbeats of an idle leader.
const maxHeadAge = 30 * time.Second

// An overview is the model of overview.html.
type overview struct {
	*Snapshot
	AutoRefresh bool
	Headline    label
	Explanation string
	// HasQuorum reports whether a quorum votes.
	HasQuorum bool
	HeadAge   time.Duration
	// EndpointCount includes the replicas' own endpoints.
	EndpointCount int64
	Notices       []label
	Members       []memberRow
	Charts        []chart
	Fleet         *fleet
}

// A memberRow is what this replica knows about one member. Empty text stands for an unknown value.
type memberRow struct {
	schema.Member
	IsSelf, IsLeader, IsVoting  bool
	State, Channel, Certificate label
	Head, RoundTrip             string
	Impairments                 health.Impairments
}

func buildOverview(snapshot *Snapshot, samples []sample, autoRefresh bool) *overview {
	o := &overview{
		Snapshot: snapshot, AutoRefresh: autoRefresh, HasQuorum: snapshot.Stats.Voters >= snapshot.Stats.Quorum,
		HeadAge:       max(0, snapshot.WallTime.Sub(snapshot.View.Seal().Time.Time())),
		EndpointCount: int64(snapshot.View.CountEndpoints()), Charts: buildCharts(samples),
	}
	for _, member := range snapshot.Chain.Latest().Members {
		o.Members = append(o.Members, o.buildMemberRow(member))
	}
	o.Headline, o.Explanation = o.summarize()
	o.Fleet = buildFleet(snapshot)
	o.Notices = append(o.listNotices(), o.Fleet.listNotices()...)
	return o
}

func (o *overview) buildMemberRow(member schema.Member) memberRow {
	row := memberRow{Member: member, IsSelf: member.Name == o.Name, IsLeader: member.Name == o.Leader && o.HasQuorum}
	var expiry time.Time
	for _, certificate := range o.View.TransportCertificates(member.ID) {
		if end := certificate.NotAfter.Time(); end.After(expiry) {
			expiry = end
		}
	}
	peer := protocol.PeerStatus{Channel: protocol.ChannelDown, Impairments: health.Unreachable}
	if index := slices.IndexFunc(o.Peers, func(peer protocol.PeerStatus) bool { return peer.Name == member.Name && !peer.IsPending }); index >= 0 {
		peer = o.Peers[index]
	}
	row.Impairments = peer.Impairments
	switch {
	case row.IsSelf:
		expiry, row.Head, row.Impairments = o.CertificateExpiry, formatCount(o.Size), o.Impairments
		row.IsVoting = o.Phase == protocol.PhaseServing || o.Phase == protocol.PhaseRenewing
		row.State = label{string(o.Phase), levelWarning}
	case peer.Channel == protocol.ChannelDown:
		row.State, row.Channel = label{"unreachable", levelCritical}, label{string(peer.Channel), levelCritical}
	default:
		row.IsVoting, row.State, row.Channel = peer.Voting, label{"not voting", levelWarning}, label{string(peer.Channel), levelNeutral}
		if peer.Channel == protocol.ChannelRecovery {
			row.Channel.Level = levelWarning
		}
		if peer.Voting && peer.RoundTrip > 0 {
			row.RoundTrip = formatDuration(peer.RoundTrip)
		}
	}
	if row.IsVoting && row.Impairments != 0 {
		row.State = label{"impaired", levelWarning}
	} else if row.IsVoting {
		row.State = label{"voting", levelHealthy}
	}
	if peer.Size > 0 {
		row.Head = formatCount(peer.Size)
		if !row.IsVoting {
			row.Head += " when last heard"
		}
	}
	// Renewal is due at half-life, so a quarter means that it has been failing.
	row.Certificate = describeExpiry(expiry, o.WallTime)
	if row.Certificate.Level == levelNeutral && expiry.Sub(o.WallTime) < o.Parameters.CertificateLifetime/4 {
		row.Certificate.Level = levelWarning
	}
	return row
}

// summarize returns the most severe statement that holds.
func (o *overview) summarize() (headline label, explanation string) {
	var absent []string
	assessment := health.Assessment{Quorum: o.Stats.Quorum}
	for _, member := range o.Members {
		assessment.Members = append(assessment.Members, health.Member{Name: member.Name, Impairments: member.Impairments})
		if !member.IsVoting {
			absent = append(absent, member.Name)
		}
	}
	explanation = fmt.Sprintf("%d of %d members vote, and the quorum is %d.", o.Stats.Voters, len(o.Members), o.Stats.Quorum)
	if len(absent) > 0 {
		explanation += " Not voting: " + strings.Join(absent, ", ") + "."
	}
	switch {
	case !o.HasQuorum:
		return label{"No quorum", levelCritical}, explanation + " Unless only this replica is cut off, writes and fresh lookups have stopped. The log stays readable."
	case o.WaitingFor != "":
		return label{"Not serving", levelWarning}, explanation
	case o.HeadAge > maxHeadAge+o.Parameters.MaxClockSkew:
		return label{"Stalled", levelCritical}, explanation + " The latest batch is " + formatDuration(o.HeadAge) + " old by this replica's clock."
	case !assessment.CanServe():
		return label{"No quorum", levelCritical}, explanation + " Too few of them can write, sign and attest."
	case assessment.CountHealthy() < len(o.Members) && o.Margin <= 0:
		return label{"Degraded, no margin", levelWarning}, explanation + " One more failure may stop the service or lose data."
	case assessment.CountHealthy() < len(o.Members):
		return label{"Degraded", levelWarning}, explanation + " Writes and lookups continue."
	case slices.ContainsFunc(o.Evidence, o.accusesMember):
		return label{"Faulty member", levelCritical}, explanation + " This replica holds evidence against a member."
	default:
		return label{"Healthy", levelHealthy}, explanation
	}
}

func (o *overview) accusesMember(evidence protocol.EvidenceStatus) bool {
	return o.Chain.Latest().ByName(evidence.Member) != nil
}

func (o *overview) listNotices() (notices []label) {
	add := func(severity level, format string, arguments ...any) {
		notices = append(notices, label{fmt.Sprintf(format, arguments...), severity})
	}
	// The headline already explains a serving replica's wait for a quorum.
	if o.WaitingFor != "" && (o.HasQuorum || o.Phase != protocol.PhaseServing) {
		add(levelWarning, "%s is in phase %s and waits for %s.", o.Name, o.Phase, o.WaitingFor)
	}
	for _, member := range o.Members {
		if member.IsVoting && member.Impairments != 0 {
			add(levelWarning, "%s %v.", member.Name, member.Impairments)
		}
	}
	for _, cause := range o.ImpairmentCauses {
		add(levelWarning, "On %s, %s.", o.Name, cause)
	}
	if len(o.Evidence) > 0 {
		add(levelCritical, "Stored proofs of misbehaviour: %d. They are listed under Evidence.", len(o.Evidence))
	}
	if len(o.PendingMembers) > 0 {
		add(levelWarning, "A change to %d members is pending.", len(o.PendingMembers))
	}
	if len(o.CeremonyWaitingFor) > 0 {
		add(levelWarning, "A key ceremony waits for %s.", strings.Join(o.CeremonyWaitingFor, ", "))
	}
	if count := o.Stats.Log.MissingTileCount; count > 0 {
		add(levelWarning, "Log tiles that await backfill or repair: %d.", count)
	}
	return notices
}
