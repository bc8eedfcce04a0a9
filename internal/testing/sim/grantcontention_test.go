package sim

import (
	"crypto/ed25519"
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// enrolHostKeys returns the keys of count hosts that run no process.
func enrolHostKeys(t *testing.T, cluster *Cluster, count int) (keys []ed25519.PrivateKey) {
	admin, token := cluster.NewClient(), cluster.GenerateKey()
	require(t, admin.Administer(&schema.SetGroup{Group: "fleet", Grant: schema.Grant{Services: []string{"other"}, MaxInstances: 1, OperationsPerMinute: 600}}))
	require(t, admin.Administer(&schema.CreateToken{TokenKey: schema.PublicKeyOf(token), Group: "fleet", Lifetime: time.Hour, MaxUses: uint32(count)}))
	for number := range count {
		key := cluster.GenerateKey()
		enrolment := &schema.Enroll{Host: fmt.Sprint("other", number), Datacenter: "dc0", HostKey: schema.PublicKeyOf(key)}
		admin.submitValid(enrolment, []ed25519.PrivateKey{token, key}, func() { keys = append(keys, key) })
	}
	require(t, cluster.RunUntil(time.Minute, "the hosts have enrolled", func() bool { return len(keys) == count }))
	return keys
}

// Datagrams are blocked, the relays drop heartbeats, and 500 other hosts take every grant for heartbeats of the busy replicas.
func TestRefusedHeartbeatsMarkNoLiveHost(t *testing.T) {
	cluster, agents := bootAgentsBehindRelays(t)
	keys := enrolHostKeys(t, cluster, 500)
	keepBusy(t, cluster)
	cluster.DropsDatagrams = true
	// The first three hosts connect before the grants run out, so the replicas assume no network fault.
	for _, r := range cluster.Relays {
		r.Lie("drop-heartbeats")
	}
	require(t, cluster.RunFor(20*time.Second))
	live, dead := startAgent(t, cluster, "live"), startAgent(t, cluster, "dead")
	for _, replica := range cluster.Replicas {
		deriver := heartbeat.NewKeyDeriver(cluster.Genesis.Hash(), replica.process.directory.SigningKey)
		var requests [][]byte
		for _, hostKey := range keys {
			key, err := deriver.DeriveKey(schema.PublicKeyOf(hostKey))
			require(t, err)
			const purpose = protocol.DialForExpiry
			requests = append(requests, wire.Marshal(&protocol.DialRequest{Purpose: purpose, HostKey: schema.PublicKeyOf(hostKey), Tag: key.ComputeDialTag(purpose)}))
		}
		replica.OnDialRequest = func() {
			for _, request := range requests {
				replica.Node.AnswerDialRequest(request, "others")
			}
		}
	}
	dead.Crash()
	require(t, cluster.RunFor(2*time.Minute))
	requireNeverMarked(t, cluster, live)
	for _, replica := range cluster.Replicas {
		replica.OnDialRequest = nil
	}
	waitForMembers(t, cluster, withdrawalTimeout, append(agents, live)...)
}

// Twenty hosts keep a connection under each of 16 keys.
func TestConnectionsOfRetiredKeysDenyNoResolverItsGrant(t *testing.T) {
	cluster, _ := bootAgentsBehindRelays(t)
	keepBusy(t, cluster)
	replica, ticket := cluster.Replicas[0], &protocol.DialRequest{Purpose: protocol.DialForSyncs, IsGranted: true}
	admin, keys := cluster.NewClient(), enrolHostKeys(t, cluster, 20)
	for range 16 {
		rotatedCount := 0
		for index, key := range keys {
			replica.Node.AddFallback(ticket, schema.PublicKeyOf(key), "others", func() {})
			keys[index] = cluster.GenerateKey()
			admin.submitValid(&schema.RotateHostKey{NewKey: schema.PublicKeyOf(keys[index])}, []ed25519.PrivateKey{key, keys[index]}, func() { rotatedCount++ })
		}
		require(t, cluster.RunUntil(time.Minute, "the keys have rotated", func() bool { return rotatedCount == len(keys) }))
		require(t, cluster.RunFor(time.Second))
	}
	if !replica.Node.AdmitFallback(&protocol.DialRequest{Purpose: protocol.DialForSyncs}, "resolver") {
		t.Error("the replica declines a sync, expected a grant")
	}
}
