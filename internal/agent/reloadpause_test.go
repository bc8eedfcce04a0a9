package agent

import (
	"crypto/x509"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// revokeAfterFirstWrite starts an agent with files, and returns its client once the cluster has a second CRL.
func revokeAfterFirstWrite(t *testing.T, files *config.Files) *client.Client {
	host := &config.Host{Services: []config.Service{{Name: "web", Instance: "w1", KeyType: "p256", Files: files}}}
	cluster := mockcluster.Start(t, time.Hour)
	c, err := client.New(client.Config{
		GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, HostKey: client.GenerateSigningKey(), RevocationInterval: 20 * time.Millisecond,
	})
	testutil.RequireNoError(t, err)
	t.Cleanup(c.Close)
	runWithStatusListener(t, newTestAgent(host, c))
	cluster.Revoke(waitForFiles(t, c, files.Directory, 0).Receipt.Index + 1000)
	return c
}

func TestRevocationsLeaveAPauseAfterAReloadSignal(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	files := &config.Files{Directory: filepath.Join(directory, "tls"), ReloadSignal: "WINCH", PIDFile: filepath.Join(directory, "pid")}
	workload := exec.CommandContext(t.Context(), "sleep", "600") // SIGWINCH does not end it.
	testutil.RequireNoError(t, workload.Start())
	t.Cleanup(func() { _ = workload.Wait() })
	testutil.RequireNoError(t, os.WriteFile(files.PIDFile, []byte(strconv.Itoa(workload.Process.Pid)), 0o600))
	start := time.Now()
	waitForFiles(t, revokeAfterFirstWrite(t, files), files.Directory, 1)
	if elapsed := time.Since(start); elapsed < reloadPause {
		t.Errorf("the second write came after %v, expected at least %v", elapsed, reloadPause)
	}
}

func TestReloadPauseDelaysACertificateOnlyAfterACommand(t *testing.T) {
	now := time.Now()
	makeList := func(validity time.Duration) *client.RevocationList {
		list := &x509.RevocationList{NextUpdate: now.Add(validity), Signature: []byte(validity.String())}
		return &client.RevocationList{RevocationList: list, Bundle: new(verify.Bundle), Receipt: new(schema.Receipt)}
	}
	list := makeList(time.Hour)
	for lifetime, expectedPause := range map[time.Duration]time.Duration{time.Hour: reloadPause, 20 * time.Second: 2 * time.Second} {
		d := &delivery{instance: &instance{service: &config.Service{Files: new(config.Files)}, unwrittenSince: now}, writtenCertificate: certificateSummary{1, now, now.Add(lifetime)}}
		d.instance.renewalCount.Add(1)
		d.startReloadPause(now)
		for _, d.writtenList = range []*client.RevocationList{nil, makeList(time.Second)} {
			if delay := d.computeDelay(snapshot{certificate: d.writtenCertificate, revocationList: list}, now); delay != 0 {
				t.Errorf("lifetime %v: the successor of an absent or expiring CRL has a delay of %v, expected 0", lifetime, delay)
			}
		}
		d.writtenList = makeList(time.Minute)
		if delay := d.computeDelay(snapshot{certificate: d.writtenCertificate, revocationList: list}, now); delay != expectedPause {
			t.Errorf("lifetime %v: a CRL has a delay of %v, expected %v", lifetime, delay, expectedPause)
		}
		if delay := d.computeDelay(snapshot{certificate: certificateSummary{2, now, now.Add(lifetime)}, revocationList: list}, now); delay != 0 {
			t.Errorf("lifetime %v: a new certificate has a delay of %v, expected 0", lifetime, delay)
		}
		if excluded := d.instance.unwrittenSince.Sub(now); excluded != expectedPause {
			t.Errorf("lifetime %v: %v do not count towards maxWriteDelay, expected %v", lifetime, excluded, expectedPause)
		}
		d.instance.service.Files.ReloadCommand = []string{"true"}
		d.startReloadPause(now)
		if delay := d.computeDelay(snapshot{certificate: certificateSummary{2, now, now.Add(lifetime)}, revocationList: list}, now); delay != expectedPause {
			t.Errorf("lifetime %v: a new certificate has a delay of %v after a command, expected %v", lifetime, delay, expectedPause)
		}
	}
}

// A server that reload_command restarts serves only between the end of one run and the start of the next.
func TestRevocationsLeaveAPauseAfterAReloadCommand(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	files := &config.Files{
		Directory:     filepath.Join(directory, "tls"),
		ReloadCommand: []string{"sh", "-c", "date +%s >>../times; sleep 2; date +%s >>../times"},
	}
	c := revokeAfterFirstWrite(t, files)

	var times []string
	waitUntil(t, "the command has ended twice", func() bool {
		content, _ := os.ReadFile(filepath.Join(directory, "times"))
		times = strings.Fields(string(content))
		return len(times) >= 4
	})
	firstEnd, secondStart := testutil.Must(strconv.Atoi(times[1])), testutil.Must(strconv.Atoi(times[2]))
	if pause := time.Duration(secondStart-firstEnd) * time.Second; pause < reloadPause {
		t.Errorf("the pause between two runs is %v, expected at least %v", pause, reloadPause)
	}
	waitForFiles(t, c, files.Directory, 1)
}
