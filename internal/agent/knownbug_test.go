package agent

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// These tests are expected failures: each passes only while its bug shows.

// The agent has written two roots under its earlier host key, and has no state file. Both should stay until a replica
// supplies a CRL. See journal/bug-delivery-upgrade-drops-roots.md.
func TestKnownBugFilesLoseARootAfterAHostKeyChange(t *testing.T) {
	t.Parallel()
	original, directory := t.TempDir(), t.TempDir()
	cluster, first := startTestAgent(t, original)
	roots := []*x509.Certificate{waitForFiles(t, first, original, 0).Root, createOtherRoot()}
	testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(original)))
	bundlePath := filepath.Join(directory, credentials.BundleFile)
	testutil.RequireNoError(t, os.WriteFile(bundlePath, credentials.EncodeCertificate(roots...), 0o644))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, bundleMACFile), formatBundleMAC(client.GenerateSigningKey(), 1, roots), 0o644))
	refuseCalls(cluster, func(message protocol.Message) bool { return !hasType[*protocol.GetChain](message) })
	host := &config.Host{Services: []config.Service{makeFileService("w0", directory)}}
	getStatus := runWithStatusListener(t, newTestAgent(host, newTestClient(t, cluster, client.GenerateSigningKey())))
	waitUntil(t, "the stored credential is delivered", func() bool { return getStatus().Instances[0].Index != 0 })
	if bytes.Contains(testutil.Must(os.ReadFile(bundlePath)), credentials.EncodeCertificate(roots[1])) {
		t.Error("bundle.pem has kept its second root, so the bug is fixed: invert this test, and remove the known issue")
	}
}

// A reader that has resolved a generation should find its key for generationRetention. A new owner or group takes the
// same path as a new key_mode, which needs no root.
func TestKnownBugPermissionChangeAfterARenewalRemovesTheEarlierKey(t *testing.T) {
	store := newTestStore(t, config.Files{KeyMode: "0640"})
	testutil.RequireNoError(t, store.write(makeGeneration(1)))
	resolved := credentials.ResolveGeneration(store.settings.Directory)
	testutil.RequireNoError(t, store.write(makeGeneration(2)))
	store.settings.KeyMode = "0600"
	testutil.RequireNoError(t, store.write(makeGeneration(2)))
	if _, err := os.Stat(filepath.Join(resolved, credentials.KeyFile)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the earlier key has the error %v, so the bug is fixed: invert this test, and remove the known issue", err)
	}
}

// A reload command replaces cert.pem with its DER encoding. The number of backups should not grow with the renewals.
// See journal/bug-rewritten-certificate-backups.md.
func TestKnownBugConvertedCertificateLeavesABackupForEachRenewal(t *testing.T) {
	const renewalCount = 4
	store := newTestStore(t, config.Files{})
	for number := range renewalCount + 1 {
		files, der := makeFiles(number), fmt.Append(nil, "leaf ", number)
		files[credentials.CertificateFile] = pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
		testutil.RequireNoError(t, store.write(files))
		testutil.RequireNoError(t, os.Remove(store.getPath(credentials.CertificateFile)))
		testutil.RequireNoError(t, os.WriteFile(store.getPath(credentials.CertificateFile), der, 0o644))
	}
	if backups := testutil.Must(filepath.Glob(store.getPath("cert.pem.*"))); len(backups) < renewalCount {
		t.Errorf("%d renewals left %d backups, so the bug is fixed: invert this test, and remove the known issue", renewalCount, len(backups))
	}
}

// A reader opens the top-level cert.pem before a renewal and key.pem after it. They should belong together.
func TestKnownBugTopLevelFilesMismatchDuringARenewal(t *testing.T) {
	store := newTestStore(t, config.Files{})
	testutil.RequireNoError(t, store.write(makeGeneration(1))) // both files of a generation have one content
	certificate := testutil.Must(os.ReadFile(store.getPath(credentials.CertificateFile)))
	testutil.RequireNoError(t, store.write(makeGeneration(2)))
	if bytes.Equal(certificate, testutil.Must(os.ReadFile(store.getPath(credentials.KeyFile)))) {
		t.Error("the key belongs to the certificate, so the bug is fixed: invert this test, and remove the known issue")
	}
}
