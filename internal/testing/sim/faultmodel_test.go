package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/schema"
)

func TestLateAnnouncementOfAnEndedProcessDoesNotRaiseTheMargin(t *testing.T) {
	cluster, _ := bootCluster(t)
	waitForMargin(t, cluster, 2)
	restarted, observer := cluster.Replicas[6], cluster.Replicas[5]
	const delay = 8 * time.Second
	var arrivalTime time.Duration
	cluster.Network.Intercept = func(from, to *Replica, payload []byte) [][]byte {
		if message, _ := decodePayload(payload); from == restarted && to == observer && arrivalTime == 0 && isType[*peermsg.Announce](message) {
			arrivalTime = cluster.Now() + delay
			from.process.deliverAfter(delay, to.process, payload)
		}
		return [][]byte{payload}
	}
	require(t, cluster.RunUntil(time.Second, "an announcement is delayed", func() bool { return arrivalTime > 0 }))
	restarted.Crash()
	restarted.Start()
	require(t, cluster.RunFor(time.Second))
	waitForMargin(t, cluster, 2)
	require(t, restarted.Data.Remove("wal")) // Only its own announcements report this.
	waitForMargin(t, cluster, 1)
	if cluster.Now() >= arrivalTime {
		t.Fatalf("the margin fell at %v, expected before the arrival at %v", cluster.Now(), arrivalTime)
	}
	require(t, cluster.RunFor(arrivalTime-cluster.Now()))
	if margin := observer.Node.Status().Margin; margin != 1 {
		t.Errorf("the margin is %d after the late announcement, expected 1", margin)
	}
}

// Each run fails another sync, so that the replica stops while the first key generation waits for it.
func TestFirstBootCompletesIfASyncFailureStopsAReplicaAfterTheHeal(t *testing.T) {
	skipIfShortened(t)
	t.Parallel()
	for skipCount := 0; skipCount < 12; skipCount += 3 {
		run := &randomRun{Cluster: New(Options{Seed: *seedFlag})}
		startAll(run.Replicas...)
		faultTarget := run.Replicas[1]
		faultTarget.Data.FailAt(skipCount, memdisk.SyncFailure)
		require(t, run.finishBoot())
		if faultTarget.startCount != 2 {
			t.Errorf("skipCount %d: the replica was started %d times, expected 2", skipCount, faultTarget.startCount)
		}
		run.workload.Interval = requestInterval
		requireProgress(t, run.workload, 5*time.Second)
	}
}

// The grace period of a retired key ends during the long pause, before the short one resumes the process.
func TestShortPauseInsideALongOneResumesTheTimers(t *testing.T) {
	cluster, workload := bootCluster(t)
	rotated, paused := cluster.Replicas[6], cluster.Replicas[5]
	hasRotated := func() bool {
		return !slices.ContainsFunc(paused.Node.Chain().Latest().Members, func(m schema.Member) bool { return m.SigningKey == rotated.SigningKey })
	}
	workload.Submit(&schema.RequireRotation{Member: rotated.Name}, cluster.AdminKeys[:2], nil)
	require(t, cluster.RunUntil(10*time.Second, "the key has rotated", hasRotated))
	require(t, cluster.RunFor(retiredKeyTimeout-2*time.Second))
	var firedAt time.Duration
	paused.process.After(time.Millisecond, func() { firedAt = cluster.Now() })
	paused.Pause(5 * time.Second)
	require(t, cluster.RunFor(1500*time.Millisecond))
	paused.Pause(100 * time.Millisecond)
	expected := cluster.Now() + 100*time.Millisecond
	require(t, cluster.RunFor(5*time.Second))
	if firedAt != expected {
		t.Errorf("the timer fired at %v, expected %v", firedAt, expected)
	}
}
