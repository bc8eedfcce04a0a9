package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/testing/history"
)

// errViolation ends the program with status 1 and no further output, so that the summary is last.
var errViolation = errors.New("a promise was violated")

func newCheckCommand() *cobra.Command {
	var (
		options history.Options
		logURL  string
	)
	command := &cobra.Command{
		Use:   "check FILE...",
		Short: "Check saved records against every promise",
		Long: `Check merges the records of one cluster and checks them, with code that the system does not share.
Calls must succeed except during an outage or a degraded interval. An interval is two times in
RFC 3339 or Unix seconds. The exit status is 1 if a promise was violated or a record is unreadable.`,
		Example: `  septet-fleet check run2/*.jsonl.gz
  septet-fleet check --clock-tolerance 100ms --log-url http://127.0.0.1:7701 \
      --outage 1900000010,1900000060 --degraded 1900000000,1900000090 records/*.jsonl.gz`,
		Args: cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) (err error) {
			if options.ClockTolerance < 0 {
				return fmt.Errorf("clock tolerance is %v, expected at least 0", options.ClockTolerance)
			}
			if logURL != "" {
				options.Log, err = history.FetchLog(command.Context(), logURL)
				if err != nil {
					return err
				}
			}
			return checkRecordFiles(command.OutOrStdout(), paths, options)
		},
	}
	parseInterval := func(kind history.Kind) func(string) error {
		return func(text string) error {
			startText, endText, _ := strings.Cut(text, ",")
			start, startErr := parseTime(startText)
			end, endErr := parseTime(endText)
			if startErr != nil || endErr != nil || !end.After(start) {
				return errors.New("expected START,END in RFC 3339 or Unix seconds, with START before END")
			}
			options.Intervals = append(options.Intervals, &history.Event{Kind: kind, Start: history.Time(start.UnixMicro()), End: history.Time(end.UnixMicro())})
			return nil
		}
	}
	flags := command.Flags()
	flags.DurationVar(&options.ClockTolerance, "clock-tolerance", 0, "largest difference between the clocks of any two recorders")
	flags.StringVar(&logURL, "log-url", "", "base `URL` of the tlog-tiles API from which to fetch the final log")
	flags.Func("outage", "`START,END` of an interval that certainly had no quorum (repeatable)", parseInterval(history.KindOutage))
	flags.Func("degraded", "`START,END` of an interval in which calls may fail, such as a recovery (repeatable)", parseInterval(history.KindDegraded))
	return command
}

func checkRecordFiles(output io.Writer, paths []string, options history.Options) error {
	var records []*history.Record
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		record, err := history.ReadRecord(file)
		file.Close()
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		records = append(records, record)
	}
	report, err := history.Check(records, options)
	if err != nil {
		return err
	}
	report.WriteText(output)
	if len(report.ListViolated()) > 0 {
		return errViolation
	}
	return nil
}
