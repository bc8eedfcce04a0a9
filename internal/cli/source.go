package cli

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/log/audit"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/schema"
)

// logURLsVariable holds the default sources, separated by spaces.
const logURLsVariable = "SEPTET_LOG_URLS"

// newSourceCommand completes command with the flags that name the log and its sources, and with a
// body that reads from them. It needs no key, and no host configuration if --genesis-hash is given.
func newSourceCommand(command *cobra.Command, run func(command *cobra.Command, source *logclient.Client, arguments []string) error) *cobra.Command {
	var genesis schema.Hash
	var sources []string
	var timeout time.Duration
	command.Flags().StringArrayVar(&sources, "log", nil, "a replica's log listener or a mirror, as `URL`, host:port or directory (repeatable; default: $"+logURLsVariable+")")
	command.Flags().Func("genesis-hash", "the cluster's genesis `hash` (default: that of the host configuration)",
		func(text string) error { return genesis.UnmarshalText([]byte(text)) })
	addDurationFlag(command, &timeout, "timeout", defaultTimeout, "how long to wait for each answer")
	addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if len(sources) == 0 {
			sources = strings.Fields(os.Getenv(logURLsVariable))
			if len(sources) == 0 {
				return invalidInputf("give --log or set $%s to a replica's log listener or a mirror", logURLsVariable)
			}
		}
		if !command.Flags().Changed("genesis-hash") {
			host, err := loadHostConfig(command)
			if err != nil {
				return fmt.Errorf("without --genesis-hash: %w", err)
			}
			genesis = host.GenesisHash
		}
		source, err := logclient.New(genesis, sources, timeout)
		if err != nil {
			return invalidInput(err)
		}
		defer source.Close()
		return classifySourceError(run(command, source, arguments))
	}
	return command
}

func classifySourceError(err error) error {
	_, isClassified := errors.AsType[*exitError](err)
	switch {
	case isClassified:
		return err
	case errors.Is(err, audit.ErrMisbehaviour):
		return &exitError{exitMisbehaviour, err}
	case errors.Is(err, audit.ErrIncomplete), errors.Is(err, logclient.ErrUnavailable):
		return &exitError{exitUnavailable, err}
	default:
		return err
	}
}
