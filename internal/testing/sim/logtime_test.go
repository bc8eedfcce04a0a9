package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// moveLogTimeAhead has the leader, r1, date one batch nearly the maximum skew ahead. It returns that offset.
func moveLogTimeAhead(t *testing.T, cluster *Cluster, workload *Workload) time.Duration {
	t.Helper()
	offset := cluster.Genesis.Parameters.MaxClockSkew * 14 / 15
	cluster.Replicas[0].ClockOffset = offset
	workload.Issue()
	require(t, workload.Drain(time.Second))
	if seal := cluster.Replicas[1].Node.CommittedView().Seal(); seal.Proposer != 1 {
		t.Fatalf("member %d has proposed the last batch, expected member 1", seal.Proposer)
	}
	return offset
}

func TestLogAgeAdvancesAfterABatchThatIsDatedAhead(t *testing.T) {
	t.Parallel()
	for name, applyFault := range map[string]func(cluster *Cluster, offset time.Duration){
		"the leader's clock is corrected": func(cluster *Cluster, _ time.Duration) { cluster.Replicas[0].ClockOffset = 0 },
		"the leader dates batches behind": func(cluster *Cluster, offset time.Duration) { cluster.Replicas[0].ClockOffset = -offset },
		"another member leads":            func(cluster *Cluster, _ time.Duration) { cluster.Replicas[0].Crash() },
		"a needed backup has a slow clock": func(cluster *Cluster, offset time.Duration) {
			crashAll(cluster.Replicas[0], cluster.Replicas[6])
			cluster.Replicas[5].ClockOffset = -offset / 3
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
			getAge := func() time.Duration { return cluster.Replicas[3].Node.CommittedView().Seal().Age }
			offset := moveLogTimeAhead(t, cluster, workload)
			applyFault(cluster, offset)
			startAge, startTime := getAge(), cluster.Now()
			for range 20 {
				require(t, cluster.RunFor(time.Second))
				workload.Issue()
				require(t, workload.Drain(3*time.Second))
			}
			if gain, elapsed := getAge()-startAge, cluster.Now()-startTime; gain < elapsed*3/4 || gain > elapsed {
				t.Errorf("log age has advanced by %v in %v, expected three quarters to all of that", gain, elapsed)
			}
		})
	}
}

func TestLogTimeReturnsToTheWallClock(t *testing.T) {
	cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
	getLead := func() time.Duration {
		return cluster.Replicas[3].Node.CommittedView().Seal().Time.Time().Sub(cluster.Genesis.Time.Time()) - cluster.Now()
	}
	offset := moveLogTimeAhead(t, cluster, workload)
	startLead := getLead()
	cluster.Replicas[0].ClockOffset = 0
	require(t, cluster.RunFor(9*offset))
	workload.Issue()
	require(t, workload.Drain(time.Second))
	if remaining := getLead() - (startLead - offset); remaining.Abs() > time.Second {
		t.Errorf("the log's time is %v ahead of the wall clock, expected at most 1s", remaining)
	}
}

func TestLeaderCannotExtendTheValidityOfAnAcknowledgement(t *testing.T) {
	runAtEachStateVersion(t, func(s *replacementScenario) {
		offset := moveLogTimeAhead(s.T, s.cluster, s.workload)
		s.delayAcknowledgement(s.cluster.Replicas[4])
		s.cluster.Replicas[0].ClockOffset = -offset
		crashAll(s.added...)
		s.runFor(8 * time.Second)
		s.delayed = nil
		s.requirePendingFor(20 * time.Second)
		s.requireActivation()
	})
}

func TestLeaderWithASlowClockContinuesTheLogTime(t *testing.T) {
	cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
	offset := moveLogTimeAhead(t, cluster, workload)
	cluster.Replicas[0].ClockOffset = -offset / 3
	requireIssuanceInViewZero(t, cluster, workload)
}

// The clocks of three members are two thirds of the maximum skew behind the others, before and after the step.
func TestWritesContinueAfterUnequalClocksStepBack(t *testing.T) {
	t.Parallel()
	for _, thirdCount := range []int{2, 5, 7} {
		for _, firstSlowIndex := range []int{0, 4} {
			t.Run(fmt.Sprintf("thirdCount=%d,firstSlowIndex=%d", thirdCount, firstSlowIndex), func(t *testing.T) {
				cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
				third := cluster.Genesis.Parameters.MaxClockSkew / 3
				for _, replica := range cluster.Replicas {
					replica.ClockOffset = time.Duration(thirdCount) * third
				}
				workload.Issue()
				require(t, workload.Drain(time.Second))
				for _, replica := range cluster.Replicas[firstSlowIndex : firstSlowIndex+3] {
					replica.ClockOffset -= 2 * third
				}
				require(t, cluster.RunFor(200*time.Millisecond))
				for _, replica := range cluster.Replicas {
					replica.ClockOffset -= time.Duration(thirdCount) * third
				}
				requireIssuanceInViewZero(t, cluster, workload)
			})
		}
	}
}

func requireIssuanceInViewZero(t *testing.T, cluster *Cluster, workload *Workload) {
	t.Helper()
	for range 10 {
		require(t, cluster.RunFor(500*time.Millisecond))
		workload.Issue()
		require(t, workload.Drain(time.Second))
	}
	if view := cluster.Replicas[3].Node.Status().View; view != 0 {
		t.Errorf("the view is %d, expected 0 under a correct leader", view)
	}
}

// The first leader's clock is slow, and then fast, so that its dates span twice the skew after the gap.
func TestOutageOrClockJumpAddsOneAgeStep(t *testing.T) {
	t.Parallel()
	const gap = 100 * time.Second
	for name, applyFault := range map[string]func(t *testing.T, cluster *Cluster){
		"clock jump": func(_ *testing.T, cluster *Cluster) { cluster.ClockOffset += gap },
		"clock jump and view change": func(_ *testing.T, cluster *Cluster) {
			cluster.ClockOffset += gap
			cluster.After(time.Second, cluster.Replicas[0].Crash)
		},
		"clock jump and restarts": func(_ *testing.T, cluster *Cluster) {
			cluster.ClockOffset += gap
			for _, replica := range cluster.Replicas[5:] {
				cluster.After(time.Second, replica.Crash)
				cluster.After(2*time.Second, replica.Start)
			}
		},
		"cold restart": func(t *testing.T, cluster *Cluster) {
			crashAll(cluster.Replicas...)
			require(t, cluster.RunFor(gap))
			for _, replica := range cluster.Replicas {
				replica.Start()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
			getAge := func() time.Duration { return cluster.Replicas[3].Node.CommittedView().Seal().Age }
			startAge, maxStep := getAge(), cluster.Genesis.Parameters.MaxAgeStep()
			applyFault(t, cluster)
			startTime := cluster.Now()
			for offset := -28 * time.Second; offset < 30*time.Second; offset += 8 * time.Second {
				cluster.Replicas[0].ClockOffset = offset
				workload.Issue()
				require(t, cluster.RunFor(time.Second))
			}
			require(t, workload.Drain(10*time.Second))
			workload.Issue()
			require(t, workload.Drain(time.Second))
			if gain, limit := getAge()-startAge, cluster.Now()-startTime+maxStep; gain > limit || gain < limit-5*time.Second {
				t.Errorf("log age has advanced by %v, expected up to 5s less than %v", gain, limit)
			}
		})
	}
}
