package agent

import (
	"crypto/x509"
	"math"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestRestartKeepsTheRootsInTheFilesUntilAReplicaAnswers(t *testing.T) {
	checkRestartWithAnotherRoot(t, true)
}

func TestRestartRemovesARootThatTheAgentHasNotWritten(t *testing.T) {
	checkRestartWithAnotherRoot(t, false)
}

func checkRestartWithAnotherRoot(t *testing.T, isAuthentic bool) {
	t.Parallel()
	original, directory, members := t.TempDir(), t.TempDir(), []schema.MemberID{1, 2, 3, 4, 5, 6, 7}
	cluster, first := startTestAgent(t, original)
	root := waitForFiles(t, first, original, 0).Root
	written := testutil.Must(os.OpenRoot(original))
	defer written.Close()
	if version := readBundleVersion(written, nil, []*x509.Certificate{root}); version != first.Bundle().Version {
		t.Fatalf("the agent's own files have bundle version %d, expected %d", version, first.Bundle().Version)
	}
	// The copy has a root that the restarted client, like an older state file, lacks.
	copyDeliveredFiles(t, directory, original)
	laterRoots := []*x509.Certificate{root, createOtherRoot()}
	bundlePath, laterBundle := filepath.Join(directory, credentials.BundleFile), credentials.EncodeCertificate(laterRoots...)
	macRoots, expectedBundle := laterRoots[:1], credentials.EncodeCertificate(root)
	if isAuthentic {
		macRoots, expectedBundle = laterRoots, laterBundle
	}
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, bundleMACFile), formatBundleMAC(nil, 1, macRoots), 0o644))
	testutil.RequireNoError(t, os.WriteFile(bundlePath, laterBundle, 0o644))
	cluster.SetFault(func(call mockcluster.Call) { call.Reply(mockcluster.Refuse(schema.Unavailable, "no quorum")) }, members...)
	c := testutil.Must(blocking.New(blocking.Config{
		GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, HostKey: client.GenerateSigningKey(), Chain: first.Chain(), RevocationInterval: 20 * time.Millisecond,
	}))
	t.Cleanup(c.Close)
	host := &config.Host{Services: []config.Service{{Name: "web", Instance: "w0", KeyType: "p256", Files: &config.Files{Directory: directory}}}}
	getStatus := runWithStatusListener(t, newTestAgent(host, c))
	waitUntil(t, "the stored credential is delivered", func() bool { return getStatus().Instances[0].Index != 0 })
	if !slices.Equal(testutil.Must(os.ReadFile(bundlePath)), expectedBundle) {
		t.Errorf("bundle.pem keeps the other root: %t, expected %t", !isAuthentic, isAuthentic)
	}
	cluster.SetFault(nil, members...)
	waitUntil(t, "bundle.pem has the replicas' roots", func() bool {
		content, _ := os.ReadFile(bundlePath)
		return slices.Equal(content, credentials.EncodeCertificate(root))
	})
}

func TestFilesWithoutAMACKeepTheirRootsUntilAReplicaAnswers(t *testing.T) {
	t.Parallel()
	original, directory := t.TempDir(), t.TempDir()
	cluster, first := startTestAgent(t, original)
	root := waitForFiles(t, first, original, 0).Root
	copyDeliveredFiles(t, directory, original)
	bundlePath, expected := filepath.Join(directory, credentials.BundleFile), credentials.EncodeCertificate(root, createOtherRoot())
	testutil.RequireNoError(t, os.WriteFile(bundlePath, expected, 0o644))
	testutil.RequireNoError(t, os.Remove(filepath.Join(directory, bundleMACFile)))
	service := makeFileService("w0", directory)
	service.Workload = new(config.Workload)
	refuseCalls(cluster, func(message protocol.Message) bool { return !hasType[*protocol.GetChain](message) })
	// The second start reads what the first has written, and must not take it for verified.
	for _, name := range []string{"first start", "second start"} {
		t.Run(name, func(t *testing.T) {
			a := newTestAgent(&config.Host{Services: []config.Service{service}}, newTestClient(t, cluster, client.GenerateSigningKey()))
			getStatus := runWithStatusListener(t, a)
			waitUntil(t, "the stored credential is delivered", func() bool { return getStatus().Instances[0].Index != 0 })
			if !slices.Equal(testutil.Must(os.ReadFile(bundlePath)), expected) {
				t.Error("bundle.pem has lost a root")
			}
			if state, _ := a.instances.listInstances()[0].getWorkloadState(); len(state.Bundle.ListCertificates()) != 1 {
				t.Errorf("the Workload API has %d roots, expected only the verified one", len(state.Bundle.ListCertificates()))
			}
			if name == "second start" {
				refuseCalls(cluster, hasType[*protocol.Submit])
				waitUntil(t, "bundle.pem has the replicas' roots", func() bool {
					content, _ := os.ReadFile(bundlePath)
					return slices.Equal(content, credentials.EncodeCertificate(root))
				})
			}
		})
	}
}

// The agent has written two roots under its earlier host key, and has no state file. Both stay until a replica supplies a CRL.
func TestFilesKeepTheirRootsAfterAHostKeyChange(t *testing.T) {
	t.Parallel()
	original, directory := t.TempDir(), t.TempDir()
	cluster, first := startTestAgent(t, original)
	roots := []*x509.Certificate{waitForFiles(t, first, original, 0).Root, createOtherRoot()}
	copyDeliveredFiles(t, directory, original)
	bundlePath := filepath.Join(directory, credentials.BundleFile)
	testutil.RequireNoError(t, os.WriteFile(bundlePath, credentials.EncodeCertificate(roots...), 0o644))
	testutil.RequireNoError(t, os.WriteFile(filepath.Join(directory, bundleMACFile), formatBundleMAC(client.GenerateSigningKey(), 1, roots), 0o644))
	refuseCalls(cluster, func(message protocol.Message) bool { return !hasType[*protocol.GetChain](message) })
	host := &config.Host{Services: []config.Service{makeFileService("w0", directory)}}
	getStatus := runWithStatusListener(t, newTestAgent(host, newTestClient(t, cluster, client.GenerateSigningKey())))
	waitUntil(t, "the stored credential is delivered", func() bool { return getStatus().Instances[0].Index != 0 })
	if !slices.Equal(testutil.Must(os.ReadFile(bundlePath)), credentials.EncodeCertificate(roots...)) {
		t.Error("bundle.pem has lost a root")
	}
}

func createOtherRoot() *x509.Certificate {
	log := verifytest.NewLog(4, func(genesis *schema.Genesis) { genesis.Domain = "other.internal" })
	log.PublishAuthority()
	return log.Chain.Root()
}

func TestRemovedRootReturnsOnlyWithALaterBundle(t *testing.T) {
	own, extra := &x509.Certificate{Raw: []byte("own")}, &x509.Certificate{Raw: []byte("extra")}
	held := &verify.Bundle{Version: 10, Roots: []verify.Root{{Certificate: own, Status: schema.RootActive}}, ExtraRoots: []verify.ExtraRoot{{Certificate: extra}}}
	roots := []*x509.Certificate{own}
	if stored := buildStoredBundle(held, unknownBundleVersion, roots, []*x509.RevocationList{{Number: big.NewInt(11)}}); stored == nil || !slices.Equal(stored.ListCertificates(), roots) {
		t.Errorf("beside a later CRL the bundle is %v, expected only the root in the file", stored)
	}
	if stored := buildStoredBundle(held, unknownBundleVersion, roots, []*x509.RevocationList{{Number: big.NewInt(9)}}); stored != nil {
		t.Errorf("beside an earlier CRL the bundle is %v, expected that of the state file", stored)
	}
}

func TestOnlyTheHostKeyVouchesForTheRootsInTheFiles(t *testing.T) {
	directory, hostKey, otherKey := testutil.Must(os.OpenRoot(t.TempDir())), []byte("host key"), []byte("other key")
	defer directory.Close()
	roots := []*x509.Certificate{{Raw: []byte("own")}, {Raw: []byte("appended")}}
	for _, test := range []struct {
		macKey          []byte
		macRoots        []*x509.Certificate
		expectedVersion int64
	}{
		{hostKey, roots, math.MaxInt64}, {otherKey, roots, unknownBundleVersion}, {hostKey, roots[:1], invalidBundleVersion}, {otherKey, roots[:1], invalidBundleVersion},
	} {
		testutil.RequireNoError(t, directory.WriteFile(bundleMACFile, formatBundleMAC(test.macKey, math.MaxInt64, test.macRoots), 0o644))
		if version := readBundleVersion(directory, hostKey, roots); version != test.expectedVersion {
			t.Errorf("a MAC of %d roots under the %s gives version %d, expected %d", len(test.macRoots), test.macKey, version, test.expectedVersion)
		}
	}
}

// copyDeliveredFiles copies the directory of a running agent, which creates the top-level links after `current`.
func copyDeliveredFiles(t *testing.T, destination, source string) {
	t.Helper()
	waitUntil(t, "the copy has a link for each file", func() bool {
		testutil.RequireNoError(t, os.RemoveAll(destination))
		return os.CopyFS(destination, os.DirFS(source)) == nil &&
			!slices.ContainsFunc(testutil.Must(os.ReadDir(credentials.ResolveGeneration(source))), func(file os.DirEntry) bool {
				_, err := os.Stat(filepath.Join(destination, file.Name()))
				return err != nil
			})
	})
}
