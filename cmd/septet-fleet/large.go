package main

import (
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/largefleet"
	"github.com/lomafreight/septet/internal/testing/sites"
)

func newLargeCommand() *cobra.Command {
	var options largefleet.Options
	var layoutPath string
	command := &cobra.Command{
		Use:   "large [flags] PHASE...",
		Short: "Run a fleet of many small hosts with relays, in phases",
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
  power-loss    churn until every machine but the coordinator's loses power; continue with --resume cold-restart
  overload      five times the rate of the first issuance for 20 s, from callers that give up after 5 s

The prefix faulty- adds --fault and --relay-fault to one of the first four, after 3 s or at the start of a burst.
Replica names in --faulty and --fault count from the leader at the start of that phase: r1 is that leader, and r2 its successor.
A suffix multiplies the rates of a phase, as in churn@4.
With --layout, run the same command on every machine, each with its own --machine. A line of the layout has a
machine's name or address and then its roles: coordinator, r1 to r7, relay1 and so on, shard0 and so on.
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
			if layoutPath != "" {
				if options.Layout, err = config.ReadText(layoutPath); err != nil {
					return err
				}
			}
			if options.IsResumed && options.Directory == "" {
				return errors.New("--resume needs the --dir of the run that has lost power")
			}
			removeDirectory, err := prepareCluster(&options.ClusterOptions, options.IsResumed)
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
	flags.StringVar(&layoutPath, "layout", "", "`file` that places the roles on machines; it replaces --relays and --shards (default: all on this one)")
	flags.StringVar(&options.MachineName, "machine", "", "first word of this machine's line in --layout")
	flags.BoolVar(&options.IsResumed, "resume", false, "continue the run in --dir after power-loss; advance all clocks first")
	flags.IntVar(&options.AgentCount, "agents", 0, "number of real agents beside the shards, each with 10 instances and 20 DNS queries a second")
	flags.IntVar(&options.RelayThreadCount, "relay-threads", 2, "GOMAXPROCS of each relay, or 0 for all cores")
	flags.IntVar(&options.HostCount, "hosts", 100_000, "number of hosts")
	flags.IntVar(&options.InstanceCount, "instances", 1_000_000, "number of instances, 25 per service on average")
	flags.IntVar(&options.ResolverCount, "resolvers", 2000, "number of hosts that look up 100 services, 20 times a second")
	flags.IntVar(&options.CRLHostCount, "crl-hosts", 96, "number of those that follow the CRL")
	flags.IntVar(&options.ShardCount, "shards", 0, "number of processes for the hosts, a multiple of 3 (default: by the size)")
	flags.DurationVar(&options.Duration, "duration", 0, "length of each phase that has one (default: its own)")
	flags.IntVar(&options.Window, "window", 0, "most requests that are pending in a burst or a cold restart (default: all at once)")
	flags.DurationVar(&options.TimelineInterval, "timeline", 0, "also print the growth of the log, the cores of replicas, relays and hosts, and the p99 for each `interval`")
	flags.Lookup("timeline").NoOptDefVal = "8s"
	flags.BoolVar(&options.HasDedicatedRelay, "dedicated-relay", false, "give the first relay to the hosts that look up names, and report its cost")
	flags.StringVar(&options.ReplicaCPUs, "replica-cpus", "", "`list` of processors to which taskset confines all replicas")
	flags.StringVar(&options.ProfileDirectory, "profile-dir", "", "`directory` for the profiles PHASE-NAME.pprof and PHASE-NAME.heap of each replica, relay1 and shard0, and all metrics")
	return command
}

// newShardCommand returns the command that the large command starts for its hosts.
func newShardCommand() *cobra.Command {
	return &cobra.Command{Use: largefleet.ShardCommand + " CONFIG", Hidden: true, Args: cobra.ExactArgs(1), RunE: func(command *cobra.Command, arguments []string) error {
		return largefleet.RunShard(command.Context(), arguments[0])
	}}
}
