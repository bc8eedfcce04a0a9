package agent

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/crypto/acme"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func runScript(t *testing.T, directory, script string) error {
	command := exec.CommandContext(t.Context(), "sh", "-ec", script)
	command.Dir = directory
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", script, err, output)
	}
	return nil
}

// The script runs beside the directory "link/tls". The reload command copies the files, so the copy shows that it has run again.
func testRepair(t *testing.T, script string, needsReload bool) {
	t.Parallel()
	parent := t.TempDir()
	testutil.RequireNoError(t, runScript(t, parent, "mkdir -m 755 volume; ln -s volume link"))
	service := makeFileService("a", filepath.Join(parent, "link", "tls"))
	service.Files.Extra = []string{config.CombinedFile, config.DERRevocationListFile}
	const names = "cert.pem key.pem bundle.pem crl.pem crl.der combined.pem receipt.tlog-proof .bundle-mac"
	service.Files.ReloadCommand = []string{"sh", "-c", "cat " + names + " >../../copy"}
	a, applyReload, getStatus := startReadyAgent(t, service)
	testutil.RequireNoError(t, runScript(t, parent, "rm copy; "+script))
	if needsReload {
		applyReload(service)
	}
	waitUntil(t, "the workload has been reloaded with all files", func() bool {
		return runScript(t, service.Files.Directory, "cat "+names+" | cmp - ../../copy; test -s bundle.pem; ls -lL key.pem | grep '^-rw-------'") == nil
	})
	waitForFiles(t, a.client, service.Files.Directory, 0)
	waitForProblem(t, getStatus, "")
}

func TestMissingFilesAreWrittenAgain(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{
		"directory": "rm -r link/tls", "parent": "rm -r volume", "visible name": "rm link/tls/cert.pem", "current": "rm link/tls/current",
		"generation": "rm -r link/tls/.generation-*", "key": "rm link/tls/current/key.pem", "extra file": "rm link/tls/crl.der",
		"empty file": ": >link/tls/bundle.pem", "new link target": "ln -sfn other link",
	} {
		t.Run(name, func(t *testing.T) { testRepair(t, script, false) })
	}
}

func TestReloadRewritesChangedFiles(t *testing.T) {
	t.Parallel()
	for name, script := range map[string]string{"content": "echo damaged >link/tls/cert.pem", "mode": "chmod 644 link/tls/key.pem", "absence": "rm link/tls/crl.pem"} {
		t.Run(name, func(t *testing.T) { testRepair(t, script, true) })
	}
}

func TestMissingFilesMakeTheAgentUnreadyUntilAQuorumReturns(t *testing.T) {
	t.Parallel()
	cluster, service := mockcluster.Start(t, time.Hour), makeFileService("a", t.TempDir())
	a := newTestAgent(&config.Host{Services: []config.Service{service}}, newTestClient(t, cluster, client.GenerateSigningKey()))
	getStatus := runWithStatusListener(t, a)
	waitForProblem(t, getStatus, "")
	refuseCalls(cluster, hasType[*protocol.Submit])
	testutil.RequireNoError(t, os.RemoveAll(service.Files.Directory))
	waitForProblem(t, getStatus, "no longer hold the latest credential")
	refuseCalls(cluster, func(protocol.Message) bool { return false })
	waitForFiles(t, a.client, service.Files.Directory, 0)
	waitForProblem(t, getStatus, "")
}

func TestRepairsAreRateLimitedUntilAReload(t *testing.T) {
	t.Parallel()
	service := makeFileService("a", t.TempDir())
	a, applyReload, getStatus := startReadyAgent(t, service)
	path := filepath.Join(service.Files.Directory, credentials.BundleFile)
	var missingSince time.Time
	waitUntil(t, "a repair is withheld", func() bool {
		if os.Remove(path) == nil {
			missingSince = time.Now()
		}
		a.instances.listInstances()[0].scheduleFileCheck(false)
		return time.Since(missingSince) > 3*minWriteInterval
	})
	waitForProblem(t, getStatus, "the files are damaged")
	applyReload(service)
	waitForProblem(t, getStatus, "")
	testutil.Must(os.Stat(path))
}

func TestDeletedSocketIsCreatedAgain(t *testing.T) {
	f := newWorkloadFixture(t)
	f.startAgent(makeWorkloadService("web"))
	f.waitForHints("web/a")
	path := f.agent.host.Agent.WorkloadSocket
	for _, removedPath := range []string{path, f.directory} {
		waitUntil(t, "the path is removed", func() bool { return os.RemoveAll(removedPath) == nil })
		f.waitForHints("web/a")
	}
	getStatus := func() Status { return f.agent.getStatus(nil) }
	testutil.RequireNoError(t, errors.Join(os.WriteFile(path+".tmp", nil, 0o644), os.Rename(path+".tmp", path)))
	waitForProblem(t, getStatus, "is not a socket")
	testutil.RequireNoError(t, os.Remove(path))
	f.waitForHints("web/a")
	waitUntil(t, "the problem has ended", func() bool { return f.agent.socketProblem.getError() == nil })
}

func TestDeletedStateDirectoryIsRestored(t *testing.T) {
	t.Parallel()
	cluster, keyPath, key := mockcluster.Start(t, time.Hour), filepath.Join(t.TempDir(), "key"), []byte(strings.Repeat("k", 32))
	testutil.RequireNoError(t, os.WriteFile(keyPath, []byte(base64.RawURLEncoding.EncodeToString(key)), 0o600))
	host := &config.Host{
		GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, StateDirectory: filepath.Join(t.TempDir(), "state"),
		Agent:    config.Agent{StatusListen: reserveAddress(t), ACMEListen: reserveAddress(t)},
		Services: []config.Service{{Name: "wiki", Instance: "w1", KeyType: "p256", ACME: &config.ACME{KeyFile: keyPath}}},
	}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() {
		result <- Run(ctx, host, client.GenerateSigningKey(), ConfigSource{}, slog.New(slog.DiscardHandler))
	}()
	defer func() {
		cancel()
		expectError(t, <-result, "")
	}()
	getStatus := func() Status { return fetchStatus(t, host.Agent.StatusListen) }
	waitForProblem(t, getStatus, "")
	account := &acme.Client{Key: testutil.Must(ecdsa.GenerateKey(elliptic.P256(), rand.Reader)), DirectoryURL: "http://" + host.Agent.ACMEListen + "/directory"}
	testutil.Must(account.Register(ctx, &acme.Account{ExternalAccountBinding: &acme.ExternalAccountBinding{KID: "w1.wiki", Key: key}}, acme.AcceptTOS))
	waitForRestoration := func() {
		t.Helper()
		waitUntil(t, "the files exist", func() bool {
			return runScript(t, host.StateDirectory, "ls chain-???????????????? acme/w1.wiki.accounts") == nil
		})
		if _, err := disk.Directory(host.StateDirectory).Lock(); !errors.Is(err, disk.ErrLocked) {
			t.Fatalf("a second lock has error %v, expected %v", err, disk.ErrLocked)
		}
		waitForProblem(t, getStatus, "")
	}
	for _, script := range []string{"mv state deleted", "rm state/chain-*", "mv state/acme deleted-acme"} {
		testutil.RequireNoError(t, runScript(t, filepath.Dir(host.StateDirectory), script))
		waitForRestoration()
	}

	waitUntil(t, "a file replaces the directory", func() bool {
		return os.RemoveAll(host.StateDirectory) == nil && os.WriteFile(host.StateDirectory, nil, 0o600) == nil
	})
	waitForProblem(t, getStatus, "the state directory cannot be restored")
	testutil.RequireNoError(t, os.Remove(host.StateDirectory))
	waitForRestoration()
}
