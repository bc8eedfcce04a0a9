package golden

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spiffe/go-spiffe/v2/svid/jwtsvid"
	"github.com/spiffe/go-spiffe/v2/workloadapi"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/test/harness"
)

// configureWorkload gives the agent an instance that selects the test, and returns the address of its Workload API.
func configureWorkload(t *testing.T, cluster *harness.Cluster) (address string) {
	directory := testutil.Must(os.MkdirTemp("", "golden")) // The path of a socket must be short.
	t.Cleanup(func() { os.RemoveAll(directory) })
	socketPath := filepath.Join(directory, "workload.sock")
	text := strings.Replace(harness.ReadFile(t, cluster.HostConfigPath()), "[agent]\n", fmt.Sprintf("[agent]\nworkload_socket = '%s'\n", socketPath), 1)
	harness.WriteFile(t, cluster.HostConfigPath(), text+fmt.Sprintf("\n[[service]]\nname = 'shop'\ninstance = 's1'\nworkload.user = '%d'\n", os.Geteuid()))
	return "unix://" + socketPath
}

// commitRecovery adds a recovery link to the chain. Three members lose their data, and no entry is lost.
func commitRecovery(t *testing.T, cluster *harness.Cluster) {
	numbers := []int{5, 6, 7}
	cluster.KillReplicas(numbers...)
	for _, number := range numbers {
		harness.Check(t, os.RemoveAll(cluster.Path(devcluster.ReplicaName(number), "data")))
	}
	cluster.StartReplicas(numbers...)
	cluster.RunSeptet("recover", "--timeout", harness.Timeout.String()).Expect(0, "accepted")
	waitUntilAllServe(cluster)
}

// commitVersion4Entries needs the agent and the silent host of commitVersion2Entries.
func commitVersion4Entries(t *testing.T, cluster *harness.Cluster, workloadAddress string) {
	cluster.RunSeptet("name", "register", "wiki", "--instance=w1", "--address=192.0.2.3:443", "--tag=moved", "--metadata=version=4").Expect(0)
	cluster.RunSeptet("group", "set", "empty", "--service=_none").Expect(0)
	cluster.RunSeptet("group", "set", devcluster.HostGroup, "--service=*,*.shop", "--network=0.0.0.0/0", "--issuer=frost,rsa,jwt", "--certify-addresses",
		"--dns-suffix=example.test", "--max-lifetime=50s", "--max-instances=1000000", "--operations-per-minute=1000000").Expect(0)
	cluster.IssueCertificate("cart.shop", "c1", "--key-type=p521", "--lifetime=20s", "--address=192.0.2.4:443")
	cluster.RunSeptet("instance", "release", "cart.shop", "--instance=c1").Expect(0)

	waitForRSAKeys := func(fragments ...string) {
		harness.WaitUntil(t, fmt.Sprintf("the RSA keys show %q", fragments), func() error { return cluster.RunSeptet("rsa", "list").Match(0, fragments...) })
	}
	cluster.RunSeptet("rsa", "certify", addRSAKey(t, cluster)).Expect(0)
	waitForRSAKeys("is active", "7 members have a share")
	revoked := cluster.IssueCertificate("portal", "p1", "--issuer=rsa", "--extra-name=192.0.2.5", "--extra-name=portal.example.test")
	cluster.RunSeptet("cert", "revoke", revoked).Expect(0)

	cluster.RunSeptet("rsa", "enable-jwt", addRSAKey(t, cluster), "--issuer-url=https://oidc.example.test").Expect(0)
	harness.WaitUntil(t, "the workload has a JWT-SVID", func() error {
		_, err := workloadapi.FetchJWTSVID(harness.NewContext(t), jwtsvid.Params{Audience: "golden"}, workloadapi.WithAddr(workloadAddress))
		return err
	})
}

// addRSAKey returns the directory of a dealing whose shares the members have.
func addRSAKey(t *testing.T, cluster *harness.Cluster) string {
	directory := t.TempDir()
	planPath := filepath.Join(directory, "plan.json")
	cluster.RunSeptet("rsa", "prepare", planPath).Expect(0)
	cluster.RunSeptet("rsa", "deal", planPath, "--out", directory).Expect(0)
	cluster.RunSeptet("rsa", "add", directory).Expect(0)
	return directory
}
