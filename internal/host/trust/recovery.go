package trust

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A recoveryState is the part of a snapshot that concerns the records of admin recoveries.
type recoveryState struct {
	// recoveries holds the records that have been applied. It only grows.
	recoveries []*schema.RecoveryRecord
	// listedEpochCount is the length of the chain when a replica last listed all its records, or 0.
	listedEpochCount uint64
}

// ListRecoveries returns the records that have been applied.
func (s *Store) ListRecoveries() []*schema.RecoveryRecord { return s.current.Load().recoveries }

func (s *snapshot) hasSameRecoveries(earlier *snapshot) bool {
	return len(s.recoveries) == len(earlier.recoveries)
}

func (s *snapshot) isDroppedHead(head *schema.Head) bool {
	return len(s.recoveries) > 0 && s.chain.VerifyHead(head) != nil
}

// dropsChain reports whether an applied recovery has dropped a link of other.
func (s *snapshot) dropsChain(other *verify.Chain) bool {
	return slices.ContainsFunc(s.recoveries, func(record *schema.RecoveryRecord) bool {
		return other.IsDroppedBy(record) || other.MayHaveDroppedLink(record) && !isSameBranch(s.chain, other)
	})
}

func (s *snapshot) hasRecovery(record *schema.RecoveryRecord) bool {
	return slices.ContainsFunc(s.recoveries, func(known *schema.RecoveryRecord) bool {
		return bytes.Equal(known.ApprovalMessage(s.chain.GenesisHash()), record.ApprovalMessage(s.chain.GenesisHash()))
	})
}

// BuildRecoveriesReply returns the verified records. They are pending until a replica has listed its own in this epoch.
func (s *Store) BuildRecoveriesReply() *protocol.RecoveriesReply {
	current := s.current.Load()
	reply, records := &protocol.RecoveriesReply{IsPending: current.listedEpochCount != current.chain.Epoch()+1}, slices.Clone(current.recoveries)
	if len(records) > protocol.MaxRecoveryRecords { // evicted records are applied after the latest
		slices.SortStableFunc(records, func(a, b *schema.RecoveryRecord) int { return cmp.Compare(a.Terms.Time, b.Terms.Time) })
	}
	for _, record := range records[max(0, len(records)-protocol.MaxRecoveryRecords):] {
		reply.Records = append(reply.Records, *record)
	}
	return reply
}

// A branchSwitch is the verified effect of a record.
type branchSwitch struct {
	loss  Loss
	chain *verify.Chain
	// head replaces a lost one.
	head                      *schema.Head
	isChainDropped, isNewLoss bool
}

// ApplyRecovery verifies record, and replaces everything that the host holds from a dropped branch.
func (s *Store) ApplyRecovery(record *schema.RecoveryRecord, done func(error)) {
	s.applySwitch(func(base *snapshot) (*branchSwitch, error) {
		loss := Loss{Record: record, includesLaterEpochs: record.Link != nil && base.chain.IsDroppedBy(record)}
		if base.hasRecovery(record) && !loss.includesLaterEpochs {
			return nil, nil
		}
		chain, err := base.chain.ApplyRecovery(record)
		if err != nil {
			return nil, err
		}
		return &branchSwitch{loss, chain, &record.Link.Boundary, loss.includesLaterEpochs, true}, nil
	}, done)
}

// switchBranch has no effect unless record and the links that follow it replace a link of the chain.
func (s *Store) switchBranch(record *schema.RecoveryRecord, links []schema.EpochLink, proof schema.Proof, done func(error)) {
	s.applySwitch(func(base *snapshot) (*branchSwitch, error) {
		chain, err := base.chain.SwitchBranchWithProof(record, links, proof)
		if err != nil || chain == base.chain {
			return nil, err
		}
		loss := Loss{Record: record, includesLaterEpochs: true}
		if isSameBranch(chain, base.chain) && chain.Epoch() >= base.chain.Epoch() {
			loss.keptEpoch = base.chain.Epoch()
		}
		return &branchSwitch{loss, chain, &chain.LinksFrom(chain.Epoch() - 1)[0].Boundary, loss.keptEpoch == 0, !base.hasRecovery(record)}, nil
	}, done)
}

func (s *Store) applySwitch(check func(*snapshot) (*branchSwitch, error), done func(error)) {
	verifyAndApply(s, check, func(change *branchSwitch, err error) {
		if change == nil {
			done(err)
			return
		}
		previousHead, loss := s.GetHead(), change.loss
		s.editSnapshot(func(next *snapshot) {
			next.setChain(change.chain, change.isChainDropped)
			if change.isNewLoss {
				next.recoveries = append(slices.Clip(next.recoveries), loss.Record)
			}
			if next.head == nil || loss.ContainsHead(next.head) {
				next.head, s.wasHeadSeen = change.head, false
			}
		})
		if loss.ContainsHead(previousHead) {
			s.env.Logger.Warn("the admins have recovered the log; replacing what it may have lost", "recovered_size", loss.Record.Tree.Size, "seen_size", previousHead.Size)
		}
		s.ChainChanges.Publish(change.chain)
		s.Losses.Publish(loss)
		if s.GetHead() != previousHead {
			s.HeadChanges.Publish(s.GetHead())
		}
		s.saveIf(s.env.Lifetime, true, func() { done(nil) })
	})
}
