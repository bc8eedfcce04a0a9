package golden

import (
	"crypto/x509"
	"errors"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/client/hostconfig"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

var outputDirectory = flag.String("generate", "", "write the files of the current format and state versions to this new directory")

// TestGenerate writes a log with a full tile, a snapshot, a revocation, a recovery, a key rotation and the entries of state versions 2 and 4.
func TestGenerate(t *testing.T) {
	if *outputDirectory == "" {
		t.Skip("-generate is not set") //nolint:forbidigo // It writes new golden files, and checks none.
	}
	harness.Check(t, os.Mkdir(*outputDirectory, 0o755))
	getPath := func(name string) string { return filepath.Join(*outputDirectory, name) }
	cluster := harness.StartCluster(t, devcluster.Options{CertificateLifetime: time.Minute, GenesisArguments: []string{"--retention", "1m", "--max-clock-skew", "4s"}})
	cluster.RunSeptet("cert", "issue", "billing", "--instance", "golden", "--out", getPath("certificate")).Expect(0)
	cluster.RunSeptet("name", "register", "billing", "--instance", "golden", "--address", "192.0.2.1:8443").Expect(0)
	cluster.RunSeptet("cert", "revoke", cluster.IssueCertificate("billing", "revoked")).Expect(0)
	commitRecovery(t, cluster)
	workloadAddress := configureWorkload(t, cluster)
	commitVersion2Entries(t, cluster)
	commitVersion4Entries(t, cluster, workloadAddress)
	load := cluster.StartLoad()
	cluster.WaitForStatus("the first tile is full", func(status harness.Status) bool { return status.Size > 256 })
	load.Stop()
	harness.WaitUntil(t, "r1 has a snapshot", func() error {
		if paths, _ := filepath.Glob(cluster.Path("r1", "data", "snapshots", "0*")); len(paths) == 0 {
			return errors.New("it has none")
		}
		return nil
	})
	rotateKey(cluster, 1)
	cluster.IssueCertificate("billing", "last")
	cluster.RunSeptet("log", "mirror", getPath("mirror"), "--log", cluster.LogURL(1)).Expect(0)
	cluster.RunSeptet("audit", "--once", "--skip-members", "--dir", getPath("audit"), "--log", getPath("mirror")).Expect(0)
	harness.Check(t, cluster.Replica(1).Stop())
	for _, name := range []string{"keys", "data"} {
		harness.Check(t, os.CopyFS(getPath(name), os.DirFS(cluster.Path("r1", name))))
	}
	harness.WriteFile(t, getPath("genesis.pem"), harness.ReadFile(t, cluster.Path("genesis.pem")))
}

// commitVersion2Entries leaves a host marked down and a root rotation in its third step.
func commitVersion2Entries(t *testing.T, cluster *harness.Cluster) {
	cluster.StartReadyAgent() // No host is marked down while all are silent.
	issueFromSilentHost(t, cluster)
	harness.WaitUntil(t, "the host is marked down", func() error { return cluster.RunSeptet("instance", "list").Match(0, "host-down") })
	cluster.RunSeptet("root", "add", "legacy", "--cert=testdata/v1/certificate/bundle.pem", "--no-crl").Expect(0)
	cluster.RunSeptet("root", "set-crl-url", "http://septet.example/crl").Expect(0)
	cluster.RunSeptet("root", "rotate").Expect(0)
	harness.WaitUntil(t, "root 1 is active", func() error { return cluster.RunSeptet("root", "activate", "1").Match(0) })
	cluster.RunSeptet("cert", "revoke", "--keep-instance", cluster.IssueCertificate("job", "released")).Expect(0)
	cluster.RunSeptet("instance", "release", "job", "--instance=released").Expect(0)
}

// issueFromSilentHost enrols a host that sends no heartbeat, and commits three Issue requests with one signature.
func issueFromSilentHost(t *testing.T, cluster *harness.Cluster) {
	tokenPath, configPath := cluster.Path("wiki.token"), cluster.Path("silent", "septet.toml")
	cluster.RunSeptet("group", "set", "wiki", "--service=wiki,@wiki", "--network=192.0.2.0/24", "--max-absence=2d", "--organization=Loma").Expect(0)
	cluster.RunSeptet("token", "create", "wiki", "--out", tokenPath).Expect(0)
	cluster.RunSeptet("host", "join", "--config", configPath, "--token", tokenPath, "--name=silent", "--datacenter=dc1").Expect(0)
	host, err := hostconfig.Load(configPath)
	harness.Check(t, err)
	keyInfo, err := x509.MarshalPKIXPublicKey(client.GenerateSigningKey().Public())
	harness.Check(t, err)
	issuer, requests := cluster.OpenClient(), make([]*schema.Request, 3)
	opening, err := issuer.Prepare(harness.NewContext(t), &schema.OpenIncarnation{Process: "silent", Nonce: 1}, time.Minute, host.HostKey)
	harness.Check(t, err)
	schema.SignRequests(host.GenesisHash, host.HostKey, opening)
	opened, err := issuer.Submit(harness.NewContext(t), opening)
	harness.Check(t, err)
	for i := range requests {
		requests[i], err = issuer.Prepare(harness.NewContext(t), &schema.Issue{
			Name: schema.InstanceName{Service: "wiki", Instance: fmt.Sprint("w", i)}, Address: "192.0.2.2:443", PublicKeyInfo: keyInfo, AcceptsTerms: true, Incarnation: schema.IncarnationID(opened.Index),
			Options: &schema.EndpointOptions{IsUnhealthy: i == 0, Ports: []schema.NamedPort{{Name: "http", Number: 80}}, Aliases: []string{"wiki"}},
		}, time.Minute, host.HostKey)
		harness.Check(t, err)
	}
	schema.SignRequests(host.GenesisHash, host.HostKey, requests...)
	for _, request := range requests {
		_, err = issuer.Submit(harness.NewContext(t), request)
		harness.Check(t, err)
	}
}
