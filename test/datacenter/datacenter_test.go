package datacenter

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
	"github.com/lomafreight/septet/test/scenario"
)

// dialExample connects to the example service with the standard library's resolver and host name check.
func dialExample(t *testing.T, cluster *scenario.Cluster) error {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM([]byte(harness.ReadFile(t, cluster.Path("hello", credentials.BundleFile))))
	resolver := &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, cluster.DNSAddress())
	}}
	dialer := tls.Dialer{NetDialer: &net.Dialer{Resolver: resolver}, Config: &tls.Config{RootCAs: roots}}
	connection, err := dialer.DialContext(harness.NewContext(t), "tcp", fmt.Sprint("hello.svc.", devcluster.Domain, ":", cluster.BasePort+devcluster.ExamplePortOffset))
	if err == nil {
		_ = connection.Close() // the server may already have refused the missing client certificate
	}
	return err
}

// startNewReplica starts a replica in datacenter, and gives its member file to runbook.
func startNewReplica(t *testing.T, cluster *scenario.Cluster, runbook *scenario.Runbook, number int, datacenter string) {
	t.Helper()
	harness.Check(t, cluster.InitReplicaIn(t.Context(), number, datacenter))
	harness.WriteFile(t, filepath.Join(runbook.Directory, devcluster.ReplicaName(number)+".toml"), harness.ReadFile(t, cluster.ReplicaPath(number, "member.toml")))
	cluster.StartReplicas(number)
}

func TestSevenReplicasLoseASiteAndGrowToNine(t *testing.T) {
	harness.RequirePrograms(t, "dig")
	cluster := scenario.StartCluster(t, scenario.Options{CertificateLifetime: time.Hour, SiteSizes: []int{3, 2, 2}})
	runbook := cluster.OpenRunbook("lost-datacenter")
	listHostVariables := func() []string {
		return []string{"SEPTET_CONFIG=" + cluster.HostConfigPath(), fmt.Sprint("AGENT_PID=", cluster.Agent().PID()), fmt.Sprint("DNS_PORT=", cluster.BasePort+devcluster.DNSPortOffset)}
	}
	example, err := cluster.ServeExample()
	harness.Check(t, err)
	defer example.Close()

	// The manual has users append further tables.
	harness.WriteFile(t, cluster.HostConfigPath(), harness.ReadFile(t, cluster.HostConfigPath())+"\n[agent]\n")
	cluster.BeginOutage()
	cluster.KillReplicas(1, 2, 3)
	runbook.WaitForOutput("symptom", listHostVariables()...)
	if dialExample(t, cluster) == nil {
		t.Error("a name resolved without a quorum and without serve_stale_until")
	}
	cluster.AllowStaleAnswers()
	runbook.Run("serve-stale", listHostVariables()...)
	runbook.WaitForOutput("stale", listHostVariables()...)
	harness.Check(t, dialExample(t, cluster))

	// An agent with an empty cache gets the names from the one replica that is left, which has also restarted.
	cluster.Agent().Kill()
	cluster.KillReplicas(4, 5, 6, 7)
	cluster.StartReplicas(7)
	_, err = cluster.StartAgent()
	harness.Check(t, err)
	harness.WaitUntil(t, "the restarted agent serves stale names", func() error { return dialExample(t, cluster) })
	runbook.Run("end-stale", listHostVariables()...)
	cluster.WaitForDNS("hello.svc", dns.RcodeServerFailure)

	cluster.StartReplicas(3, 4, 5, 6)
	runbook.WaitForOutput("result")
	cluster.EndOutage(3, 4, 5, 6, 7)
	cluster.StartReplicas(1, 2)

	startNewReplica(t, cluster, runbook, 8, "dc2")
	startNewReplica(t, cluster, runbook, 9, "dc3")
	runbook.Run("grow")
	cluster.WaitForMembers(1, 2, 3, 4, 5, 6, 7, 8, 9)
	runbook.WaitForOutput("grown")

	// No outage is declared, so the same loss must now fail no lookup.
	cluster.KillReplicas(1, 2, 3)
	cluster.WaitForProgress(10)
	for number := 10; number <= 12; number++ {
		startNewReplica(t, cluster, runbook, number, "dc4")
	}
	runbook.Run("replace")
	cluster.WaitForMembers(4, 5, 6, 7, 8, 9, 10, 11, 12)
	runbook.WaitForOutput("grown")
	cluster.Verify()
}

// The paused site holds the leader, both successors and the host's preferred replicas.
func TestNineReplicasServeAndRestartWithoutASite(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{SiteSizes: []int{3, 3, 3}})
	lost, remaining := []int{1, 2, 3}, []int{4, 5, 6, 7, 8, 9}
	for _, number := range lost {
		cluster.Replica(number).Pause()
	}
	cluster.RunSeptet("status", "--require-quorum", "--timeout=1m").Expect(0, "6 of 9 members are serving and the quorum is 6")
	cluster.IssueCertificate("billing", "b1")
	cluster.RunSeptet("name", "lookup", "hello", "--timeout=1m").Expect(0)
	cluster.WaitForExpiry()

	cluster.BeginOutage()
	cluster.KillReplicas(append(lost, remaining...)...)
	cluster.WaitForExpiry()
	cluster.StartReplicas(remaining...)
	cluster.EndOutage(remaining...)
	cluster.StartReplicas(lost...)
	cluster.Verify()
}
