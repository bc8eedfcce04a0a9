package doctor

import (
	"fmt"
	"slices"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/net/health"
	"github.com/lomafreight/septet/schema"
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
// may always stop, provided that it tolerates a fault. The same holds for the holders of each RSA key.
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
	if problems := s.listEndangeredRSAKeys(stopping, verdict.Healthy, spareCount); len(problems) > 0 {
		verdict.Safe = false
		verdict.Problems = append(verdict.Problems, problems...)
	}
	return verdict
}

// listEndangeredRSAKeys describes each RSA root and JWT key that needs a member in stopping, because too few of healthy have a share.
func (s *Observation) listEndangeredRSAKeys(stopping, healthy []string, spareCount int) (problems []string) {
	roots, isAgreed := AssessRSARoots(s.Members)
	if !isAgreed {
		return []string{"no majority of the members reports the same RSA roots"}
	}
	for _, root := range roots {
		// A retiring root still signs its CRL. A key with fewer holders than its threshold signs nothing, with or without the stop.
		maySign := root.Status != 0 && (root.Status != schema.RootRetiring || root.JWTIssuerURL == "") && len(root.Holders) >= root.Threshold
		if !maySign || !slices.ContainsFunc(stopping, func(name string) bool { return slices.Contains(root.Holders, name) }) {
			continue
		}
		holders := s.listReporters("", func(status *client.Status) bool { return hasRSAShare(status, root.ID) })
		holders = slices.DeleteFunc(holders, func(name string) bool { return !slices.Contains(healthy, name) })
		if requiredCount := addSpares(root.Threshold, len(root.Holders), spareCount); len(holders) < requiredCount {
			problems = append(problems, fmt.Sprintf("%d healthy members with a share of RSA key %d would remain, and %d are required for a threshold of %d: see `septet rsa list`",
				len(holders), root.ID, requiredCount, root.Threshold))
		}
	}
	return problems
}

func countRequiredMembers(assessment *health.Assessment, spareCount int) int {
	return addSpares(assessment.Quorum, len(assessment.Members), spareCount)
}

// addSpares adds as much of spareCount to threshold as memberCount members have without one of them.
func addSpares(threshold, memberCount, spareCount int) int {
	return threshold + max(0, min(spareCount, memberCount-threshold-1))
}
