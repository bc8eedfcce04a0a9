package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime/debug"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/log/audit"
	"github.com/lomafreight/septet/internal/log/logclient"
)

// The exit codes that only an audit has.
const (
	exitMisbehaviour = 6
	exitAlert        = 7
)

const (
	defaultAuditDirectory = "septet-audit"
	// auditGCPercent trades memory for replay speed. See journal/audit-replay-pipeline.md.
	auditGCPercent = 300
)

func newAuditCommand() *cobra.Command {
	var settings audit.Config
	var acceptedGenerations []string
	var once bool
	var interval time.Duration
	command := newSourceCommand(&cobra.Command{
		Use:   "audit",
		Short: "Check the whole log, trusting no replica",
		Long: "Audit compares the heads of all members, replays every entry, and checks each signature, grant and\n" +
			"seal. It resumes from --dir, where it also keeps evidence and the index of `septet log search`.\n\n" +
			"Exit code 4 means that entries or a head could not be checked, 6 that a fork or an invalid entry is\n" +
			"proven, and 7, with --once, that a watched service got a certificate or an endpoint.",
		Example: "  septet audit --once --genesis-hash HASH --log r1.example.net:7701\n" +
			"  septet audit --log r1.example.net:7701 --watch 'payments*' --head ./receipts --json",
		Args: cobra.NoArgs,
	}, func(command *cobra.Command, source *logclient.Client, _ []string) (err error) {
		if err := checkAuditSettings(&settings, interval); err != nil {
			return invalidInput(err)
		}
		for _, text := range acceptedGenerations {
			generation, err := strconv.ParseUint(text, 10, 64)
			if err != nil || generation == 0 {
				return invalidInput(fmt.Errorf("--accept-recovery is %q, expected the generation that the audit has printed", text))
			}
			settings.AcceptedRecoveries = append(settings.AcceptedRecoveries, generation)
		}
		if os.Getenv("GOGC") == "" {
			debug.SetGCPercent(auditGCPercent)
		}
		output := &errorRecorder{Writer: command.OutOrStdout()}
		command.SetOut(output)
		settings.Client, settings.OnEvent = source, func(event audit.Event) { printEvent(command, event) }
		settings.MayShareDirectory = once
		settings.GetOutputError = func() error { return output.err }
		auditor, err := audit.Open(settings)
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, auditor.Close()) }()
		if once {
			return auditOnce(command, auditor)
		}
		return auditContinuously(command, auditor, interval)
	})
	flags := command.Flags()
	flags.BoolVar(&once, "once", false, "exit after the latest head")
	flags.StringVar(&settings.Directory, "dir", defaultAuditDirectory, "`directory` of the saved state, the search index and the evidence")
	flags.StringArrayVar(&settings.HeadPaths, "head", nil, "a checkpoint, a receipt or a directory of them, whose `path` is read at each pass (repeatable)")
	flags.StringArrayVar(&settings.WatchedServices, "watch", nil, "alert on certificates and registrations for a service or a `pattern` such as 'billing-*' (repeatable)")
	flags.Func("accept-gap", "continue from a snapshot, and leave the pruned entries before this `index` unchecked", func(text string) (err error) {
		settings.AcceptedGapEnd, err = config.ParseIndex(text)
		return err
	})
	flags.StringArrayVar(&acceptedGenerations, "accept-recovery", nil, "take the signers of the recovery with this `generation` for the admins, although the log before it has others (repeatable)")
	addSkipMembersFlag(command, &settings.SkipMembers)
	addDurationFlag(command, &interval, "interval", 10*time.Second, "pause between passes")
	flags.Lookup("json").Usage = "print each event as one line of JSON"
	return command
}

func addSkipMembersFlag(command *cobra.Command, target *bool) {
	command.Flags().BoolVar(target, "skip-members", false, "do not ask the members, and accept a log that may be behind them, such as an old mirror")
}

func checkAuditSettings(settings *audit.Config, interval time.Duration) error {
	if interval <= 0 {
		return fmt.Errorf("--interval is %v, expected more than 0", interval)
	}
	settings.CachedHeads = map[string][]byte{}
	for _, path := range settings.HeadPaths {
		info, err := os.Stat(path)
		if err == nil && info.Mode().IsRegular() {
			_, err = audit.ReadHeadFile(path)
		} else if err == nil && !info.IsDir() {
			settings.CachedHeads[path], err = audit.ReadHeadFile(path)
		}
		if err != nil {
			return fmt.Errorf("--head %s: %w", path, err)
		}
	}
	for i, pattern := range settings.WatchedServices {
		settings.WatchedServices[i] = config.NormalizeName(pattern)
	}
	return audit.ValidatePatterns(settings.WatchedServices)
}

func auditOnce(command *cobra.Command, auditor *audit.Auditor) error {
	summary, err := auditor.RunPass(command.Context())
	if err != nil {
		return err
	}
	printEvent(command, summary)
	if summary.AlertCount > 0 {
		return &exitError{exitAlert, fmt.Errorf("certificates and registrations for watched services: %d", summary.AlertCount)}
	}
	return nil
}

// auditContinuously outlasts unavailable sources, and ends without an error at a signal.
func auditContinuously(command *cobra.Command, auditor *audit.Auditor, interval time.Duration) error {
	new(logFlags).queueStandardError(command)
	for ctx := command.Context(); ; {
		summary, err := auditor.RunPass(ctx)
		switch {
		case err == nil:
			printEvent(command, summary)
		case errors.Is(err, audit.ErrMisbehaviour):
			return err
		case ctx.Err() != nil:
		case errors.Is(err, audit.ErrIncomplete):
			printEvent(command, &audit.Incomplete{Message: err.Error()})
		default:
			return err
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return nil
		}
	}
}

// printEvent prints one line. Without --json, progress and warnings go to standard error.
func printEvent(command *cobra.Command, event audit.Event) {
	if asJSON, _ := command.Flags().GetBool("json"); asJSON {
		fields, _ := json.Marshal(event) // an event is an object with at least one field
		fmt.Fprintf(command.OutOrStdout(), "{\"event\":%q,%s\n", event.Name(), fields[1:])
		return
	}
	output := command.OutOrStdout()
	switch event.(type) {
	case *audit.Progress, *audit.Warning:
		output = command.ErrOrStderr()
	}
	fmt.Fprintf(output, "%s: %s\n", event.Name(), event)
}
