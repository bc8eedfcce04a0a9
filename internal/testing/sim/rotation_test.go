package sim

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

func getMembership(cluster *Cluster) (latest *schema.Membership) {
	for _, replica := range cluster.Replicas {
		if replica.Node != nil && (latest == nil || replica.Node.Chain().Epoch() > latest.Epoch) {
			latest = replica.Node.Chain().Latest()
		}
	}
	return latest
}

func rotate(t *testing.T, w *Workload, replicas ...*Replica) {
	t.Helper()
	for _, replica := range replicas {
		oldKey := getMembership(w.cluster).ByName(replica.Name).SigningKey
		require(t, w.Administer(&schema.RequireRotation{Member: replica.Name}))
		require(t, w.cluster.RunUntil(5*time.Second, replica.Name+" has rotated", func() bool { return getMembership(w.cluster).ByKey(oldKey) == nil }))
	}
}

func TestScheduledRotationAndResharingKeepTheRootAndOldReceipts(t *testing.T) {
	cluster, workload := bootCluster(t)
	before := getMembership(cluster)
	parameters := cluster.Genesis.Parameters
	parameters.KeyRotationInterval, parameters.ShareRefreshInterval = 10*time.Second, 10*time.Second
	require(t, workload.Administer(&schema.SetParameters{Parameters: parameters}))
	require(t, cluster.RunFor(25*time.Second))
	require(t, workload.Drain(5*time.Second, cluster.Replicas...))

	after := getMembership(cluster)
	for _, member := range before.Members {
		if after.ByKey(member.SigningKey) != nil {
			t.Errorf("%s did not rotate", member.Name)
		}
	}
	if sharing := cluster.Replicas[0].Node.Status().Sharing; sharing < 3 {
		t.Errorf("sharing is %d, expected two resharings", sharing)
	}
	if !bytes.Equal(before.Authority.RootCertificate, after.Authority.RootCertificate) {
		t.Error("the root changed")
	}
	for _, issued := range workload.Issued {
		_, err := cluster.Replicas[0].Node.Chain().VerifyCertificate(issued.Signed, &issued.Receipt, nil)
		require(t, err)
	}
	if workload.FailedLookups > 0 || workload.MaxLatency > time.Second {
		t.Errorf("%d lookups failed, and the slowest certificate took %v", workload.FailedLookups, workload.MaxLatency)
	}
}

func TestReplicaSleepsThroughEveryOtherRotation(t *testing.T) {
	cluster, workload := bootCluster(t)
	offline := cluster.Replicas[6]
	offline.Crash()
	rotate(t, workload, cluster.Replicas[:6]...)
	rotate(t, workload, cluster.Replicas[:6]...)
	cluster.ClockOffset = longOutage
	offline.Start()
	require(t, cluster.WaitUntilServing(5*time.Second, offline))
	crashAll(cluster.Replicas[:2]...)
	requireProgress(t, workload, 10*time.Second)
}

func TestReplicaSleepsThroughEveryOtherMoveAndRotation(t *testing.T) {
	cluster, workload := bootCluster(t)
	offline := cluster.Replicas[6]
	offline.Crash()
	rotate(t, workload, cluster.Replicas[:6]...)
	rotate(t, workload, cluster.Replicas[:6]...)
	for _, moved := range cluster.Replicas[:6] {
		moved.Crash()
		moved.Address = "moved-" + moved.Address
		require(t, workload.Administer(&schema.SetMemberAddress{Member: moved.Name, Address: moved.Address}))
		moved.Start()
		require(t, cluster.WaitUntilServing(10*time.Second, moved))
	}
	startWithGenesisHints(offline)
	require(t, cluster.WaitUntilServing(10*time.Second, offline))
	crashAll(cluster.Replicas[:2]...)
	requireProgress(t, workload, 10*time.Second)
}

func TestReplicaWithARetiredKeyDoesNotVote(t *testing.T) {
	cluster, workload := bootCluster(t)
	restored := cluster.Replicas[2]
	keys, data := restored.Keys.Clone(), restored.Data.Clone()
	rotate(t, workload, restored)
	// Until they all know the boundary, the old copy is a rollback that none of them can prove.
	require(t, cluster.RunUntil(time.Second, "every replica knows that the key is retired", func() bool {
		return !slices.ContainsFunc(cluster.Replicas, func(r *Replica) bool { return r.Node.Chain().Epoch() < getMembership(cluster).Epoch })
	}))
	crashAll(cluster.Replicas...)
	restored.Keys, restored.Data, cluster.ClockOffset = keys, data, longOutage
	startAll(cluster.Replicas[:5]...)
	require(t, cluster.RunFor(time.Second)) // replies that were in flight
	issued := len(workload.Issued)
	require(t, cluster.RunFor(10*time.Second))
	if phase := restored.Node.Status().Phase; phase != protocol.PhaseRetired || len(workload.Issued) != issued {
		t.Errorf("the retired key is %s, and %d certificates were issued with it in the quorum", phase, len(workload.Issued)-issued)
	}
	cluster.Replicas[5].Start()
	requireProgress(t, workload, 10*time.Second)
}

// A twin can acknowledge other shares of the same sharing. Their holder must vote without them.
func TestReplicaWithWrongSharesServesUntilAResharingReplacesThem(t *testing.T) {
	cluster, workload := bootCluster(t)
	holder, sharing := cluster.Replicas[2], cluster.Replicas[0].Node.CommittedView().Sharing()
	holder.Crash()
	keys, err := keystore.Open(holder.Keys, nil)
	require(t, err)
	shares := keys.Threshold.GetShares(sharing)
	shares.Keys[0], shares.Keys[1] = shares.Keys[1], shares.Keys[0]
	require(t, keys.SetThreshold(&keys.Threshold))
	holder.Start()
	require(t, cluster.WaitUntilServing(5*time.Second, holder))

	require(t, cluster.RunUntil(5*time.Second, "the resharing completes", func() bool { return holder.Node.Status().Sharing > sharing.ID }))
	crashAll(cluster.Replicas[5:]...) // every signature now needs the holder's share
	requireProgress(t, workload, 5*time.Second)
}

// replace swaps members for new machines, and returns the machines that are members afterwards.
func replace(t *testing.T, w *Workload, removed []*Replica, addedCount int) (members []*Replica) {
	t.Helper()
	change := new(schema.ChangeMembership)
	for _, replica := range removed {
		change.Remove = append(change.Remove, replica.Name)
	}
	for range addedCount {
		added := w.cluster.AddReplica()
		added.Start()
		change.Add = append(change.Add, added.Member)
	}
	require(t, w.Administer(change))
	require(t, w.cluster.RunUntil(20*time.Second, "the change is in force", func() bool {
		latest := getMembership(w.cluster)
		return !slices.ContainsFunc(change.Remove, func(name string) bool { return latest.ByName(name) != nil }) &&
			!slices.ContainsFunc(change.Add, func(m schema.Member) bool { return latest.ByName(m.Name) == nil })
	}))
	for _, replica := range w.cluster.Replicas {
		if getMembership(w.cluster).ByName(replica.Name) != nil {
			members = append(members, replica)
		}
	}
	require(t, w.cluster.WaitUntilServing(5*time.Second, members...))
	return members
}

func TestReplaceAllSevenMembersUnderLoad(t *testing.T) {
	cluster, workload := bootCluster(t)
	var members []*Replica
	for removed := range slices.Chunk(cluster.Replicas[:7], 2) {
		members = replace(t, workload, removed, len(removed))
		require(t, cluster.RunFor(2*time.Second))
		for _, replica := range removed {
			if phase := replica.Node.Status().Phase; phase != protocol.PhaseRetired {
				t.Errorf("removed member %s is %s", replica.Name, phase)
			}
		}
		crashAll(removed...)
	}
	requireProgress(t, workload, 2*time.Second)
	require(t, workload.Drain(5*time.Second, members...))
	requireNormalChannels(t, cluster, members...)
	if workload.FailedLookups > 0 {
		t.Errorf("%d lookups failed", workload.FailedLookups)
	}
}

func TestReplaceDeadMembersThenGrowAndShrink(t *testing.T) {
	cluster, workload := bootCluster(t)
	crashAll(cluster.Replicas[:2]...)
	require(t, workload.Administer(&schema.RefreshShares{})) // cannot complete, and is superseded
	replace(t, workload, cluster.Replicas[:2], 2)
	requireProgress(t, workload, 3*time.Second)
	if members := replace(t, workload, nil, 1); len(members) != 8 {
		t.Fatalf("there are %d members, expected 8", len(members))
	}
	requireProgress(t, workload, 3*time.Second)
	members := replace(t, workload, cluster.Replicas[2:3], 0)
	require(t, workload.Drain(5*time.Second, members...))
}

func TestReplaceAMemberThatNeverStarted(t *testing.T) {
	cluster := newCluster(t)
	startAll(cluster.Replicas[:6]...)
	members := replace(t, &Workload{Client: cluster.NewClient()}, cluster.Replicas[6:7], 1)
	workload, err := cluster.StartWorkload(requestInterval)
	require(t, err)
	require(t, workload.Drain(2*time.Second, members...))
}

func TestMemberMovesToAnotherAddress(t *testing.T) {
	cluster, workload := bootCluster(t)
	moved := cluster.Replicas[4]
	moved.Crash()
	moved.Address = "elsewhere.test:7000"
	require(t, workload.Administer(&schema.SetMemberAddress{Member: moved.Name, Address: moved.Address}))
	moved.Start()
	require(t, cluster.WaitUntilServing(5*time.Second, moved))
	crashAll(cluster.Replicas[:2]...)
	requireProgress(t, workload, 10*time.Second)
}

func TestRequiredRotationRetiresAKeyThatWasAlreadyPending(t *testing.T) {
	cluster, workload := bootCluster(t)
	replica := cluster.Replicas[6]
	replica.Crash()
	keys, err := keystore.Open(replica.Keys, rand.NewChaCha8([32]byte{1}))
	require(t, err)
	require(t, keys.PrepareRotation())
	require(t, workload.Administer(&schema.RequireRotation{Member: replica.Name}))
	replica.Start()
	require(t, cluster.RunUntil(10*time.Second, "both keys from before the command are retired", func() bool {
		membership := cluster.Replicas[0].Node.Chain().Latest()
		return membership.ByKey(schema.PublicKeyOf(keys.Signing)) == nil && membership.ByKey(schema.PublicKeyOf(keys.Next)) == nil
	}))
}

func TestRequiredRotationRetiresAKeyWhoseRequestWasUnanswered(t *testing.T) {
	cluster, workload := bootIdleCluster(t, 2)
	replica := cluster.Replicas[6]
	replica.Crash()
	keys, err := keystore.Open(replica.Keys, rand.NewChaCha8([32]byte{1}))
	require(t, err)
	require(t, keys.PrepareRotation())
	pendingKey, isRequested := schema.PublicKeyOf(keys.Next), false
	cluster.Network.Intercept = func(from, _ *Replica, payload []byte) [][]byte {
		if from == replica && bytes.Contains(payload, pendingKey[:]) {
			message, _ := peermsg.Messages.Unmarshal(payload)
			_, isWatch := message.(*peermsg.Watch)
			isRequested = isRequested || isWatch
			return nil
		}
		return [][]byte{payload}
	}
	replica.Start()
	require(t, cluster.RunUntil(10*time.Second, "the rotation is requested", func() bool { return isRequested }))
	require(t, workload.Administer(&schema.RequireRotation{Member: replica.Name}))
	require(t, cluster.RunFor(500*time.Millisecond))
	cluster.Network.Intercept = nil
	require(t, cluster.RunUntil(10*time.Second, "both keys from before the command are retired", func() bool {
		membership := cluster.Replicas[0].Node.Chain().Latest()
		return membership.ByKey(schema.PublicKeyOf(keys.Signing)) == nil && membership.ByKey(pendingKey) == nil
	}))
}

func TestSecondRequiredRotationRetiresTheKeyThatTheFirstLeftPending(t *testing.T) {
	for name, delay := range map[string]time.Duration{"the first request commits": 10 * time.Second, "the first request expires": 6 * time.Minute} {
		t.Run(name, func(t *testing.T) { testSecondRequiredRotation(t, delay) })
	}
}

// testSecondRequiredRotation drops a member's rotation requests until delay after the second demand.
func testSecondRequiredRotation(t *testing.T, delay time.Duration) {
	cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
	replica := cluster.Replicas[6]
	var pendingKey schema.PublicKey
	cluster.Network.Intercept = func(from, _ *Replica, payload []byte) [][]byte {
		if from == replica && pendingKey == (schema.PublicKey{}) {
			keys, err := keystore.Open(replica.Keys, rand.NewChaCha8([32]byte{1}))
			require(t, err)
			if keys.Next != nil {
				pendingKey = schema.PublicKeyOf(keys.Next)
			}
		}
		if from == replica && pendingKey != (schema.PublicKey{}) && bytes.Contains(payload, pendingKey[:]) {
			return nil
		}
		return [][]byte{payload}
	}
	require(t, workload.Administer(&schema.RequireRotation{Member: replica.Name}))
	require(t, cluster.RunUntil(10*time.Second, "the next key is pending", func() bool { return pendingKey != schema.PublicKey{} }))
	require(t, workload.Administer(&schema.RequireRotation{Member: replica.Name}))
	require(t, cluster.RunFor(delay))
	epoch := cluster.Replicas[0].Node.Chain().Epoch()
	cluster.Network.Intercept = nil
	require(t, cluster.RunUntil(20*time.Second, "the pending key is retired", func() bool {
		chain := cluster.Replicas[0].Node.Chain()
		return chain.Epoch() > epoch && chain.Latest().ByKey(pendingKey) == nil
	}))
}
