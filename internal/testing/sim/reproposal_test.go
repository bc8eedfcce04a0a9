package sim

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
)

// Three members execute batches that only they and two others have prepared. All five lose their WALs.
func TestRecoveryKeepsBatchesThatOnlyLogsHold(t *testing.T) {
	for name, test := range map[string]struct {
		firstHolder, batchCount int
		outage                  time.Duration
	}{
		"the next leader holds them":                   {0, 3, 0},
		"the next leader lacks them, and they are old": {2, 3, longOutage},
		"they are old and nearly fill the pipeline":    {2, 14, longOutage},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newCluster(t)
			workload, err := cluster.Boot(0)
			require(t, err)
			require(t, cluster.RunFor(2*time.Second))
			lost, survivors := cluster.Replicas[:5], cluster.Replicas[5:]
			holders, committedSize := lost[test.firstHolder:][:3], lost[0].Node.CommittedSize()
			dropMessages(cluster, func(to *Replica, _ peermsg.Message, inner pbft.Message) bool {
				return !slices.Contains(holders, to) && isCommitMessage(inner)
			})
			crashAll(survivors...)
			for range test.batchCount {
				workload.FloodRegistrations(lost[0], 2)
				require(t, cluster.RunFor(30*time.Millisecond))
			}
			require(t, cluster.RunFor(50*time.Millisecond)) // until every holder has the last batch
			if size := holders[0].Node.Log().Size(); size <= committedSize || holders[0].Node.CommittedSize() != committedSize {
				t.Fatalf("expected uncommitted entries above size %d:\n%s", committedSize, cluster.Describe())
			}
			crashAll(lost...)
			cluster.Network.Intercept, cluster.ClockOffset = nil, test.outage
			for _, replica := range lost {
				require(t, replica.Data.Remove("wal"))
				replica.hasLostData = true
			}
			startAll(cluster.Replicas...)
			require(t, cluster.RunFor(time.Second))
			recoverWithTerms(t, workload.Client, lost, survivors)
			waitForMargin(t, cluster, 2)
		})
	}
}

// A quorum can decide without the only holder, which must then stop and be able to rejoin.
func TestOnlyHolderOfABatchStopsAfterARecovery(t *testing.T) {
	cluster, workload := bootIdleCluster(t, state.MaxStateVersion)
	holder, kept := cluster.Replicas[0], slices.Clone(cluster.Entries())
	dropMessages(cluster, func(to *Replica, _ peermsg.Message, inner pbft.Message) bool {
		return to != holder && isCommitMessage(inner)
	})
	workload.FloodRegistrations(holder, 1)
	require(t, cluster.RunFor(100*time.Millisecond))
	crashAll(cluster.Replicas...)
	cluster.Network.Intercept = nil
	for _, replica := range cluster.Replicas {
		require(t, replica.Data.Remove("wal"))
		replica.hasLostData, replica.cosignedSize = true, 0
	}
	resetChecker(cluster, kept)
	startAll(cluster.Replicas...)
	holder.process.checkedSize = math.MaxInt64 // its log is known to differ
	require(t, cluster.RunFor(time.Second))
	call := buildRecoveryCall(cluster.Replicas, cluster.Replicas[1:2], 0)
	call.Terms.Abandoned = []string{holder.Name}
	require(t, submitSignedRecovery(t, workload.Client, cluster.Replicas, call))
	err := cluster.RunFor(5 * time.Second)
	if expected := "move the data directory aside"; len(cluster.violations) != 1 || !strings.Contains(fmt.Sprint(holder.Failure), expected) {
		t.Fatalf("violations are %v, expected only that %s stops with %q\n%s", err, holder.Name, expected, cluster.Describe())
	}
	cluster.violations = nil
	holder.WipeData()
	holder.cosignedSize = 0
	requireRejoin(t, workload, holder)
}
