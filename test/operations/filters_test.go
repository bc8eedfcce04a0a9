package operations

import (
	"encoding/json"
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

func TestListFilterIsCompleteOrRefused(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	run := cluster.RunSeptet
	run("key", "generate", filepath.Join(directory, "root.key")).Expect(0)
	run("operator", "set", "superuser", "--key", filepath.Join(directory, "root.pub"), "--service", "*").Expect(0)
	for _, service := range []string{"@wiki", "_relay", "web"} {
		run("operator", "list", "--service", service).Expect(0, "superuser")
	}
	run("name", "register", "web", "--instance", "w1", "--address", "[2001:0db8:0:0:0:0:0:1]:443").Expect(0)
	for _, address := range []string{"[2001:0db8:0:0:0:0:0:1]:443", "[2001:0DB8::1]:*", "[2001:*"} {
		run("instance", "list", "--address", address).Expect(0, "w1")
	}
	run("instance", "list", "--address", "127.0.0.1").Expect(2, "--address")
	run("host", "list", "--group", "web,dev").Expect(2, "--group")
	run("instance", "list", "--service", "*-api").Expect(2, "--service")

	run("operator", "remove", "superuser").Expect(0)
	run("host", "list", "--operator-key", filepath.Join(directory, "root.key")).Expect(3, "unauthorized")
}

func TestCertificateVerifiesAfterItsPendingRootHasLeftTheBundle(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	credentials := filepath.Join(t.TempDir(), "w1")
	for id := 1; id <= schema.MaxRoots; id++ {
		cluster.RunSeptet("root", "rotate").Expect(0)
		harness.WaitUntil(t, "the new root is pending", func() error {
			var list struct{ Roots []struct{ Status string } }
			err := json.Unmarshal([]byte(cluster.RunSeptet("root", "list", "--json").Stdout), &list)
			if err == nil && list.Roots[len(list.Roots)-1].Status != "pending" {
				err = errors.New("the last root is " + list.Roots[len(list.Roots)-1].Status)
			}
			return err
		})
		if id == 1 {
			cluster.RunSeptet("cert", "issue", "web", "--instance", "w1", "--out", credentials).Expect(0)
		}
		cluster.RunSeptet("root", "retire", fmt.Sprint(id)).Expect(0)
	}
	cluster.RunSeptet("cert", "verify", credentials).Expect(0, "verified")
}
