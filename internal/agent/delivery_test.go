package agent

import (
	"context"
	"crypto/x509"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// startTestAgent runs an agent without listeners, with an instance for the files in each directory.
func startTestAgent(t *testing.T, directories ...string) (*mockcluster.Cluster, *blocking.Client) {
	cluster := mockcluster.Start(t, time.Hour)
	c, err := blocking.New(blocking.Config{
		GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, HostKey: client.GenerateSigningKey(), RevocationInterval: 20 * time.Millisecond,
	})
	testutil.RequireNoError(t, err)
	t.Cleanup(c.Close)
	host := new(config.Host)
	for i, directory := range directories {
		host.Services = append(host.Services, config.Service{Name: "web", Instance: "w" + strconv.Itoa(i), KeyType: "p256", Files: &config.Files{Directory: directory}})
	}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- newAgent(host, c, slog.New(slog.DiscardHandler)).run(ctx) }()
	t.Cleanup(func() {
		cancel()
		testutil.RequireNoError(t, <-result)
	})
	return cluster, c
}

// waitForFiles returns the credential in directory, once the CRL beside it has revokedCount entries.
func waitForFiles(t *testing.T, c *blocking.Client, directory string, revokedCount int) *client.Credential {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); time.Now().Before(deadline); time.Sleep(20 * time.Millisecond) {
		generation, chain := credentials.ResolveGeneration(directory), c.Chain()
		// The first write creates the top-level links after CurrentLink, in the order of their names.
		if _, err := os.Lstat(filepath.Join(directory, credentials.ReceiptFile)); err != nil || chain == nil {
			continue
		}
		if credential, err := credentials.Load(generation, chain); err == nil && credential.Key != nil {
			content, _ := config.ReadRegularText(filepath.Join(generation, credentials.RevocationListFile)) // It may be a FIFO.
			if lists, err := credentials.DecodeRevocationLists([]byte(content)); err == nil && lists[0].CheckSignatureFrom(credential.Root) == nil && countEntries(lists[0]) == revokedCount {
				return credential
			}
		}
	}
	t.Fatalf("%s holds no credential with a CRL of %d entries", directory, revokedCount)
	return nil
}

func TestNewRevocationListKeepsTheCredentialUnlessItsFilesAreDamaged(t *testing.T) {
	for name, isDamaged := range map[string]bool{"intact": false, "damaged": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			cluster, c := startTestAgent(t, directory)
			first := waitForFiles(t, c, directory, 0)
			if isDamaged {
				testutil.RequireNoError(t, os.Truncate(filepath.Join(credentials.ResolveGeneration(directory), credentials.KeyFile), 10))
			}
			cluster.Revoke(first.Receipt.Index + 1000)
			if second := waitForFiles(t, c, directory, 1); second.Leaf.Equal(first.Leaf) == isDamaged {
				t.Errorf("the certificates have the indexes %d and %d", first.Receipt.Index, second.Receipt.Index)
			}
		})
	}
}

func TestFIFOInACredentialDirectoryDelaysNoInstance(t *testing.T) {
	t.Parallel()
	names := []string{credentials.CertificateFile, credentials.ReceiptFile, credentials.BundleFile, credentials.KeyFile, credentials.RevocationListFile}
	var directories []string
	for i, name := range names {
		directories = append(directories, t.TempDir())
		testutil.RequireNoError(t, syscall.Mkfifo(filepath.Join(directories[i], name), 0o644))
	}
	cluster, c := startTestAgent(t, directories...)
	for i, name := range names {
		waitForFiles(t, c, directories[i], 0)
		path := filepath.Join(directories[i], credentials.CurrentLink, name)
		testutil.RequireNoError(t, os.Remove(path))
		testutil.RequireNoError(t, syscall.Mkfifo(path, 0o644))
	}
	cluster.Revoke(1000)
	for _, directory := range directories {
		waitForFiles(t, c, directory, 1)
	}
}

func TestUnchangedFileIsSharedWithThePreviousGeneration(t *testing.T) {
	store, files := newTestStore(t, config.Files{}), makeGeneration(1)
	writeAndStat := func() (certificate, key os.FileInfo) {
		testutil.RequireNoError(t, store.write(files))
		certificate, err := os.Stat(store.getPath(credentials.CertificateFile))
		testutil.RequireNoError(t, err)
		key, err = os.Stat(store.getPath(credentials.KeyFile))
		testutil.RequireNoError(t, err)
		return certificate, key
	}
	oldCertificate, oldKey := writeAndStat()
	files[credentials.KeyFile] = makeGeneration(2)[credentials.KeyFile]
	if certificate, key := writeAndStat(); !os.SameFile(certificate, oldCertificate) || os.SameFile(key, oldKey) {
		t.Errorf("shared certificate is %t and shared key is %t, expected only the certificate", os.SameFile(certificate, oldCertificate), os.SameFile(key, oldKey))
	}
}

func TestUnrelatedKeyIsNotOverwritten(t *testing.T) {
	store := newTestStore(t, config.Files{})
	keyPath := store.getPath(credentials.KeyFile)
	testutil.RequireNoError(t, os.WriteFile(keyPath, []byte("the only copy"), 0o600))
	err := store.write(makeGeneration(1))
	if content, _ := os.ReadFile(keyPath); err == nil || string(content) != "the only copy" {
		t.Fatalf("the write returned %v and left the key %.20q", err, content)
	}
}

func countEntries(list *x509.RevocationList) int {
	return len(testutil.Must(x509.ParseRevocationList(list.Raw)).RevokedCertificateEntries)
}
