package cli

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/credentials"
	"github.com/lomafreight/septet/schema"
)

func newRecoverCommand() *cobra.Command {
	var receiptPaths []string
	signing := &signingFlags{role: adminRole}
	command := &cobra.Command{
		Use:   "recover",
		Short: "Let members that lost their data vote again, when too few others remain",
		Long: "Up to two members that lose their data rejoin by themselves. With more, the cluster halts until\n" +
			"admins sign a recovery. It names every learner and the largest committed tree that a replica, this\n" +
			"machine or a --receipt presents. A learner resumes only once its log contains that tree.\n\n" +
			"Start every replica first, and give the newest receipts that hosts hold.",
		Example: "  septet recover --receipt /etc/billing/tls/receipt.tlog-proof --out recovery.pem",
		Args:    cobra.NoArgs,
	}
	signing.addRequestFileFlag(command)
	command.Flags().StringArrayVar(&receiptPaths, "receipt", nil, "a receipt `file` whose head must survive (repeatable)")
	return newSigningCommand(command, signing, func(ctx context.Context, s *session, keys []ed25519.PrivateKey, _ []string) error {
		recovery, err := s.buildRecovery(ctx, receiptPaths)
		if err != nil {
			return err
		}
		file := &config.RequestFile{GenesisHash: s.host.GenesisHash, Recovery: recovery}
		if signing.requestPath != "" {
			return createRequestFile(command, signing.requestPath, file, keys)
		}
		for _, key := range keys {
			file.Sign(key)
		}
		ctx, cancel := s.startTimeout()
		defer cancel()
		return s.submitRecovery(ctx, recovery)
	})
}

func (s *session) buildRecovery(ctx context.Context, receiptPaths []string) (*schema.Recovery, error) {
	statuses, err := s.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	recovery := new(schema.Recovery)
	var learners []string
	intactCount := 0
	for _, member := range statuses {
		switch {
		case member.Status == nil:
		case member.Status.LearnerMark == nil:
			intactCount++
		default:
			recovery.Marks, learners = append(recovery.Marks, *member.Status.LearnerMark), append(learners, member.Member.Name)
		}
	}
	switch {
	case len(learners) == 0:
		return nil, errors.New("no reachable member has lost its data, so there is nothing to recover")
	case intactCount >= s.Chain().Latest().Quorum():
		return nil, fmt.Errorf("%d members have their data, which is a quorum, so %s can rejoin without a recovery", intactCount, strings.Join(learners, ", "))
	}
	s.command.PrintErrf("members that report lost data: %s; unreachable members: %d\n", strings.Join(learners, ", "), len(statuses)-intactCount-len(learners))
	head, err := s.GetHead(ctx)
	if err != nil {
		return nil, err
	}
	recovery.Tree = head.Tree
	for _, path := range receiptPaths {
		receipt, err := loadWithChain(ctx, s, path, credentials.LoadReceipt)
		if err != nil {
			return nil, err
		}
		if receipt.Head.Size > recovery.Tree.Size {
			recovery.Tree = receipt.Head.Tree
		}
	}
	return recovery, nil
}

// submitRecovery hands recovery to each member whose learner mark it names.
func (s *session) submitRecovery(ctx context.Context, recovery *schema.Recovery) error {
	statuses, err := s.GetStatus(ctx)
	if err != nil {
		return err
	}
	result := struct {
		Accepted []string    `json:"accepted"`
		Tree     schema.Tree `json:"tree"`
	}{Tree: recovery.Tree}
	var failures []error
	for _, member := range statuses {
		if member.Status == nil || member.Status.LearnerMark == nil || !slices.Contains(recovery.Marks, *member.Status.LearnerMark) {
			continue
		}
		ctx, cancel := s.startTimeout()
		if _, err := s.Recover(ctx, member.Member.Name, recovery); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", member.Member.Name, err))
		} else {
			result.Accepted = append(result.Accepted, member.Member.Name)
		}
		cancel()
	}
	if len(result.Accepted) > 0 {
		failures = append(failures, s.printResult(result, fmt.Sprintf("%s accepted the recovery to size %d; follow them with `septet status`\n",
			strings.Join(result.Accepted, ", "), recovery.Tree.Size)))
	} else if len(failures) == 0 {
		return errors.New("no reachable member has a learner mark that the recovery names")
	}
	return errors.Join(failures...)
}
