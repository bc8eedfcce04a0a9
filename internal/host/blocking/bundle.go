package blocking

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"strconv"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// Bundle returns the roots that the client holds, or nil before it has any. They arrive together with
// each CRL, so they are as current as the result of RevocationList.
func (c *Client) Bundle() *verify.Bundle {
	if bundle := c.trust.bundle.Load(); bundle != nil {
		return bundle
	}
	if chain := c.Chain(); chain != nil {
		return chain.InitialBundle()
	}
	return nil
}

// buildRevocationQuery returns the query for a CRL, and the encoded bundle that the reply may omit.
func (c *Client) buildRevocationQuery(minIndex int64) (query protocol.RevocationListQuery, heldBundle []byte) {
	if bundle := c.Bundle(); bundle != nil {
		heldBundle = bundle.Encoded
	}
	return protocol.RevocationListQuery{MinIndex: minIndex, BundleHash: sha256.Sum256(heldBundle)}, heldBundle
}

// verifyPublication verifies a reply to GetRevocationList whose first CRL is der.
func verifyPublication(chain *verify.Chain, der []byte, reply *protocol.Committed, heldBundle []byte) (*RevocationList, error) {
	receipt := reply.Receipt
	entry, _ := schema.ParseEntry(receipt.Entry) // either verification reports an error
	if _, hasBundle := entry.(*schema.BundleEntry); !hasBundle {
		parsed, err := chain.VerifyRevocationList(der, &receipt)
		if err == nil && parsed.Number.Int64() != receipt.Index {
			err = invalid.Errorf("reply omits the bundle at index %d", parsed.Number)
		}
		return &RevocationList{RevocationList: parsed, Receipt: &receipt, Bundle: chain.InitialBundle()}, err
	}
	if reply.Publication.Bundle != "" {
		heldBundle = []byte(reply.Publication.Bundle)
	}
	bundle, err := chain.VerifyBundle(heldBundle, &receipt)
	if err != nil {
		return nil, err
	}
	ders := [][]byte{der}
	if reply.Publication.SecondList != "" {
		// An error leaves a nil result, which fails the verification.
		base, _, _ := pki.Split(der)
		second, _ := pki.PatchRevocationList(base, []byte(reply.Publication.SecondList))
		ders = append(ders, second)
	}
	lists, err := bundle.VerifyRevocationLists(ders)
	if err != nil {
		return nil, err
	}
	return &RevocationList{RevocationList: lists[0], Receipt: &receipt, Bundle: bundle, otherLists: lists[1:]}, nil
}

// ListAll returns the CRL of every root of the list's bundle that has one, the extra roots included.
func (l *RevocationList) ListAll() []*x509.RevocationList {
	lists := append([]*x509.RevocationList{l.RevocationList}, l.otherLists...)
	for _, root := range l.Bundle.ExtraRoots {
		if root.RevocationList != nil {
			lists = append(lists, root.RevocationList)
		}
	}
	return lists
}

// isIssuerRetired reports whether the bundle of l, which may be nil, has retired the root of leaf.
func (l *RevocationList) isIssuerRetired(leaf *x509.Certificate) bool {
	if l == nil {
		return false
	}
	if root := l.Bundle.FindIssuer(leaf); root != nil {
		return root.Status == schema.RootRetired
	}
	// A full bundle drops its oldest retired root. One that precedes leaf may not have its root yet.
	return l.Bundle.Version > leaf.SerialNumber.Int64() && l.Bundle.IsRetired(0)
}

// attachBundle sets the Root and the Bundle of a verified certificate. A rotation relies on this: it
// activates a root once every valid certificate was issued with a bundle that has that root.
func (c *Client) attachBundle(ctx context.Context, certificate *Certificate) error {
	entry, err := schema.ParseEntry(certificate.Receipt.Entry)
	if logged, isCertificate := entry.(*schema.CertificateEntry); isCertificate {
		err = c.ensureBundle(ctx, logged.Terms.BundleVersion)
	}
	if err != nil {
		return fmt.Errorf("get the roots for the certificate at index %d: %w", certificate.Receipt.Index, err)
	}
	certificate.Bundle = c.Bundle()
	root := certificate.Bundle.FindIssuer(certificate.Leaf)
	if root == nil {
		return fmt.Errorf("bundle %d lacks the root of the certificate at index %d", certificate.Bundle.Version, certificate.Receipt.Index)
	}
	certificate.Root = root.Certificate
	return nil
}

// ensureBundle makes the client hold the bundle with version, or a later one. Concurrent calls share a fetch.
func (c *Client) ensureBundle(ctx context.Context, version int64) error {
	if c.Bundle().Version == version {
		return nil
	}
	// A later version from the state file does not count, since an admin recovery may have dropped it.
	if c.hasFetchedListSince(version) {
		return nil
	}
	startedAt := time.Now()
	results := c.revocations.bundleFetches.DoChan(strconv.FormatInt(version, 10), func() (any, error) {
		fetchContext, cancel := context.WithTimeout(c.lifetime, defaultRevocationInterval)
		defer cancel()
		return c.fetchRevocationList(fetchContext, max(1, version), 0)
	})
	select {
	case result := <-results:
		if held := c.Bundle().Version; result.Err == nil && held < version {
			return fmt.Errorf("bundle has version %d, expected at least %d", held, version)
		}
		return result.Err
	case <-ctx.Done():
		return c.newWaitError(context.Cause(ctx), startedAt)
	}
}

// getMinListIndex returns the lowest index of a CRL that would not bring back an earlier bundle.
func (c *Client) getMinListIndex() int64 {
	if bundle := c.Bundle(); bundle != nil && !c.mayBeDroppedBundle(bundle) {
		return max(1, bundle.Version)
	}
	return 1
}

// mayBeDroppedBundle reports whether an applied recovery may have dropped the change that made bundle.
func (c *Client) mayBeDroppedBundle(bundle *verify.Bundle) bool {
	return bundle.Receipt != nil && c.mayBeDropped(&bundle.Receipt.Head, bundle.Version+1)
}

// SelectBundle returns the client's bundle, unless that has yet to catch up with a stored credential.
func (i *Identity) SelectBundle(credential *Credential) *verify.Bundle {
	if held := i.client.Bundle(); held != nil && i.client.supersedesBundle(held, credential) {
		return held
	}
	return cmp.Or(credential.Bundle, &verify.Bundle{Roots: []verify.Root{{Certificate: credential.Root}}})
}

// supersedesBundle reports whether held, the client's bundle, is at least as recent as that of credential.
// Versions, serial numbers and CRL numbers are all log indexes.
func (c *Client) supersedesBundle(held *verify.Bundle, credential *Credential) bool {
	own := credential.Bundle
	if own == nil {
		return held.FindIssuer(credential.Leaf) != nil || held.Version > credential.Leaf.SerialNumber.Int64()
	}
	return held.Version >= own.Version || c.hasFetchedListSince(own.Version) || c.mayBeDroppedBundle(own)
}

// hasFetchedListSince reports whether a replica has supplied the held CRL, and its index is at least minIndex.
func (c *Client) hasFetchedListSince(minIndex int64) bool {
	list, _, _ := c.revocations.getState()
	return list != nil && list.Receipt != nil && list.getIndex() >= minIndex
}
