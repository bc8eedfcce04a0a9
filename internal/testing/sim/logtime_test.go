package sim

import (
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
