package sim

import (
	"crypto/ed25519"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// The relays withhold each certificate. The first two timeouts of a renewal are shorter than the delay of the fallback.
func TestRenewalReachesTheReplicasWhileRelaysServeOtherRequests(t *testing.T) {
	cluster, workload := bootWithRelays(t, make([]int, 16)...)
	require(t, workload.Drain(time.Minute))
	agent := startBillingAgent(cluster, workload.Key)
	require(t, agent.WaitUntilRegistered())
	for _, r := range cluster.Relays {
		r.FilterReply = func(call, reply protocol.Message) protocol.Message {
			_, isRequest := call.(*protocol.RelayedSubmit)
			if committed, isCommitted := reply.(*protocol.Committed); isCommitted && len(committed.Signed) > 0 && isRequest {
				return nil
			}
			return reply
		}
	}
	sched.Every(agent.Scheduler, 10*time.Second, func() {
		issue := workload.buildIssue("other", 1)
		agent.Submit(&schema.Register{Name: issue.Name, Address: issue.Address}, []ed25519.PrivateKey{agent.Key}, nil)
	})
	identity, start := agent.identities["b1"], cluster.Now()
	held := identity.GetCredential()
	identity.Renew()
	require(t, cluster.RunUntil(10*time.Minute, "the certificate is renewed", func() bool { return identity.GetCredential() != held }))
	if elapsed := cluster.Now() - start; elapsed > 165*time.Second {
		t.Errorf("the renewal has taken %v, expected at most 10 s for each of 16 relays", elapsed)
	}
}
