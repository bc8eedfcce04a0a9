package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// The call needs no quorum, so that relays serve stale lookups in an outage.
func TestReplicaChecksKeysForRelaysWithoutAQuorum(t *testing.T) {
	cluster, workload := bootCluster(t)
	relay, revoked, token := enrollHostileHosts(t, workload, 1)[0], cluster.GenerateKey(), cluster.GenerateKey()
	require(t, workload.Administer(&schema.CreateToken{TokenKey: schema.PublicKeyOf(token), Group: "hostile", Lifetime: time.Hour, MaxUses: 1}))
	require(t, workload.Commit(&schema.Enroll{Host: "revoked", Datacenter: "dc0", HostKey: schema.PublicKeyOf(revoked)}, token, revoked))
	require(t, workload.Administer(&schema.RevokeHost{Host: "revoked"}))
	require(t, cluster.RunFor(time.Second))
	crashAll(cluster.Replicas[1:]...)
	require(t, cluster.RunFor(10*time.Second))

	keys := []schema.PublicKey{schema.PublicKeyOf(relay.Key), schema.PublicKeyOf(revoked), schema.PublicKeyOf(cluster.GenerateKey())}
	sendCall := func(key schema.PublicKey, call protocol.Message) (reply protocol.Message) {
		cluster.Replicas[0].Node.NewSession(key, func(frame protocol.Frame) { reply = frame.Message }).Handle(protocol.Frame{Message: call})
		return reply
	}
	check := protocol.GetKeyAccounts{CheckKeys: protocol.CheckKeys{Keys: keys}}
	if refused, _ := sendCall(keys[1], &check).(*protocol.Refused); refused == nil || refused.Code != schema.Unauthorized {
		t.Errorf("the refusal of a revoked relay is %v, expected Unauthorized", refused)
	}
	reply, _ := sendCall(keys[0], &check).(*protocol.KeyAccountsReply)
	age := cluster.Replicas[0].Node.CommittedView().Seal().Age
	if reply == nil || reply.Age < age || reply.Accounts[0] == (schema.Hash{}) || !slices.Equal(reply.Accounts[1:], make([]schema.Hash, 2)) {
		t.Errorf("reply is %v, expected an account for the first key only, and an age of at least %v", reply, age)
	}
}
