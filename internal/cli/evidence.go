package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/log/evidence"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

func newEvidenceCommand() *cobra.Command {
	return newCommandGroup("evidence", "Check proofs of misbehaviour", newEvidenceVerifyCommand())
}

func newEvidenceVerifyCommand() *cobra.Command {
	var genesis schema.Hash
	var check lossCheck
	command := &cobra.Command{
		Use:   "verify FILE",
		Short: "Check a proof of misbehaviour, and name the faulty members",
		Long: "Replicas keep such files in the evidence directory of their data directory, and `septet status`\n" +
			"lists them. The exit code is 0 if the file proves misbehaviour, and 1 if it does not.\n\n" +
			"Two heads also contradict each other if an admin recovery has dropped one. Unless the file excludes that, the\n" +
			"members and each --log are asked for recoveries. The exit code is 4 if the signers of one cannot be verified.",
		Example: "  septet evidence verify /var/lib/septet/data/evidence/r3.equivocation",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, paths []string) error {
			if !command.Flags().Changed("genesis-hash") {
				host, err := loadHostConfig(command)
				if err != nil {
					return fmt.Errorf("without --genesis-hash: %w", err)
				}
				genesis = host.GenesisHash
			}
			data, err := readEvidence(paths[0])
			if err != nil {
				return invalidInput(err)
			}
			finding, err := check.verifyEvidence(command.Context(), data, genesis)
			if err != nil {
				return fmt.Errorf("%s proves no misbehaviour: %w", paths[0], err)
			}
			text := fmt.Sprintf("%s in epoch %d: %s\n", finding.Kind, finding.Epoch, finding.Summary)
			if finding.MayBeLoss {
				text += "too few members answered to exclude that an admin recovery has dropped one of the heads; if none has:\n"
			}
			for _, culprit := range finding.Culprits {
				text += fmt.Sprintf("faulty member\t%s\tsigning key %s\n", culprit.Name, culprit.SigningKey)
			}
			return printResult(command, finding, text)
		},
	}
	command.Flags().Func("genesis-hash", "the cluster's genesis `hash` (default: that of the host configuration)",
		func(text string) error { return genesis.UnmarshalText([]byte(text)) })
	command.Flags().StringArrayVar(&check.sources, "log", nil, "a replica's log listener or a mirror to ask for admin recoveries, as `URL`, host:port or directory (repeatable)")
	command.Flags().BoolVar(&check.skipMembers, "skip-members", false, "do not ask the members for admin recoveries")
	addDurationFlag(command, &check.timeout, "timeout", defaultTimeout, "how long to wait for the members and sources")
	addJSONFlag(command)
	return command
}

// A lossCheck says whom to ask for admin recoveries.
type lossCheck struct {
	sources     []string
	skipMembers bool
	timeout     time.Duration
}

type checkedFinding struct {
	*evidence.Finding
	// MayBeLoss reports two contradictory heads, and that no correct member is known to have listed the recoveries.
	MayBeLoss bool `json:"may_be_loss,omitempty"`
}

func (c *lossCheck) verifyEvidence(ctx context.Context, data []byte, genesis schema.Hash) (*checkedFinding, error) {
	chain, proof, err := evidence.Parse(data, genesis)
	if err != nil {
		return nil, err
	}
	finding, err := proof.Verify(chain)
	conflict, isConflict := proof.(*evidence.Conflict)
	if err != nil || !isConflict || evidence.ExcludesUnknownRecovery(&conflict.Committed, &conflict.Other) {
		return &checkedFinding{Finding: finding}, err
	}
	source, err := logclient.New(genesis, c.sources, c.timeout)
	if err != nil {
		return nil, invalidInput(err)
	}
	defer source.Close()
	loss, isComplete := c.findLoss(ctx, source, chain, conflict)
	switch {
	case loss == nil:
		return &checkedFinding{finding, !isComplete}, nil
	case loss.AreAdminsVerified:
		return nil, errors.New(loss.String())
	default:
		return nil, &exitError{exitUnavailable, errors.New(loss.String())}
	}
}

// findLoss looks for a recovery that chain lacks. It knows only the genesis admins, since later ones need a replay.
func (c *lossCheck) findLoss(ctx context.Context, source *logclient.Client, chain *verify.Chain, conflict *evidence.Conflict) (loss *evidence.Loss, isComplete bool) {
	admins := &chain.Genesis().Admins
	latest, isChainComplete := source.FetchLatestChain(ctx, chain, c.skipMembers)
	for _, head := range []*schema.Head{&conflict.Committed, &conflict.Other} {
		recovery := evidence.FindExplainingRecovery(latest, head)
		if recovery != nil && recovery.Plan.Kept.Size < min(conflict.Committed.Size, conflict.Other.Size) {
			return evidence.NewLoss(latest, recovery, head.Size, admins), true
		}
	}
	recoveries := source.WaitForRecoveries(ctx, chain, c.skipMembers)
	return evidence.FindLegacyLoss(chain, &conflict.Committed, &conflict.Other, recoveries.Records, func(record *schema.RecoveryRecord) *schema.Admins {
		if verify.CheckApprovals(admins, record.ApprovalMessage(chain.GenesisHash()), record.Approvals) == nil {
			return admins
		}
		return nil
	}), isChainComplete && recoveries.IsComplete
}

func readEvidence(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return evidence.Read(file)
}
