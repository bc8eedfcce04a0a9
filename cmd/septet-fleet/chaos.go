package main

import (
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/testing/chaos"
	"github.com/lomafreight/septet/internal/testing/history"
)

func newChaosCommand() *cobra.Command {
	var (
		options         chaos.Options
		hasNineReplicas bool
	)
	command := &cobra.Command{
		Use:   "chaos",
		Short: "Record clients of a new cluster under faults, and check every promise",
		Long: `Chaos starts seven replicas, three relays and five recording clients on loopback. Replicas then lie, crash,
pause, are partitioned, rotate keys, lose their data, lose their quorum, need an admin recovery and
restart after every certificate has expired. Enrolled hosts flood them, and the relays fail and lie.
The admins revoke certificates, replace members and rotate the root.
The records are checked as by the check command, and the summary is printed last.

The exit status is 1 if a promise was violated. The directory is then kept.`,
		Example: "  septet-fleet chaos --seed 1 --duration 3m\n  septet-fleet chaos --seed 2 --scenario liars,cold-restart --dir run2",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			options.Executable, err = os.Executable()
			if err != nil {
				return err
			}
			if hasNineReplicas {
				options.SiteSizes = []int{3, 3, 3}
			}
			isTemporary := options.Directory == ""
			if isTemporary {
				options.Directory, err = os.MkdirTemp("", "septet-chaos")
			} else {
				err = os.Mkdir(options.Directory, 0o755)
			}
			if err != nil {
				return err
			}
			options.Progress = command.ErrOrStderr()
			fmt.Fprintf(options.Progress, "seed %d; cluster and records in %s\n", options.Seed, options.Directory)
			paths, err := chaos.Run(command.Context(), options)
			if err == nil {
				err = checkRecordFiles(command.OutOrStdout(), paths, history.Options{})
			}
			if err == nil && isTemporary {
				return os.RemoveAll(options.Directory)
			}
			return err
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&options.Seed, "seed", 1, "seed of the faults and the load")
	flags.DurationVar(&options.Duration, "duration", 3*time.Minute, "time after which no further scenario starts")
	flags.StringSliceVar(&options.Scenarios, "scenario", nil, "run only these, once each, by `name`: "+strings.Join(chaos.ListScenarios(true), ", "))
	flags.StringVar(&options.Directory, "dir", "", "new `directory` to keep the cluster and the records in (default: temporary)")
	flags.DurationVar(&options.CertificateLifetime, "cert-lifetime", 20*time.Second, "certificate lifetime, which a cold restart outlasts")
	flags.BoolVar(&hasNineReplicas, "nine", false, "run nine replicas in three sites instead of seven")
	flags.BoolVar(&options.HasAgents, "agents", false, "also record the workloads of three agents, which the last five scenarios need")
	flags.Float64Var(&options.WriteRate, "writes-per-second", 30, "total rate of certificates and name changes")
	return command
}
