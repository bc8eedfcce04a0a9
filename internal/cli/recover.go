package cli

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/planner"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

func newRecoverCommand() *cobra.Command {
	var options planner.Options
	var receiptPaths []string
	signing := &signingFlags{role: adminRole}
	command := &cobra.Command{
		Use:   "recover",
		Short: "Let members that lost their data vote again, when too few others remain",
		Long: "Up to two members that lose their data rejoin by themselves. With more, the cluster halts until the\n" +
			"admins and a quorum of members sign a recovery. Without --accept-loss it provably keeps every confirmed\n" +
			"entry, or the command refuses and says which may be missing. A flag is used only if the recovery needs it.\n\n" +
			"Start every replica first. A recovery raises the state version to 4.",
		Example: "  septet recover --receipt /etc/billing/tls/receipt.tlog-proof --out recovery.pem",
		Args:    cobra.NoArgs,
	}
	signing.addRequestFileFlag(command)
	command.Flags().StringArrayVar(&receiptPaths, "receipt", nil, "a receipt `file` whose head must survive (repeatable)")
	command.Flags().StringSliceVar(&options.Abandoned, "abandon", nil, "recover without these `members` and their data")
	command.Flags().BoolVar(&options.AcceptsLoss, "accept-loss", false, "lose the confirmed entries that no participating member holds")
	command.Flags().BoolVar(&options.MayReplaceRoot, "replace-root", false, "end every current certificate if the loss is too long for the CRL")
	command.Flags().StringVar(&options.ControlMember, "control-from", "", "take the members, admins, parameters, keys and revocations on the word of this `member`")
	return newSigningCommand(command, signing, func(ctx context.Context, s *session, keys []ed25519.PrivateKey, _ []string) error {
		for i, name := range options.Abandoned {
			options.Abandoned[i] = config.NormalizeName(strings.TrimSpace(name))
		}
		options.ControlMember = config.NormalizeName(options.ControlMember)
		return s.runPlanner(ctx, func(p *planner.Planner) error {
			request, err := s.planRecovery(p, options, receiptPaths)
			if err != nil {
				return err
			}
			file := &config.RequestFile{GenesisHash: s.host.GenesisHash, Recovery: (*config.RecoveryRequest)(request)}
			if signing.requestPath != "" {
				return createRequestFile(command, signing.requestPath, file, keys)
			}
			for _, key := range keys {
				file.Sign(key)
			}
			return s.submitRecovery(p, file.Recovery)
		})
	})
}

// recoveryExitCodes omits the causes that exit with exitFailure.
var recoveryExitCodes = map[planner.Cause]int{
	planner.InvalidOptions: exitInvalidInput, planner.Rejected: exitRejected,
	planner.Unreachable: exitUnavailable, planner.Lagging: exitUnavailable, planner.Incomplete: exitUnavailable,
}

// runPlanner calls run with a Planner that has its own connections, and gives the error of run its exit code.
func (s *session) runPlanner(ctx context.Context, run func(*planner.Planner) error) error {
	if err := s.EnsureChain(ctx); err != nil {
		return err
	}
	network := newPlannerNetwork(s.command.Context())
	defer network.close()
	err := run(planner.New(planner.Config{Network: network, Chain: s.Chain(), Addresses: s.host.Replicas, Timeout: s.timeout, CollectPages: state.CollectHistoryPages}))
	if failure, isPlanned := errors.AsType[*planner.Error](err); isPlanned && recoveryExitCodes[failure.Cause] != 0 {
		return &exitError{recoveryExitCodes[failure.Cause], err}
	}
	return err
}

// planRecovery adds the heads of the receipts, and that which this machine has stored, to options.
func (s *session) planRecovery(p *planner.Planner, options planner.Options, receiptPaths []string) (*protocol.SignRecovery, error) {
	options.Heads = []*schema.Head{s.Head()}
	options.OnWarning = func(text string) { s.command.PrintErrf("warning: %s\n", text) }
	if len(receiptPaths) > 0 {
		p.SyncChain()
	}
	for _, path := range receiptPaths {
		receipt, err := credentials.LoadReceipt(path, p.GetChain())
		switch {
		case errors.Is(err, verify.ErrDropped):
			s.command.PrintErrf("warning: ignoring %v\n", err)
		case errors.Is(err, verify.ErrUnknownEpoch):
			return nil, fmt.Errorf("%w; no reachable member has the links to its epoch, so start every member, or restore a later log", err)
		case err != nil:
			return nil, err
		default:
			options.Heads = append(options.Heads, &receipt.Head)
		}
	}
	return p.Plan(options)
}

func (s *session) submitRecovery(p *planner.Planner, request *config.RecoveryRequest) error {
	recovery, err := p.Submit((*protocol.SignRecovery)(request))
	if err != nil {
		return err
	}
	plan := &recovery.Plan
	result := struct {
		Accepted     []string    `json:"accepted"`
		Tree         schema.Tree `json:"tree"`
		Generation   uint64      `json:"generation"`
		LostSize     int64       `json:"lost_size,omitempty"`
		ReplacesRoot bool        `json:"replaces_root,omitempty"`
	}{Tree: plan.Kept, Generation: plan.Generation, LostSize: plan.LostSize, ReplacesRoot: plan.ReplacesRoot}
	for _, signature := range recovery.Signatures {
		result.Accepted = append(result.Accepted, getMemberName(plan, signature.Member))
	}
	return s.printResult(result, fmt.Sprintf("%s accepted the recovery to size %d, and the log has resumed in generation %d\nit was signed to %s\n",
		strings.Join(result.Accepted, ", "), plan.Kept.Size, plan.Generation, describeLoss(plan)))
}

// getMemberName describes a member that plan removes by its ID.
func getMemberName(plan *schema.RecoveryPlan, id schema.MemberID) string {
	if member := plan.FindMember(id); member != nil {
		return member.Name
	}
	return fmt.Sprint("former member ", id)
}

func describeLoss(plan *schema.RecoveryPlan) string {
	text := "keep every confirmed entry"
	if plan.LostSize > plan.Kept.Size {
		text = fmt.Sprintf("LOSE the entries %d to %d, which may have been confirmed", plan.Kept.Size, plan.LostSize-1)
	} else if plan.AcceptsLoss() {
		text = fmt.Sprintf("LOSE any entry from index %d on", plan.Kept.Size)
	}
	if plan.ReplacesRoot {
		text += ", and REPLACE THE ROOT, which ends every current certificate"
	}
	return text
}

// describeRecovery says what the admins sign for, on several lines. Plan is valid.
func describeRecovery(plan *schema.RecoveryPlan) string {
	var learners, abandoned []string
	for _, learner := range plan.Learners {
		learners = append(learners, getMemberName(plan, learner.Member))
	}
	for _, id := range plan.Abandoned {
		abandoned = append(abandoned, getMemberName(plan, id))
	}
	lines := []string{
		fmt.Sprintf("recover from the tree of size %d with root %s, and %s", plan.Kept.Size, plan.Kept.Root, describeLoss(plan)),
		fmt.Sprintf("end epoch %d and start generation %d, with state version 4 or later", plan.Epoch, plan.Generation),
	}
	if plan.ControlSource != 0 {
		lines = append(lines, fmt.Sprintf("TRUST %s, on whose word alone the members accept the members, admins, parameters, roots and revocations below", getMemberName(plan, plan.ControlSource)))
	}
	for _, change := range state.ListLostChanges(plan) {
		lines = append(lines, "UNDO, if the lost entries have them: "+change)
	}
	if len(learners) > 0 {
		lines = append(lines, "let these vote again: "+strings.Join(learners, ", "))
	}
	if len(abandoned) > 0 {
		lines = append(lines, "continue without: "+strings.Join(abandoned, ", "))
	}
	for _, member := range plan.Control.Members {
		lines = append(lines, fmt.Sprintf("member %s at %s with key %s", member.Name, member.Address, member.SigningKey))
	}
	for _, members := range plan.OtherMembers {
		var names []string
		for _, member := range members {
			names = append(names, member.Name)
		}
		lines = append(lines, "also needs a quorum of the members of an earlier plan: "+strings.Join(names, ", "))
	}
	lines = append(lines, fmt.Sprintf("admins: %d of %s", plan.Control.Admins.Threshold, plan.Control.Admins.Keys),
		"parameters: "+config.SummarizeParameters(plan.Control.Parameters))
	recorded, err := state.ReadRecordedChanges(plan)
	if err != nil {
		return strings.Join(append(lines, fmt.Sprintf("DO NOT SIGN: this program cannot read the roots, the pending members and the revocations: %v", err)), "\n")
	}
	lines = append(lines, recorded.Keys...)
	for _, operation := range recorded.InForce {
		description, _ := describeOperation(operation)
		lines = append(lines, "keep in force: "+description)
	}
	if plan.FirstRepeatedIndex != 0 {
		lines = append(lines, fmt.Sprintf("repeat from the lost entries: every revocation from entry %d on, of which only the latest follow", plan.FirstRepeatedIndex))
	}
	for _, operation := range recorded.Repeated {
		description, _ := describeOperation(operation)
		lines = append(lines, "repeat from the lost entries: "+description)
	}
	return strings.Join(lines, "\n")
}
