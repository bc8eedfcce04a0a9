package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

const membershipChangeHelp = "The change activates once every member of the new membership holds the retained log and its shares\n" +
	"of the threshold keys, so each new replica must be running. Until then `septet status` shows it as\n" +
	"pending. A later change supersedes a pending one."

func newMemberCommand() *cobra.Command {
	return newCommandGroup("member", "Change the membership and rotate members' keys",
		newMemberReplaceCommand(), newMemberAddCommand(), newMemberRemoveCommand(), newMemberCancelCommand(),
		newMemberSetAddressCommand(), newMemberRotateCommand())
}

// newMembershipChangeCommand completes a command whose arguments parse turns into member names and member files.
func newMembershipChangeCommand(command *cobra.Command, parse func(arguments []string) (removedNames, addedPaths []string)) *cobra.Command {
	acceptsLogLoss := command.Flags().Bool("accept-log-loss", false,
		"activate without a part of the log that a quorum lacks, even if an absent member may hold it")
	return newChangeCommand(command, adminRole, func(arguments []string) (schema.Operation, error) {
		removedNames, addedPaths := parse(arguments)
		return buildMembershipChange(removedNames, addedPaths, *acceptsLogLoss)
	})
}

func newMemberReplaceCommand() *cobra.Command {
	return newMembershipChangeCommand(&cobra.Command{
		Use:     "replace OLD_NAME MEMBER_FILE [OLD_NAME MEMBER_FILE]",
		Short:   "Replace one or two members, dead or alive, in one change",
		Long:    "Each MEMBER_FILE is a member.toml from `septet replica init`.\n\n" + membershipChangeHelp,
		Example: "  septet member replace r3 r8/member.toml --out replace-r3.pem",
		Args: func(_ *cobra.Command, arguments []string) error {
			if len(arguments) == 0 || len(arguments)%2 != 0 {
				return errors.New("expected pairs of a member name and a member file")
			}
			return nil
		},
	}, func(arguments []string) (names, memberPaths []string) {
		for i := 0; i < len(arguments); i += 2 {
			names, memberPaths = append(names, arguments[i]), append(memberPaths, arguments[i+1])
		}
		return names, memberPaths
	})
}

func newMemberAddCommand() *cobra.Command {
	return newMembershipChangeCommand(&cobra.Command{
		Use:     "add MEMBER_FILE...",
		Short:   "Add members",
		Long:    "Each MEMBER_FILE is a member.toml from `septet replica init`.\n\n" + membershipChangeHelp,
		Example: "  septet member add r8/member.toml",
		Args:    cobra.MinimumNArgs(1),
	}, func(memberPaths []string) ([]string, []string) { return nil, memberPaths })
}

func newMemberRemoveCommand() *cobra.Command {
	return newMembershipChangeCommand(&cobra.Command{
		Use:     "remove NAME...",
		Short:   "Remove members",
		Long:    "Fewer than seven members tolerate only one fault.\n\n" + membershipChangeHelp,
		Example: "  septet member remove r8",
		Args:    cobra.MinimumNArgs(1),
	}, func(names []string) ([]string, []string) { return names, nil })
}

func newMemberCancelCommand() *cobra.Command {
	return newChangeCommand(&cobra.Command{
		Use:     "cancel",
		Short:   "Cancel the pending membership change",
		Example: "  septet member cancel",
		Args:    cobra.NoArgs,
	}, adminRole, func([]string) (schema.Operation, error) { return &schema.ChangeMembership{}, nil })
}

func buildMembershipChange(removedNames, addedPaths []string, acceptsLogLoss bool) (schema.Operation, error) {
	added, err := loadMembers(addedPaths)
	if err != nil {
		return nil, err
	}
	change := &schema.ChangeMembership{Add: added, AcceptsLogLoss: acceptsLogLoss}
	for _, name := range removedNames {
		name, err = parseLabel("member name", name)
		if err != nil {
			return nil, err
		}
		change.Remove = append(change.Remove, name)
	}
	return change, nil
}

func newMemberSetAddressCommand() *cobra.Command {
	return newChangeCommand(&cobra.Command{
		Use:     "set-address NAME HOST:PORT",
		Short:   "Move a member to another address",
		Example: "  septet member set-address r3 r3.example.net:7700",
		Args:    cobra.ExactArgs(2),
	}, adminRole, func(arguments []string) (schema.Operation, error) {
		name, err := parseLabel("member name", arguments[0])
		address := config.NormalizeAddress(arguments[1])
		return &schema.SetMemberAddress{Member: name, Address: address}, errors.Join(err, schema.ValidateMemberAddress(address))
	})
}

func newMemberRotateCommand() *cobra.Command {
	return newChangeCommand(&cobra.Command{
		Use:     "rotate NAME",
		Short:   "Make a member rotate its signing key ahead of the schedule",
		Long:    "The member generates the key and logs it, which starts a new epoch.",
		Example: "  septet member rotate r3",
		Args:    cobra.ExactArgs(1),
	}, adminRole, func(arguments []string) (schema.Operation, error) {
		name, err := parseLabel("member name", arguments[0])
		return &schema.RequireRotation{Member: name}, err
	})
}

func newSharesCommand() *cobra.Command {
	return newCommandGroup("shares", "Manage the shares of the threshold keys", newChangeCommand(&cobra.Command{
		Use:     "refresh",
		Short:   "Reshare the threshold keys ahead of the schedule",
		Long:    "The root does not change. The old shares serve until every member holds a new one.",
		Example: "  septet shares refresh",
		Args:    cobra.NoArgs,
	}, adminRole, func([]string) (schema.Operation, error) { return &schema.RefreshShares{}, nil }))
}
