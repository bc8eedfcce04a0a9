package sim

import (
	"bytes"
	"crypto/x509"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A signedRecovery lets the log diverge once, at an index from minKeptSize to logSize-1.
type signedRecovery struct {
	*schema.Recovery
	minKeptSize, logSize int64
}

// A droppedBranch is the canonical log as it was until a recovery replaced its entries from forkIndex on.
type droppedBranch struct {
	checker
	forkIndex, committedSize int64
	droppedAt                time.Duration
}

// dropBranch truncates the canonical log to forkIndex, if the admins have signed for that.
func (k *checker) dropBranch(forkIndex int64) bool {
	c := k.cluster
	if !slices.ContainsFunc(k.recoveries, func(r signedRecovery) bool { return r.minKeptSize <= forkIndex && forkIndex < r.logSize }) {
		return false
	}
	k.branches = append(k.branches, &droppedBranch{checker{entries: k.entries, hashes: k.hashes}, forkIndex, k.getCommittedSize(c.Now()), c.Now()})
	k.entries, k.hashes = slices.Clone(k.entries[:forkIndex]), slices.Clone(k.hashes[:tlog.StoredHashCount(forkIndex)])
	for i := range k.recoveries {
		k.recoveries[i].logSize = min(k.recoveries[i].logSize, forkIndex)
	}
	for i := range k.commits {
		k.commits[i].size = min(k.commits[i].size, forkIndex)
	}
	for _, replica := range c.Replicas {
		if p := replica.process; p != nil {
			p.checkedSize = min(p.checkedSize, forkIndex)
		}
	}
	return true
}

func (k *checker) isDroppedEntry(index int64, entry []byte) bool {
	return slices.ContainsFunc(k.branches, func(b *droppedBranch) bool {
		return b.forkIndex <= index && index < int64(len(b.entries)) && bytes.Equal(entry, b.entries[index])
	})
}

func (k *checker) containsTree(tree schema.Tree) bool {
	if tree.Size > int64(len(k.entries)) {
		return false
	}
	root, err := tlog.TreeHash(tree.Size, k)
	return err == nil && root == tree.Root
}

// findDroppedBranch returns nil unless a recovery has dropped tree.
func (k *checker) findDroppedBranch(tree schema.Tree) *droppedBranch {
	for _, branch := range k.branches {
		if tree.Size > branch.forkIndex && branch.containsTree(tree) {
			return branch
		}
	}
	return nil
}

func (k *checker) isLossSigned(index int64) bool {
	return slices.ContainsFunc(k.recoveries, func(r signedRecovery) bool { return r.Tree.Size <= index && index < r.Terms.LostSize })
}

// checkLosses requires that nothing of a dropped branch is in force in the canonical log, whose latest state is view.
func (k *checker) checkLosses(view *state.View) {
	entries, isRevoked := k.parseEntries(k.entries[:view.LogSize()]), map[int64]bool{}
	list, err := x509.ParseRevocationList(pki.Assemble(view.Publication().Lists[0].TBS, schema.Signature{}))
	if !k.cluster.require(err) {
		return
	}
	for _, revoked := range list.RevokedCertificateEntries {
		isRevoked[revoked.SerialNumber.Int64()] = true
	}
	for _, branch := range k.branches {
		k.checkDroppedIndexes(branch, entries, isRevoked)
		k.checkDroppedRequests(branch, entries)
	}
	k.checkRevocationsAreSigned(entries, isRevoked)
	k.checkReplay(view)
}

func (k *checker) parseEntries(encoded [][]byte) []schema.Entry {
	entries := make([]schema.Entry, len(encoded))
	for i := range encoded {
		entry, err := schema.ParseEntry(encoded[i])
		k.cluster.require(err)
		entries[i] = entry
	}
	return entries
}

func getOperation(entry schema.Entry) schema.Operation {
	if request := schema.RequestOf(entry); request != nil {
		return request.Operation
	}
	return nil
}

// findCarryOverEnd returns the index of the first RecordLoss after the fork, or forkIndex if there is none. The batches
// before it are those that a view change has carried over, which the recovery keeps.
func (b *droppedBranch) findCarryOverEnd(entries []schema.Entry) int64 {
	offset := slices.IndexFunc(entries[b.forkIndex:], func(entry schema.Entry) bool { return isType[*schema.RecordLoss](getOperation(entry)) })
	return b.forkIndex + int64(max(offset, 0))
}

func (k *checker) checkDroppedIndexes(branch *droppedBranch, entries []schema.Entry, isRevoked map[int64]bool) {
	c, dropped, carryOverEnd := k.cluster, k.parseEntries(branch.entries), branch.findCarryOverEnd(entries)
	for index := branch.forkIndex; index < branch.committedSize; index++ {
		if !k.isLossSigned(index) {
			c.violate("committed entry %d is lost, and no signed recovery covers it", index)
		}
		if isType[*schema.CertificateEntry](dropped[index]) && !isRevoked[index] {
			c.violate("the CRL lacks the lost certificate %d", index)
		}
		switch {
		case index >= int64(len(entries)):
			c.violate("the log has %d entries, so the dropped index %d will be used again", len(entries), index)
		case isType[*schema.CertificateEntry](entries[index]) && (index >= carryOverEnd || !isRevoked[index]):
			c.violate("the dropped index %d is used as a serial number", index)
		case isType[*schema.RevocationListEntry](entries[index]) && (index >= carryOverEnd || isType[*schema.RevocationListEntry](dropped[index])):
			c.violate("the dropped index %d is used as a CRL number", index)
		}
	}
}

// checkDroppedRequests exempts the requests that had not committed, which their clients may repeat.
func (k *checker) checkDroppedRequests(branch *droppedBranch, entries []schema.Entry) {
	genesis, isDropped := k.cluster.Genesis.Hash(), map[schema.Hash]bool{}
	for _, request := range k.listDroppedRequests(branch) {
		isDropped[request.ID(genesis)] = true
	}
	for index := branch.findCarryOverEnd(entries); index < int64(len(entries)); index++ {
		if request := schema.RequestOf(entries[index]); request != nil && isDropped[request.ID(genesis)] {
			k.cluster.violate("entry %d repeats a %T of the dropped branch", index, request.Operation)
		}
	}
}

func (k *checker) listDroppedRequests(branch *droppedBranch) (requests []*schema.Request) {
	for _, entry := range k.parseEntries(branch.entries[branch.forkIndex:max(branch.forkIndex, branch.committedSize)]) {
		if request := schema.RequestOf(entry); request != nil {
			requests = append(requests, request)
		}
	}
	return requests
}

// checkRevocationsAreSigned requires that a loss revokes only what the admins have signed for.
func (k *checker) checkRevocationsAreSigned(entries []schema.Entry, isRevoked map[int64]bool) {
	genesis, isRequested := k.cluster.Genesis.Hash(), map[int64]bool{}
	for index, entry := range slices.Backward(entries) {
		switch operation := getOperation(entry).(type) {
		case *schema.RevokeCertificate:
			isRequested[operation.Index] = true
		case *schema.Issue:
			if serial := int64(index); isRevoked[serial] && !isRequested[serial] && !k.isLossSigned(serial) {
				k.cluster.violate("the CRL lists the kept certificate %d", index)
			}
		case *schema.RecordLoss:
			message := operation.Recovery.ApprovalMessage(genesis)
			if !slices.ContainsFunc(k.recoveries, func(r signedRecovery) bool { return bytes.Equal(r.ApprovalMessage(genesis), message) }) {
				k.cluster.violate("entry %d records a loss that the admins have not signed", index)
			}
		}
	}
}

// checkReplay requires that the canonical log alone yields the seals, and so the names, keys and sharing, of view.
func (k *checker) checkReplay(view *state.View) {
	var machine *state.Machine
	var err error
	for start, end := 0, 1; int64(end) <= view.LogSize() && err == nil; end++ {
		switch {
		case !schema.IsSeal(k.entries[end-1]):
			continue
		case start == 0:
			machine, err = state.ReplayGenesis(k.cluster.Genesis, k.entries[:end])
		default:
			_, err = machine.Replay(k.entries[start:end], state.SkipSignatures)
		}
		start = end
	}
	if err != nil {
		k.cluster.violate("the recovered log does not replay: %w", err)
	}
}

// checkChain requires that each link of chain is in the canonical log, unless a signed recovery skips its epoch.
func (k *checker) checkChain(owner string, chain *verify.Chain) {
	for _, link := range chain.LinksFrom(0) {
		epoch := link.Boundary.Seal.Epoch
		isSkipped := slices.ContainsFunc(k.recoveries, func(r signedRecovery) bool { return r.Tree.Size < link.Boundary.Size && epoch < r.Terms.Epoch })
		if !isSkipped && !k.containsTree(link.Boundary.Tree) {
			k.cluster.violate("%s keeps the dropped link that ends epoch %d", owner, epoch)
		}
	}
}
