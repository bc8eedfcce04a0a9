package rsa

import (
	"errors"
	"fmt"
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

func TestAgentReportsAnOutdatedRSAList(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	grantExtraNames(cluster)
	runSeptet(cluster, "rsa", "certify", addRoot(t, cluster)).Expect(0)
	waitForRoots(t, cluster, "is active")
	harness.Check(t, cluster.InitReplica(harness.NewContext(t), 8))
	cluster.StartReplicas(8)
	runSeptet(cluster, "member", "replace", "r3", cluster.Path("r8", "member.toml")).Expect(0)
	waitForRoots(t, cluster, "6 members have a share")
	_, _, plain := startAgent(t, cluster)
	cluster.IssueCertificate("peer", "p1", "--issuer", "rsa")
	matchIsCurrent := func(expected float64) error {
		value, err := devcluster.FetchMetric(t.Context(), cluster.AgentStatusURL(), "septet_agent_revocation_list_current")
		if err == nil && value != expected {
			return fmt.Errorf("revocation_list_current is %v, expected %v", value, expected)
		}
		return err
	}
	harness.WaitUntil(t, "the CRL is current", func() error { return matchIsCurrent(1) })

	// Five members remain, of which four have an RSA share.
	cluster.KillReplicas(4, 5)
	previous := harness.ReadFile(t, plain+"/crl.pem")
	runSeptet(cluster, "instance", "revoke", "peer", "--instance", "p1").Expect(0)
	harness.WaitUntil(t, "the agent has the next CRL of the FROST root", func() error {
		if harness.ReadFile(t, plain+"/crl.pem") == previous {
			return errors.New("crl.pem is unchanged")
		}
		return nil
	})
	harness.Check(t, matchIsCurrent(0))
	cluster.StartReplicas(4)
	harness.WaitUntil(t, "the CRL is current again", func() error { return matchIsCurrent(1) })
}
