package protocol

import (
	"fmt"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/schema"
)

// GetStatus asks for the replica's Status. It needs neither enrolment nor a quorum.
type GetStatus struct{}

// Wire implements wire.Message.
func (*GetStatus) Wire(*wire.Codec) {}

// StatusReply answers GetStatus with a Status in JSON, so that fields can be added.
type StatusReply struct {
	JSON []byte
}

// Wire implements wire.Message.
func (m *StatusReply) Wire(c *wire.Codec) { c.Bytes(&m.JSON, 1<<20) }

// A Phase is a replica's position on the start path.
type Phase string

// The phases.
const (
	PhaseStarting Phase = "starting"  // collecting status from a quorum
	PhaseLearner  Phase = "learner"   // following the log without voting
	PhaseRenewing Phase = "renewing"  // voting, but without a valid transport certificate
	PhaseServing  Phase = "serving"   // admitting service requests
	PhaseRetired  Phase = "retired"   // its signing key is no longer a member's
	PhaseReadOnly Phase = "read-only" // its disk is full
)

// A Channel is the kind of connection to a peer.
type Channel string

// The channels.
const (
	ChannelDown     Channel = "down"
	ChannelRecovery Channel = "recovery"
	ChannelNormal   Channel = "normal"
)

// Status is what one replica says about itself. It is for operators and is not verified.
type Status struct {
	Name  string `json:"name"`
	Phase Phase  `json:"phase"`
	// Version is that of the program. It is empty for the first release.
	Version string `json:"version"`
	// WaitingFor says what the replica needs before it can serve. It is empty if it serves.
	WaitingFor string `json:"waiting_for,omitempty"`
	// Impairments says why the replica adds nothing to the margin, and ImpairmentCauses gives details.
	Impairments      health.Impairments `json:"impairments"`
	ImpairmentCauses []string           `json:"impairment_causes,omitempty"`
	// Margin is the number of members that may be destroyed, by the reports that reach this replica.
	Margin   int       `json:"margin"`
	WallTime time.Time `json:"wall_time"`
	Epoch    uint64    `json:"epoch"`
	// Generation is that of the last recovery in the replica's chain, or 0.
	Generation    uint64        `json:"generation,omitempty"`
	RecoveryPhase RecoveryPhase `json:"recovery_phase,omitempty"`
	View          uint64        `json:"view"`
	Leader        string        `json:"leader"`
	// Size is that of the replica's latest committed head.
	Size int64 `json:"size"`
	// FirstIndex is that of the first entry that the replica has not pruned.
	FirstIndex int64 `json:"first_index,omitempty"`
	// CertificateExpiry is zero without a transport certificate.
	CertificateExpiry time.Time    `json:"certificate_expiry,omitzero"`
	Peers             []PeerStatus `json:"peers"`
	QueuedRequests    int          `json:"queued_requests"`
	// Recovery counts connections on the recovery channel. Only a start or a fault opens one.
	Recovery ConnectionCounts `json:"recovery_connections"`
	// Sharing identifies the active sharing of the threshold keys. It is 0 before the first.
	Sharing uint64 `json:"sharing"`
	// CeremonyWaitingFor names the members for which a pending key ceremony waits.
	CeremonyWaitingFor []string `json:"ceremony_waiting_for,omitempty"`
	// PendingMembers is the membership that a pending change would activate.
	PendingMembers []schema.Member `json:"pending_members,omitempty"`
	// MayActivateSoon reports that the margin covers PendingMembers too, since all of them have joined the key ceremony.
	MayActivateSoon bool `json:"may_activate_soon,omitempty"`
	// IsAdoptingDeadlines is set while a member that has just started learns from the others when each host is due.
	IsAdoptingDeadlines bool `json:"is_adopting_deadlines,omitempty"`
	// Backfill is set while the replica does not hold the retained log.
	Backfill *BackfillStatus `json:"backfill,omitempty"`
	// LearnerMark is set on a member that has lost its data.
	LearnerMark *schema.Hash      `json:"learner_mark,omitempty"`
	Parameters  schema.Parameters `json:"parameters"`
	Admins      schema.Admins     `json:"admins"`
	Evidence    []EvidenceStatus  `json:"evidence,omitempty"`
	// RevocationListsWithheldUntil is 0, unless a correction of the clocks has left the cluster without a CRL until then.
	RevocationListsWithheldUntil schema.Timestamp `json:"revocation_lists_withheld_until,omitempty"`
	// GroupsWithAbsentHosts names groups without a max_absence that have a long-absent host.
	GroupsWithAbsentHosts []string `json:"groups_with_absent_hosts,omitempty"`
	// RootRotation is nil unless a rotation of the root is in progress.
	RootRotation      *schema.RootRotation `json:"root_rotation,omitempty"`
	DistributionPoint string               `json:"distribution_point,omitempty"`
	// RSARoots omits the retired ones.
	RSARoots []schema.RSARootReport `json:"rsa_roots,omitempty"`
	// RelayName is the name that the caller may register, if it is a host that is granted to be a relay.
	RelayName schema.InstanceName `json:"relay_name,omitzero"`
}

// IsReady reports whether the replica admits requests and counts toward the margin.
func (s *Status) IsReady() bool {
	return s.Phase == PhaseServing && s.WaitingFor == "" && s.Impairments == 0
}

// DescribeProblem says why the replica is not ready, as a predicate that follows its name.
func (s *Status) DescribeProblem() string {
	problem := s.Impairments.String()
	if s.Phase != PhaseServing || s.WaitingFor != "" {
		problem = fmt.Sprintf("is in phase %s and waits for %s", s.Phase, s.WaitingFor)
	}
	return strings.Join(append([]string{problem}, s.ImpairmentCauses...), "; ")
}

// ConnectionCounts count the connections of one channel, in both directions.
type ConnectionCounts struct {
	Open int64 `json:"open"`
	// Opened includes the connections that have closed since the replica started.
	Opened int64 `json:"opened"`
}

// PeerStatus is what a replica knows about one peer.
type PeerStatus struct {
	Name    string  `json:"name"`
	Channel Channel `json:"channel"`
	// IsPending marks a replica that a pending change adds, whose Name may also be that of a member. Its
	// Impairments are those that it would have after the activation.
	IsPending bool `json:"pending,omitempty"`
	// Voting holds while the peer is a responsive member and announces that it votes.
	Voting      bool               `json:"voting"`
	Impairments health.Impairments `json:"impairments"`
	// Size is that of the latest head that the peer has announced.
	Size      int64         `json:"size"`
	RoundTrip time.Duration `json:"round_trip_ns"`
	// Backfill is the progress that a responsive peer has announced.
	Backfill *BackfillStatus `json:"backfill,omitempty"`
}

// EvidenceStatus describes a stored proof of misbehaviour.
type EvidenceStatus struct {
	Member string `json:"member"`
	Kind   string `json:"kind"`
	// File is the proof's name in the replica's data directory.
	File string `json:"file"`
}
