package cli

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestProcessStartsAgainOnlyWithAReplacedHostKey(t *testing.T) {
	host := &config.Host{HostKeyFile: filepath.Join(t.TempDir(), "host.key")}
	synctest.Test(t, func(t *testing.T) {
		expected := []ed25519.PrivateKey{testutil.Must(createPrivateKey(host.HostKeyFile))}
		ctx, cancel := context.WithCancel(t.Context())
		usedKeys, result := make(chan ed25519.PrivateKey, 8), make(chan error)
		go func() {
			result <- runWithHostKey(ctx, host, slog.New(slog.DiscardHandler), func(ctx context.Context, key ed25519.PrivateKey) error {
				usedKeys <- key
				<-ctx.Done()
				return nil
			})
		}()
		time.Sleep(time.Minute + time.Second)
		testutil.RequireNoError(t, os.Remove(host.HostKeyFile))
		time.Sleep(time.Minute)
		expected = append(expected, testutil.Must(createPrivateKey(host.HostKeyFile)))
		time.Sleep(time.Minute)
		cancel()
		testutil.RequireNoError(t, <-result)
		if len(usedKeys) != 2 || !expected[0].Equal(<-usedKeys) || !expected[1].Equal(<-usedKeys) {
			t.Error("the process did not run once with each key")
		}
	})
}
