package state

import (
	"cmp"
	"slices"

	"github.com/lomafreight/septet/schema"
)

// A dropped branch may have assigned member IDs, which only the members' key directories then show.
// The state continues after the highest ID that more than f members report.

// maxReportedMemberIDs bounds how far one report exceeds LastMemberID. The votes of members that were faulty at
// different times therefore cannot exhaust the IDs. A member with a higher ID reports again.
const maxReportedMemberIDs = 64

// LastMemberID returns the highest ID ever assigned.
func (v *View) LastMemberID() schema.MemberID { return v.cluster.LastMemberID }

// MayReuseMemberID reports whether a closed loss has dropped the assignment of lostID at logSize, and LastMemberID is still lower.
func (v *View) MayReuseMemberID(lostID schema.MemberID, logSize int64) bool {
	return lostID > v.cluster.LastMemberID && logSize <= v.cluster.Loss.LostSize && !v.cluster.Loss.IsOpen
}

// AcceptsLostMemberID reports whether member id has yet to report lostID, which it has seen assigned at logSize.
func (v *View) AcceptsLostMemberID(id, lostID schema.MemberID, logSize int64) bool {
	position := v.cluster.findMember(id)
	return v.MayReuseMemberID(lostID, logSize) && position >= 0 && v.cluster.checkMemberIDVote(position, lostID) == nil
}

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
