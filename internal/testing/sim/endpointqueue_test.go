package sim

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// An idle leader proposes a batch only every 10 s otherwise.
func TestIdleLeaderProposesUntilTheQueuedEndpointsAreUpdated(t *testing.T) {
	const instanceCount = 5500 // one batch reads 5,376
	cluster := newCluster(t)
	startAll(cluster.Replicas...)
	require(t, cluster.WaitUntilServing(time.Minute, cluster.Replicas...))
	host, token := cluster.NewClient(), cluster.GenerateKey()
	grant := schema.Grant{Services: []string{"web"}, Networks: []string{"10.0.0.0/8"}, MaxInstances: instanceCount, OperationsPerMinute: 2 * instanceCount}
	require(t, host.Administer(&schema.SetGroup{Group: "web", Grant: grant}))
	require(t, host.Administer(&schema.CreateToken{TokenKey: schema.PublicKeyOf(token), Group: "web", Lifetime: time.Hour, MaxUses: 1}))
	require(t, host.Commit(&schema.Enroll{Host: "h", Datacenter: "dc0", HostKey: schema.PublicKeyOf(host.Key)}, token, host.Key))
	commit := func(operations ...schema.Operation) (lastIndex int64) {
		for _, operation := range operations[1:] {
			host.Submit(operation, []ed25519.PrivateKey{host.Key}, nil)
		}
		submission := host.Submit(operations[0], []ed25519.PrivateKey{host.Key}, nil)
		require(t, cluster.RunUntil(time.Minute, "the request has committed", func() bool { return submission.Committed != nil }))
		return submission.Committed.Receipt.Index
	}
	commit(&schema.OpenIncarnation{Process: "agent"}) // The adoption of a host's only process queues nothing.
	id := schema.IncarnationID(commit(&schema.OpenIncarnation{Process: "controller"}))
	registrations := make([]schema.Operation, instanceCount)
	for number := range registrations {
		registrations[number] = &schema.Register{Name: schema.InstanceName{Service: "web", Instance: fmt.Sprint("i", number)}, Address: "10.0.0.1:1", Incarnation: id}
	}
	commit(registrations...)
	observer := cluster.Replicas[6].Node
	require(t, cluster.RunUntil(10*time.Second, "all are registered", func() bool { return observer.CommittedView().CountEndpoints() >= instanceCount+len(cluster.Replicas) }))
	require(t, cluster.RunFor(time.Second))

	adoption := host.Submit(&schema.OpenIncarnation{Process: "controller", Predecessor: id}, []ed25519.PrivateKey{host.Key}, nil)
	require(t, cluster.RunUntil(time.Second, "the adoption has a backlog", func() bool { return observer.CommittedView().HasQueuedEndpoints() }))
	require(t, cluster.RunUntil(time.Second, "the backlog has ended", func() bool { return !observer.CommittedView().HasQueuedEndpoints() }))
	require(t, cluster.RunFor(time.Second))
	slot := observer.CommittedView().Seal().Slot
	require(t, cluster.RunFor(5*time.Second))
	if count := observer.CommittedView().Seal().Slot - slot; count > 0 {
		t.Errorf("the leader has proposed %d batches after the backlog, expected none", count)
	}

	// A recovery's padding is above the committed head, and must not count as slots in flight.
	leader, size := cluster.Replicas[0], observer.CommittedSize()
	cluster.Network.IsBlocked = func(from, _ *Replica) bool { return from == leader && leader.Node.Log().Size() > size }
	host.Submit(&schema.OpenIncarnation{Process: "controller", Predecessor: schema.IncarnationID(adoption.Committed.Receipt.Index)}, []ed25519.PrivateKey{host.Key}, nil)
	require(t, cluster.RunUntil(time.Second, "the second adoption has a backlog", func() bool { return observer.CommittedView().HasQueuedEndpoints() }))
	crashAll(cluster.Replicas...)
	cluster.Network.IsBlocked = nil
	for _, replica := range cluster.Replicas[:3] {
		replica.WipeData()
	}
	startAll(cluster.Replicas...)
	require(t, cluster.RunFor(10*time.Second))
	recoverCluster(t, cluster, acceptLoss())
	require(t, cluster.WaitUntilServing(time.Minute, cluster.Replicas...))
}
