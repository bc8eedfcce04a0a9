package state

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"unsafe"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// A Publication is what one batch logs for relying parties: a CRL of each trusted root, and the bundle.
// Serial numbers are unique across roots, so all its CRLs list the same certificates.
type Publication struct {
	// Index is that of the last entry, and is the number of each CRL.
	Index int64
	Lists []PublishedList
	// Bundle is an encoded schema.Bundle, or nil before its first version.
	Bundle     []byte
	BundleHash schema.Hash
	// NewByteCount estimates the memory of Lists that the previous Publication does not share.
	NewByteCount int

	blocks []*revocationBlock
}

// A PublishedList is a CRL entry with its TBSCertList.
type PublishedList struct {
	LoggedRevocationList
	// Segments are the consecutive parts of the TBSCertList.
	Segments [][]byte
}

// JoinTBS returns a copy of the TBSCertList.
func (l *PublishedList) JoinTBS() []byte { return bytes.Join(l.Segments, nil) }

// Publication returns the latest Publication, or nil until the authority is published. It is also nil from a recovery
// until the next batch, during the replacement of the root, and while a correction of the clocks leaves no complete CRL.
func (v *View) Publication() *Publication { return v.publication }

// derivePublication returns the Publication whose first CRL has index and the validity of issuance.
func (o *origin) derivePublication(index int64, issuance schema.Issuance, roots *rootSet, revocations *blockBuilder) (*Publication, error) {
	publication := &Publication{Index: index, NewByteCount: revocations.newByteCount, blocks: revocations.blocks}
	entryLength := 0
	for _, block := range revocations.blocks {
		entryLength += len(block.encoded)
	}
	if roots.Bundle.Version != 0 {
		publication.Index, publication.Bundle = index+int64(len(roots.Issuers)), wire.Marshal(&roots.Bundle)
		publication.BundleHash = sha256.Sum256(publication.Bundle)
	}
	for i, issuer := range roots.Issuers {
		entry := schema.RevocationListEntry{Issuance: issuance, Issuer: issuer}
		before, after, err := o.profile.FrameRevocationListTBS(publication.Index, &entry, entryLength)
		if err != nil {
			return nil, err
		}
		segments := append(make([][]byte, 0, len(revocations.blocks)+2), before)
		for _, block := range revocations.blocks {
			segments = append(segments, block.encoded)
		}
		segments = append(segments, after)
		digest := sha256.New()
		for _, segment := range segments {
			digest.Write(segment)
		}
		entry.TBSHash = schema.Hash(digest.Sum(nil))
		publication.Lists = append(publication.Lists, PublishedList{LoggedRevocationList{index + int64(i), entry}, segments})
		publication.NewByteCount += len(before) + len(after) + len(segments)*int(unsafe.Sizeof(before))
	}
	return publication, nil
}

// deriveLatestPublication returns the Publication that the records determine, or nil if they have none.
func (v *View) deriveLatestPublication() (*Publication, error) {
	list := v.cluster.RevocationList
	if list == nil {
		return nil, nil
	}
	revocations := &blockBuilder{records: newOverlay(v.records)}
	revocations.updateBlocks(nil, nil)
	return v.origin.derivePublication(list.Index, list.Entry.Issuance, v.cluster.getRoots(), revocations)
}

// appendPublication first deletes the revocation records that have expired.
func (t *transaction) appendPublication(issuance schema.Issuance) {
	revocations := &blockBuilder{records: t.records, age: t.seal.Age, time: issuance.NotBefore}
	revocations.listedTime = revocations.time
	if previous := t.cluster.RevocationList; previous != nil && t.rules.ListsRevocationsPastExpiry {
		revocations.listedTime = min(revocations.time, previous.Entry.NotBefore)
	}
	revocations.updateBlocks(cmp.Or(t.publication, new(Publication)).blocks, t.revokedIndexes)
	for _, certificate := range revocations.deleted {
		t.forgetCertificate(certificate)
	}
	publication, err := t.base.origin.derivePublication(t.getNextIndex(), issuance, t.cluster.getRoots(), revocations)
	if err != nil {
		panic(fmt.Sprintf("state: encode a CRL with the time and index of a batch: %v", err))
	}
	t.publication, t.editCluster().RevocationList = publication, &publication.Lists[0].LoggedRevocationList
	bundleEntry := &schema.BundleEntry{BundleHash: publication.BundleHash}
	for _, list := range publication.Lists {
		t.appendEntry(&list.Entry)
		bundleEntry.ListHashes = append(bundleEntry.ListHashes, list.Entry.TBSHash)
	}
	if publication.Bundle != nil {
		t.appendEntry(bundleEntry)
	}
}
