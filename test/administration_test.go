package test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

// joinHost enrols a new host and returns the flag that selects its configuration.
func joinHost(t *testing.T, cluster *harness.Cluster, tokenPath, name string) (configFlag string, result harness.Result) {
	configFlag = "--config=" + filepath.Join(t.TempDir(), "septet.toml")
	return configFlag, cluster.RunSeptet("host", "join", configFlag, "--token", tokenPath, "--name", name, "--datacenter", "dc2")
}

func TestGrantsTokensAndRevocation(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	directory := t.TempDir()
	tokenPath, operatorFlag := filepath.Join(directory, "token"), "--operator-key="+filepath.Join(directory, "deploy.key")
	cluster.RunSeptet("key", "generate", filepath.Join(directory, "deploy.key")).Expect(0)
	policyPath := harness.WriteFile(t, filepath.Join(directory, "policy.toml"),
		"[[operator]]\nname = 'deploy'\nkey = 'deploy.pub'\nservices = ['billing-*']\n[[group]]\nname = 'legacy'\nabsent = true\n")
	cluster.RunSeptet("apply", policyPath).Expect(0, "committed")

	cluster.RunSeptet("group", "set", "all", "--service=*", operatorFlag).Expect(exitRejected)
	cluster.RunSeptet("group", "set", "billing", "--service=billing-*", "--network=10.1.0.0/16", operatorFlag).Expect(0)
	cluster.RunSeptet("token", "create", "absent", operatorFlag).Expect(exitNotFound)
	cluster.RunSeptet("token", "create", "billing", "--out", tokenPath, operatorFlag).Expect(0)
	host, result := joinHost(t, cluster, tokenPath, "h1")
	result.Expect(0)
	_, result = joinHost(t, cluster, tokenPath, "h2")
	result.Expect(exitRejected)

	issue := func(service, instance string, flags ...string) harness.Result {
		return cluster.RunSeptet(append([]string{"cert", "issue", service, "--instance", instance, "--out", t.TempDir()}, flags...)...)
	}
	issue("billing-api", "b1", host, "--address=10.1.0.1:443").Expect(0)
	issue("billing-api", "b2", host, "--address=10.1.0.2:443").Expect(0)
	issue("ledger", "l1", host).Expect(exitRejected, "ledger")
	issue("billing-api", "b3", host, "--address=10.2.0.1:443").Expect(exitRejected, "10.2.0.1")
	issue("billing-api", "b1").Expect(exitRejected, "h1")

	cluster.RunSeptet("instance", "revoke", "billing-api", "--instance", "b1", operatorFlag).Expect(0)
	issue("billing-api", "b1", host).Expect(exitRejected, "revoked")
	cluster.RunSeptet("name", "lookup", "billing-api", "--instance", "b1").Expect(exitNotFound)
	cluster.RunSeptet("name", "lookup", "billing-api").Expect(0, "10.1.0.2:443")
	cluster.RunSeptet("host", "revoke", devcluster.HostName, operatorFlag).Expect(exitRejected)
	cluster.RunSeptet("host", "revoke", "h1", operatorFlag).Expect(0)
	issue("billing-api", "b2", host).Expect(exitRejected)
	cluster.RunSeptet("name", "lookup", "billing-api").Expect(exitNotFound)

	cluster.RunSeptet("operator", "remove", "deploy").Expect(0)
	cluster.RunSeptet("group", "delete", "billing", operatorFlag).Expect(exitRejected)
	cluster.RunSeptet("group", "delete", "billing").Expect(0)
}

func TestAdminsChangeKeysAndParameters(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	directory := t.TempDir()
	getPath := func(name string) string { return filepath.Join(directory, name) }
	cluster.RunSeptet("parameters", "set", "--cert-lifetime", "12h").Expect(0)
	harness.WaitUntil(t, "the parameters change", func() error {
		return cluster.RunSeptet("parameters", "show").Match(0, "cert-lifetime=12h", "retention=90d")
	})
	cluster.RunSeptet("admin", "set", "--threshold=3", "--admin", cluster.Path("admins/admin1.pub"), "--admin", cluster.Path("admins/admin2.pub"), "--admin", cluster.Path("admins/admin3.pub")).Expect(0)
	cluster.RunSeptet("shares", "refresh").Expect(exitRejected)

	// A machine without keys writes the request, and after the first signature two admins sign copies.
	keyless := "--config=" + getPath("septet.toml")
	cluster.RunSeptet("config", "create", keyless, "--genesis", cluster.Path("genesis.pem")).Expect(0)
	cluster.RunSeptet("shares", "refresh", keyless).Expect(exitInvalidInput, "no signing key")
	cluster.RunSeptet("shares", "refresh", keyless, "--out", getPath("first")).Expect(0)
	cluster.RunSeptet("request", "submit", keyless, getPath("first")).Expect(exitInvalidInput, "no signature")
	cluster.RunSeptet("request", "sign", getPath("first"), "--admin-key", cluster.AdminKeyPath(1)).Expect(0)
	harness.WriteFile(t, getPath("second"), harness.ReadFile(t, getPath("first")))
	cluster.RunSeptet("request", "sign", getPath("first"), "--admin-key", cluster.AdminKeyPath(2)).Expect(0)
	cluster.RunSeptet("request", "sign", getPath("second"), "--admin-key", cluster.AdminKeyPath(3)).Expect(0)
	before := cluster.IssueCertificate("billing", "before")
	cluster.RunSeptet("request", "submit", keyless, getPath("first"), getPath("second")).Expect(0, "refresh")
	cluster.WaitForStatus("the new sharing is active", func(status harness.Status) bool {
		return status.Replicas[0].Status != nil && status.Replicas[0].Status.Sharing > 1
	})
	if after := cluster.IssueCertificate("billing", "after"); harness.ReadFile(t, after+"/bundle.pem") != harness.ReadFile(t, before+"/bundle.pem") {
		t.Error("resharing changed the root")
	}
}

func TestMembersChangeUnderLoad(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	cluster.StartReadyAgent()
	before := cluster.IssueCertificate("billing", "before")
	load := cluster.StartLoad()
	waitForMembers := func(expected string) {
		t.Helper()
		cluster.WaitForStatus("the members are "+expected, func(status harness.Status) bool {
			var names []string
			for _, replica := range status.Replicas {
				names = append(names, replica.Name)
			}
			return strings.Join(names, " ") == expected && status.Serving == len(names)
		})
		load.WaitForProgress(10)
	}

	epoch := cluster.GetStatus().Epoch
	cluster.RunSeptet("member", "rotate", "r4").Expect(0)
	cluster.WaitForStatus("the rotation starts an epoch", func(status harness.Status) bool { return status.Epoch > epoch })

	cluster.KillReplicas(3)
	harness.Check(t, cluster.InitReplica(t.Context(), 8))
	cluster.RunSeptet("member", "replace", "r3", cluster.Path("r8", "member.toml")).Expect(0)
	harness.WaitUntil(t, "status names the absent member", func() error { return cluster.RunSeptet("status").Match(0, "is pending", "waiting for") })
	cluster.StartReplicas(8)
	waitForMembers("r1 r2 r4 r5 r6 r7 r8")

	harness.Check(t, cluster.InitReplica(t.Context(), 9))
	cluster.StartReplicas(9)
	cluster.RunSeptet("member", "add", cluster.Path("r9", "member.toml")).Expect(0)
	waitForMembers("r1 r2 r4 r5 r6 r7 r8 r9")
	cluster.RunSeptet("member", "remove", "r1").Expect(0)
	waitForMembers("r2 r4 r5 r6 r7 r8 r9")

	harness.Check(t, cluster.Replica(5).Stop())
	settingsPath := cluster.Path("r5", "replica.toml")
	harness.WriteFile(t, settingsPath, strings.ReplaceAll(harness.ReadFile(t, settingsPath), cluster.ReplicaAddress(5), cluster.ReplicaAddress(15)))
	cluster.RunSeptet("member", "set-address", "r5", cluster.ReplicaAddress(15)).Expect(0)
	cluster.StartReplicas(5)
	waitForMembers("r2 r4 r5 r6 r7 r8 r9")

	cluster.RunSeptet("cert", "verify", before).Expect(0)
	cluster.IssueCertificate("billing", "after", "--address", "192.0.2.1:443")
	cluster.WaitForDNS("billing.svc", dns.RcodeSuccess)
	cluster.CheckReceipts(2, load.Stop())
}

func TestRecoveryAfterThreeLostDisks(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	issued := cluster.IssueCertificate("billing", "before")
	cluster.RunSeptet("recover").Expect(exitFailure, "nothing to recover")
	load := cluster.StartLoad()
	load.WaitForProgress(20)
	certificates := load.Stop()
	lost := []int{1, 4, 6}
	cluster.KillReplicas(lost...)
	for _, number := range lost {
		harness.Check(t, os.RemoveAll(cluster.Path(fmt.Sprint("r", number), "data")))
	}
	cluster.StartReplicas(lost...)
	cluster.WaitForStatus("three members are learners", func(status harness.Status) bool {
		return !slices.ContainsFunc(lost, func(number int) bool {
			report := status.Replicas[number-1].Status
			return report == nil || report.LearnerMark == nil
		})
	})
	cluster.RunSeptet("status", "--require-quorum").Expect(exitUnavailable, "has lost its data")

	requestPath := filepath.Join(t.TempDir(), "recovery.pem")
	cluster.RunSeptet("recover", "--receipt", filepath.Join(issued, "receipt.tlog-proof"), "--admin-key", cluster.AdminKeyPath(1), "--out", requestPath).Expect(0)
	cluster.RunSeptet("request", "submit", requestPath).Expect(exitRejected)
	cluster.RunSeptet("request", "sign", requestPath, "--admin-key", cluster.AdminKeyPath(3)).Expect(0)
	cluster.RunSeptet("request", "submit", requestPath, "--timeout", harness.Timeout.String()).Expect(0, "accepted", "keep every confirmed entry")
	cluster.IssueCertificate("billing", "after")
	cluster.WaitForStatus("all members serve", func(status harness.Status) bool { return status.Serving == devcluster.ReplicaCount })
	cluster.CheckReceipts(2, certificates)
}
