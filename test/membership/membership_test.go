package membership

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/test/harness"
	"github.com/lomafreight/septet/test/scenario"
)

const exitRejected, exitUnavailable = 3, 4

// commitOffline runs a command with --out, has two admins sign the file in turn, and submits it.
func commitOffline(t *testing.T, cluster *scenario.Cluster, arguments ...string) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "change.pem")
	cluster.RunSeptet(append(arguments, "--admin-key", cluster.AdminKeyPath(3), "--out", path)...).Expect(0)
	cluster.RunSeptet("request", "submit", path, "--timeout=2m").Expect(exitRejected)
	cluster.RunSeptet("request", "sign", path, "--admin-key", cluster.AdminKeyPath(2)).Expect(0)
	cluster.RunSeptet("request", "submit", path, "--timeout=2m").Expect(0, "committed")
}

// initReplica creates a replica that knows the address of one current member.
func initReplica(t *testing.T, cluster *scenario.Cluster, number, hint int) {
	t.Helper()
	harness.Check(t, cluster.InitReplica(t.Context(), number))
	path := cluster.ReplicaPath(number, "replica.toml")
	harness.WriteFile(t, path, harness.ReadFile(t, path)+"\n[peer_hints]\n"+devcluster.ReplicaName(hint)+" = '"+cluster.ReplicaAddress(hint)+"'\n")
}

// replaceMembers replaces each of old by the replica whose number is 7 higher, and returns the members.
func replaceMembers(t *testing.T, cluster *scenario.Cluster, members []int, old ...int) []int {
	t.Helper()
	members = slices.DeleteFunc(slices.Clone(members), func(number int) bool { return slices.Contains(old, number) })
	arguments := []string{"member", "replace"}
	for _, number := range old {
		successor := number + devcluster.ReplicaCount
		initReplica(t, cluster, successor, members[0])
		cluster.StartReplicas(successor)
		arguments = append(arguments, devcluster.ReplicaName(number), cluster.ReplicaPath(successor, "member.toml"))
		members = append(members, successor)
	}
	commitOffline(t, cluster, arguments...)
	cluster.WaitForMembers(members...)
	return members
}

func TestAdminsReplaceAllSevenMembers(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{})
	settings, issued := harness.ReadFile(t, cluster.HostConfigPath()), cluster.IssueCertificate("billing", "before")
	members := scenario.AllReplicas
	for _, old := range [][]int{{1}, {2, 3}, {4, 5}, {6, 7}} {
		members = replaceMembers(t, cluster, members, old...)
		for _, number := range old {
			cluster.WaitForReplica(number, "is retired", func(status *client.Status) bool { return status.Phase == protocol.PhaseRetired })
			harness.Check(t, cluster.Replica(number).Stop())
		}
	}

	// No configured address answers any more, and the agent still finds the cluster after a restart.
	cluster.WaitForExpiry()
	cluster.Tolerate(scenario.AgentLookup)
	cluster.Agent().Kill()
	cluster.StartReadyAgent()
	cluster.RunSeptet("cert", "verify", issued, "--allow-expired").Expect(0)
	if harness.ReadFile(t, cluster.HostConfigPath()) != settings {
		t.Error("the host's configuration has changed")
	}
	// A host that knows only the genesis members needs the address of one current member.
	sleeperPath := filepath.Join(t.TempDir(), "septet.toml")
	cluster.RunSeptet("config", "create", "--config", sleeperPath, "--genesis", cluster.Path("genesis.pem")).Expect(0)
	cluster.RunSeptet("status", "--config", sleeperPath, "--timeout=2s").Expect(exitUnavailable)
	harness.WriteFile(t, sleeperPath, strings.ReplaceAll(harness.ReadFile(t, sleeperPath), cluster.ReplicaAddress(1), cluster.ReplicaAddress(members[0])))
	cluster.RunSeptet("status", "--config", sleeperPath, "--require-quorum", "--timeout=2m").Expect(0)

	// The new members alone restart from cold.
	cluster.EndOutage(members...)
	cluster.BeginOutage()
	cluster.KillReplicas(members...)
	cluster.WaitForExpiry()
	cluster.StartReplicas(members...)
	cluster.EndOutage(members...)
	cluster.Verify()
}

func TestAdminsReplaceADeadMember(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{})
	runbook := cluster.OpenRunbook("replace-member")
	cluster.KillReplicas(3)
	harness.Check(t, os.RemoveAll(cluster.ReplicaPath(3, "keys")))
	runbook.WaitForOutput("symptom")

	runbook.Run("init", "DIR="+cluster.ReplicaPath(8), "ADDRESS="+cluster.ReplicaAddress(8), "PEER_ADDRESS="+cluster.ReplicaAddress(1), "GENESIS="+cluster.Path("genesis.pem"))
	// Replicas that share one loopback interface need their own ports.
	editSettings(t, cluster, 8, "':", "'127.0.0.1:",
		"127.0.0.1:7701", strings.TrimPrefix(cluster.LogURL(8), "http://"), "127.0.0.1:7702", strings.TrimPrefix(cluster.StatusURL(8), "http://"))
	harness.WriteFile(t, filepath.Join(runbook.Directory, "r8.toml"), harness.ReadFile(t, cluster.ReplicaPath(8, "member.toml")))
	runbook.Run("request")
	runbook.Try("submit").Expect(exitRejected)
	runbook.Run("sign")
	runbook.Run("submit")
	runbook.WaitForOutput("pending")
	cluster.WaitForProgress(10)
	runbook.StartReplicas("start", 8)
	runbook.WaitForOutput("result")
	cluster.WaitForMembers(1, 2, 4, 5, 6, 7, 8)
	cluster.Verify()
}

func editSettings(t *testing.T, cluster *scenario.Cluster, number int, oldAndNew ...string) {
	t.Helper()
	path := cluster.ReplicaPath(number, "replica.toml")
	harness.WriteFile(t, path, strings.NewReplacer(oldAndNew...).Replace(harness.ReadFile(t, path)))
}

func TestAdminsReplaceABadDealerAndAWithholder(t *testing.T) {
	const dealer, withholder = 2, 6
	cluster := scenario.StartCluster(t, scenario.Options{})
	runbook := cluster.OpenRunbook("stalled-ceremony")
	cluster.ConvertToLiars(dealer, withholder)
	cluster.SetBehaviours(dealer, "bad-dealing")
	harness.WaitUntil(t, "a resharing survives a bad dealing", func() error {
		before, err := cluster.GetReplicaStatus(1)
		harness.Check(t, err)
		cluster.RunSeptet("shares", "refresh", "--timeout=2m").Expect(0)
		cluster.WaitForReplica(1, "reshares despite the dealer", func(status *client.Status) bool { return status.Sharing > before.Sharing })
		if !cluster.HasLied(dealer, "bad-dealing") {
			return errors.New("the dealer has not dealt")
		}
		return nil
	})

	cluster.SetBehaviours(withholder, "no-ceremony", "no-shares")
	cluster.WaitForLie(withholder, "no-shares")
	cluster.RunSeptet("shares", "refresh", "--timeout=2m").Expect(0)
	cluster.WaitForLie(withholder, "no-ceremony")
	runbook.WaitForOutput("symptom")
	cluster.WaitForProgress(10)

	for _, number := range []int{8, 9} {
		initReplica(t, cluster, number, 1)
		cluster.StartReplicas(number)
		harness.WriteFile(t, filepath.Join(runbook.Directory, devcluster.ReplicaName(number)+".toml"), harness.ReadFile(t, cluster.ReplicaPath(number, "member.toml")))
	}
	runbook.Run("replace")
	cluster.WaitForMembers(1, 3, 4, 5, 7, 8, 9)
	runbook.WaitForOutput("result")
	cluster.Verify()
}

func TestAdminsAddMoveAndRemoveMembers(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{})
	runbook := cluster.OpenRunbook("change-members")
	initReplica(t, cluster, 8, 1)
	harness.WriteFile(t, filepath.Join(runbook.Directory, "r8.toml"), harness.ReadFile(t, cluster.ReplicaPath(8, "member.toml")))
	runbook.Run("add")
	runbook.Run("cancel")
	cluster.WaitForReplica(1, "has no pending change", func(status *client.Status) bool { return len(status.PendingMembers) == 0 })
	cluster.StartReplicas(8)
	runbook.Run("add")
	cluster.WaitForMembers(1, 2, 3, 4, 5, 6, 7, 8)
	runbook.WaitForOutput("added")

	const moved = 5
	address := cluster.ReplicaAddress(15)
	harness.Check(t, cluster.Replica(moved).Stop())
	editSettings(t, cluster, moved, cluster.ReplicaAddress(moved), address)
	runbook.Run("set-address", "ADDRESS="+address)
	cluster.StartReplicas(moved)
	cluster.WaitForMembers(1, 2, 3, 4, 5, 6, 7, 8)
	if report := cluster.GetStatus().Replicas[moved-1]; report.Address != address || report.Status == nil {
		t.Errorf("status has %+v, expected a reply from %s", report, address)
	}

	runbook.Run("remove")
	cluster.WaitForMembers(2, 3, 4, 5, 6, 7, 8)
	runbook.WaitForOutput("removed")
	cluster.Verify()
}

func TestAdminsChangeTheirKeysAndTheParameters(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{})
	runbook := cluster.OpenRunbook("admins")
	runbook.Run("generate")
	runbook.Run("set")
	runbook.WaitForOutput("show")
	// The development host signs with the keys of alice, who is no longer an admin, and bob.
	cluster.RunSeptet("shares", "refresh", "--timeout=2m").Expect(exitRejected)

	runbook.Run("set-parameters")
	runbook.WaitForOutput("show-parameters")
	for _, number := range scenario.AllReplicas {
		cluster.WaitForReplica(number, "renews with the new lifetime", func(status *client.Status) bool { return time.Until(status.CertificateExpiry) > 11*time.Hour })
	}
	cluster.Verify()
}
