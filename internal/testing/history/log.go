package history

import (
	"bytes"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/mod/sumdb/tlog"
)

// storedHashes holds a whole tree in the layout of tlog.StoredHashIndex.
type storedHashes []tlog.Hash

// ReadHashes implements tlog.HashReader.
func (s storedHashes) ReadHashes(indexes []int64) ([]tlog.Hash, error) {
	hashes := make([]tlog.Hash, len(indexes))
	for i, index := range indexes {
		hashes[i] = s[index]
	}
	return hashes, nil
}

func hashEntries(entries [][]byte) (stored storedHashes) {
	for index, data := range entries {
		hashes, _ := tlog.StoredHashes(int64(index), data, stored) // ReadHashes never fails.
		stored = append(stored, hashes...)
	}
	return stored
}

func (s storedHashes) getTree(size int64) tlog.Tree {
	root, _ := tlog.TreeHash(size, s) // ReadHashes never fails.
	return tlog.Tree{N: size, Hash: root}
}

// checkLog compares every head and receipt with the final log, and replays that log.
func (c *checker) checkLog() {
	log := c.Log
	c.report.HasLog = log != nil
	if !c.report.HasLog {
		return
	}
	// No verified head authenticates the later entries.
	log = log[:min(int64(len(log)), c.report.TreeSize)]
	size, stored := int64(len(log)), c.logHashes
	sightings := slices.Clone(c.sightings)
	for epoch, link := range c.chain.links {
		if link.boundary != nil && link.boundary.N == c.chain.endSizes[epoch] && link.boundary.N <= c.report.TreeSize {
			sightings = append(sightings, sighting{Tree: link.boundary.Tree})
		}
	}
	for _, s := range sightings {
		var err error
		if s.N > size || stored.getTree(s.N) != s.Tree {
			err = fmt.Errorf("head of size %d is not a prefix of the final log of size %d", s.N, size)
		}
		c.recordResult(Prefix, s.source, err)
	}
	for _, index := range slices.Sorted(maps.Keys(c.receipts)) {
		var err error
		if index >= size || !bytes.Equal(log[index], c.receipts[index].entry) {
			err = fmt.Errorf("the final log does not have the receipt's entry at index %d", index)
		}
		c.recordResult(StableIndex, nil, err)
	}
	c.replayLog(log)
}

// replayLog checks the roots, the membership, the names and the recorded answers after each slot.
func (c *checker) replayLog(log [][]byte) {
	lookups := map[int64][]*observation{}
	for _, o := range c.observations[KindLookup] {
		if o.head != nil && o.loss == nil {
			lookups[o.head.N] = append(lookups[o.head.N], o)
		}
	}
	root, _ := x509.ParseCertificate(c.chain.getLatest().rootCertificate) // verifyWrite reports an invalid root.
	roots, members, names := rootModel{}, newMemberModel(c.chain), newNameModel(c.chain.genesis)
	cancellations := newCancellationModel(c.chain.genesis)
	var nextSampleCount int64
	c.createTimelines()
	for s, err := range decodeSlots(log) {
		if err != nil {
			c.recordResult(StableIndex, nil, fmt.Errorf("final log: %w", err))
			return
		}
		c.recordResult(Issuance, nil, roots.applySlot(s, root))
		c.recordResult(KeyChanges, nil, members.applySlot(s))
		if err := cancellations.applySlot(s); err != nil {
			c.recordResult(Outcomes, nil, err)
		}
		if err := names.applySlot(s, c.chain.memberships[c.chain.findEpoch(s.size)].getQuorum()); err != nil {
			c.recordResult(Issuance, nil, err)
		}
		isRootChecked := names.isExact()
		// A large trie is sampled, at the cost of about one leaf per entry or queued update.
		if changeCount := s.size + names.updateCount; !isRootChecked && (changeCount >= nextSampleCount || s.size == int64(len(log))) {
			nextSampleCount, isRootChecked = changeCount+int64(names.instanceCount), !names.hasOptionalEndpoint() && !names.hasHadLapseBacklog
		}
		if isRootChecked {
			c.recordResult(Answers, nil, names.verifyRoot(s, c.chain.findNextMembership(s)))
		}
		c.extendTimelines(names, s.size)
		for _, o := range lookups[s.size] {
			if names.lapseBacklog == 0 {
				c.recordResult(Answers, o, names.verifyAnswer(o))
			}
		}
	}
}

// CheckEntries checks the signatures, issuers, extra names and name roots of a log whose members do not change.
func CheckEntries(log [][]byte) error {
	g, err := decode(log[0][2:], (*decoder).readGenesis) // after the version and the tag
	if err != nil {
		return err
	}
	genesisHash, members := hashMessage("genesis", tlog.Hash{}, g.encoded), &membership{members: readList(&decoder{input: g.encodedMembers}, 16, (*decoder).readMember)}
	roots, names := rootModel{}, newNameModel(g)
	for s, err := range decodeSlots(log) {
		if err != nil {
			return err
		}
		for _, r := range s.requests {
			if !r.isSignedByAuthor(genesisHash) {
				return fmt.Errorf("entry %d lacks a valid signature of its author", r.index)
			}
		}
		err = errors.Join(names.applySlot(s, members.getQuorum()), roots.applySlot(s, nil), names.verifyRoot(s, members))
		if err != nil {
			return err
		}
	}
	return nil
}
