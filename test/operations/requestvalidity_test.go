package operations

import (
	"path/filepath"
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

func TestOperatorRequestWithExcessValidityIsRejected(t *testing.T) {
	t.Parallel()
	const exitRejected = 3
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	keyPath := filepath.Join(directory, "deploy.key")
	cluster.RunSeptet("key", "generate", keyPath).Expect(0)
	cluster.RunSeptet("operator", "set", "deploy", "--key", filepath.Join(directory, "deploy.pub"), "--service", "web-*").Expect(0)
	writeRequest := func(validity string) string {
		path := filepath.Join(directory, validity+".pem")
		// Only --operator-key limits the validity when the file is written.
		cluster.RunSeptet("group", "set", "web", "--service", "web-*", "--admin-key", keyPath, "--out", path, "--valid-for", validity).Expect(0)
		return path
	}
	cluster.RunSeptet("request", "submit", writeRequest("24h"), "--timeout=10s").Expect(exitRejected, "--valid-for 1h")
	cluster.RunSeptet("request", "submit", writeRequest("1h")).Expect(0, "committed")
}
