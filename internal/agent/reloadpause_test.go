package agent

import (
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
