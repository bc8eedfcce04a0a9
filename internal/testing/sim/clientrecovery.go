package sim

import (
	"errors"
	"slices"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// syncRecoveries applies the recoveries that source proves, as package client does.
func (w *Workload) syncRecoveries(source *Replica) {
	w.Call(source, &protocol.GetRecoveries{}, func(message protocol.Message, _ error) {
		if reply, isReply := message.(*protocol.RecoveriesReply); isReply {
			for i := range reply.Records {
				w.applyRecovery(source, &reply.Records[i])
			}
		}
	})
}

func (w *Workload) applyRecovery(source *Replica, record *schema.RecoveryRecord) {
	isChainDropped := record.Link != nil && w.chain.IsDroppedBy(record)
	if isChainDropped || record.Terms.Time > w.recoveryTime {
		if chain, err := w.chain.ApplyRecovery(record); err == nil {
			w.switchChain(chain, record, isChainDropped)
		}
	}
	if !w.chain.MayHaveDroppedLink(record) {
		return
	}
	w.Call(source, &protocol.GetChain{Epoch: record.Terms.Epoch + 1}, func(message protocol.Message, _ error) {
		if reply, isReply := message.(*protocol.ChainReply); isReply {
			w.repairChain(source, record, reply.Links, nil)
		}
	})
}

// repairChain switches to the branch of record and links. It fetches the consistency proof from source if one is required.
func (w *Workload) repairChain(source *Replica, record *schema.RecoveryRecord, links []schema.EpochLink, proof schema.Proof) {
	chain, err := w.chain.SwitchBranchWithProof(record, links, proof)
	if err == nil && chain != w.chain {
		w.switchChain(chain, record, true)
	}
	if missing, isProofMissing := errors.AsType[*verify.MissingProofError](err); isProofMissing {
		w.Call(source, &protocol.GetConsistency{OldSize: missing.OldSize, NewSize: missing.NewSize}, func(message protocol.Message, _ error) {
			if reply, isReply := message.(*protocol.ConsistencyReply); isReply && len(reply.Proof) > 0 {
				w.repairChain(source, record, links, reply.Proof)
			}
		})
	}
}

// switchChain replaces the chain, and each head that record may have dropped.
func (w *Workload) switchChain(chain *verify.Chain, record *schema.RecoveryRecord, isChainDropped bool) {
	isDropped := func(head *schema.Head) bool {
		return record.MayHaveDropped(head.Seal.Epoch, head.Tree) || isChainDropped && head.Seal.Epoch > record.Terms.Epoch
	}
	w.chain, w.recoveryTime = chain, max(w.recoveryTime, record.Terms.Time)
	w.updateReplicas()
	if isDropped(w.head) {
		w.head = &record.Link.Boundary
	}
	w.resolver.DropHead(isDropped)
}

// discardReceipts exempts the receipts from firstIndex on from the checks of lookUp and Drain.
func (w *Workload) discardReceipts(firstIndex int64) {
	count := len(w.Issued)
	w.Issued = slices.DeleteFunc(w.Issued, func(issued *protocol.Committed) bool { return issued.Receipt.Index >= firstIndex })
	w.discardedCount += count - len(w.Issued)
	for service := range w.registered {
		w.registered[service] = slices.DeleteFunc(w.registered[service], func(r registration) bool { return r.index >= firstIndex })
	}
}
