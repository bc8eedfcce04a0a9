package liars

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/log/evidence"
	"github.com/lomafreight/septet/internal/testing/liar"
	"github.com/lomafreight/septet/test/harness"
	"github.com/lomafreight/septet/test/scenario"
)

func TestEvidenceAppearsInStatusAndVerifiesOffline(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{})
	const culprit, holder = 2, 7
	cluster.ConvertToLiars(culprit)
	cluster.SetBehaviours(culprit, "equivocate", "forge-heads")
	status := cluster.WaitForReplica(holder, "holds two proofs", func(status *client.Status) bool { return len(status.Evidence) == 2 })
	name := devcluster.ReplicaName(culprit)
	cluster.RunSeptet("status").Expect(0, "evidence against "+name)

	for _, stored := range status.Evidence {
		path := cluster.ReplicaPath(holder, "data", stored.File)
		var finding evidence.Finding
		cluster.RunSeptet("evidence", "verify", path, "--json").Expect(0).DecodeJSON(&finding)
		if string(finding.Kind) != stored.Kind || len(finding.Culprits) != 1 || finding.Culprits[0].Name != name {
			t.Errorf("%s proves %+v, expected %s by %s", path, finding, stored.Kind, name)
		}

		otherGenesis := finding.Culprits[0].SigningKey.String()
		cluster.RunSeptet("evidence", "verify", path, "--genesis-hash", otherGenesis).Expect(1, "genesis hash is")
		data, err := os.ReadFile(path)
		harness.Check(t, err)
		truncated := harness.WriteFile(t, filepath.Join(t.TempDir(), "truncated"), string(data[:len(data)-1]))
		cluster.RunSeptet("evidence", "verify", truncated).Expect(1, "truncated")
	}
	cluster.Verify()
}

func TestCertificatesAreIssuedThroughEveryBehaviour(t *testing.T) {
	cluster := scenario.StartCluster(t, scenario.Options{})
	liars := []int{3, 4}
	cluster.ConvertToLiars(liars...)
	for _, behaviour := range liar.ListBehaviours() {
		for _, number := range liars {
			cluster.SetBehaviours(number, behaviour)
			harness.WaitUntil(t, "the liar has switched to "+behaviour, func() error {
				if cluster.CountLogLines(number, "behaviours=["+behaviour+"]") == 0 {
					return os.ErrNotExist
				}
				return nil
			})
		}
		cluster.WaitForProgress(3)
	}
	for _, number := range liars {
		cluster.SetBehaviours(number)
	}
	cluster.Verify()
}
