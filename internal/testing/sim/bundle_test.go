package sim

import (
	"bytes"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/replica/peermsg"
)

const burstRequestsPerEntry = 150

// burstTraffic is what the replicas sent during runBurst. RepeatedCount counts the requests that a
// member got in a bundle and again in a proposal.
type burstTraffic struct{ bundledCount, repeatedCount, fetchCount int }

// runBurst has three entry replicas in three sites order a backlog each, while r1 leads and isDropped
// selects the messages to lose. It requires that all requests commit in view 0.
func runBurst(t *testing.T, cluster *Cluster, workload *Workload, isDropped func(from, to *Replica, message peermsg.Message) bool) (traffic burstTraffic) {
	t.Helper()
	require(t, workload.Drain(5*time.Second))
	for i, replica := range cluster.Replicas {
		replica.Site = max(0, (i-1)/2)
	}
	require(t, cluster.RunFor(3*time.Second)) // the round trips are measured
	bundled := map[*Replica][][]byte{}
	cluster.Network.Intercept = func(from, to *Replica, payload []byte) [][]byte {
		switch outer, inner := decodePayload(payload); {
		case isDropped(from, to, outer):
			return nil
		case isType[*pbft.Proposal](inner) && from == cluster.Replicas[0]:
			for _, request := range bundled[to] {
				traffic.repeatedCount += bytes.Count(payload, request)
			}
		case isType[*peermsg.Bundle](outer):
			bundle, _ := outer.(*peermsg.Bundle)
			bundled[to] = append(bundled[to], bundle.Requests...)
			traffic.bundledCount += len(bundle.Requests)
		case isType[*pbft.PayloadRequest](inner):
			traffic.fetchCount++
		}
		return [][]byte{payload}
	}
	expectedSize := len(cluster.Entries()) + 3*burstRequestsPerEntry
	for _, index := range []int{0, 3, 6} {
		workload.FloodRegistrations(cluster.Replicas[index], burstRequestsPerEntry)
	}
	require(t, cluster.RunUntil(10*time.Second, "the backlog has committed", func() bool {
		return len(cluster.Entries()) > expectedSize && !slices.ContainsFunc(cluster.Replicas, func(r *Replica) bool { return r.Node.Status().QueuedRequests > 0 })
	}))
	if view := cluster.Replicas[1].Node.Status().View; view != 0 {
		t.Errorf("the view is %d, expected 0", view)
	}
	return traffic
}

func TestLeaderSendsNoBundledRequestAgain(t *testing.T) {
	for _, siteDelay := range []time.Duration{10 * time.Millisecond, 100 * time.Millisecond} {
		t.Run(siteDelay.String(), func(t *testing.T) {
			cluster, workload := bootCluster(t)
			cluster.Network.SiteDelay = siteDelay
			traffic := runBurst(t, cluster, workload, func(_, _ *Replica, _ peermsg.Message) bool { return false })
			if traffic.bundledCount < 6*3*burstRequestsPerEntry/2 || traffic.repeatedCount > 0 || traffic.fetchCount > 0 {
				t.Errorf("traffic is %+v, expected at least half of the requests in bundles, none repeated and no fetch", traffic)
			}
		})
	}
}

func TestPartlyDeliveredBundlesCauseNoFetchAndNoViewChange(t *testing.T) {
	for name, isDropped := range map[string]func(from, to *Replica, message peermsg.Message) bool{
		"only the leader gets them": func(_, to *Replica, message peermsg.Message) bool {
			return isType[*peermsg.Bundle](message) && to.Name != "r1"
		},
		"only a quorum gets them": func(_, to *Replica, message peermsg.Message) bool {
			return isType[*peermsg.Bundle](message) && (to.Name == "r2" || to.Name == "r5")
		},
		"the leader gets none of two members": func(_, to *Replica, message peermsg.Message) bool {
			return isType[*peermsg.Bundle](message) && to.Name == "r1"
		},
		"two members acknowledge none": func(from, _ *Replica, message peermsg.Message) bool {
			return isType[*peermsg.BundleStored](message) && (from.Name == "r2" || from.Name == "r3")
		},
	} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootCluster(t)
			cluster.Network.SiteDelay = 10 * time.Millisecond
			if traffic := runBurst(t, cluster, workload, isDropped); traffic.fetchCount > 0 || traffic.bundledCount == 0 {
				t.Errorf("traffic is %+v, expected bundles and no fetch", traffic)
			}
		})
	}
}

// Three members acknowledge each bundle and lose it, as in a restart. The quorum needs one of them.
func TestMemberThatHasLostABundleFetchesTheBatch(t *testing.T) {
	cluster, workload := bootCluster(t)
	traffic := runBurst(t, cluster, workload, func(_, to *Replica, message peermsg.Message) bool {
		bundle, isBundle := message.(*peermsg.Bundle)
		if !isBundle || !slices.Contains([]string{"r2", "r3", "r5"}, to.Name) {
			return false
		}
		acknowledgement := peermsg.Messages.Marshal(&peermsg.BundleStored{Digest: bundle.HashRequests()})
		cluster.After(0, func() { cluster.Replicas[0].Node.Receive(to.process.directory.Self, acknowledgement) })
		return true
	})
	if traffic.fetchCount == 0 {
		t.Error("no batch was fetched")
	}
}

func TestReplayedBundlesAddNoEntryAndDeposeNoLeader(t *testing.T) {
	cluster, workload := bootCluster(t)
	leader, liar := cluster.Replicas[0], cluster.Replicas[3]
	var logged [][]byte
	runBurst(t, cluster, workload, func(from, to *Replica, message peermsg.Message) bool {
		if bundle, isBundle := message.(*peermsg.Bundle); isBundle && from == liar && to == leader {
			logged = append(logged, bundle.Requests...)
		}
		return false
	})
	// The restart empties the cache of verified requests, and a successor has none of these.
	leader.Crash()
	leader.Start()
	require(t, cluster.WaitUntilServing(time.Minute, cluster.Replicas...))
	workload.Issue()
	require(t, workload.Drain(5*time.Second))
	status := cluster.Replicas[1].Node.Status()
	leader = cluster.Replicas[status.View%uint64(len(cluster.Replicas))]
	entryCount, earlierWaste := len(cluster.Entries()), leader.Node.Stats().WastedRequests
	payload := peermsg.Messages.Marshal(&peermsg.Bundle{Leader: leader.process.directory.Self, Requests: logged})
	for range 100 {
		leader.Node.Receive(liar.process.directory.Self, payload)
		require(t, cluster.RunFor(20*time.Millisecond))
	}
	wastedCount, addedCount := int(leader.Node.Stats().WastedRequests-earlierWaste), len(cluster.Entries())-entryCount
	if view := cluster.Replicas[1].Node.Status().View; view != status.View || wastedCount > 0 || addedCount >= len(logged)/2 {
		t.Errorf("view %d follows %d, with %d wasted requests and %d entries, expected the same view, no wasted request and only seals",
			view, status.View, wastedCount, addedCount)
	}
}

// The liar forwards the requests of the leader's own bundles, and withholds its acknowledgements until those have executed.
func TestLeaderRepeatsNoRequestOfItsOwnBundleThatALiarHasForwarded(t *testing.T) {
	cluster, workload := bootCluster(t)
	cluster.Network.SiteDelay = 35 * time.Millisecond
	leader, liar := cluster.Replicas[0], cluster.Replicas[1]
	sendToLeader := func(message peermsg.Message) {
		leader.Node.Receive(liar.process.directory.Self, peermsg.Messages.Marshal(message))
	}
	require(t, workload.Drain(5*time.Second))
	forwardedCount, earlierWaste := 0, leader.Node.Stats().WastedRequests
	runBurst(t, cluster, workload, func(from, to *Replica, message peermsg.Message) bool {
		bundle, isBundle := message.(*peermsg.Bundle)
		if !isBundle || from != leader || to != liar {
			return false
		}
		forwardedCount += len(bundle.Requests)
		cluster.After(0, func() {
			sendToLeader(&peermsg.BundleStored{}) // The leader waits for no silent member.
			sendToLeader(&peermsg.Forward{Urgent: true, Slot: math.MaxUint64, Requests: bundle.Requests})
		})
		return true
	})
	require(t, cluster.RunFor(time.Second))
	if wastedCount := leader.Node.Stats().WastedRequests - earlierWaste; forwardedCount == 0 || wastedCount > 0 {
		t.Errorf("the liar has forwarded %d requests and the leader has wasted %d, expected some and none", forwardedCount, wastedCount)
	}
}
