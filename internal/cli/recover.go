package cli

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

func newRecoverCommand() *cobra.Command {
	var flags recoveryFlags
	signing := &signingFlags{role: adminRole}
	command := &cobra.Command{
		Use:   "recover",
		Short: "Let members that lost their data vote again, when too few others remain",
		Long: "Up to two members that lose their data rejoin by themselves. With more, the cluster halts until\n" +
			"admins sign a recovery. It keeps every entry that a member holds or that a --receipt proves.\n" +
			"It refuses while a member is unreachable or a committed entry is missing, unless --abandon or\n" +
			"--accept-loss makes that loss a part of what the admins sign.\n\n" +
			"Start every replica first, and give the newest receipts that hosts hold.",
		Example: "  septet recover --receipt /etc/billing/tls/receipt.tlog-proof --out recovery.pem",
		Args:    cobra.NoArgs,
	}
	signing.addRequestFileFlag(command)
	command.Flags().StringArrayVar(&flags.receiptPaths, "receipt", nil, "a receipt `file` whose head must survive (repeatable)")
	command.Flags().StringSliceVar(&flags.abandoned, "abandon", nil, "recover without these `members`, and lose the entries that only they hold")
	command.Flags().BoolVar(&flags.acceptsLoss, "accept-loss", false, "delete and lose every entry after the largest head that the members hold")
	return newSigningCommand(command, signing, func(_ context.Context, s *session, keys []ed25519.PrivateKey, _ []string) error {
		flags.writesFile = signing.requestPath != ""
		recovery, err := buildDatedRecovery(command.Context(), command.ErrOrStderr(), func() (*recoveryPlan, error) {
			ctx, cancel := s.startTimeout()
			defer cancel()
			return s.buildRecovery(ctx, &flags)
		})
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

func (s *session) recoverMember(name string, recovery *schema.Recovery) error {
	ctx, cancel := s.startTimeout()
	defer cancel()
	return retryMemberCall(ctx, func() error {
		_, err := s.Recover(ctx, name, recovery)
		return err
	})
}

// retryMemberCall repeats call until the member gives a final answer or ctx ends. A learner refuses
// while it catches up, and cannot be authenticated while it lags behind its own key rotation.
func retryMemberCall(ctx context.Context, call func() error) error {
	const retryDelay = 200 * time.Millisecond
	for {
		err := call()
		_, isMemberError := errors.AsType[*client.ReplicaError](err)
		refusal, isRefused := errors.AsType[*schema.Refusal](err)
		if isRefused && !refusal.Code.Temporary() || !isRefused && !isMemberError {
			return err
		}
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
			return err
		}
	}
}

// isRecoveryRecipient reports whether recovery names the learner mark of member, or names no mark and member as a survivor.
func isRecoveryRecipient(recovery *schema.Recovery, member client.MemberStatus) bool {
	if len(recovery.Marks) == 0 && recovery.Terms != nil {
		return slices.Contains(recovery.Terms.Survivors, member.Member.Name)
	}
	mark := getLearnerMark(member.Status)
	return mark != nil && slices.Contains(recovery.Marks, *mark)
}

// submitRecovery hands recovery to each of its recipients.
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
		if !isRecoveryRecipient(recovery, member) {
			continue
		}
		err := s.recoverMember(member.Member.Name, recovery)
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", member.Member.Name, err))
		} else {
			result.Accepted = append(result.Accepted, member.Member.Name)
		}
	}
	if len(result.Accepted) > 0 {
		if unrevoked := describeUnrevokedSerials(recovery); unrevoked != "" {
			s.command.PrintErrf("warning: %s\n", unrevoked)
		}
		failures = append(failures, s.printResult(result, fmt.Sprintf("%s accepted the recovery to size %d; follow them with `septet status`\n",
			strings.Join(result.Accepted, ", "), recovery.Tree.Size)))
	} else if len(failures) == 0 {
		return errors.New("no reachable member has a learner mark that the recovery names")
	}
	return errors.Join(failures...)
}
