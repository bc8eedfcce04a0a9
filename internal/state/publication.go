package state

import (
	"crypto/sha256"
	"fmt"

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
}

// A PublishedList is a CRL entry with its TBSCertList.
type PublishedList struct {
	LoggedRevocationList
	TBS []byte
}

// Publication returns the latest Publication, or nil until the authority is published. It is also nil from a recovery
// until the next batch, and during the replacement of the root.
func (v *View) Publication() *Publication { return v.publication }

// derivePublication returns the Publication whose first CRL has index and the validity of issuance.
func (o *origin) derivePublication(index int64, issuance schema.Issuance, roots *rootSet, records recordStore) (*Publication, error) {
	publication, revocations := &Publication{Index: index}, listRevocations(records)
	if roots.Bundle.Version != 0 {
		publication.Index, publication.Bundle = index+int64(len(roots.Issuers)), wire.Marshal(&roots.Bundle)
		publication.BundleHash = sha256.Sum256(publication.Bundle)
	}
	for i, issuer := range roots.Issuers {
		entry := schema.RevocationListEntry{Issuance: issuance, Issuer: issuer}
		tbs, err := o.profile.EncodeRevocationListTBS(publication.Index, &entry, revocations)
		if err != nil {
			return nil, err
		}
		entry.TBSHash = sha256.Sum256(tbs)
		publication.Lists = append(publication.Lists, PublishedList{LoggedRevocationList{index + int64(i), entry}, tbs})
	}
	return publication, nil
}

func (t *transaction) appendPublication() {
	publication, err := t.base.origin.derivePublication(t.getNextIndex(), t.makeIssuance(), t.cluster.getRoots(), t.records)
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
