package doctor

import (
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/net/health"
)

// A StopVerdict says whether the other members can carry the cluster.
type StopVerdict struct {
	Safe bool `json:"safe"`
	// Healthy names the remaining members that count, of which RequiredCount are needed.
	Healthy       []string `json:"healthy"`
	RequiredCount int      `json:"required"`
	Quorum        int      `json:"quorum"`
	// Problems says why each other remaining member does not count. It may quote that member.
	Problems []string `json:"problems"`
}

// CheckStop decides whether a quorum and spareCount more healthy members remain without those in
// stopping. A member can lie to everyone about its own health, so only a spare makes the verdict
// independent of each single member. SpareCount is capped so that one member of a healthy cluster
// may always stop, provided that it tolerates a fault.
func (s *Observation) CheckStop(stopping []string, spareCount int) StopVerdict {
	// A member reports its own lag only after several seconds.
	assessment := s.assessWithout(stopping, s.Size)
	verdict := StopVerdict{Healthy: []string{}, Problems: []string{}, Quorum: assessment.Quorum, RequiredCount: countRequiredMembers(&assessment, spareCount)}
	for index, member := range assessment.Members {
		switch {
		case slices.Contains(stopping, member.Name):
		case member.Impairments != 0:
			verdict.Problems = append(verdict.Problems, s.describeProblem(s.Members[index], member.Impairments))
		case s.Members[index].Status.IsAdoptingDeadlines:
			verdict.Problems = append(verdict.Problems, member.Name+" has not yet adopted the other members' deadlines for the hosts' heartbeats")
		default:
			verdict.Healthy = append(verdict.Healthy, member.Name)
		}
	}
	verdict.Safe = len(verdict.Healthy) >= verdict.RequiredCount
	if pending := assessment.Pending; pending != nil && pending.CountHealthy() < countRequiredMembers(pending, spareCount) {
		verdict.Safe = false
		verdict.Problems = append(verdict.Problems, fmt.Sprintf("a pending membership may activate with %d healthy members, and %d are required: wait for it, or cancel it",
			pending.CountHealthy(), countRequiredMembers(pending, spareCount)))
	}
	return verdict
}

func countRequiredMembers(assessment *health.Assessment, spareCount int) int {
	return assessment.Quorum + max(0, min(spareCount, len(assessment.Members)-assessment.Quorum-1))
}
