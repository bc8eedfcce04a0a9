package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/fleet"
	"github.com/lomafreight/septet/internal/testing/sites"
)

// stormGCPercent spares the generator most scans of its waiting requests' stacks, which would make it
// fall behind the cluster. See journal/storm-generator.md.
const stormGCPercent = 300

func newStormCommand() *cobra.Command {
	var (
		options                 fleet.Options
		output                  reportOutput
		configFile, profileFile string
	)
	command := &cobra.Command{
		Use:   "storm",
		Short: "Issue and register a fleet's instances, with lookups alongside",
		Long: `Storm enrols new hosts with the configuration's admin keys, generates leaf keys and fills the
resolvers' caches. Then it starts timing: each instance gets a certificate and an endpoint, open
loop. Each host has its own key and connection. Every certificate, receipt and answer is verified.
If at most a tenth of the hosts look up names, they do so from a second process, on connections of their own.

With --restart-datacenter, every instance runs before timing starts. Then that datacenter's hosts
restart rack by rack at --rate, with no connections or cached names, while all hosts look up names.

A hostile host has one behaviour, and its requests are not part of the latencies:
  bad-signatures  1,024 requests a second with a bad signature
  bursts          the whole quota of 6,000 valid requests at once, each minute
  conflicts       1,024 conflicting deregistrations a second
  connections     1,024 valid requests a second, on 32 connections to each replica

The exit status is 1 if the storm could not start, a request failed or an answer was wrong.`,
		Example: `  septet-fleet storm --instances 160000 --hosts 1000 --lookups-per-second 200000 --json
  septet-fleet storm --instances 8100 --hosts 1000 --rate 270 --timeline
  septet-fleet storm --instances 8100 --hosts 1000 --rate 270 --hostile-hosts 10

  # Restart 50 racks of one datacenter of a running fleet.
  septet-fleet storm --instances 160000 --hosts 40000 --resolvers 40000 --lookups-per-second 200000 \
      --restart-datacenter east --racks 50 --rate 270

  # Renew the instances of an earlier run.
  septet-fleet storm --instances 160000 --hosts 1000 --run-id ID --renew

  # One storm on four machines, with N from 0 to 3. Counts and rates are totals.
  septet-fleet storm --instances 160000 --hosts 40000 --run-id ID --shards 4 --shard N \
      --start-at 1900000000 --json > N.json
  septet-fleet merge 0.json 1.json 2.json 3.json`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := loadConfiguration(configFile, &options); err != nil {
				return err
			}
			if profileFile != "" {
				profile, err := os.Create(profileFile)
				if err != nil {
					return err
				}
				defer profile.Close()
				options.CPUProfile = profile
			}
			if os.Getenv("GOGC") == "" {
				debug.SetGCPercent(stormGCPercent)
			}
			executable, err := os.Executable()
			if err != nil {
				return err
			}
			options.Dialer, err = sites.LoadDialer()
			if err != nil {
				return err
			}
			options.Progress, options.ResolverCommand = command.ErrOrStderr(), []string{executable, resolversCommandName}
			options.Hostile.InstancesPerHost = config.DefaultMaxInstances
			report, err := fleet.RunStorm(command.Context(), options)
			if err != nil {
				return err
			}
			output.withHistograms = output.withHistograms || options.ShardCount > 1
			return output.write(command.OutOrStdout(), report)
		},
	}
	flags := command.Flags()
	flags.StringVar(&configFile, "config", "", "host configuration with admin keys (default $"+config.HostEnvironmentVariable+")")
	flags.IntVar(&options.InstanceCount, "instances", 1000, "number of instances, 4 per service on average")
	flags.IntVar(&options.HostCount, "hosts", 10, "number of hosts")
	flags.Float64Var(&options.Rate, "rate", 0, "requests a second (default: all at once)")
	flags.StringVar(&options.KeyType, "key-type", config.KeyTypes[0], "leaf key type: "+strings.Join(config.KeyTypes, ", ")+"; instances share 64 RSA keys")
	flags.StringVar((*string)(&options.Issuer), "issuer", "", "`issuer` of the certificates: frost, which is the default, or rsa")
	flags.DurationVar(&options.Timeout, "timeout", 15*time.Minute, "time after its scheduled start at which a request fails")
	flags.StringVar(&options.Datacenter, "datacenter", "", "datacenter of this process's hosts (default: spread like the replicas)")
	flags.Float64Var(&options.LookupRate, "lookups-per-second", 0, "rate of Zipf lookups while requests are outstanding")
	flags.IntVar(&options.ResolverCount, "resolvers", 64, "largest number of hosts that look up names; each costs this process an agent's work")
	flags.IntVar(&options.ServicesPerResolver, "services-per-resolver", 100, "number of services that each of those hosts depends on")
	flags.IntVar(&options.OverflowingHostCount, "overflowing-hosts", 0, "number of those hosts that instead use 8,192 services, twice their cache, 100 times a second")
	flags.DurationVar(&options.MinDuration, "min-duration", 0, "least time for which lookups run")
	flags.StringVar(&options.Restart.Datacenter, "restart-datacenter", "", "start the fleet before timing, and then restart the hosts of this `datacenter`")
	flags.IntVar(&options.Restart.RackSize, "rack-size", 40, "number of hosts that restart at once")
	flags.IntVar(&options.Restart.RackCount, "racks", 0, "number of racks that restart (default: all)")
	flags.IntVar(&options.Restart.MovedPercent, "moved-percent", 50, "percentage of the restarted instances that get a new address")
	flags.StringSliceVar(&options.Relays, "relays", nil, "`addresses` of the relays that the resolvers use, separated by commas (default: those in the log)")
	flags.IntVar(&options.Hostile.HostCount, "hostile-hosts", 0, "number of further hosts, with the default quota, that misbehave while timing")
	flags.StringSliceVar(&options.Hostile.Behaviours, "hostile-behaviours", fleet.ListHostileBehaviours(), "`names` of the behaviours that those hosts get in turn")
	flags.StringVar(&options.RunID, "run-id", "", "label that is part of every name (default: random)")
	flags.BoolVar(&options.Heartbeats, "heartbeats", false, "open an incarnation for each host, which then syncs and sends heartbeats as an agent does")
	flags.BoolVar(&options.Renew, "renew", false, "renew the instances of the run with the same ID and counts, on new connections")
	flags.BoolVar(&options.ColdStart, "cold-start", false, "start timing with no connections and no cached names on any host")
	flags.IntVar(&options.ShardCount, "shards", 1, "number of processes that share the storm")
	flags.IntVar(&options.ShardIndex, "shard", 0, "index of this process among the shards, from 0")
	flags.StringVar(&profileFile, "cpu-profile", "", "`file` for a CPU profile of the generator")
	flags.Func("start-at", "`time` at which timing starts, in RFC 3339 or Unix seconds", func(text string) (err error) {
		options.StartTime, err = parseTime(text)
		return err
	})
	output.addFlags(command)
	return command
}

const resolversCommandName = "storm-resolvers"

// newResolversCommand returns the command that a storm starts for its resolvers.
func newResolversCommand() *cobra.Command {
	return &cobra.Command{Use: resolversCommandName, Hidden: true, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
		dialer, err := sites.LoadDialer()
		if err != nil {
			return err
		}
		return fleet.RunResolvers(command.Context(), dialer, command.InOrStdin(), command.OutOrStdout(), command.ErrOrStderr())
	}}
}

func loadConfiguration(path string, options *fleet.Options) error {
	path = cmp.Or(path, os.Getenv(config.HostEnvironmentVariable))
	if path == "" {
		return fmt.Errorf("no configuration: pass --config or set %s", config.HostEnvironmentVariable)
	}
	host, err := config.LoadHost(path)
	if err != nil {
		return err
	}
	options.GenesisHash, options.Replicas = host.GenesisHash, host.Replicas
	for _, file := range host.AdminKeyFiles {
		key, err := config.LoadPrivateKey(file)
		if err != nil {
			return err
		}
		options.AdminKeys = append(options.AdminKeys, key)
	}
	options.KeyType, err = config.NormalizeKeyType(options.KeyType)
	return err
}

func parseTime(text string) (time.Time, error) {
	if seconds, err := strconv.ParseFloat(text, 64); err == nil {
		return time.UnixMilli(int64(seconds * 1000)), nil
	}
	return time.Parse(time.RFC3339, text)
}

// reportOutput holds the flags that select a report's form.
type reportOutput struct {
	asJSON, withTimeline, withHistograms bool
}

func (o *reportOutput) addFlags(command *cobra.Command) {
	command.Flags().BoolVar(&o.asJSON, "json", false, "print the result as one line of JSON")
	command.Flags().BoolVar(&o.withTimeline, "timeline", false, "include the counts of each second")
	command.Flags().BoolVar(&o.withHistograms, "histograms", false, "include latency histograms in the JSON, as a shard always does")
}

// write prints the report, and returns its error.
func (o *reportOutput) write(w io.Writer, report *fleet.Report) error {
	if !o.withTimeline {
		report.Timeline = nil
	}
	if !o.withHistograms {
		report.Histograms = nil
	}
	if !o.asJSON {
		report.WriteText(w)
	} else if err := json.NewEncoder(w).Encode(report); err != nil {
		return err
	}
	return report.Err()
}
