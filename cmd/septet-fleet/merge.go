package main

import (
	"encoding/json"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/fleet"
)

func newMergeCommand() *cobra.Command {
	var output reportOutput
	command := &cobra.Command{
		Use:   "merge FILE...",
		Short: "Combine the JSON results of a storm's shards",
		Long:  "Merge reads the last line of each file. The longest stall is that of any one shard.",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			reports := make([]*fleet.Report, len(paths))
			for i, path := range paths {
				text, err := config.ReadText(path)
				if err != nil {
					return err
				}
				text, reports[i] = strings.TrimSpace(text), new(fleet.Report)
				if err := json.Unmarshal([]byte(text[strings.LastIndexByte(text, '\n')+1:]), reports[i]); err != nil {
					return fmt.Errorf("%s: last line is not a storm's JSON result: %w", path, err)
				}
			}
			merged, err := fleet.MergeReports(reports)
			if err != nil {
				return err
			}
			return output.write(command.OutOrStdout(), merged)
		},
	}
	output.addFlags(command)
	return command
}
