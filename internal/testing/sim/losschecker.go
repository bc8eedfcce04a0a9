package sim

import (
	"crypto/x509"
	"slices"

	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// checkLosses requires that nothing of a dropped branch is in force in the canonical log, whose latest state is view.
func (k *checker) checkLosses(view *state.View) {
	entries := k.parseEntries(k.entries[:view.LogSize()])
	isRevoked, err := listRevokedSerials(view)
	if !k.cluster.require(err) {
		return
	}
	for _, earlier := range k.branches {
		k.checkDroppedEntries(earlier, entries, isRevoked)
	}
	k.checkRevocationsAreSigned(entries, isRevoked)
	k.checkReplay(view)
}

// listRevokedSerials returns the serial numbers that every CRL of view lists.
func listRevokedSerials(view *state.View) (map[int64]bool, error) {
	isRevoked, listCounts, lists := map[int64]bool{}, map[int64]int{}, view.Publication().Lists
	for _, published := range lists {
		list, err := x509.ParseRevocationList(pki.Assemble(published.JoinTBS(), schema.Signature{}))
		if err != nil {
			return nil, err
		}
		for _, revoked := range list.RevokedCertificateEntries {
			serial := revoked.SerialNumber.Int64()
			listCounts[serial]++
			isRevoked[serial] = listCounts[serial] == len(lists)
		}
	}
	return isRevoked, nil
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

// checkDroppedEntries exempts the entries of dropped that had not committed, whose requests their clients may repeat.
func (k *checker) checkDroppedEntries(dropped *branch, entries []schema.Entry, isRevoked map[int64]bool) {
	c, genesis, isDropped := k.cluster, k.cluster.Genesis.Hash(), map[schema.Hash]bool{}
	forkIndex := k.findForkIndex(dropped)
	for offset, entry := range k.parseEntries(dropped.entries[forkIndex:max(forkIndex, dropped.committedSize)]) {
		index := forkIndex + int64(offset)
		if !k.isLossSigned(index) {
			c.violate("committed entry %d is lost, and no signed recovery covers it", index)
		}
		if isType[*schema.CertificateEntry](entry) && !isRevoked[index] && !k.isRootReplacedAfter(index) {
			c.violate("the CRL lacks the lost certificate %d", index)
		}
		if request := schema.RequestOf(entry); request != nil {
			isDropped[request.ID(genesis)] = true
		}
		if revocation, isRevocation := getOperation(entry).(*schema.RevokeCertificate); isRevocation && !isRevoked[revocation.Index] && k.recordsRevocations() && !k.isRootReplacedAfter(revocation.Index) {
			c.violate("the CRL lacks certificate %d, which the lost entry %d has revoked", revocation.Index, index)
		}
		switch {
		case index >= int64(len(entries)):
			c.violate("the log has %d entries, so the dropped index %d will be used again", len(entries), index)
		case isType[*schema.CertificateEntry](entries[index]):
			c.violate("the dropped index %d is used as a serial number", index)
		case isType[*schema.RevocationListEntry](entries[index]):
			c.violate("the dropped index %d is used as a CRL number", index)
		}
	}
	for index := forkIndex; index < int64(len(entries)) && len(isDropped) > 0; index++ {
		if request := schema.RequestOf(entries[index]); request != nil && isDropped[request.ID(genesis)] {
			k.cluster.violate("entry %d repeats a %T of the dropped branch", index, request.Operation)
		}
	}
}

// recordsRevocations reports whether the control record has had the revocations from the genesis on.
func (k *checker) recordsRevocations() bool {
	return state.GetRules(k.cluster.Genesis.Parameters.StateVersion).RepeatsLostRevocations
}

// findForkIndex returns the number of entries that other shares with the canonical log.
func (k *checker) findForkIndex(other *branch) (index int64) {
	for index < int64(len(other.entries)) && k.containsEntry(index, other.entries[index]) {
		index++
	}
	return index
}

func (k *checker) isRootReplacedAfter(index int64) bool {
	return slices.ContainsFunc(k.branches[1:], func(b *branch) bool { return b.plan.ReplacesRoot && index < b.plan.GetStartSize() })
}

// listDroppedRequests returns the committed requests that the canonical log lacks.
func (k *checker) listDroppedRequests() (requests []*schema.Request) {
	for _, dropped := range k.branches {
		forkIndex := k.findForkIndex(dropped)
		for _, entry := range k.parseEntries(dropped.entries[forkIndex:max(forkIndex, dropped.committedSize)]) {
			if request := schema.RequestOf(entry); request != nil {
				requests = append(requests, request)
			}
		}
	}
	return requests
}

// checkRevocationsAreSigned requires that a loss revokes no certificate of the canonical log that no branch has revoked.
func (k *checker) checkRevocationsAreSigned(entries []schema.Entry, isRevoked map[int64]bool) {
	isRequested := map[int64]bool{}
	for _, dropped := range k.branches {
		for _, entry := range k.parseEntries(dropped.entries[k.findForkIndex(dropped):]) {
			if revocation, isRevocation := getOperation(entry).(*schema.RevokeCertificate); isRevocation && k.recordsRevocations() {
				isRequested[revocation.Index] = true
			}
		}
	}
	for index, entry := range slices.Backward(entries) {
		switch operation := getOperation(entry).(type) {
		case *schema.RevokeCertificate:
			isRequested[operation.Index] = true
		case *schema.Issue:
			if serial := int64(index); isRevoked[serial] && !isRequested[serial] {
				k.cluster.violate("the CRL lists the kept certificate %d", index)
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
	if err == nil {
		err = machine.CheckInvariants()
	}
	if err != nil {
		k.cluster.violate("the recovered log does not replay: %w", err)
	}
}

// checkChain requires that chain is of the canonical generation, and accepts exactly the boundaries that are in the canonical log.
func (k *checker) checkChain(owner string, chain *verify.Chain) {
	if chain.Generation() != k.getGeneration() {
		k.cluster.violate("%s has a chain of generation %d, expected %d", owner, chain.Generation(), k.getGeneration())
	}
	for _, link := range chain.LinksFrom(0) {
		if link.Recovery == nil && k.containsTree(link.Boundary.Tree) != (chain.VerifyHead(&link.Boundary) == nil) {
			k.cluster.violate("%s and the log disagree on whether the boundary of epoch %d is dropped", owner, link.GetEndedEpoch())
		}
	}
}
