package main

import (
	"log/slog"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/replica"
	"github.com/lomafreight/septet/internal/testing/sites"
)

// newSiteReplicaCommand returns the command with which the sites command starts a correct replica.
func newSiteReplicaCommand() *cobra.Command {
	return &cobra.Command{Use: sites.ReplicaCommand + " CONFIG", Hidden: true, Args: cobra.ExactArgs(1), RunE: func(command *cobra.Command, arguments []string) error {
		return runReplica(command, arguments[0], slog.LevelInfo, nil)
	}}
}

// runReplica runs a replica on the emulated network, if the process has one. A nil open gives a correct replica.
func runReplica(command *cobra.Command, settingsPath string, logLevel slog.Level, open replica.Opener) error {
	settings, err := config.LoadReplica(settingsPath)
	if err != nil {
		return err
	}
	genesis, err := config.LoadGenesis(settings.GenesisFile)
	if err != nil {
		return err
	}
	dialer, err := sites.LoadDialer()
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(command.ErrOrStderr(), &slog.HandlerOptions{Level: logLevel}))
	return replica.RunWith(command.Context(), settings, genesis, logger, replica.Options{Open: open, Dialer: dialer})
}
