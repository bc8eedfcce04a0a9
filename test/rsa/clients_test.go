package rsa

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/test/harness"
)

func TestStockClientsAcceptRSACertificates(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "chromium", "certutil", "vfychain", "psql", "postgres", "initdb", "java11", "curl", "openssl", "setpriv", "python3")
	for _, hasCompanyCA := range []bool{false, true} {
		t.Run(map[bool]string{false: "self-signed", true: "company"}[hasCompanyCA], func(t *testing.T) {
			t.Parallel()
			cluster := harness.StartCluster(t, devcluster.Options{})
			grantExtraNames(cluster)
			dealing := addRoot(t, cluster)
			certify := []string{"rsa", "certify", dealing}
			if hasCompanyCA {
				harness.SignWithCompanyCA(t, dealing)
				runSeptet(cluster, append(certify, "--chain", dealing+"/signed.der")...).Expect(exitInvalidInput, "every certificate up to the self-signed root")
				runSeptet(cluster, append(certify, "--chain", dealing+"/parents.pem")...).Expect(exitInvalidInput, "no certificate has the dealt key")
				runSeptet(cluster, append(certify, "--chain", dealing+"/parents.pem", "--chain", dealing+"/leaf.pem")...).Expect(exitInvalidInput, "is not that of a CA")
				certify = append(certify, "--chain", dealing+"/parents.pem", "--chain", dealing+"/signed.der")
			}
			runSeptet(cluster, certify...).Expect(0)
			waitForRoots(t, cluster, "is active", "7 members have a share and 5 must sign, so 2 more may fail")

			directory := filepath.Join(t.TempDir(), "tls")
			harness.WriteFile(t, cluster.HostConfigPath(), harness.ReadFile(t, cluster.HostConfigPath())+fmt.Sprintf("[[service]]\nname = 'shop'\ninstance = 's1'\nissuer = 'RSA'\n"+
				"extra_names = ['127.0.0.1', 'shop.example.test']\nfiles = {directory = %q, extra = ['truststore.p12']}\n", directory))
			cluster.StartReadyAgent()
			directory = resolveGeneration(directory)
			if actual, expected := len(loadCertificates(directory+"/cert.pem")), map[bool]int{false: 1, true: 3}[hasCompanyCA]; actual != expected {
				t.Fatalf("cert.pem has %d certificates, expected %d", actual, expected)
			}
			harness.Check(t, verifyWithOpenSSL(t, directory, directory))
			runSeptet(cluster, "cert", "verify", directory).Expect(0, "verified")
			checkClients(t, directory)
			checkPostgreSQL(t, directory)
			checkAudit(t, cluster, directory)
		})
	}
}

func checkClients(t *testing.T, directory string) {
	address, home := serveGreeting(t, directory), t.TempDir()
	_, port, _ := strings.Cut(address, ":")
	harness.Run(t, "curl", "-sS", "--noproxy", "*", "--cacert", directory+"/bundle.pem", "https://"+address).Expect(0, "hello from septet")
	harness.Run(t, "java11", "-XX:-UsePerfData", "-XX:+UseSerialGC", "testdata/Fetch.java", directory+"/truststore.p12", "https://"+address).Expect(0, "Java 11: hello from septet")

	database := home + "/.pki/nssdb"
	harness.Check(t, os.MkdirAll(database, 0o700))
	harness.Run(t, "certutil", "-d", database, "-N", "--empty-password").Expect(0)
	writeDER := func(name string, der []byte) string {
		return harness.WriteFile(t, filepath.Join(home, name), string(der))
	}
	roots := loadCertificates(directory + "/bundle.pem")
	harness.Run(t, "certutil", "-d", database, "-A", "-n", "septet", "-t", "C,,", "-i", writeDER("anchor.der", roots[len(roots)-1].Raw)).Expect(0)
	verification := []string{"-d", database, "-pp", "-u", "1"}
	for index, certificate := range loadCertificates(directory + "/cert.pem") {
		verification = append(verification, writeDER(fmt.Sprint(index, ".der"), certificate.Raw))
	}
	harness.Run(t, "vfychain", verification...).Expect(0, "Chain is good")

	for host, expected := range map[string]bool{"shop.example.test": true, "other.example.test": false} {
		arguments := []string{
			"HOME=" + home, "chromium", "--headless", "--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking", "--disable-component-update", "--no-proxy-server",
			"--host-resolver-rules=MAP *.example.test 127.0.0.1, MAP * ~NOTFOUND", "--user-data-dir=" + t.TempDir(), "--dump-dom", "https://" + host + ":" + port,
		}
		if os.Geteuid() == 0 {
			arguments = append(arguments, "--no-sandbox")
		}
		if result := harness.Run(t, "env", arguments...); strings.Contains(result.Stdout, "hello from septet") != expected {
			t.Errorf("Chromium shows %.300q for %s:\n%s", result.Stdout, host, result.Stderr)
		}
	}
}

func checkPostgreSQL(t *testing.T, directory string) {
	const script = `cd "$1"; echo secret >password; chmod 600 key.pem
initdb --no-sync --no-locale -U shop -A scram-sha-256 --pwfile password data
exec postgres -D data -h 127.0.0.1 -p "$2" -k "$1" -c ssl=on -c ssl_cert_file="$1/cert.pem" -c ssl_key_file="$1/key.pem"`
	home, port := testutil.Must(os.MkdirTemp("", "postgres")), fmt.Sprint(harness.ReservePorts(t))
	t.Cleanup(func() { os.RemoveAll(home) })
	harness.Run(t, "cp", directory+"/cert.pem", directory+"/key.pem", home).Expect(0)
	command := []string{"sh", "-ec", script, "sh", home, port}
	if os.Geteuid() == 0 { // PostgreSQL refuses to run as root.
		harness.Run(t, "chown", "-R", "65534", home).Expect(0)
		command = append([]string{"setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", "--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"}, command...)
	}
	harness.StartProcess(t, filepath.Join(t.TempDir(), "postgres.log"), command[0], command[1:]...)
	settings := fmt.Sprintf("host=127.0.0.1 port=%s user=shop password=secret dbname=postgres sslmode=verify-full channel_binding=require sslrootcert=%s/bundle.pem", port, directory)
	harness.WaitUntil(t, "psql logs in with channel binding", func() error { return harness.Run(t, "psql", "-X", settings, "-c", "SELECT 6 * 7").Match(0, "42") })
}

func checkAudit(t *testing.T, cluster *harness.Cluster, directory string) {
	state, mirror := t.TempDir(), t.TempDir()
	harness.WaitUntil(t, "the audit has seen the certificate", func() error {
		cluster.RunSeptet("audit", "--once", "--dir", state, "--log", cluster.LogURL(1)).Expect(0)
		return cluster.RunSeptet("log", "search", "@shop.example.test", "--dir", state).Match(0, "shop,@127.0.0.1,@shop.example.test")
	})
	cluster.RunSeptet("log", "mirror", mirror, "--log", cluster.LogURL(1)).Expect(0)
	harness.Run(t, "python3", "-B", "../../tools/verifier/verify_receipt.py", "--genesis-hash", cluster.Genesis.Hash().String(), "--chain", mirror+"/chain",
		"--certificate", directory+"/cert.pem", directory+"/receipt.tlog-proof").Expect(0)
}
