// Package cli is the septet command line. Each file holds one group of commands, and
// newRootCommand lists the groups.
//
// Invariants: results go to standard output and errors to standard error; a command that prints a
// result has --json; the exit code classifies the error; and the cluster is reached only through
// package client, so every result except the status of a replica has been verified.
package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/base/logwriter"
	"github.com/lomafreight/septet/internal/base/program"
	"github.com/lomafreight/septet/internal/base/redact"
	"github.com/lomafreight/septet/internal/config"
)

// Run executes the command line in arguments and returns the exit code.
func Run(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetArgs(arguments)
	output := &errorRecorder{Writer: stdout}
	root.SetOut(output)
	root.SetErr(stderr)
	// Cobra's own errors, about commands, flags and arguments, are those before the command starts.
	started := false
	root.PersistentPreRunE = func(command *cobra.Command, _ []string) error {
		if err := checkCommandLine(command, arguments); err != nil {
			return err
		}
		if err := command.ValidateRequiredFlags(); err != nil {
			return err
		}
		err := command.ValidateFlagGroups()
		started = err == nil
		return err
	}
	command, err := root.ExecuteContextC(ctx)
	stderr = root.ErrOrStderr()
	if queue, isQueued := stderr.(*logwriter.Writer); isQueued {
		defer queue.Close()
	}
	// A daemon ends with the cancellation of ctx, and the reader of a closed pipe needs no more output.
	if err == nil && ctx.Err() == nil && !errors.Is(output.err, syscall.EPIPE) {
		err = output.err
	}
	if err == nil {
		return 0
	}
	if status, isStatus := errors.AsType[exitStatus](err); isStatus {
		return int(status)
	}
	fmt.Fprintln(stderr, "septet:", redact.MaskURLs(err.Error()))
	if !started && output.err == nil {
		fmt.Fprintf(stderr, "Run `%s --help` for usage.\n", command.CommandPath())
		return exitInvalidInput
	}
	return classifyError(err)
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "septet",
		Short: "A certificate authority, name service and transparency log on Byzantine fault tolerant replicas",
		Example: "  septet dev\n" +
			"  septet cert issue billing --instance b1 --out ./b1\n" +
			"  septet name lookup billing",
		Version:       program.GetVersion(),
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	root.PersistentFlags().String("config", "", "host configuration `file` (default: $"+config.HostEnvironmentVariable+", then "+defaultHostConfigPath+")")
	root.SetUsageTemplate(root.UsageTemplate() + "\n" + exitCodeHelp)
	addCommandSection(root, "Run:", newDevCommand(), newReplicaCommand(), newAgentCommand(), newRelayCommand(), newRunCommand())
	addCommandSection(root, "Certificates and names:", newCertCommand(), newNameCommand(), newCRLCommand())
	addCommandSection(root, "Inspect:", newStatusCommand(), newFleetCommand(), newDoctorCommand(), newLogCommand(), newAuditCommand(), newEvidenceCommand())
	addCommandSection(root, "Hosts and grants:", newGroupCommand(), newTokenCommand(), newHostCommand(), newInstanceCommand(),
		newOperatorCommand(), newApplyCommand())
	addCommandSection(root, "Administer the cluster:", newKeyCommand(), newGenesisCommand(), newConfigCommand(), newMemberCommand(),
		newRootsCommand(), newRSACommand(), newSharesCommand(), newAdminCommand(), newParametersCommand(), newRequestCommand(), newRecoverCommand())
	root.AddCommand(newVersionCommand())
	RefuseLeadingZeros(root)
	return root
}

// addCommandSection adds commands to root under one title in the help.
func addCommandSection(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
	}
	root.AddCommand(commands...)
}

// newCommandGroup returns a command that only holds subcommands. An unknown one is a usage error.
func newCommandGroup(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	group.AddCommand(subcommands...)
	return group
}
