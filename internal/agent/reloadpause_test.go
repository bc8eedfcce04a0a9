package agent

import (
	"os"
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

// A server that reload_command restarts serves only between the end of one run and the start of the next.
func TestRevocationsLeaveAPauseAfterAReloadCommand(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	files := &config.Files{
		Directory:     filepath.Join(directory, "tls"),
		ReloadCommand: []string{"sh", "-c", "date +%s >>../times; sleep 2; date +%s >>../times"},
	}
	host := &config.Host{Services: []config.Service{{Name: "web", Instance: "w1", KeyType: "p256", Files: files}}}
	cluster := mockcluster.Start(t, time.Hour)
	c, err := client.New(client.Config{
		GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, HostKey: client.GenerateSigningKey(), RevocationInterval: 20 * time.Millisecond,
	})
	testutil.RequireNoError(t, err)
	t.Cleanup(c.Close)
	runWithStatusListener(t, newTestAgent(host, c))
	cluster.Revoke(waitForFiles(t, c, files.Directory, 0).Receipt.Index + 1000)

	var times []string
	waitUntil(t, "the command has ended twice", func() bool {
		content, _ := os.ReadFile(filepath.Join(directory, "times"))
		times = strings.Fields(string(content))
		return len(times) >= 4
	})
	firstEnd, secondStart := testutil.Must(strconv.Atoi(times[1])), testutil.Must(strconv.Atoi(times[2]))
	if pause := time.Duration(secondStart-firstEnd) * time.Second; pause < reloadCommandPause {
		t.Errorf("the pause between two runs is %v, expected at least %v", pause, reloadCommandPause)
	}
	waitForFiles(t, c, files.Directory, 1)
}
