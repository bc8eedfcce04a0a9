// Command septet-fleet loads a Septet cluster with a simulated fleet and verifies every result.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

func main() {
	root := &cobra.Command{
		Use:           "septet-fleet",
		Short:         "Load a Septet cluster with a simulated fleet",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newStormCommand(), newMergeCommand(), newLiarCommand())
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := root.ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "septet-fleet:", err)
		os.Exit(1)
	}
}
