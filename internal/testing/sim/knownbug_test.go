package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A replica reserves one dial grant for each source address, and the liar's probe precedes each probe of the host.
func TestKnownBugLiarWithTheHostsAddressHoldsARenewal(t *testing.T) {
	skipIfShortened(t)
	t.Parallel()
	cluster := New(Options{Seed: *seedFlag, Parameters: schema.DefaultParameters(time.Minute)})
	startAll(cluster.Replicas...)
	require(t, cluster.WaitUntilServing(time.Minute, cluster.Replicas...))
	_, err := cluster.StartRelays(0, 0, 0)
	require(t, err)
	agent := startAgent(t, cluster, "h0")
	withholdCertificates(cluster)
	for _, replica := range cluster.Replicas {
		var answer protocol.DialAnswer
		replica.OnDatagram = func() {
			for number := range 300 {
				probe := wire.Marshal(&protocol.DialProbe{Cookie: answer.Cookie})
				replica.Node.AnswerDialProbe(probe, fmt.Sprint("forged", cluster.Now(), number))
				require(t, wire.Unmarshal(replica.Node.AnswerDialProbe(probe, schema.PublicKeyOf(agent.Key).String()), &answer))
			}
		}
	}
	require(t, cluster.RunFor(time.Minute))
	if usable, _ := agent.identities[agent.Name].GetUsableCredential(); usable != nil {
		t.Error("the certificate was renewed, so the bug is fixed: invert this test, and remove the known issue")
	}
}
