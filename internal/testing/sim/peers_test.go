package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
)

// moveMembers gives each of replicas a new address in turn, as in docs/runbooks/change-members.md.
func moveMembers(t *testing.T, w *Workload, replicas ...*Replica) {
	t.Helper()
	for _, replica := range replicas {
		moveMember(t, w, replica, replica.Name+".moved.test:7000")
	}
}

func moveMember(t *testing.T, w *Workload, replica *Replica, address string) {
	t.Helper()
	replica.Crash()
	replica.Address = address
	require(t, w.Administer(&schema.SetMemberAddress{Member: replica.Name, Address: replica.Address}))
	replica.Start()
	require(t, w.cluster.WaitUntilServing(10*time.Second, replica))
}

// startWithGenesisHints starts replica with PeerHints that hold only the addresses of the genesis.
func startWithGenesisHints(replica *Replica) {
	for index, member := range replica.cluster.Genesis.Members {
		other := replica.cluster.Replicas[index]
		defer func(address string) { other.Address = address }(other.Address)
		other.Address = member.Address
	}
	replica.Start()
}

// Four members move while a fifth is down, and the other two then crash. The fifth can dial nobody.
func TestReturningMemberLearnsAddressesFromConnectedPeers(t *testing.T) {
	cluster := newCluster(t)
	workload, err := cluster.Boot(0)
	require(t, err)
	returning := cluster.Replicas[4]
	returning.Crash()
	moveMembers(t, workload, cluster.Replicas[:4]...)
	crashAll(cluster.Replicas[5:]...)
	startWithGenesisHints(returning)
	require(t, cluster.WaitUntilServing(time.Minute, cluster.Replicas[:5]...))
}

// The peers also rotate their keys, so the member cannot authenticate the connections that they dial.
func TestEmptyDataDirectoryUsesTheStoredPeerAddresses(t *testing.T) {
	cluster := newCluster(t)
	workload, err := cluster.Boot(0)
	require(t, err)
	wiped := cluster.Replicas[6]
	moveMembers(t, workload, cluster.Replicas[:6]...)
	rotate(t, workload, cluster.Replicas[:6]...)
	wiped.WipeData()
	startWithGenesisHints(wiped)
	require(t, cluster.WaitUntilServing(time.Minute, wiped))
}

func TestRotationRetiresTheTransportCertificatesOfTheOldKey(t *testing.T) {
	cluster, workload := bootCluster(t)
	owner, restarted, leakedKey := cluster.Replicas[2], cluster.Replicas[5], schema.PublicKeyOf(cluster.GenerateKey())
	acceptsLeakedKey := func(replica *Replica) bool {
		return slices.ContainsFunc(replica.process.directory.Peers, func(peer transport.Peer) bool { return slices.Contains(peer.TransportKeys, leakedKey) })
	}
	require(t, cluster.NewClient().Commit(&schema.RenewTransport{Member: owner.Name, TransportKey: leakedKey, MaxStateVersion: 1}, owner.process.directory.SigningKey))
	require(t, cluster.RunUntil(time.Second, "the certificate is accepted", func() bool { return acceptsLeakedKey(restarted) }))

	recoveryCount := cluster.Network.RecoveryConnectionCount
	rotate(t, workload, owner)
	require(t, cluster.RunUntil(11*time.Second, "no replica accepts the certificate", func() bool { return !slices.ContainsFunc(cluster.Replicas, acceptsLeakedKey) }))
	ownKey := schema.PublicKeyOf(owner.process.directory.TransportKey)
	if keys := restarted.process.directory.Peers[2].TransportKeys; !slices.Equal(keys, []schema.PublicKey{ownKey}) {
		t.Errorf("accepted transport keys are %v, expected only the owner's %v", keys, ownKey)
	}
	if count := cluster.Network.RecoveryConnectionCount - recoveryCount; count > 0 {
		t.Errorf("the rotation opened %d recovery connections, expected none", count)
	}
	restarted.Crash()
	restarted.Start()
	require(t, cluster.WaitUntilServing(5*time.Second, restarted))
	if acceptsLeakedKey(restarted) {
		t.Error("a restarted replica accepts the certificate again")
	}
}
