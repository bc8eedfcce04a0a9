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
The first leader is r1, and its successor is r2.

The fault cut-link drops all packets between the sites of the two faulty replicas. It and --bandwidth
run in a new network namespace, and need Linux with unshare, ip and tc in PATH.`,
		Example: `  septet-fleet sites -- --instances 8100 --rate 270 --hosts 1000
  septet-fleet sites --fault false-estimates,bad-shares --faulty r1,r4 -- --instances 8100 --rate 270 --hosts 1000`,
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			options.Executable, err = os.Executable()
			if err != nil {
				return err
			}
			if options.Directory == "" {
				options.Directory, err = os.MkdirTemp("", "septet-sites")
				defer os.RemoveAll(options.Directory)
			} else {
				err = os.Mkdir(options.Directory, 0o755)
			}
			if err != nil {
				return err
			}
			options.StormArguments = arguments
			report, err := sites.Run(command.Context(), options)
			if err != nil {
				return err
			}
			return output.write(command.OutOrStdout(), report)
		},
	}
	flags := command.Flags()
	flags.DurationVar(&options.RoundTrip, "round-trip", 20*time.Millisecond, "round trip between two sites")
	flags.Float64Var(&options.MegabytesPerSecond, "bandwidth", 0, "`MB/s` that each replica can send while timing (default: unlimited)")
	flags.StringSliceVar(&options.Faults, "fault", nil, sites.FaultKill+", "+sites.FaultPause+", "+sites.FaultCutLink+", or behaviours of the liar command, by `name`")
	flags.StringSliceVar(&options.FaultyReplicas, "faulty", []string{"r1", "r2"}, "`names` of the replicas that have the fault")
	flags.DurationVar(&options.FaultDelay, "fault-after", 0, "time from the first request to the fault, which may be negative")
	flags.DurationVar(&options.SetupTime, "setup-time", 10*time.Second, "time for the hosts to enrol and fill their caches")
	flags.IntVar(&options.BasePort, "base-port", 23000, "first of the cluster's 100 loopback ports")
	flags.StringVar(&options.Directory, "dir", "", "new `directory` to keep the cluster and its logs in (default: temporary)")
	output.addFlags(command)
	return command
}
