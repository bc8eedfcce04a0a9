// Package health defines when a member counts toward the cluster's margin. Status, the status page,
// metrics, readiness, doctor and safe-to-stop all use this definition.
//
// Invariant: after the destruction of any Margin members, a quorum remains of which each votes,
// signs, attests, writes to its disk, survives a restart, holds the retained log, hears the others and
// accepts their clocks, also if a pending membership then activates. A member that reports falsely is one
// of the tolerated faults.
package health

// A Member is one member as an observer sees it. It is healthy if it has no impairment.
type Member struct {
	Name        string
	Impairments Impairments
	// UnheardPeers names the members that it does not hear vote.
	UnheardPeers []string
}

// An Assessment covers every member of one epoch.
type Assessment struct {
	Quorum  int
	Members []Member
	// Pending, unless nil, covers a membership that may activate without another step by a member that is destroyed now.
	Pending *Assessment
}

// Margin returns how many members may be destroyed. It is negative if fewer than a quorum are healthy.
func (a Assessment) Margin() int {
	margin := a.CountHealthy() - a.Quorum
	if a.Pending != nil {
		return min(margin, a.Pending.Margin())
	}
	return margin
}

// CountHealthy returns the number of members without an impairment.
func (a Assessment) CountHealthy() int { return a.countWithout(^Impairments(0)) }

// CanServe reports whether a quorum can issue and attest now, whatever the margin.
func (a Assessment) CanServe() bool { return a.countWithout(^latentImpairments) >= a.Quorum }

func (a Assessment) countWithout(excluded Impairments) (count int) {
	for _, member := range a.Members {
		if member.Impairments&excluded == 0 {
			count++
		}
	}
	return count
}
