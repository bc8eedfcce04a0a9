package state

import (
	"cmp"

	"github.com/lomafreight/septet/schema"
)

// A dropped branch may have ended the root rotation that the recovered log has in progress. Until a ceremony erases the
// retired key, only the members' key directories show that. The state repeats a retirement that more than f members report.

// A retirementVote names the root of the current rotation that a member has reported as retired.
type retirementVote uint8

const (
	noRetirementVote retirementVote = iota
	oldRootRetired
	newRootRetired
)

// GetRetirement returns how the rotation to the newest logged root has ended. isEnded is false until it has, and for root 0.
func (v *View) GetRetirement() (retirement schema.ReportLostRetirement, isEnded bool) {
	newest := v.cluster.Root
	if newest == nil || newest.Entry.Root == 0 || v.cluster.isRotatingToLoggedRoot() {
		return retirement, false
	}
	return schema.ReportLostRetirement{NewRootKey: newest.Entry.CAKey, IsCancelled: !v.IsRootTrusted(newest.Entry.Root)}, true
}

func (s *cluster) isRotatingToLoggedRoot() bool {
	roots := s.getRoots()
	return roots.Rotation != nil && s.Root.Entry.Root == roots.LastRootID
}

// AcceptsLostRetirement reports whether member id has yet to report retirement, which it has seen at logSize.
func (v *View) AcceptsLostRetirement(id schema.MemberID, retirement *schema.ReportLostRetirement, logSize int64) bool {
	if logSize > v.cluster.Loss.LostSize || !v.cluster.isRotatingToLoggedRoot() {
		return false
	}
	position := v.cluster.findMember(id)
	return logSize > 0 && position >= 0 && v.cluster.checkRetirementVote(position, retirement) == nil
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
