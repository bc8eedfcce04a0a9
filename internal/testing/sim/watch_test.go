package sim

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// sendExpiringWatch has watcher watch renewals of origin that are valid now, and expired in the next batch.
func sendExpiringWatch(t *testing.T, origin, watcher *Replica, transportKey schema.PublicKey) {
	t.Helper()
	view, directory := watcher.Node.CommittedView(), origin.process.directory
	operation := &schema.RenewTransport{Member: origin.Name, TransportKey: transportKey, MaxStateVersion: state.MaxStateVersion}
	var message peermsg.Watch
	var sequence uint64
	for range 16 {
		sequence = schema.NextSequence(sequence, view.LogSize())
		request, err := schema.NewRequest(watcher.Node.Chain().GenesisHash(), directory.SigningKey, sequence, view.Seal().Age, operation)
		require(t, err)
		message.Requests = append(message.Requests, request.Marshal())
	}
	watcher.process.inbox.Receive(directory.Self, peermsg.Messages.Marshal(&message))
}

// A leader that throttled the watcher for this waste would get its complaint, which is the third.
func TestWasteThatACorrectMemberWatchesReplacesNoLeader(t *testing.T) {
	cluster, workload := bootCluster(t)
	liars, watcher, transportKey := cluster.Replicas[5:], cluster.Replicas[4], schema.PublicKeyOf(cluster.GenerateKey())
	cluster.Lie(liars, "complain")
	cluster.Network.MaxDelay = cluster.Network.MinDelay
	view := watcher.Node.Status().View
	for start := cluster.Now(); cluster.Now() < start+4*time.Second; {
		size := watcher.Node.CommittedSize()
		for _, origin := range liars {
			sendExpiringWatch(t, origin, watcher, transportKey)
		}
		require(t, cluster.RunUntil(time.Minute, "a batch commits", func() bool { return watcher.Node.CommittedSize() > size }))
	}
	workload.FloodRegistrations(watcher, 600)
	require(t, cluster.RunUntil(10*time.Second, "the watcher has answered its requests", func() bool {
		return watcher.Node.Stats().RequestsCommitted >= 600
	}))
	if actual := watcher.Node.Status().View; actual != view {
		t.Errorf("the view is %d, expected %d", actual, view)
	}
}
