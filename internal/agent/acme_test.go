package agent

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestUnusableACMEAccountsStopNoOtherInstance(t *testing.T) {
	for name, createObstacle := range map[string]func(path string) error{
		"acme":                  func(path string) error { return os.WriteFile(path, nil, 0o600) },
		"acme/w1.wiki.accounts": func(path string) error { return os.MkdirAll(path, 0o700) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			keyPath := filepath.Join(t.TempDir(), "key")
			host := &config.Host{StateDirectory: t.TempDir(), Agent: config.Agent{ACMEListen: "127.0.0.1:0"}, Services: []config.Service{
				{Name: "wiki", Instance: "w1", KeyType: "p256", ACME: &config.ACME{KeyFile: keyPath}}, makeFileService("a", t.TempDir()),
			}}
			testutil.RequireNoError(t, os.WriteFile(keyPath, []byte(strings.Repeat("ab", 32)), 0o600))
			testutil.RequireNoError(t, createObstacle(filepath.Join(host.StateDirectory, name)))
			getStatus := runWithStatusListener(t, newTestAgent(host, newTestClient(t, mockcluster.Start(t, time.Hour), client.GenerateSigningKey())))
			waitUntil(t, "the accounts are the only problem", func() bool {
				problems := getStatus().Problems
				return len(problems) == 1 && strings.HasPrefix(problems[0], "wiki/w1: ACME is unavailable")
			})
			testutil.RequireNoError(t, os.Remove(filepath.Join(host.StateDirectory, name)))
			waitUntil(t, "the agent is ready", func() bool { return getStatus().Ready })
		})
	}
}
