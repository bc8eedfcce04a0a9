package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// A dropped branch may have raised the certificate lifetime, which only the members' key directories then show.
// Its serial numbers stay revoked for the longest lifetime that more than f members report.

type lifetimeVote struct {
	Member   schema.MemberID
	Lifetime time.Duration
}

func (v *lifetimeVote) Wire(c *wire.Codec) {
	v.Member.Wire(c)
	schema.WireDuration(c, &v.Lifetime)
}

func (l *loss) checkLifetimeVote(vote lifetimeVote, now schema.Timestamp) *schema.Refusal {
	switch {
	case l.LostSize == 0 || l.IsOpen:
		return schema.Refuse(schema.Conflict, "no loss has been recorded")
	case vote.Lifetime > schema.MaxCertificateLifetime:
		return schema.Refuse(schema.Conflict, "lost lifetime is %v, expected at most %v", vote.Lifetime, schema.MaxCertificateLifetime)
	case vote.Lifetime <= l.Lifetime:
		return schema.Refuse(schema.Superseded, "the lost serial numbers are already revoked for %v", l.Lifetime)
	case l.Time+toMilliseconds(2*vote.Lifetime) < now: // the second lifetime covers any clock skew
		return schema.Refuse(schema.Superseded, "the lost certificates with lifetime %v have expired", vote.Lifetime)
	case slices.ContainsFunc(l.LifetimeVotes, func(other lifetimeVote) bool { return other.Member == vote.Member }):
		return schema.Refuse(schema.Superseded, "member %d has already reported a lost lifetime", vote.Member)
	default:
		return nil
	}
}

func (t *transaction) planReportLostLifetime(request *VerifiedRequest, o *schema.ReportLostLifetime) (effect, *schema.Refusal) {
	position, refusal := t.findAuthorMember(request)
	if refusal = cmp.Or(refusal, checkNoApprovals(request)); refusal != nil {
		return nil, refusal
	}
	vote := lifetimeVote{t.cluster.Membership.Members[position].ID, o.Lifetime}
	return func() {
		cluster := t.editCluster()
		votes := slices.DeleteFunc(append(cluster.Loss.LifetimeVotes, vote), func(v lifetimeVote) bool { return cluster.findMember(v.Member) < 0 })
		slices.SortStableFunc(votes, func(a, b lifetimeVote) int { return cmp.Compare(b.Lifetime, a.Lifetime) })
		cluster.Loss.LifetimeVotes = votes
		if maxFaulty := cluster.Membership.MaxFaulty(); len(votes) > maxFaulty && votes[maxFaulty].Lifetime > cluster.Loss.Lifetime {
			cluster.Loss.Lifetime = votes[maxFaulty].Lifetime
			t.revokeLostSerials()
			t.revocationsChanged = true
		}
	}, t.cluster.Loss.checkLifetimeVote(vote, t.seal.Time)
}

// A dropped branch may have assigned member IDs, which only the members' key directories then show.
// The state continues after the highest ID that more than f members report.

// maxReportedMemberIDs bounds how far one report exceeds LastMemberID. The votes of members that were faulty at
// different times therefore cannot exhaust the IDs. A member with a higher ID reports again.
const maxReportedMemberIDs = 64

func (s *cluster) checkMemberIDVote(position int, lostID schema.MemberID) *schema.Refusal {
	switch {
	case s.Loss.LostSize == 0 || s.Loss.IsOpen:
		return schema.Refuse(schema.Conflict, "no loss has been recorded")
	case lostID <= s.LastMemberID:
		return schema.Refuse(schema.Superseded, "the member IDs up to %d are already used", s.LastMemberID)
	case s.Replicas[position].LostMemberID > s.LastMemberID:
		return schema.Refuse(schema.Superseded, "member %s has already reported a lost member ID", s.Membership.Members[position].Name)
	default:
		return nil
	}
}

func (t *transaction) planReportLostMemberID(request *VerifiedRequest, o *schema.ReportLostMemberID) (effect, *schema.Refusal) {
	position, refusal := t.findAuthorMember(request)
	if refusal = cmp.Or(refusal, checkNoApprovals(request)); refusal != nil {
		return nil, refusal
	}
	return func() {
		cluster := t.editCluster()
		cluster.Replicas[position].LostMemberID = cluster.LastMemberID + min(o.LastMemberID-cluster.LastMemberID, maxReportedMemberIDs)
		votes := make([]schema.MemberID, len(cluster.Replicas))
		for i := range votes {
			votes[i] = cluster.Replicas[i].LostMemberID
		}
		slices.Sort(votes)
		cluster.LastMemberID = max(cluster.LastMemberID, votes[len(votes)-1-cluster.Membership.MaxFaulty()])
	}, t.cluster.checkMemberIDVote(position, o.LastMemberID)
}

// clearMemberIDVotes lets each member report on a new loss.
func (s *cluster) clearMemberIDVotes() {
	for i := range s.Replicas {
		s.Replicas[i].LostMemberID = 0
	}
}

// A dropped branch may have ended the root rotation that the recovered log has in progress. Until a ceremony erases the
// retired key, only the members' key directories show that. The state repeats a retirement that more than f members report.

// A retirementVote names the root of the current rotation that a member has reported as retired.
type retirementVote uint8

const (
	noRetirementVote retirementVote = iota
	oldRootRetired
	newRootRetired
)

func (s *cluster) isRotatingToLoggedRoot() bool {
	roots := s.getRoots()
	return roots.Rotation != nil && s.Root.Entry.Root == roots.LastRootID
}

func (s *cluster) checkRetirementVote(position int, o *schema.ReportLostRetirement) *schema.Refusal {
	switch {
	case !s.isRotatingToLoggedRoot() || s.getRoots().isGenerating() || s.Root.Entry.CAKey != o.NewRootKey:
		return schema.Refuse(schema.Superseded, "no rotation to a published root with key %s is in progress", o.NewRootKey)
	case s.Loss.LostSize <= s.Root.Index || s.Loss.IsOpen:
		return schema.Refuse(schema.Conflict, "no loss has been recorded since root %d was logged", s.Root.Entry.Root)
	case s.Replicas[position].RetirementVote != noRetirementVote:
		return schema.Refuse(schema.Superseded, "member %s has already reported a lost retirement", s.Membership.Members[position].Name)
	default:
		return nil
	}
}

func (t *transaction) planReportLostRetirement(request *VerifiedRequest, o *schema.ReportLostRetirement) (effect, *schema.Refusal) {
	position, refusal := t.findAuthorMember(request)
	if refusal = cmp.Or(refusal, checkNoApprovals(request)); refusal != nil {
		return nil, refusal
	}
	return func() {
		cluster, roots := t.editCluster(), t.editRoots()
		vote, retiredID, keptID := oldRootRetired, roots.Issuers[0].Root, roots.LastRootID
		if o.IsCancelled {
			vote, retiredID, keptID = newRootRetired, keptID, retiredID
		}
		cluster.Replicas[position].RetirementVote = vote
		if cluster.countRetirementVotes(vote) <= cluster.Membership.MaxFaulty() {
			return
		}
		t.editBundle().FindRoot(keptID).Status = schema.RootActive
		t.retireRoot(retiredID)
	}, t.cluster.checkRetirementVote(position, o)
}

func (s *cluster) countRetirementVotes(vote retirementVote) (voteCount int) {
	for i := range s.Replicas {
		if s.Replicas[i].RetirementVote == vote {
			voteCount++
		}
	}
	return voteCount
}

func (s *cluster) clearRetirementVotes() {
	for i := range s.Replicas {
		s.Replicas[i].RetirementVote = noRetirementVote
	}
}
