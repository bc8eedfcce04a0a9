package main

import (
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/testing/sites"
)

func newSitesCommand() *cobra.Command {
	var (
		options sites.Options
		output  reportOutput
	)
	command := &cobra.Command{
		Use:   "sites [flags] -- [storm flags]",
		Short: "Run a storm against a new cluster in three emulated sites",
		Long: `Sites starts seven replicas on loopback, with r1 to r3 in one site, r4 and r5 in a second and r6 and r7
in a third. A third of the storm's hosts are in each. All traffic between two sites is delayed.
The first leader is r1, and its successor is r2. Hosts discover the relays in the log.

The fault cut-link drops all packets between the sites of the two faulty replicas. It and --bandwidth
run in a new network namespace, and need Linux with unshare, ip and tc in PATH.`,
		Example: `  septet-fleet sites -- --instances 8100 --rate 270 --hosts 1000
  septet-fleet sites --fault false-estimates,bad-shares --faulty r1,r4 -- --instances 8100 --rate 270 --hosts 1000
  septet-fleet sites --relays 6 --relay-fault forge-refusals -- --instances 8100 --rate 270 --hosts 1000`,
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			if err := options.EnterNamespace(command.Context()); err != nil {
				return err
			}
			removeDirectory, err := prepareCluster(&options.ClusterOptions, false)
			if err != nil {
				return err
			}
			defer removeDirectory()
			options.StormArguments, options.Progress = arguments, command.ErrOrStderr()
			options.HasRSARoot = options.HasRSARoot || options.RSAFloodRate > 0
			report, err := sites.Run(command.Context(), options)
			if err != nil {
				return err
			}
			return output.write(command.OutOrStdout(), report)
		},
	}
	flags := command.Flags()
	options.RoundTrip, options.FaultyRelayCount = 20*time.Millisecond, 1
	addClusterFlags(command, &options.ClusterOptions)
	flags.Float64Var(&options.MegabytesPerSecond, "bandwidth", 0, "`MB/s` that each replica can send while timing (default: unlimited)")
	flags.DurationVar(&options.FaultDelay, "fault-after", 0, "time from the first request to the fault, which may be negative")
	flags.DurationVar(&options.SetupTime, "setup-time", 10*time.Second, "time for the hosts to enrol and fill their caches")
	flags.BoolVar(&options.HasRSARoot, "rsa-issuer", false, "create an RSA root first")
	flags.IntVar(&options.RSAFloodRate, "rsa-flood", 0, "`requests` a second that 300 further hosts send to an RSA root; the report omits them")
	flags.DurationVar(&options.RSAFloodDuration, "rsa-flood-time", 12*time.Second, "duration of that flood")
	output.addFlags(command)
	return command
}

// addClusterFlags takes most defaults from options.
func addClusterFlags(command *cobra.Command, options *sites.ClusterOptions) {
	flags := command.Flags()
	flags.DurationVar(&options.RoundTrip, "round-trip", options.RoundTrip, "round trip between two sites")
	flags.IntVar(&options.RelayCount, "relays", options.RelayCount, "number of relays, which are spread over the sites")
	flags.StringSliceVar(&options.Faults, "fault", options.Faults, sites.FaultKill+", "+sites.FaultPause+", "+sites.FaultCutLink+", or behaviours of the liar command, by `name`")
	flags.StringSliceVar(&options.FaultyReplicas, "faulty", []string{"r1", "r2"}, "`names` of the replicas that have the fault")
	flags.StringSliceVar(&options.RelayFaults, "relay-fault", options.RelayFaults, sites.FaultKill+", "+sites.FaultPause+", or behaviours of the lying-relay command, by `name`")
	flags.IntVar(&options.FaultyRelayCount, "faulty-relays", options.FaultyRelayCount, "number of relays that have the relay fault")
	flags.IntVar(&options.BasePort, "base-port", 23000, "first of the cluster's 100 loopback ports")
	flags.StringVar(&options.Directory, "dir", "", "new `directory` to keep the cluster and its logs in (default: temporary)")
}

// prepareCluster sets the executable and creates the directory, unless isResumed. The result removes a temporary one.
func prepareCluster(options *sites.ClusterOptions, isResumed bool) (removeDirectory func(), err error) {
	if options.Executable, err = os.Executable(); err != nil {
		return nil, err
	}
	if isResumed {
		_, err := os.Stat(options.Directory)
		return func() {}, err
	}
	if options.Directory != "" {
		return func() {}, os.Mkdir(options.Directory, 0o755)
	}
	options.Directory, err = os.MkdirTemp("", "septet-sites")
	return func() { _ = os.RemoveAll(options.Directory) }, err
}
