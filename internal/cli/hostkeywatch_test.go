package cli

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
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
			loadHost := func() (*config.Host, error) { return host, nil }
			result <- runWithHostKey(ctx, loadHost, slog.New(slog.DiscardHandler), func(ctx context.Context, _ *config.Host, key ed25519.PrivateKey) (*config.Host, error) {
				usedKeys <- key
				<-ctx.Done()
				return host, nil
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

func TestNewHostKeyUsesTheConfigurationFilesUnlessTheyFail(t *testing.T) {
	for secondDatacenter, expected := range map[string][]string{
		"dc2": {"dc1", "dc2"}, "invalid": {"dc1", "reloaded"}, "failing": {"dc1", "failing", "reloaded"},
	} {
		keyPath := filepath.Join(t.TempDir(), "host.key")
		synctest.Test(t, func(t *testing.T) {
			testutil.Must(createPrivateKey(keyPath))
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			datacenter, started := "dc1", []string{}
			loadHost := func() (*config.Host, error) {
				if datacenter == "invalid" {
					return nil, os.ErrInvalid
				}
				return &config.Host{HostKeyFile: keyPath, Datacenter: datacenter}, nil
			}
			err := runWithHostKey(ctx, loadHost, slog.New(slog.DiscardHandler), func(ctx context.Context, host *config.Host, _ ed25519.PrivateKey) (*config.Host, error) {
				started = append(started, host.Datacenter)
				switch host.Datacenter {
				case "failing":
					return host, os.ErrPermission
				case "dc1":
					datacenter = secondDatacenter
					testutil.RequireNoError(t, os.Remove(keyPath))
					testutil.Must(createPrivateKey(keyPath))
				}
				<-ctx.Done()
				return &config.Host{HostKeyFile: keyPath, Datacenter: "reloaded"}, nil
			})
			if err != nil || !slices.Equal(started, expected) {
				t.Errorf("the runs had datacenters %q and error %v, expected %q", started, err, expected)
			}
		})
	}
}
