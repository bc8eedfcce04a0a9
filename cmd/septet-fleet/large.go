package main

import (
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/testing/largefleet"
	"github.com/lomafreight/septet/internal/testing/sites"
)

func newLargeCommand() *cobra.Command {
	var options largefleet.Options
	command := &cobra.Command{
		Use:   "large [flags] PHASE...",
		Short: "Run a fleet of many small hosts with relays on this machine, in phases",
		Long: `Large starts seven replicas, relays and hosts in three emulated sites, enrols the hosts and issues every
certificate. Then it runs each phase, and prints its figures in milliseconds. Rates scale with --instances,
and these are those of 1,000,000:

  churn         1,000 starts, 1,000 stops and 555 renewals a second, for 20 s
  steady        270 renewals a second at any size, for 20 s
  burst         every instance renews at once
  revocation    churn, and 1,250 revocations a second, for 2 minutes
  region-loss   churn for 40 s; after 3 s the second site stops, and 2,000 instances a second replace its own
  cold-restart  everything is killed, and starts again with the clocks two hours ahead
  replica-restart, disk-loss
                churn for 20 s; after 3 s a replica is killed, and starts again with its data or without
  overload      five times the rate of the first issuance for 20 s, from callers that give up after 5 s

The prefix faulty- adds --fault and --relay-fault to one of the first four, after 3 s or at the start of a burst.
It needs Linux. The exit status is 1 if a request failed or an answer was wrong.`,
		Example: "  septet-fleet large churn faulty-churn\n  septet-fleet large --hosts 3000 --instances 30000 --resolvers 100 --profile-dir profiles region-loss",
		RunE: func(command *cobra.Command, phases []string) (err error) {
			if options.ProfileDirectory != "" {
				if options.ProfileDirectory, err = filepath.Abs(options.ProfileDirectory); err != nil {
					return err
				}
				if err := os.MkdirAll(options.ProfileDirectory, 0o755); err != nil {
					return err
				}
			}
			removeDirectory, err := prepareCluster(&options.ClusterOptions)
			if err != nil {
				return err
			}
			defer removeDirectory()
			options.Phases, options.Output = phases, command.OutOrStdout()
			return largefleet.Run(command.Context(), options)
		},
	}
	options.ClusterOptions = sites.ClusterOptions{
		RoundTrip: 70 * time.Millisecond, RelayCount: -1, FaultyRelayCount: -1, Faults: []string{sites.FaultPause}, RelayFaults: []string{sites.FaultPause},
	}
	addClusterFlags(command, &options.ClusterOptions)
	flags := command.Flags()
	flags.Lookup("relays").DefValue, flags.Lookup("faulty-relays").DefValue = "one for 5,600 hosts", "5%"
	flags.IntVar(&options.HostCount, "hosts", 100_000, "number of hosts")
	flags.IntVar(&options.InstanceCount, "instances", 1_000_000, "number of instances, 25 per service on average")
	flags.IntVar(&options.ResolverCount, "resolvers", 2000, "number of hosts that look up 100 services, 20 times a second")
	flags.IntVar(&options.CRLHostCount, "crl-hosts", 96, "number of those that follow the CRL")
	flags.IntVar(&options.ShardCount, "shards", 0, "number of processes for the hosts, a multiple of 3 (default: by the size)")
	flags.DurationVar(&options.Duration, "duration", 0, "length of each phase that has one (default: its own)")
	flags.IntVar(&options.Window, "window", 0, "most requests that are pending in a burst or a cold restart (default: all at once)")
	flags.BoolVar(&options.HasTimeline, "timeline", false, "also print the growth of the log and the cores of replicas, relays and hosts every 8 s")
	flags.BoolVar(&options.HasDedicatedRelay, "dedicated-relay", false, "give the first relay to the hosts that look up names, and report its cost")
	flags.StringVar(&options.ReplicaCPUs, "replica-cpus", "", "`list` of processors to which taskset confines all replicas")
	flags.StringVar(&options.ProfileDirectory, "profile-dir", "", "`directory` for the CPU profiles PHASE-replica.pprof, PHASE-relay.pprof and PHASE-shard.pprof")
	return command
}

// newShardCommand returns the command that the large command starts for its hosts.
func newShardCommand() *cobra.Command {
	return &cobra.Command{Use: largefleet.ShardCommand, Hidden: true, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
		return largefleet.RunShard(command.Context(), command.InOrStdin(), command.OutOrStdout())
	}}
}
