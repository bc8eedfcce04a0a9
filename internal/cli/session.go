package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/config/clientconfig"
	"github.com/lomafreight/septet/internal/host/blocking"
)

const (
	defaultHostConfigPath = "/etc/septet/septet.toml"
	// defaultTimeout lets a command fail within 10 s when there is no quorum.
	defaultTimeout = 8 * time.Second
)

// A session is one command's access to the cluster.
type session struct {
	*blocking.Client
	command *cobra.Command
	host    *config.Host
	timeout time.Duration
	// readLogSize is the log size at which the command has read a setting, or 0.
	readLogSize int64
}

// A keyLoader returns the key with which a command authenticates, or nil.
type keyLoader func(*config.Host) (ed25519.PrivateKey, error)

// A sessionFunc is the body of a command that calls the cluster. Ctx ends at --timeout.
type sessionFunc func(ctx context.Context, s *session, arguments []string) error

// newSessionCommand completes command with --json, --timeout and a body that runs in a session.
func newSessionCommand(command *cobra.Command, loadKey keyLoader, run sessionFunc) *cobra.Command {
	addSessionFlags(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		host, err := loadHostConfig(command)
		if err != nil {
			return err
		}
		key, err := loadKey(host)
		if err != nil {
			return invalidInput(err)
		}
		return runSession(command, host, key, func(ctx context.Context, s *session) error { return run(ctx, s, arguments) })
	}
	return command
}

func addSessionFlags(command *cobra.Command) {
	addJSONFlag(command)
	addDurationFlag(command, new(time.Duration), "timeout", defaultTimeout, "how long to wait for the cluster")
}

// runSession calls run with a client that authenticates with key.
func runSession(command *cobra.Command, host *config.Host, key ed25519.PrivateKey, run func(context.Context, *session) error) error {
	cluster, err := blocking.New(clientconfig.Build(host, key))
	if err != nil {
		return invalidInput(err)
	}
	s := &session{Client: cluster, command: command, host: host, timeout: time.Duration(*command.Flag("timeout").Value.(*durationValue))}
	ctx, cancel := s.startTimeout()
	defer cancel()
	defer cluster.CloseAndWait(command.Context())
	return run(ctx, s)
}

// startTimeout returns a context that ends once --timeout has passed from now.
func (s *session) startTimeout() (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(s.command.Context(), s.timeout, &exitError{exitUnavailable, fmt.Errorf("timed out after %v", s.timeout)})
}

func (s *session) printResult(result any, text string) error {
	return printResult(s.command, result, text)
}

// loadHostConfig reads the file that --config, the environment or the default names.
func loadHostConfig(command *cobra.Command) (*config.Host, error) {
	path := getHostConfigPath(command)
	host, err := config.LoadHost(path)
	if err != nil && config.IsReplicaFile(path) {
		err = fmt.Errorf("%s holds a replica's settings, expected a host configuration; `septet config create --genesis FILE` writes one", path)
	} else if errors.Is(err, fs.ErrNotExist) {
		err = fmt.Errorf("%w; set $%s or --config to a file from `septet dev`, `septet host join` or `septet config create`", err, config.HostEnvironmentVariable)
	}
	return host, invalidInput(err)
}

func getHostConfigPath(command *cobra.Command) string {
	return cmp.Or(command.Flag("config").Value.String(), os.Getenv(config.HostEnvironmentVariable), defaultHostConfigPath)
}

// loadHostKey is the keyLoader of commands that a host signs.
func loadHostKey(host *config.Host) (ed25519.PrivateKey, error) {
	if host.HostKeyFile == "" {
		return nil, errors.New("the configuration has no host_key; enrol this machine with `septet host join`")
	}
	return config.LoadPrivateKey(host.HostKeyFile)
}

// loadReaderKey is the keyLoader of reads that any enrolled key may make.
func loadReaderKey(host *config.Host) (ed25519.PrivateKey, error) {
	switch {
	case host.HostKeyFile == "" && host.OperatorKeyFile != "":
		return config.LoadPrivateKey(host.OperatorKeyFile)
	case host.HostKeyFile == "" && len(host.AdminKeyFiles) > 0:
		return config.LoadPrivateKey(host.AdminKeyFiles[0])
	default:
		return loadHostKey(host)
	}
}

// loadNoKey is the keyLoader of reads that need no enrolment.
func loadNoKey(*config.Host) (ed25519.PrivateKey, error) { return nil, nil }

// loadOptionalReaderKey is loadReaderKey for a command that also works without a key.
func loadOptionalReaderKey(host *config.Host) (ed25519.PrivateKey, error) {
	key, _ := loadReaderKey(host)
	return key, nil
}
