package audit

import (
	"context"
	"fmt"
	"sync"

	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A Loss is a head that is not in the log because of a recovery that the admins have signed.
type Loss struct {
	// Source has a head of DroppedSize entries, of which the log is sure to keep KeptSize.
	Source      string             `json:"source"`
	KeptSize    int64              `json:"kept_size"`
	DroppedSize int64              `json:"dropped_size"`
	Admins      []schema.PublicKey `json:"admins"`
}

// Name implements Event.
func (*Loss) Name() string { return "loss" }

func (l *Loss) String() string {
	return fmt.Sprintf("an admin recovery dropped entries %d to %d, which %s has seen; signed by %v", l.KeptSize, l.DroppedSize-1, l.Source, l.Admins)
}

// checkRecoveries reports a Loss if an admin recovery explains why a witness is not a prefix of tree.
// Correct members have then cosigned both branches, so evidence of a fork would accuse them.
func (a *Auditor) checkRecoveries(ctx context.Context, tree *logclient.Tree, witnesses []witness) error {
	if a.SkipMembers {
		return nil
	}
	// Members that fork the log can endorse any admins, so the Auditor uses those that it has replayed.
	admins := &tree.Chain.Genesis().Admins
	if a.view != nil {
		admins = a.view.Admins()
	}
	fetchRecoveries := sync.OnceValue(func() []schema.RecoveryRecord { return a.Client.FetchRecoveries(ctx, tree.Chain) })
	for _, witness := range witnesses {
		isContradicted, err := isOnOtherBranch(ctx, tree, witness)
		if err != nil {
			return err
		}
		if !isContradicted {
			continue
		}
		for _, record := range fetchRecoveries() {
			isApproved := verify.CheckApprovals(admins, record.ApprovalMessage(tree.Chain.GenesisHash()), record.Approvals) == nil
			if isApproved && record.MayHaveDropped(record.Terms.Epoch, witness.head.Tree) && isCommittedInEpoch(tree.Chain, witness.head, record.Terms.Epoch) {
				return a.reportLoss(&record, witness)
			}
		}
	}
	return nil
}

// isCommittedInEpoch ignores the epoch in the seal of head, which a checkpoint file does not have.
func isCommittedInEpoch(chain *verify.Chain, head *schema.Head, epoch uint64) bool {
	seal, validCount := schema.Seal{Epoch: epoch, Time: head.Seal.Time}, 0
	for _, cosignature := range head.Cosignatures {
		if chain.VerifyCosignature(head.Tree, &seal, cosignature) == nil {
			validCount++
		}
	}
	membership, err := chain.Membership(epoch)
	return err == nil && validCount >= membership.Quorum()
}

// isOnOtherBranch reports whether the head of witness contradicts tree, or continues an epoch that has ended in it.
func isOnOtherBranch(ctx context.Context, tree *logclient.Tree, witness witness) (bool, error) {
	switch {
	case witness.isMinority:
		return false, nil
	case witness.head.Size > tree.Head.Size:
		return witness.head.Seal.Epoch < tree.Chain.Truncate(tree.Head.Size).Epoch(), nil
	}
	conflict, err := findConflict(ctx, tree, witness.head)
	return conflict != nil, err
}

func (a *Auditor) reportLoss(record *schema.RecoveryRecord, witness witness) error {
	loss := &Loss{Source: witness.source, KeptSize: record.Tree.Size, DroppedSize: witness.head.Size}
	for _, approval := range record.Approvals {
		loss.Admins = append(loss.Admins, approval.Key)
	}
	a.OnEvent(loss)
	return fmt.Errorf("%w: the admins have given up committed entries; audit the recovered log in a new --dir, without the dropped heads", ErrMisbehaviour)
}
