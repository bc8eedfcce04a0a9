package cli

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/log/mirror"
)

func newLogMirrorCommand() *cobra.Command {
	var options mirror.Options
	command := newSourceCommand(&cobra.Command{
		Use:   "mirror DIR",
		Short: "Create or update a verified copy of the log, which is also the backup",
		Long: "Mirror copies what is new: tiles, the epoch chain, the checkpoint and a snapshot. Any static web\n" +
			"server can serve DIR, and every --log flag accepts it. It holds no secret, but it shows the topology.\n\n" +
			"The exit code is 4 unless a quorum of members attests that the copy has the latest head. What the\nsources serve is stored all the same.",
		Example: "  septet log mirror /srv/septet-log --log r1.example.net:7701 --log r2.example.net:7701",
		Args:    cobra.ExactArgs(1),
	}, func(command *cobra.Command, source *logclient.Client, arguments []string) error {
		reportedAt := time.Now()
		options.Directory, options.OnProgress = arguments[0], func(done, total int64) {
			if time.Since(reportedAt) >= time.Second {
				reportedAt = time.Now()
				command.PrintErrf("progress: %d of %d entries\n", done, total)
			}
		}
		result, err := mirror.Sync(command.Context(), source, options)
		if errors.Is(err, logclient.ErrNotCurrent) {
			return &exitError{exitUnavailable, err}
		}
		if err != nil {
			return err
		}
		if result.GapErr != nil {
			return &exitError{exitUnavailable, fmt.Errorf("%s has entries %d to %d, and a source that is down may have earlier ones; "+
				"run again when it answers, or without it: %w", options.Directory, result.FirstIndex, result.Size-1, result.GapErr)}
		}
		if result.PreviousSize > 0 && result.FirstIndex > result.PreviousSize {
			command.PrintErrf("warning: entries %d to %d were pruned before they were mirrored\n", result.PreviousSize, result.FirstIndex-1)
		}
		if result.LostCount > 0 {
			command.PrintErrf("warning: damaged bundles that every source has pruned were renamed to *.damaged: %d\n", result.LostCount)
		}
		return printResult(command, result, fmt.Sprintf("%s has entries %d to %d (%d new), epoch %d, root %v\n",
			options.Directory, result.FirstIndex, result.Size-1, result.Size-max(result.PreviousSize, result.FirstIndex), result.Epoch, result.Root))
	})
	command.Flags().BoolVar(&options.Repair, "repair", false, "also verify the files of earlier runs, and replace damaged ones")
	addSkipMembersFlag(command, &options.SkipMembers)
	return command
}
