package audit

import (
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/log/tiles"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

func TestAuditorFollowsTheCluster(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	run := func(arguments ...string) harness.Result {
		return runReader(t, cluster, cluster.LogURL(1), arguments...)
	}
	receiptPath := filepath.Join(cluster.IssueCertificate("billing", "b1"), "receipt.tlog-proof")
	waitUntilAllServe(cluster)
	run("audit", "--once", "--dir", directory, "--watch", "Bill*", "--head", receiptPath).
		Expect(exitAlert, "host dev-host got a certificate for instance b1 of billing", "r1, r2, r3, r4, r5, r6, r7, "+receiptPath)

	rotateKey(cluster, 3)
	cluster.KillReplicas(7)
	logPath := filepath.Join(t.TempDir(), "audit.log")
	auditor := harness.StartProcess(t, logPath, cluster.Executable, "audit", "--config", cluster.HostConfigPath(), "--log", cluster.LogURL(2),
		"--dir", directory, "--watch", "billing", "--interval", "200ms", "--json")
	cluster.IssueCertificate("billing", "b2")
	harness.WaitUntil(t, "the auditor alerts", func() error {
		if text := harness.ReadFile(t, logPath); !strings.Contains(text, `"instance":"b2"`) || !strings.Contains(text, `{"event":"warning","source":"r7"`) {
			return errors.New(text)
		}
		return nil
	})
	run("audit", "--dir", directory).Expect(exitFailure, "in use")
	run("audit", "--once", "--dir", directory, "--watch", "billing").Expect(exitFailure, "in use")
	run("audit", "--once", "--dir", directory).Expect(0, "verified")
	harness.Check(t, auditor.Stop())
	if text := harness.ReadFile(t, logPath); strings.Contains(text, `"instance":"b1"`) {
		t.Fatalf("the resumed auditor repeats an alert:\n%s", text)
	}

	var found struct {
		Records []struct {
			Index          int64
			Instance, Host string
		}
	}
	cluster.RunSeptet("log", "search", "billing", "--dir", directory, "--since", "1h", "--json").DecodeJSON(&found)
	if len(found.Records) != 2 || found.Records[0].Instance != "b2" || found.Records[1].Host != devcluster.HostName {
		t.Fatalf("search gives %+v, expected b2 and b1", found)
	}
	index := fmt.Sprint(found.Records[1].Index)
	cluster.RunSeptet("log", "search", "--host", devcluster.HostName, "--all", "--dir", directory).Expect(0, "Enroll", "b1")
	cluster.RunSeptet("log", "search", "absent", "--dir", directory).Expect(exitNotFound, "no match")
	run("log", "get", index).Expect(0, "certificate", `"instance":"b1"`)
	run("log", "get", "999999").Expect(exitNotFound, "does not exist")
	run("log", "get", "first").Expect(exitInvalidInput)
	provenPath := harness.WriteFile(t, filepath.Join(t.TempDir(), "receipt"), run("log", "prove", index).Expect(0).Stdout)
	run("log", "consistency", receiptPath, provenPath).Expect(0, "consistent")
	run("log", "consistency", provenPath, "2").Expect(exitInvalidInput, "expected at most")
	harness.WriteFile(t, receiptPath, harness.ReadFile(t, provenPath))
	cluster.RunSeptet("cert", "verify", filepath.Dir(receiptPath)).Expect(0)

	harness.Run(t, "bash", "-c", `"$@" --head <(cat "$0")`, receiptPath, cluster.Executable, "audit", "--once", "--dir", directory,
		"--config", cluster.HostConfigPath(), "--log", cluster.LogURL(1)).Expect(0, ", /dev/fd/")
	run("audit", "--once", "--dir", directory, "--head", cluster.HostConfigPath()).Expect(exitInvalidInput, "--head")
	runReader(t, cluster, cluster.LogURL(7), "audit", "--once", "--dir", directory, "--timeout", "200ms").Expect(exitUnavailable, "incomplete")
	harness.Run(t, cluster.Executable, "audit", "--once", "--dir", directory, "--log", cluster.LogURL(1), "--genesis-hash", schema.Hash{1}.String()).
		Expect(exitFailure, "genesis hash is")
}

// serveFork serves the cluster's log, extended by repeated seals, under the keys of r1 to r5.
func serveFork(t *testing.T, cluster *harness.Cluster) (url string) {
	const forgedCount = 5000 // more than the cluster adds during the test
	_, entries := cluster.ReadLog(1, cluster.GetStatus().Size)
	chain, err := cluster.OpenClient().GetChain(harness.NewContext(t))
	harness.Check(t, err)
	last := entries[len(entries)-1]
	for range forgedCount {
		entries = append(entries, last)
	}
	store, err := logstore.Open(disk.Directory(t.TempDir()))
	harness.Check(t, err)
	tree, err := store.Append(entries)
	harness.Check(t, err)
	seal, err := schema.ParseEntry(last)
	harness.Check(t, err)
	head := &schema.Head{Tree: schema.Tree{Size: tree.N, Root: tree.Hash}, Seal: *seal.(*schema.Seal)}
	head.SealProof, err = store.ProveInclusion(tree.N-1, tree.N)
	harness.Check(t, err)
	for _, member := range chain.Latest().Members[:5] {
		keys, err := keystore.Open(disk.Directory(cluster.Path(member.Name, "keys")), rand.Reader)
		harness.Check(t, err)
		signature := schema.Sign(keys.Signing, head.CosignatureMessage(chain.Origin(), head.Seal.CosignatureTime()))
		head.Cosignatures = append(head.Cosignatures, schema.Cosignature{Member: member.ID, Signature: signature})
	}
	mux := http.NewServeMux()
	mux.Handle("/tile/", tiles.NewHandler(tiles.Config{Store: store, CommittedSize: store.Size}))
	mux.HandleFunc("/chain/0", func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(wire.Marshal(&protocol.ChainReply{Genesis: chain.Genesis(), Links: chain.LinksFrom(0), Head: head}))
	})
	server := httptest.NewServer(mux)
	t.Cleanup(func() { server.Close(); store.Close() })
	return server.URL
}

func TestFiveColludingKeysAreExposed(t *testing.T) {
	t.Parallel()
	cluster, mirrorPath := harness.StartCluster(t, devcluster.Options{}), t.TempDir()
	forkURL := serveFork(t, cluster)
	cluster.IssueCertificate("billing", "b1")
	// The members' heads expose the fork. Without them, the replay still exposes the forged seal.
	for kind, flag := range map[string]string{"fork": "--skip-members=false", "invalid-entry": "--skip-members"} {
		directory := t.TempDir()
		runReader(t, cluster, forkURL, "audit", "--once", "--dir", directory, flag).Expect(exitMisbehaviour, "misbehaviour: "+kind)
		harness.Run(t, cluster.Executable, "evidence", "verify", filepath.Join(directory, "evidence", kind), "--genesis-hash", cluster.Genesis.Hash().String()).
			Expect(0, kind, "faulty member")
	}
	runReader(t, cluster, cluster.LogURL(1), "log", "mirror", mirrorPath).Expect(0)
	runReader(t, cluster, forkURL, "log", "mirror", mirrorPath).Expect(exitFailure, "does not extend the mirror")
}
