package state

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

var clusterKey = trie.Key{byte(kindCluster)}

// The cluster record holds the state about the cluster itself. Views share it, so a transaction
// changes only the copy that editCluster returns.
type cluster struct {
	Membership schema.Membership
	Parameters schema.Parameters
	Admins     schema.Admins
	// Replicas is parallel to Membership.Members.
	Replicas []replica
	Pending  membershipChange
	// LastMemberID is the highest ID ever assigned.
	LastMemberID schema.MemberID
	// Root is the newest root's entry. It is nil until the first sharing activates. After a recovery or a
	// replacement it may have only the root's ID and key, and the index 0.
	Root *LoggedRoot
	// RevocationList is the first of the latest Publication. It is nil whenever the View has none.
	RevocationList *LoggedRevocationList

	AdminsSequence, ParametersSequence, MembershipSequence, RefreshSequence uint64

	// Loss is coded from state version 3 on.
	Loss loss

	// Roots is nil until its first change, and so in state version 1.
	Roots *rootSet
}

func (s *cluster) Wire(c *wire.Codec) {
	s.Membership.Wire(c)
	s.Parameters.Wire(c)
	s.Admins.Wire(c)
	wire.List(c, &s.Replicas, schema.MaxMembers)
	if s.getRules().MembersRequestResharing {
		for i := range s.Replicas {
			s.Replicas[i].Resharings.Wire(c)
		}
	}
	if s.getRules().SequencesMemberRequests {
		for i := range s.Replicas {
			wire.Uint64(c, &s.Replicas[i].RotationSequence)
			wire.Uint8(c, &s.Replicas[i].RotationPhase)
			if s.getRules().TalliesLosses {
				s.Replicas[i].LostMemberID.Wire(c)
				wire.Uint8(c, (*uint8)(&s.Replicas[i].RetirementVote))
			}
		}
	}
	if s.getRules().TalliesLosses {
		s.Loss.wireWithTally(c)
	}
	if s.getRules().RecoversByLink {
		wire.Int64(c, &s.Loss.KeptSize)
		wire.Int64(c, &s.Loss.LostSize)
		wire.Uint64(c, &s.Loss.MinGeneration)
	}
	s.Pending.Wire(c)
	s.LastMemberID.Wire(c)
	wire.Optional(c, &s.Root)
	wire.Optional(c, &s.RevocationList)
	wire.Uint64(c, &s.AdminsSequence)
	wire.Uint64(c, &s.ParametersSequence)
	wire.Uint64(c, &s.MembershipSequence)
	wire.Uint64(c, &s.RefreshSequence)
	wire.Extension(c, &s.Roots, wire.Optional)
}

// findMember returns the position in Membership.Members of the member with id, or -1.
func (s *cluster) findMember(id schema.MemberID) int {
	return slices.IndexFunc(s.Membership.Members, func(m schema.Member) bool { return m.ID == id })
}

// countCertifiedMembers returns how many members have a logged certificate that is valid at now.
func (s *cluster) countCertifiedMembers(now schema.Timestamp) int {
	count := 0
	for i := range s.Replicas {
		for j := range s.Replicas[i].Certificates {
			if s.Replicas[i].Certificates[j].IsValidAt(now) {
				count++
				break
			}
		}
	}
	return count
}

// A membershipChange waits for its sharing. It is kept as a difference, so that key rotations and
// address changes in the meantime carry over.
type membershipChange struct {
	Remove []schema.MemberID
	// Add is sorted by ID.
	Add []schema.Member
}

func (m *membershipChange) Wire(c *wire.Codec) {
	wire.List(c, &m.Remove, schema.MaxMembers)
	wire.List(c, &m.Add, schema.MaxMembers)
}

func (m *membershipChange) isEmpty() bool { return len(m.Remove)+len(m.Add) == 0 }

// applyTo returns the members after the change, in a new slice.
func (m *membershipChange) applyTo(members []schema.Member) []schema.Member {
	kept := slices.DeleteFunc(slices.Clone(members), func(member schema.Member) bool { return slices.Contains(m.Remove, member.ID) })
	return append(kept, m.Add...)
}

// A replica is the state of one member beyond its entry in the membership.
type replica struct {
	// Certificates holds the latest transport certificate, then the one before it.
	Certificates    []TransportCertificate
	MaxStateVersion uint16
	// KeyAge is the log age at which the signing key took effect.
	KeyAge           time.Duration
	RotationRequired bool

	Renewals, Rotations              rateBucket
	RenewalSequence, AddressSequence uint64
	// Resharings is coded by the cluster record, from state version 2 on.
	Resharings rateBucket
	// RotationSequence is the highest sequence number of an author who has not seen the member's activation or the latest
	// RequireRotation. It is coded by the cluster record, from state version 3 on, and is 0 before.
	RotationSequence uint64
	// RotationPhase is the member's phase before the last change of the members, or 0. It is coded like RotationSequence.
	RotationPhase uint8
	// LostMemberID is the vote of the member's latest ReportLostMemberID, or 0. Only state version 3 codes it.
	LostMemberID schema.MemberID
	// RetirementVote is that of the member's ReportLostRetirement in the current root rotation. Only state version 3 codes it.
	RetirementVote retirementVote
}

func (r *replica) Wire(c *wire.Codec) {
	wire.List(c, &r.Certificates, 2)
	wire.Uint16(c, &r.MaxStateVersion)
	schema.WireDuration(c, &r.KeyAge)
	c.Bool(&r.RotationRequired)
	r.Renewals.Wire(c)
	r.Rotations.Wire(c)
	wire.Uint64(c, &r.RenewalSequence)
	wire.Uint64(c, &r.AddressSequence)
}

// A TransportCertificate describes the certificate entry of a member's RenewTransport request.
type TransportCertificate struct {
	Index int64
	Key   schema.PublicKey
	schema.Issuance
}

// Wire implements the canonical encoding.
func (t *TransportCertificate) Wire(c *wire.Codec) {
	wire.Int64(c, &t.Index)
	t.Key.Wire(c)
	t.Issuance.Wire(c)
}

// IsValidAt reports whether now is within the certificate's validity period.
func (t *TransportCertificate) IsValidAt(now schema.Timestamp) bool {
	return t.NotBefore <= now && now <= t.NotAfter
}

// A LoggedRoot is the root entry with its index.
type LoggedRoot struct {
	Index int64
	Entry schema.RootEntry
}

// Wire implements the canonical encoding.
func (r *LoggedRoot) Wire(c *wire.Codec) {
	hasID, isPermitting := r.Entry.Root != 0, r.Entry.Permitted != ""
	if c.Marker(&isPermitting, "\xfe"); isPermitting {
		r.Entry.Permitted.Wire(c)
	}
	c.Marker(&hasID, "\xff")
	wire.Int64(c, &r.Index)
	r.Entry.CAKey.Wire(c)
	r.Entry.Issuance.Wire(c)
	if hasID {
		r.Entry.Root.Wire(c)
	}
}

// A LoggedRevocationList is a revocation list entry with its index.
type LoggedRevocationList struct {
	Index int64
	Entry schema.RevocationListEntry
}

// Wire implements the canonical encoding.
func (r *LoggedRevocationList) Wire(c *wire.Codec) {
	wire.Int64(c, &r.Index)
	r.Entry.Issuance.Wire(c) // the rootSet determines the issuer
}
