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

// configStartTimeout is how long after the start of a run its failure is attributed to its configuration.
const configStartTimeout = time.Minute

var errHostKeyReplaced = errors.New("the host key has been replaced")

// A hostProcess runs until ctx ends, and returns host or the last configuration that has replaced it.
type hostProcess func(ctx context.Context, host *config.Host, key ed25519.PrivateKey) (accepted *config.Host, err error)

// runWithHostKey calls run with a configuration from loadHost and its key, and again with new ones whenever
// `host join` has replaced that key. If that configuration does not load or start, it uses the accepted one.
func runWithHostKey(ctx context.Context, loadHost func() (*config.Host, error), logger *slog.Logger, run hostProcess) error {
	accepted, err := runUntilKeyReplaced(ctx, loadHost, run)
	for errors.Is(err, errHostKeyReplaced) {
		logger.Info("starting again with a new host key", "file", accepted.HostKeyFile)
		previous, startTime := accepted, time.Now()
		accepted, err = runUntilKeyReplaced(ctx, loadHost, run)
		if err != nil && !errors.Is(err, errHostKeyReplaced) && ctx.Err() == nil && time.Since(startTime) < configStartTimeout {
			logger.Error("cannot start with the configuration files; keeping the previous configuration", "error", err)
			accepted, err = runUntilKeyReplaced(ctx, func() (*config.Host, error) { return previous, nil }, run)
		}
	}
	return err
}

// runUntilKeyReplaced calls run once, and returns errHostKeyReplaced if a new key has ended it.
func runUntilKeyReplaced(ctx context.Context, loadHost func() (*config.Host, error), run hostProcess) (accepted *config.Host, err error) {
	host, err := loadHost()
	if err != nil {
		return nil, err
	}
	key, err := loadHostKey(host)
	if err != nil {
		return nil, invalidInput(err)
	}
	runContext, cancel := context.WithCancelCause(ctx)
	go func() { cancel(waitForOtherKey(runContext, host.HostKeyFile, key)) }()
	accepted, err = run(runContext, host, key)
	cancel(nil)
	if ctx.Err() == nil && errors.Is(context.Cause(runContext), errHostKeyReplaced) {
		err = errHostKeyReplaced
	}
	return accepted, err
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
