package main

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/client/hostconfig"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/testing/fleet"
)

const defaultFleetSize = 160_000

func newServicesCommand() *cobra.Command {
	var (
		share     fleet.Share
		directory string
	)
	command := &cobra.Command{
		Use:     "services --hosts N --host I",
		Short:   "Print one real host's share of a fleet, as agent configuration",
		Example: "  septet-fleet services --instances 160000 --hosts 993 --host 0 >> /etc/septet/septet.toml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return share.WriteServices(command.OutOrStdout(), directory)
		},
	}
	addShareFlags(command, &share)
	command.Flags().StringVar(&directory, "files-dir", "instances", "`directory` for the instances' files, relative to the configuration")
	return command
}

func newHostCommand() *cobra.Command {
	var (
		options                                                     fleet.HostOptions
		configPath, schedulePath, outputPath, firstPhase, lastPhase string
	)
	command := &cobra.Command{
		Use:   "host --config FILE --schedule FILE --start-at TIME --out FILE",
		Short: "Load one real host and its agent by a schedule",
		Long: `Host renews this host's instances with the host key and sends DNS queries to its agent, open loop,
and verifies every result. Start it together with the agent, whose configuration comes from the
services command with the same counts. The summarize command reads the records of all hosts.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			schedule, err := loadSchedule(schedulePath)
			if err != nil {
				return err
			}
			options.Schedule, err = schedule.SelectPhases(firstPhase, lastPhase)
			if err != nil {
				return err
			}
			host, err := config.LoadHost(configPath)
			if err != nil {
				return err
			}
			options.Agent = host.Agent
			loaded, err := hostconfig.Load(configPath)
			options.Client = blocking.Config(loaded)
			if err != nil {
				return err
			}
			output, err := os.OpenFile(outputPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
			if err != nil {
				return err
			}
			return errors.Join(fleet.RunHost(command.Context(), options, output), output.Close())
		},
	}
	addShareFlags(command, &options.Share)
	flags := command.Flags()
	flags.StringVar(&configPath, "config", "", "the agent's configuration `file`")
	flags.StringVar(&schedulePath, "schedule", "", "TOML `file` of phases")
	flags.StringVar(&firstPhase, "first-phase", "", "`name` of the phase that begins at --start-at (default: the first)")
	flags.StringVar(&lastPhase, "last-phase", "", "`name` of the phase after which to exit (default: the last)")
	flags.StringVar(&outputPath, "out", "", "new `file` for the record")
	flags.StringVar(&options.Domain, "domain", "", "the cluster's domain `name`")
	flags.IntVar(&options.AgentPID, "agent-pid", 0, "process ID of the agent")
	flags.Func("start-at", "`time` at which the first phase begins, in RFC 3339 or Unix seconds", func(text string) (err error) {
		options.StartTime, err = parseTime(text)
		return err
	})
	for _, name := range []string{"config", "schedule", "out", "domain", "agent-pid", "start-at"} {
		_ = command.MarkFlagRequired(name) // fails only for an undefined flag
	}
	return command
}

func addShareFlags(command *cobra.Command, share *fleet.Share) {
	flags := command.Flags()
	flags.StringVar(&share.RunID, "run-id", "fleet", "label that is part of every name")
	flags.IntVar(&share.InstanceCount, "instances", defaultFleetSize, "number of instances in the fleet, 4 per service on average")
	flags.IntVar(&share.HostCount, "hosts", 0, "number of hosts in the fleet")
	flags.IntVar(&share.HostIndex, "host", 0, "index of this host, from 0")
}

func loadSchedule(path string) (fleet.Schedule, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	schedule, err := fleet.ParseSchedule(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return schedule, nil
}
