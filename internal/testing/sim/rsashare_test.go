package sim

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/cli/dealer"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/crypto/thresholdrsa"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

func TestMemberThatRotatesWhileBehindKeepsItsRSAShare(t *testing.T) {
	key := testutil.Must(thresholdrsa.BuildKey(testutil.GetSafePrimes()))
	for name, restarts := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
			lagging, observer := cluster.Replicas[6], cluster.Replicas[0]
			workload.Avoid(lagging)
			chain := observer.Node.Chain()
			plan := &dealer.Plan{GenesisHash: chain.GenesisHash(), Domain: cluster.Genesis.Domain, Members: chain.Latest().Members}
			dealt := testutil.Must(dealer.Deal(plan, key, observer.Node.WallTime(), 24*time.Hour))

			// The member's request for the rotation leaves only after the dealing, which it does not see.
			cluster.Network.IsBlocked = func(from, _ *Replica) bool { return from == lagging }
			require(t, workload.Administer(&schema.RequireRotation{Member: lagging.Name}))
			require(t, cluster.RunFor(200*time.Millisecond))
			dropMessages(cluster, func(to *Replica, outer peermsg.Message, inner pbft.Message) bool {
				return to == lagging && (inner != nil || isType[*peermsg.Entries](outer) || isType[*peermsg.SnapshotPart](outer))
			})
			require(t, workload.Administer(&schema.AddRSARoot{RSADealing: dealt.Dealing}))
			cluster.Network.IsBlocked = nil
			require(t, cluster.RunUntil(20*time.Second, "the member has the link of its rotation", func() bool { return lagging.Node.Chain().Epoch() > chain.Epoch() }))
			if count := len(lagging.Node.CommittedView().ListRSAKeys()); count > 0 {
				t.Fatalf("%s has %d RSA keys at its rotation, expected none", lagging.Name, count)
			}
			if restarts {
				lagging.Crash()
				lagging.Start()
			}

			cluster.Network.Intercept = nil
			require(t, cluster.RunUntil(20*time.Second, "every member has acknowledged its share", func() bool {
				return len(observer.Node.CommittedView().ListRSAKeys()[0].Acknowledged) == len(cluster.Replicas)
			}))
			if keys := testutil.Must(keystore.Open(lagging.Keys, nil)); len(keys.Superseded) > 0 {
				t.Errorf("%s stores %d superseded keys after its catch-up, expected none", lagging.Name, len(keys.Superseded))
			}
		})
	}
}
