package agent

import (
	"bytes"
	"encoding/pem"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

func TestRevocationsReachFilesWhoseCredentialDoesNotVerify(t *testing.T) {
	for name, isRestarted := range map[string]bool{"running": false, "restarted": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, service := mockcluster.Start(t, time.Hour), makeFileService("a", t.TempDir())
			service.Files.Extra = config.ExtraFiles
			a := newTestAgent(&config.Host{Services: []config.Service{service}}, newTestClient(t, cluster, client.GenerateSigningKey()))
			applyReload, getStatus := addSynchronousConfigSource(a), runWithStatusListener(t, a)
			waitForProblem(t, getStatus, "")
			readFile := func(name string) []byte {
				return testutil.Must(os.ReadFile(filepath.Join(service.Files.Directory, name)))
			}
			cluster.SetFault(mockcluster.RefuseAfterForwarding[*schema.Issue](schema.Unauthorized), 1, 2, 3, 4, 5, 6, 7)
			if isRestarted {
				applyReload()
			}
			testutil.RequireNoError(t, os.WriteFile(filepath.Join(service.Files.Directory, credentials.ReceiptFile), []byte("damaged"), 0o644))
			if isRestarted {
				applyReload(service)
			}
			expectedFiles := map[string][]byte{}
			for _, name := range []string{credentials.CertificateFile, credentials.KeyFile, config.CombinedFile, config.KeyStoreFile} {
				expectedFiles[name] = readFile(name)
			}
			for _, serials := range [][]int64{{1000}, {1000, 1001}} {
				cluster.Revoke(serials...)
				waitUntil(t, "the files have the new CRL", func() bool {
					return countEntries(testutil.Must(credentials.DecodeRevocationLists(readFile(credentials.RevocationListFile)))[0]) == len(serials)
				})
			}
			for name, expected := range expectedFiles {
				if !bytes.Equal(readFile(name), expected) {
					t.Errorf("%s has changed without a new certificate", name)
				}
			}
			if getStatus().Ready {
				t.Error("the agent is ready without a credential")
			}
			cluster.SetFault(nil, 1, 2, 3, 4, 5, 6, 7)
			waitForFiles(t, a.client, service.Files.Directory, 2)
			waitForProblem(t, getStatus, "")
		})
	}
}

func TestCertificateOfAnotherClusterIsNotTheInstancesOwn(t *testing.T) {
	t.Parallel()
	cluster, service := mockcluster.Start(t, time.Hour), makeFileService("a", t.TempDir())
	a := newTestAgent(&config.Host{Services: []config.Service{service}}, newTestClient(t, cluster, client.GenerateSigningKey()))
	waitForProblem(t, runWithStatusListener(t, a), "")
	readFile := func(name string) string {
		return string(testutil.Must(os.ReadFile(filepath.Join(service.Files.Directory, name))))
	}
	block, _ := pem.Decode([]byte(readFile(credentials.CertificateFile)))
	domain, receipt := a.client.Chain().Genesis().Domain, readFile(credentials.ReceiptFile)
	otherLeaf := bytes.ReplaceAll(block.Bytes, []byte(domain), []byte("x"+domain[1:]))
	for name, files := range map[string]struct {
		leaf    []byte
		receipt string
		isOwn   bool
	}{
		"own":           {block.Bytes, receipt, true},
		"other domain":  {otherLeaf, "", false},
		"other genesis": {block.Bytes, strings.ReplaceAll(receipt, cluster.GenesisHash.String(), schema.Hash{1}.String()), false},
	} {
		directory := t.TempDir()
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, credentials.CertificateFile), pem.EncodeToMemory(&pem.Block{Type: block.Type, Bytes: files.leaf}), 0o644))
		testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, credentials.ReceiptFile), []byte(files.receipt), 0o644))
		if actual := (&instance{agent: a, service: &service}).readStoredFiles(directory).isOwn; actual != files.isOwn {
			t.Errorf("%s: isOwn is %t, expected %t", name, actual, files.isOwn)
		}
	}
}

func TestCredentialFilesAreNotCopiedThroughALinkToTheKey(t *testing.T) {
	store := newTestStore(t, config.Files{})
	testutil.RequireNoError(t, store.write(makeGeneration(1)))
	path := filepath.Join(credentials.ResolveGeneration(store.settings.Directory), credentials.CertificateFile)
	testutil.RequireNoError(t, os.Remove(path))
	testutil.RequireNoError(t, os.Symlink(credentials.KeyFile, path))
	_, err := readDirectory(store.settings.Directory, func(root *os.Root) (map[string][]byte, error) { return credentials.CopyCredentialFiles(root, nil) })
	expectError(t, err, "expected a file that all users can read")
}
