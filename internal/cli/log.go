package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/schema"
)

func newLogCommand() *cobra.Command {
	return newCommandGroup("log", "Read, search and mirror the log", newLogGetCommand(), newLogSearchCommand(), newLogProveCommand(),
		newLogConsistencyCommand(), newLogMirrorCommand(), newLogRestoreCommand(), newLogPolicyCommand(), newLogCheckpointCommand())
}

func newLogPolicyCommand() *cobra.Command {
	var epoch uint64
	command := newSessionCommand(&cobra.Command{
		Use:   "policy",
		Short: "Print the C2SP tlog-policy of the current epoch",
		Long: "The policy names the log key, each member's key and the quorum. It changes with every key\n" +
			"rotation and membership change, so an older receipt needs the policy of its own epoch.",
		Example: "  septet log policy > septet.policy",
		Args:    cobra.NoArgs,
	}, loadNoKey, func(ctx context.Context, s *session, _ []string) error {
		chain, err := s.GetChain(ctx)
		if err != nil {
			return err
		}
		if !s.command.Flags().Changed("epoch") {
			epoch = chain.Epoch()
		}
		policy, err := chain.FormatPolicy(epoch)
		if err != nil {
			return err
		}
		return s.printResult(struct {
			Epoch  uint64 `json:"epoch"`
			Origin string `json:"origin"`
			Policy string `json:"policy"`
		}{epoch, chain.Origin(), string(policy)}, string(policy))
	})
	command.Flags().Uint64Var(&epoch, "epoch", 0, "print the policy of this `epoch` instead")
	return command
}

func newLogCheckpointCommand() *cobra.Command {
	return newSessionCommand(&cobra.Command{
		Use:     "checkpoint",
		Short:   "Print the largest tree head with the log's signature, as a C2SP checkpoint",
		Long:    "Checkpoint works without a quorum, so the head is committed but may not be the latest.",
		Example: "  septet log checkpoint",
		Args:    cobra.NoArgs,
	}, loadNoKey, func(ctx context.Context, s *session, _ []string) error {
		head, err := s.GetCheckpoint(ctx)
		if err != nil {
			return err
		}
		checkpoint, err := s.Chain().FormatCheckpoint(head)
		if err != nil {
			return err
		}
		return s.printResult(struct {
			schema.Tree
			Seal       schema.Seal `json:"seal"`
			Checkpoint string      `json:"checkpoint"`
		}{head.Tree, head.Seal, string(checkpoint)}, string(checkpoint))
	})
}
