package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/testing/fleet"
)

func newSummarizeCommand() *cobra.Command {
	var (
		schedulePath, timelinePath string
		instanceCount              int
	)
	command := &cobra.Command{
		Use:   "summarize --schedule FILE RECORD...",
		Short: "Merge the records of the host command into figures for each phase",
		Long: `Summarize prints Markdown tables. The exit status is 1 if a record is unreadable, an answer was
wrong or more than 5 seconds old, a scheduled request was not verified, or an agent was never ready.`,
		Example: "  septet-fleet summarize --schedule scenario.toml --timeline timeline.csv results/*/host-*.gz",
		Args:    cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			schedule, err := loadSchedule(schedulePath)
			if err != nil {
				return err
			}
			summary := fleet.NewSummary(schedule, instanceCount)
			var problems []error
			for _, path := range paths {
				record, err := os.ReadFile(path)
				if err == nil {
					err = summary.AddRecord(bytes.NewReader(record))
				}
				if err != nil {
					problems = append(problems, fmt.Errorf("%s: %w", path, err))
				}
			}
			summary.WriteText(command.OutOrStdout())
			if timelinePath != "" {
				var timeline bytes.Buffer
				problems = append(problems, summary.WriteTimeline(&timeline), os.WriteFile(timelinePath, timeline.Bytes(), 0o644))
			}
			return errors.Join(append(problems, summary.Err())...)
		},
	}
	flags := command.Flags()
	flags.StringVar(&schedulePath, "schedule", "", "TOML `file` of phases that the hosts ran")
	flags.StringVar(&timelinePath, "timeline", "", "`file` for a CSV row of each second")
	flags.IntVar(&instanceCount, "instances", defaultFleetSize, "number of instances in the fleet")
	_ = command.MarkFlagRequired("schedule") // fails only for an undefined flag
	return command
}
