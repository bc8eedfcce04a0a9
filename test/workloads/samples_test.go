//go:build linux

package workloads

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"math/big"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/test/harness"
)

// A sampleRoot stands for one root of a rotation, and has issued one certificate for 127.0.0.1.
type sampleRoot struct {
	certificate, leaf *x509.Certificate
	key, leafKey      ed25519.PrivateKey
}

func newSampleRoot(name string) *sampleRoot {
	r := new(sampleRoot)
	_, r.key, _ = ed25519.GenerateKey(nil)
	_, r.leafKey, _ = ed25519.GenerateKey(nil)
	template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign}
	r.certificate = r.signCertificate(template, template, r.key, time.Hour)
	r.issueLeaf(time.Hour)
	return r
}

func (r *sampleRoot) issueLeaf(timeToExpiry time.Duration) {
	template := &x509.Certificate{Subject: pkix.Name{CommonName: "leaf"}, IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}}
	r.leaf = r.signCertificate(template, r.certificate, r.leafKey, timeToExpiry)
}

// signCertificate returns a certificate with a lifetime of two hours.
func (r *sampleRoot) signCertificate(template, parent *x509.Certificate, key ed25519.PrivateKey, timeToExpiry time.Duration) *x509.Certificate {
	template.NotBefore, template.NotAfter = time.Now().Add(timeToExpiry-2*time.Hour), time.Now().Add(timeToExpiry)
	return testutil.Must(x509.ParseCertificate(testutil.Must(x509.CreateCertificate(rand.Reader, template, parent, key.Public(), r.key))))
}

func encodePEM(kind string, content []byte) string {
	return string(pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: content}))
}

// writeSampleFiles writes the files of an agent whose certificate is that of the last of roots.
func writeSampleFiles(t *testing.T, directory string, revoked []x509.RevocationListEntry, roots ...*sampleRoot) {
	last := roots[len(roots)-1]
	files := map[string]string{"cert.pem": encodePEM("CERTIFICATE", last.leaf.Raw), "key.pem": encodePEM("PRIVATE KEY", testutil.Must(x509.MarshalPKCS8PrivateKey(last.leafKey)))}
	files["combined.pem"] = files["cert.pem"] + files["key.pem"]
	for _, root := range roots {
		list := &x509.RevocationList{Number: big.NewInt(1), ThisUpdate: root.leaf.NotBefore, NextUpdate: root.leaf.NotAfter, RevokedCertificateEntries: revoked}
		files["bundle.pem"] += encodePEM("CERTIFICATE", root.certificate.Raw)
		files["crl.pem"] += encodePEM("X509 CRL", testutil.Must(x509.CreateRevocationList(rand.Reader, list, root.certificate, root.key)))
	}
	harness.Check(t, os.MkdirAll(directory, 0o700))
	for name, content := range files {
		harness.WriteFile(t, filepath.Join(directory, name), content)
	}
}

func TestJavaSampleTrustsEveryRootAndChecksTheCRL(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "java")
	directory, oldRoot, newRoot := t.TempDir(), newSampleRoot("old"), newSampleRoot("new")
	stopPath := filepath.Join(directory, "stop")
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintln(writer, "hello", os.WriteFile(stopPath, nil, 0o600))
	}))
	server.TLS = &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{newRoot.leaf.Raw}, PrivateKey: newRoot.leafKey}}}
	server.StartTLS()
	defer server.Close()
	runClient := func(revoked ...x509.RevocationListEntry) harness.Result {
		harness.Check(t, os.RemoveAll(stopPath))
		writeSampleFiles(t, filepath.Join(directory, "current"), revoked, oldRoot, newRoot)
		return harness.Run(t, "java", "-XX:-UsePerfData", "testdata/Client.java", directory, server.URL, stopPath)
	}
	runClient().Expect(0, "hello")
	runClient(x509.RevocationListEntry{SerialNumber: newRoot.leaf.SerialNumber, RevocationTime: newRoot.leaf.NotBefore}).Expect(1, "revoked")
}

func TestMongoRecipeRestartsOnlyAServerThatLacksTheRoot(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "mongod", "openssl")
	pythonPath := filepath.Join(filepath.Dir(testutil.Must(filepath.EvalSymlinks(testutil.Must(exec.LookPath("mongod"))))), "python3")
	directory, oldRoot, newRoot := t.TempDir(), newSampleRoot("old"), newSampleRoot("new")
	filesPath := filepath.Join(directory, "mongo-tls")
	replacer := strings.NewReplacer("/srv", directory, manualAddress, "127.0.0.1", "27018", fmt.Sprint(harness.ReservePorts(t)))
	writeBlock := func(name string) string {
		return harness.WriteFile(t, filepath.Join(directory, name), replacer.Replace(harness.ReadManualBlock(t, "../../docs/servers.md", name)))
	}
	scriptPath := writeBlock("mongo-rotate")
	harness.Check(t, os.Chmod(harness.WriteFile(t, filepath.Join(directory, "systemctl"), "#!/bin/sh\necho systemctl \"$@\"\n"), 0o700))
	harness.Check(t, os.Symlink(testutil.Must(exec.LookPath("openssl")), filepath.Join(directory, "openssl")))
	runReload := func() harness.Result {
		command := exec.CommandContext(harness.NewContext(t), pythonPath, scriptPath)
		command.Dir, command.Env = filesPath, []string{"PATH=" + directory}
		return harness.RunCommand(t, command)
	}
	reloadWithoutRestart := func() error {
		result := runReload()
		if strings.Contains(result.Stdout, "systemctl") {
			t.Fatalf("rotate.py has restarted a server that is starting or has a valid certificate: %s", result.Stdout)
		}
		return result.Match(0)
	}

	writeSampleFiles(t, filesPath, nil, oldRoot)
	if reloadWithoutRestart() == nil {
		t.Error("rotate.py succeeds without a server")
	}
	harness.StartProcess(t, filepath.Join(directory, "mongod.log"), "mongod", "--config", writeBlock("mongo-config"), "--dbpath", t.TempDir(), "--nounixsocket")
	harness.WaitUntil(t, "mongod reloads", reloadWithoutRestart)
	writeSampleFiles(t, filesPath, nil, oldRoot, newRoot)
	if reloadWithoutRestart() == nil {
		t.Error("mongod accepts a certificate of a root that it lacks")
	}
	for _, timeToExpiry := range []time.Duration{-time.Minute, 5 * time.Second, 3 * time.Hour} {
		newRoot.issueLeaf(timeToExpiry)
		writeSampleFiles(t, filesPath, nil, newRoot)
		if result := runReload(); result.Match(1) != nil || strings.Contains(result.Stdout, "systemctl") {
			t.Errorf("expected a failure without a restart for a certificate from %v to %v, got %q", newRoot.leaf.NotBefore, newRoot.leaf.NotAfter, result.Stdout)
		}
	}
	newRoot.issueLeaf(time.Hour)
	writeSampleFiles(t, filesPath, nil, newRoot)
	t.Log(runReload().Stdout)
	harness.WaitUntil(t, "rotate.py restarts mongod", func() error { return runReload().Match(1, "systemctl try-restart --no-block mongod") })
}
