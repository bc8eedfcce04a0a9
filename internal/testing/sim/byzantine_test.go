package sim

import (
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/peermsg"
)

func TestRandomHistories(t *testing.T) {
	t.Parallel()
	count := uint64(12) // eight have no operator, and so have the full fault mix
	if isShortened() {
		count = 1
	}
	for seed := *seedFlag; seed < *seedFlag+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if *logFlag {
				require(t, RunRandom(seed, os.Stderr))
			} else {
				require(t, RunRandom(seed, nil))
			}
		})
	}
}

func TestHostileClientsChangeNothing(t *testing.T) {
	cluster, workload := bootCluster(t)
	stranger := cluster.NewClient()
	enrolled, err := cluster.StartWorkload(0)
	require(t, err)
	sched.Every(cluster.clock, 2*time.Millisecond, func() {
		to := cluster.Replicas[cluster.Random.IntN(len(cluster.Replicas))]
		stranger.MakeHostileCall(to)
		enrolled.MakeHostileCall(to)
	})
	require(t, cluster.RunFor(2*time.Second))
	require(t, workload.Drain(time.Second, cluster.Replicas...))
	if workload.FailedLookups > 0 || workload.MaxLatency > 200*time.Millisecond {
		t.Errorf("%d lookups failed, and the slowest certificate took %v", workload.FailedLookups, workload.MaxLatency)
	}
	if status := cluster.Replicas[0].Node.Status(); status.View != 0 || status.Epoch != 1 {
		t.Errorf("the cluster is in view %d of epoch %d, expected view 0 of epoch 1", status.View, status.Epoch)
	}
}

// Two members give commitments, and close their connections instead of giving shares. A new
// connection must not restore their rank, or every session would include one of them.
func TestSignersThatReconnectInEverySessionAreAvoided(t *testing.T) {
	cluster, workload := bootCluster(t)
	liars := cluster.Replicas[5:]
	cluster.Lie(liars, "no-shares")
	workload.Avoid(liars...)
	reconnectCount := 0
	cluster.Network.Intercept = func(from, to *Replica, payload []byte) [][]byte {
		outer, _ := decodePayload(payload)
		if signing, isSigning := outer.(*peermsg.Signing); isSigning && slices.Contains(liars, to) {
			if message, _ := issuer.Messages.Unmarshal(signing.Payload); isType[*issuer.SignRequest](message) {
				reconnectCount++
				id := to.process.directory.Self
				from.process.After(10*time.Millisecond, func() {
					from.Node.SetChannel(id, protocol.ChannelDown)
					from.Node.SetChannel(id, protocol.ChannelNormal)
				})
			}
		}
		return [][]byte{payload}
	}
	require(t, cluster.RunFor(4*time.Second))
	require(t, workload.Drain(time.Second))
	if reconnectCount == 0 || workload.MaxLatency > 300*time.Millisecond {
		t.Errorf("with %d reconnections the slowest certificate took %v", reconnectCount, workload.MaxLatency)
	}
}
