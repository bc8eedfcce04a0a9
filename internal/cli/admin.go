package cli

import (
	"context"
	"fmt"
	"reflect"
	"slices"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/base/quorum"
	"github.com/lomafreight/septet/internal/cli/doctor"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

func newAdminCommand() *cobra.Command {
	return newCommandGroup("admin", "Show and replace the admin keys", newAdminShowCommand(), newAdminSetCommand())
}

func newAdminShowCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:     "show",
		Short:   "Print the admin keys that a majority of members report",
		Example: "  septet admin show",
		Args:    cobra.NoArgs,
	}, loadNoKey, func(ctx context.Context, s *session, _ []string) error {
		admins, err := getMajoritySetting(ctx, s, "admin keys", func(status *client.Status) schema.Admins { return status.Admins })
		if err != nil {
			return err
		}
		text := fmt.Sprintf("%d of these %d keys must sign:\n", admins.Threshold, len(admins.Keys))
		for _, key := range admins.Keys {
			text += key.String() + "\n"
		}
		return s.printResult(admins, text)
	})
}

func newAdminSetCommand() *cobra.Command {
	var adminSet adminSetFlags
	command := newChangeCommand(&cobra.Command{
		Use:     "set",
		Short:   "Replace the admin keys and their threshold",
		Long:    "List every key that remains. The current admins sign the change.",
		Example: "  septet admin set --admin alice.pub --admin bob.pub --admin dave.pub --threshold 2 --out admins.pem",
		Args:    cobra.NoArgs,
	}, adminRole, func([]string) (schema.Operation, error) {
		admins, err := adminSet.loadAdmins()
		return &schema.SetAdmins{Admins: admins}, err
	})
	adminSet.register(command)
	return command
}

func newParametersCommand() *cobra.Command {
	return newCommandGroup("parameters", "Show and change lifetimes, retention and rotation intervals",
		newParametersShowCommand(), newParametersSetCommand())
}

func newParametersShowCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:     "show",
		Short:   "Print the parameters that a majority of members report",
		Example: "  septet parameters show",
		Args:    cobra.NoArgs,
	}, loadNoKey, func(ctx context.Context, s *session, _ []string) error {
		parameters, err := s.getParameters(ctx)
		if err != nil {
			return err
		}
		return s.printResult(parameters, config.SummarizeParameters(parameters)+"\n")
	})
}

func newParametersSetCommand() *cobra.Command {
	var changes parameterFlags
	command := newClusterChangeCommand(&cobra.Command{
		Use:   "set",
		Short: "Change parameters",
		Long: "Parameters without a flag keep their current value. The request is refused as superseded if\n" +
			"another change of the parameters commits first.",
		Example: "  septet parameters set --cert-lifetime 12h --retention 180d",
		Args:    cobra.NoArgs,
	}, adminRole, func(ctx context.Context, s *session, _ []string) (schema.Operation, error) {
		if changes == (parameterFlags{}) {
			return nil, invalidInputf("no parameter was given a value above zero")
		}
		current, err := s.getParameters(ctx)
		if err != nil {
			return nil, err
		}
		operation := &schema.SetParameters{Parameters: changes.override(current)}
		return operation, invalidInput(operation.Parameters.Validate())
	})
	changes.register(command)
	command.Flags().Uint16Var(&changes.StateVersion, "state-version", 0, "`version` of the state machine's rules, once every member supports it")
	annotateFlags(command, refuseZeroAnnotation, "state-version")
	return command
}

func (s *session) getParameters(ctx context.Context) (schema.Parameters, error) {
	return getMajoritySetting(ctx, s, "parameters", func(status *client.Status) schema.Parameters { return status.Parameters })
}

// getMajoritySetting returns the value of a status field on which a majority of members agree, and sets s.readLogSize.
func getMajoritySetting[T any](ctx context.Context, s *session, kind string, getField func(*client.Status) T) (value T, err error) {
	statuses, err := s.GetStatus(ctx)
	if err != nil {
		return value, err
	}
	value, found := doctor.FindMajority(statuses, getField)
	if !found {
		return value, &exitError{exitUnavailable, fmt.Errorf("no majority of the %d members reports the same %s; see `septet status`", len(statuses), kind)}
	}
	var sizes []int64
	for _, member := range statuses {
		if member.Status != nil && reflect.DeepEqual(getField(member.Status), value) {
			sizes = append(sizes, member.Status.Size)
		}
	}
	// Of the f+1 largest sizes, one is a correct member's.
	slices.Sort(sizes)
	s.readLogSize = max(1, sizes[len(sizes)-1-quorum.MaxFaulty(len(statuses))])
	return value, nil
}
