package state

import (
	"time"

	"github.com/lomafreight/septet/schema"
)

// rotationPhaseCount is the number of times in each interval at which a member may be due to rotate its key.
const rotationPhaseCount = 7

// isRotationScheduled staggers the members over the interval from state version 3 on. A rotation erases a key, so a
// backup can restore the cluster only while a quorum has not rotated since.
func (s *cluster) isRotationScheduled(position int, age time.Duration) bool {
	interval, keyAge := s.Parameters.KeyRotationInterval, s.Replicas[position].KeyAge
	if !s.getRules().StaggersKeyRotations {
		return age-keyAge >= interval
	}
	offset := interval / rotationPhaseCount * time.Duration(s.computeRotationPhases()[position]-1)
	return (age+offset)/interval > (keyAge+offset)/interval
}

// isRotationDeferred, which requires isRotationScheduled, spaces the rotations before state version 3, so that a quorum of keys outlasts any
// seventh of the interval. It defers by at most two intervals. It is the members' policy: execution must not depend on it.
func (s *cluster) isRotationDeferred(position int, age time.Duration) bool {
	interval, keyAge := s.Parameters.KeyRotationInterval, s.Replicas[position].KeyAge
	spareCount := len(s.Replicas) - s.Membership.Quorum()
	if s.getRules().StaggersKeyRotations || spareCount == 0 || (age-keyAge)/interval >= 3 {
		return false
	}
	spacing := interval / time.Duration((rotationPhaseCount-1)*spareCount)
	var scheduled []int
	for i := range s.Replicas {
		if age-s.Replicas[i].KeyAge < spacing {
			return true
		}
		if s.isRotationScheduled(i, age) {
			scheduled = append(scheduled, i)
		}
	}
	// One member is eligible at a time, in round-robin order, so that one which is down blocks no other.
	return scheduled[age/max(1, spacing/16)%time.Duration(len(scheduled))] != position
}

// computeRotationPhases returns each member's phase, from 1, by position. A member keeps its stored phase unless
// too many share it, because another phase may make it due at once.
func (s *cluster) computeRotationPhases() (phases [schema.MaxMembers]uint8) {
	var counts [rotationPhaseCount]int
	maxCount := (len(s.Replicas) + rotationPhaseCount - 1) / rotationPhaseCount
	for i := range s.Replicas {
		if phase := s.Replicas[i].RotationPhase; phase >= 1 && phase <= rotationPhaseCount && counts[phase-1] < maxCount {
			phases[i] = phase
			counts[phase-1]++
		}
	}
	for i := range s.Replicas {
		if phases[i] == 0 {
			index := findLeastUsedPhase(&counts)
			phases[i] = index + 1
			counts[index]++
		}
	}
	return phases
}

// findLeastUsedPhase returns the index of the lowest count. Among equal ones it avoids those adjacent to a shared phase.
func findLeastUsedPhase(counts *[rotationPhaseCount]int) (best uint8) {
	getAdjacentCount := func(index uint8) int {
		return max(1, counts[(index+1)%rotationPhaseCount], counts[(index+rotationPhaseCount-1)%rotationPhaseCount])
	}
	for index := range uint8(rotationPhaseCount) {
		if counts[index] < counts[best] || counts[index] == counts[best] && getAdjacentCount(index) < getAdjacentCount(best) {
			best = index
		}
	}
	return best
}

// storeRotationPhases precedes a change of the members, so that a new member gets a phase that has become free.
func (s *cluster) storeRotationPhases() {
	phases := s.computeRotationPhases()
	for i := range s.Replicas {
		s.Replicas[i].RotationPhase = phases[i]
	}
}
