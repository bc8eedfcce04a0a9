package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/schema"
)

const longOutage = 7 * time.Hour

func TestRenewalThroughTwentyLifetimes(t *testing.T) {
	cluster, workload := bootCluster(t)
	requireNormalChannels(t, cluster, cluster.Replicas...)
	recoveryCount := cluster.Network.RecoveryConnectionCount
	// All wall clocks run 7,200 times as fast as the timers: one lifetime takes three seconds.
	// Each step stays within the skew bound of a proposal that is in flight.
	cluster.Network.MaxDelay = 2 * time.Millisecond
	for range 20 * 3000 {
		cluster.ClockOffset += 7200 * time.Millisecond
		require(t, cluster.RunFor(time.Millisecond))
	}
	require(t, workload.Drain(time.Second, cluster.Replicas...))
	if opened := cluster.Network.RecoveryConnectionCount - recoveryCount; opened > 0 {
		t.Errorf("%d recovery connections were opened", opened)
	}
	if workload.FailedLookups > 0 || workload.MaxLatency > time.Second {
		t.Errorf("%d lookups failed, and the slowest certificate took %v", workload.FailedLookups, workload.MaxLatency)
	}
	for _, replica := range cluster.Replicas {
		if renewals := replica.Node.Stats().Renewals; renewals < 40 {
			t.Errorf("%s renewed %d times, expected at least 40", replica.Name, renewals)
		}
	}
}

func TestColdRestartAfterEveryCertificateHasExpired(t *testing.T) {
	for _, returning := range []int{7, 5} {
		t.Run(fmt.Sprint(returning, " return"), func(t *testing.T) {
			cluster, workload := bootCluster(t)
			crashAll(cluster.Replicas...)
			cluster.ClockOffset = longOutage
			replicas := cluster.Replicas[7-returning:]
			startAll(replicas...)
			requireProgress(t, workload, 5*time.Second)
			require(t, workload.Drain(5*time.Second, replicas...))
			requireNormalChannels(t, cluster, replicas...)
		})
	}
}

func TestReplicasReturnInAnyOrderMinutesApart(t *testing.T) {
	cluster, workload := bootCluster(t)
	workload.Interval = 0
	crashAll(cluster.Replicas...)
	cluster.ClockOffset = longOutage
	order := cluster.Random.Perm(7)
	for _, index := range order[:4] {
		cluster.Replicas[index].Start()
		require(t, cluster.RunFor(2*time.Minute))
	}
	status := cluster.Replicas[order[0]].Node.Status()
	if absent := cluster.Replicas[order[4]].Name; status.Phase != protocol.PhaseStarting || !strings.Contains(status.WaitingFor, absent) {
		t.Errorf("with four replicas the phase is %s, waiting for %q; expected to wait for %s", status.Phase, status.WaitingFor, absent)
	}
	cluster.Replicas[order[4]].Start()
	workload.Interval = requestInterval
	requireProgress(t, workload, 5*time.Second)
	startAll(cluster.Replicas...)
	require(t, workload.Drain(10*time.Second, cluster.Replicas...))
}

func TestColdRestartWithOnlySomeCertificatesExpired(t *testing.T) {
	cluster, workload := bootCluster(t)
	crashAll(cluster.Replicas[:2]...)
	cluster.ClockOffset = 4 * time.Hour // the other five renew
	require(t, cluster.RunFor(3*time.Second))
	crashAll(cluster.Replicas...)
	cluster.ClockOffset = longOutage
	startAll(cluster.Replicas[:5]...) // three valid certificates in the log, and two expired
	requireProgress(t, workload, 5*time.Second)
	require(t, workload.Drain(5*time.Second, cluster.Replicas[:5]...))
}

// Power fails on all replicas at once, at many moments of each activity.
func TestPowerLossDuringEachActivity(t *testing.T) {
	activities := map[string]func(*testing.T, *Cluster, *Workload){
		"batch":       func(_ *testing.T, _ *Cluster, w *Workload) { w.Issue() },
		"view change": func(t *testing.T, c *Cluster, _ *Workload) { findLeader(t, c).Crash() },
		"rotation": func(_ *testing.T, c *Cluster, w *Workload) {
			w.Submit(&schema.RequireRotation{Member: c.Replicas[c.Random.IntN(7)].Name}, c.AdminKeys, nil)
		},
		"resharing": func(_ *testing.T, c *Cluster, w *Workload) { w.Submit(&schema.RefreshShares{}, c.AdminKeys, nil) },
	}
	for name, begin := range activities {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootCluster(t)
			for delay := 20 * time.Millisecond; delay < 250*time.Millisecond; delay += 25 * time.Millisecond {
				begin(t, cluster, workload)
				require(t, cluster.RunFor(delay))
				crashAll(cluster.Replicas...)
				cluster.ClockOffset += longOutage
				startAll(cluster.Replicas...)
				requireProgress(t, workload, 5*time.Second)
			}
			require(t, workload.Drain(5*time.Second, cluster.Replicas...))
			requireNoLearner(t, cluster)
		})
	}
}

// One replica loses power at each of its writes in turn, from the first boot on.
func TestPowerLossAtEveryWriteOfTheFirstBoot(t *testing.T) {
	for _, directory := range []string{"keys", "data"} {
		t.Run(directory, func(t *testing.T) {
			cluster := newCluster(t)
			faultTarget := cluster.Replicas[0]
			target := map[string]*memdisk.Disk{"keys": faultTarget.Keys, "data": faultTarget.Data}[directory]
			startAll(cluster.Replicas[1:]...)
			for skipCount := 0; !faultTarget.IsServing(); skipCount++ {
				target.FailAt(skipCount, memdisk.PowerLoss)
				faultTarget.Start()
				require(t, cluster.RunUntil(time.Minute, "the target fails or serves", func() bool { return faultTarget.Node == nil || faultTarget.IsServing() }))
			}
			faultTarget.Crash()
			workload, err := cluster.Boot(requestInterval)
			require(t, err)
			requireProgress(t, workload, time.Second)
			requireNoLearner(t, cluster)
		})
	}
}

func TestLateStartAtGenesisIsNotTakenForDataLoss(t *testing.T) {
	cluster := newCluster(t)
	startAll(cluster.Replicas[:5]...)
	require(t, cluster.RunFor(30*time.Second))
	if waitingFor := cluster.Replicas[0].Node.Status().WaitingFor; !strings.Contains(waitingFor, "r6, r7") {
		t.Errorf("r1 waits for %q, expected the key generation by r6 and r7", waitingFor)
	}
	_, err := cluster.Boot(requestInterval)
	require(t, err)
	requireNoLearner(t, cluster)
	if epoch := cluster.Replicas[0].Node.Status().Epoch; epoch != 1 {
		t.Errorf("epoch is %d, expected 1: no key should have rotated", epoch)
	}
}

func TestRejoinInAnIdleCluster(t *testing.T) {
	cluster, workload := bootCluster(t)
	cluster.Replicas[3].Crash()
	requireProgress(t, workload, 3*time.Second)
	require(t, workload.Drain(5*time.Second))
	cluster.Replicas[3].Start()
	require(t, workload.Drain(2*time.Second, cluster.Replicas...))
}

func requireNoLearner(t *testing.T, cluster *Cluster) {
	t.Helper()
	for _, replica := range cluster.Replicas {
		if replica.Node.Status().LearnerMark != nil {
			t.Errorf("%s became a learner without a loss of data", replica.Name)
		}
	}
}

// The fifth voter restarts before it has saved the snapshot that it installed, so it needs another.
// It has executed a batch that cannot commit without it, so no snapshot covers its whole log.
func TestFifthReplicaRestartsBetweenInstallingAndSavingASnapshot(t *testing.T) {
	cluster := newCluster(t)
	workload, err := cluster.Boot(0)
	require(t, err)
	fifth := cluster.Replicas[4]
	fifth.Crash()
	workload.FloodRegistrations(cluster.Replicas[1], logstore.TileWidth)
	require(t, cluster.RunFor(500*time.Millisecond))
	crashAll(cluster.Replicas[5:]...)
	// The gap stands for one that is too long to replay, and takes a while to backfill.
	cluster.Network.Intercept = func(from, _ *Replica, payload []byte) [][]byte {
		switch message, _ := decodePayload(payload); message := message.(type) {
		case *peermsg.Entries:
			payload = peermsg.Messages.Marshal(&peermsg.Entries{FetchEntries: message.FetchEntries})
		case *peermsg.Tiles:
			return nil
		case *peermsg.Cosign:
			if from == fifth {
				return nil
			}
		}
		return [][]byte{payload}
	}
	fifth.Start()
	require(t, cluster.RunUntil(5*time.Second, "a snapshot is installed", func() bool { return fifth.Node.Stats().SnapshotsInstalled == 1 }))
	committedSize := cluster.Replicas[0].Node.CommittedSize()
	require(t, cluster.RunUntil(time.Second, "a batch is executed", func() bool { return fifth.Node.Log().Size() > committedSize }))
	fifth.Crash()
	fifth.Start()
	if paths := fifth.Data.ListPaths(); slices.ContainsFunc(paths, func(path string) bool { return strings.HasPrefix(path, "snapshots/0") }) {
		t.Fatalf("the replica has saved its snapshot: %v", paths)
	}
	cluster.Network.Intercept = nil
	workload.Issue()
	require(t, workload.Drain(10*time.Second, cluster.Replicas[:5]...))
}
