package config

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

var hostPrefix = `genesis_hash = "` + strings.Repeat("ab", 32) + `"` + "\nreplicas = [\"R1.example.net:7700\"]\n"

const serviceTables = `
[[service]]
name = "Billing"
instance = "b1"
address = "[2001:DB8:0::1]:443"
key_type = "P-384"
[service.files]
directory = "certs/b1"
reload_signal = "sighup"
pid_file = "/run/nginx.pid"
[service.health]
tcp = "127.0.0.1:443"
interval = "1s"
`

func writeTestFile(t testing.TB, directory, content string) string {
	t.Helper()
	path := filepath.Join(directory, "input")
	if err := os.WriteFile(path, []byte(content), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func newTestKey(seed byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{seed}, ed25519.SeedSize))
}

func newTestGenesis() *schema.SignedGenesis {
	genesis := schema.Genesis{
		Domain: "example.internal", Parameters: schema.DefaultParameters(6 * time.Hour),
		Admins: schema.Admins{Threshold: 1, Keys: []schema.PublicKey{schema.PublicKeyOf(newTestKey(100))}},
	}
	for id := byte(1); id <= 4; id++ {
		genesis.Members = append(genesis.Members, schema.Member{
			ID: schema.MemberID(id), Name: fmt.Sprint("r", id), SigningKey: schema.PublicKeyOf(newTestKey(id)),
			Datacenter: "dc1", Address: fmt.Sprint("127.0.0.1:", id),
		})
	}
	return &schema.SignedGenesis{Genesis: genesis}
}

// listTextVariants returns text as editors on other systems save it.
func listTextVariants(text string) map[string]string {
	return map[string]string{
		"unchanged": text,
		"BOM":       "\ufeff" + text,
		"CRLF":      strings.ReplaceAll(text, "\n", "\r\n"),
		"UTF-16":    testutil.Must(unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)),
		"indented":  "  " + strings.ReplaceAll(text, "\n", " \n  "),
	}
}

func TestLoadHostNormalizesValues(t *testing.T) {
	directory := t.TempDir()
	for name, text := range listTextVariants(hostPrefix + serviceTables) {
		host, err := LoadHost(writeTestFile(t, directory, text))
		if err != nil {
			t.Fatalf("%s: %v", name, err)
		}
		expected := Service{
			Name: "billing", Instance: "b1", Address: "[2001:db8::1]:443", KeyType: "p384",
			Files:  &Files{Directory: filepath.Join(directory, "certs/b1"), RemovedReloadSignal: "sighup", RemovedPIDFile: "/run/nginx.pid"},
			Health: &HealthCheck{TCP: "127.0.0.1:443", Interval: Duration{time.Second}, Timeout: Duration{2 * time.Second}, FailureThreshold: 3},
		}
		if !reflect.DeepEqual(host.Services, []Service{expected}) || host.Replicas[0] != "r1.example.net:7700" {
			t.Errorf("%s: loaded %+v, expected service %+v", name, host, expected)
		}
		reloaded, err := LoadHost(writeTestFile(t, directory, string(testutil.Must(host.Encode()))))
		if err != nil || !reflect.DeepEqual(reloaded, host) {
			t.Errorf("%s: encoding and loading gave %+v, %v, expected %+v", name, reloaded, err, host)
		}
	}
}

func TestErrorsNameFileLineAndCause(t *testing.T) {
	loadHost := func(path string) error { _, err := LoadHost(path); return err }
	loadReplica := func(path string) error { _, err := LoadReplica(path); return err }
	loadPolicy := func(path string) error { _, err := LoadPolicy(path); return err }
	loadKey := func(path string) error { _, err := LoadPrivateKey(path); return err }
	loadBindingKey := func(path string) error { _, err := (&ACME{KeyFile: path}).LoadKey(); return err }
	const service = "[[service]]\nname = 'a'\ninstance = 'b'\n"
	for _, test := range []struct {
		load           func(string) error
		text, expected string
	}{
		{loadReplica, "name = 'r1'\n\nlisten_address = ':1'", `:3: unknown key "listen_address"`},
		{loadReplica, "name = 'r1'\nlisten = '7700'", `:2: listen address "7700"`},
		{loadReplica, "name = 'r1'\nlisten = 7700", `:2: the value is a TOML integer, expected type string`},
		{loadReplica, "name = 'r1'\nkey_directory = 'data/keys'", `:2: key_directory `},
		{loadReplica, "name =\u00a0'r1'", `:1: the line has a non-breaking space`},
		{loadPolicy, "[[group]]\nmax_instances = '5'", `:2: the value is a TOML string, expected type uint32`},
		{loadReplica, "name = 'r1'\nname = 'r2'", `:2: `},
		{loadReplica, "", `: key "name" is required`},
		{loadHost, "genesis_hash = 'abc'", `:1: hash has 3 characters`},
		{loadHost, hostPrefix + service + "[[service]]\nname = 'a_b'\ninstance = 'b'", `:7: service name "a_b"`},
		{loadHost, hostPrefix + service + service, `:6: instance a/b is configured twice`},
		{loadHost, hostPrefix + service + "[service.files]\nowner = 'x'", `:6: key "directory" is required`},
		{loadHost, hostPrefix + service + "[service.files]\ndirectory = 'x'\nkey_mode = '0999'", `:8: key_mode is "0999"`},
		{loadHost, hostPrefix + service + "[service.health]\ntcp = 'a:1'", `:3: key "address" is required`},
		{loadHost, hostPrefix + service + "[service.health]\ninterval = '5 parsecs'", `:7: "5 parsecs" is not a duration`},
		{loadHost, hostPrefix + service + "[service.health]\ninterval = 5", `:7: `},
		{loadHost, hostPrefix + service + "[service.workload]\nuser = 'a'", `:6: [service.workload] needs the key "workload_socket"`},
		{loadHost, hostPrefix + service + "[service.workload]", `:6: a workload needs at least one`},
		{loadHost, hostPrefix + service + "[service.acme]\nkey_file = 'a'", `:6: [service.acme] needs the key "acme_listen"`},
		{loadHost, hostPrefix + "[agent]\nworkload_socket = '/" + strings.Repeat("a", 103) + "'", `:4: socket path`},
		{loadHost, hostPrefix + "[agent]\nacme_listen = ':7755'", `:4: acme_listen is ":7755", expected a loopback`},
		{loadHost, hostPrefix + "[agent]\nacme_listen = ':7755'\nacme_certificate = 'a/c'\n" + service, `:5: acme_certificate is "a/c"`},
		{loadBindingKey, "c2hvcnQ\n", `:1: expected at least 32 bytes`},
		{loadBindingKey, strings.Repeat("a+", 32), `:1: expected at least 32 bytes`},
		{loadPolicy, "[[group]]\nname = 'a'\nservices = ['a*b']", `:3: service pattern "a*b"`},
		{loadPolicy, "[[group]]\nname = 'a'\nservices = ['*']\nnetworks = ['10.1.2.3/8']", `:4: network "10.1.2.3/8" has host bits set`},
		{loadKey, "comment\n-----BEGIN PRIVATE KEY-----\nAAAA\n", `:2: PEM block "PRIVATE KEY" is truncated`},
		{loadKey, "-----BEGIN PUBLIC KEY-----\nAAAA\n-----END PUBLIC KEY-----", `: found a PEM block "PUBLIC KEY", expected "PRIVATE KEY"`},
	} {
		path := writeTestFile(t, t.TempDir(), test.text)
		if err := test.load(path); err == nil || !strings.Contains(err.Error(), path+test.expected) {
			t.Errorf("loading %q gave %v, expected %s", test.text, err, test.expected)
		}
	}
}

func TestPEMFilesSurviveEditorsAndMail(t *testing.T) {
	key, genesis := newTestKey(1), newTestGenesis()
	csr := testutil.Must(x509.CreateCertificateRequest(rand.Reader, new(x509.CertificateRequest), key))
	for _, test := range []struct {
		content  []byte
		load     func(string) (any, error)
		expected any
	}{
		{testutil.Must(EncodePrivateKey(key)), func(path string) (any, error) { return LoadPrivateKey(path) }, key},
		{testutil.Must(EncodePublicKey(schema.PublicKeyOf(key))), func(path string) (any, error) { return LoadPublicKey(path) }, schema.PublicKeyOf(key)},
		{testutil.Must(EncodeGenesis(genesis)), func(path string) (any, error) { return LoadGenesis(path) }, genesis},
		{
			pem.EncodeToMemory(&pem.Block{Type: "NEW CERTIFICATE REQUEST", Bytes: csr}),
			func(path string) (any, error) { return LoadCSR(path) }, testutil.Must(x509.ParseCertificateRequest(csr)),
		},
	} {
		variants := listTextVariants(string(test.content))
		variants["surrounding text"] = "Hello,\n" + string(test.content) + "Regards"
		variants["one line"] = strings.ReplaceAll(string(test.content), "\n", " ")
		for name, text := range variants {
			if loaded, err := test.load(writeTestFile(t, t.TempDir(), text)); err != nil || !reflect.DeepEqual(loaded, test.expected) {
				t.Errorf("%s: loaded %v, %v, expected %v", name, loaded, err, test.expected)
			}
		}
	}
}

func TestLoadCSRChecksProofOfPossession(t *testing.T) {
	csr := testutil.Must(x509.CreateCertificateRequest(rand.Reader, new(x509.CertificateRequest), newTestKey(1)))
	if _, err := LoadCSR(writeTestFile(t, t.TempDir(), string(csr))); err != nil {
		t.Fatalf("DER request: %v", err)
	}
	csr[len(csr)-10] ^= 1
	if _, err := LoadCSR(writeTestFile(t, t.TempDir(), string(csr))); err == nil {
		t.Fatal("accepted a request with an invalid signature")
	}
}

func TestRequestFileCollectsSignatures(t *testing.T) {
	for _, original := range []*RequestFile{
		{GenesisHash: schema.Hash{1}, Request: &schema.Request{Sequence: 1, Operation: &schema.RefreshShares{}}},
		{GenesisHash: schema.Hash{1}, Recovery: &schema.Recovery{Marks: []schema.Hash{{2}}}},
	} {
		signCopy := func(file *RequestFile, seed byte) *RequestFile {
			duplicate := testutil.Must(LoadRequestFile(writeTestFile(t, t.TempDir(), string(testutil.Must(file.Encode("summary"))))))
			duplicate.Sign(newTestKey(seed))
			duplicate.Sign(newTestKey(seed))
			return duplicate
		}
		first := signCopy(original, 1)
		merged := signCopy(first, 2)
		if err := merged.Merge(signCopy(first, 3)); err != nil || len(merged.ListSigners()) != 3 {
			t.Errorf("merge gave %d signers and %v, expected 3", len(merged.ListSigners()), err)
		}
		merged.GenesisHash[0]++
		if err := first.Merge(merged); err == nil {
			t.Error("merged a request for another genesis")
		}
		if _, err := LoadRequestFile(writeTestFile(t, t.TempDir(), string(testutil.Must(merged.Encode(""))))); err == nil {
			t.Error("loaded a request that was modified after signing")
		}
	}
}

func TestDurationRoundTrip(t *testing.T) {
	for _, text := range []string{"0s", "1.5s", "10s", "1m", "1m30s", "1h30m", "6h", "25h", "90d"} {
		if formatted := FormatDuration(testutil.Must(ParseDuration(text))); formatted != text {
			t.Errorf("%s was formatted as %s", text, formatted)
		}
	}
}

func FuzzLoadFiles(f *testing.F) {
	f.Add(hostPrefix + serviceTables)
	f.Add("[[group]]\nname = 'a'\nservices = ['a-*']\nnetworks = ['::/0']\n")
	f.Add(string(testutil.Must(EncodeGenesis(newTestGenesis()))))
	f.Add(string(testutil.Must((&RequestFile{Recovery: new(schema.Recovery)}).Encode(""))))
	directory := f.TempDir()
	f.Fuzz(func(t *testing.T, text string) {
		path := writeTestFile(t, directory, text)
		checkError := func(_ any, err error) {
			if err != nil && !strings.Contains(err.Error(), path) {
				t.Errorf("error %q does not name the file", err)
			}
		}
		checkError(LoadHost(path))
		checkError(LoadReplica(path))
		checkError(LoadMember(path))
		checkError(LoadGenesis(path))
		checkError(LoadRequestFile(path))
		checkError(LoadCSR(path))
		checkError(LoadPrivateKey(path))
		if !strings.Contains(strings.ToLower(text), "key") { // An operator's key names another file to read.
			checkError(LoadPolicy(path))
		}
	})
}
