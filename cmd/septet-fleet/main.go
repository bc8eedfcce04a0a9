// Command septet-fleet loads a Septet cluster with a simulated fleet and verifies every result.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/cli"
	"github.com/lomafreight/septet/internal/testing/chaos"
	"github.com/lomafreight/septet/internal/testing/largefleet"
)

func main() {
	root := &cobra.Command{
		Use:           "septet-fleet",
		Short:         "Load a Septet cluster with a simulated fleet",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newStormCommand(), newResolversCommand(), newMergeCommand(), newLiarCommand(), newLyingRelayCommand(), newChaosCommand(), newRecordCommand(), newCheckCommand())
	root.AddCommand(newServicesCommand(), newHostCommand(), newSummarizeCommand(), newSitesCommand(), newSiteReplicaCommand())
	root.AddCommand(newLargeCommand(), newShardCommand())
	largefleet.ServeProfileRequests()
	cli.RefuseLeadingZeros(root)
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	if filepath.Base(os.Args[0]) == chaos.SeptetProgram { // A chaos run links this name, to need no other program.
		os.Exit(cli.Run(ctx, os.Args[1:], os.Stdout, os.Stderr))
	}
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		if !errors.Is(err, errViolation) {
			fmt.Fprintln(os.Stderr, "septet-fleet:", err)
		}
		os.Exit(1)
	}
}
