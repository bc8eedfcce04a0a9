// Septet is a certificate authority, name service and transparency log on Byzantine fault tolerant
// replicas. This program is the replica, the agent and the command line; see `septet help`.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/lomafreight/septet/internal/cli"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	os.Exit(cli.Run(ctx, os.Args[1:], os.Stdout, os.Stderr))
}
