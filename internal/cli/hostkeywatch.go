package cli

import (
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"os"
	"time"

	"github.com/lomafreight/septet/internal/config"
)

// hostKeyPollInterval is how often an agent or a relay compares its key with the file.
const hostKeyPollInterval = 2 * time.Second

var errHostKeyReplaced = errors.New("the host key has been replaced")

// runWithHostKey calls run with the key of host, and again with the new one whenever
// `host join` has replaced it. Run must return when its context ends.
func runWithHostKey(ctx context.Context, host *config.Host, logger *slog.Logger, run func(context.Context, ed25519.PrivateKey) error) error {
	for {
		key, err := loadHostKey(host)
		if err != nil {
			return invalidInput(err)
		}
		runContext, cancel := context.WithCancelCause(ctx)
		go func() { cancel(waitForOtherKey(runContext, host.HostKeyFile, key)) }()
		err = run(runContext, key)
		cancel(nil)
		if ctx.Err() != nil || !errors.Is(context.Cause(runContext), errHostKeyReplaced) {
			return err
		}
		logger.Info("starting again with a new host key", "file", host.HostKeyFile)
	}
}

// waitForOtherKey returns errHostKeyReplaced once path holds a valid key other than key, or nil when ctx ends.
func waitForOtherKey(ctx context.Context, path string, key ed25519.PrivateKey) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(hostKeyPollInterval):
		}
		if info, err := os.Stat(path); err != nil || !info.Mode().IsRegular() { // a pipe can be read only once
			continue
		}
		if stored, err := config.LoadPrivateKey(path); err == nil && !stored.Equal(key) {
			return errHostKeyReplaced
		}
	}
}
