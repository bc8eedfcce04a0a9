package verify

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// A Bundle is a verified set of roots. It is immutable.
type Bundle struct {
	// Version increases with each change. It is 0 for the result of InitialBundle.
	Version int64
	// Roots holds the cluster's own roots, the latest retired ones included, in ascending order of IDs.
	Roots      []Root
	ExtraRoots []ExtraRoot
	// RSARoots omits the retired ones. ListCertificates includes them only with TrustsRSA, which WithRSA sets.
	RSARoots  []Root
	TrustsRSA bool
	// JWTKeys omits the retired ones. They verify no certificate.
	JWTKeys []schema.JWTKey
	// Encoded and Receipt are the arguments of VerifyBundle, or nil.
	Encoded []byte
	Receipt *schema.Receipt

	listHashes []schema.Hash
}

// A Root is a parsed schema.Root or schema.RSARoot.
type Root struct {
	*x509.Certificate
	ID     schema.RootID
	Status schema.RootStatus
	// RSAID, unless 0, takes the place of ID. Parents then has the certificates of the CAs above the root, the nearest first.
	// The last is the anchor: from state version 5 on, the root's own self-signed certificate in place of the top CA's.
	RSAID   schema.RSARootID
	Parents []*x509.Certificate
}

// An ExtraRoot is a parsed schema.ExtraRoot. Its RevocationList may be nil.
type ExtraRoot struct {
	*x509.Certificate
	Name           string
	RevocationList *x509.RevocationList
	// IsAboveRSARoot is set if whoever trusts the certificate thereby trusts one of the bundle's RSA roots.
	IsAboveRSARoot bool
}

// InitialBundle returns the bundle that is in force until the first rotation or extra root, or nil
// if the latest epoch has no Authority.
func (c *Chain) InitialBundle() *Bundle {
	if c.root == nil {
		return nil
	}
	return &Bundle{Roots: []Root{{Certificate: c.root, Status: schema.RootActive}}}
}

// VerifyBundle checks that receipt proves the entry that logs the encoded schema.Bundle. The result
// omits the extra roots that ParseExtraRoot rejects, and malformed RSA roots, since the log does not check them.
func (c *Chain) VerifyBundle(encoded []byte, receipt *schema.Receipt) (*Bundle, error) {
	entry, err := verifyEntryOfType[*schema.BundleEntry](c, receipt)
	if err != nil {
		return nil, err
	}
	if hash := schema.Hash(sha256.Sum256(encoded)); hash != entry.BundleHash {
		return nil, invalid.Errorf("bundle has hash %s, expected %s", hash, entry.BundleHash)
	}
	var decoded schema.Bundle
	err = wire.Unmarshal(encoded, &decoded)
	if err != nil {
		return nil, invalid.MarkError(err)
	}
	bundle := &Bundle{Version: decoded.Version, JWTKeys: decoded.JWTKeys, Encoded: encoded, Receipt: receipt, listHashes: entry.ListHashes}
	for _, root := range decoded.Roots {
		certificate, err := x509.ParseCertificate(root.Certificate)
		if err != nil {
			return nil, invalid.Errorf("parse root %d: %w", root.ID, err)
		}
		bundle.Roots = append(bundle.Roots, Root{Certificate: certificate, ID: root.ID, Status: root.Status})
	}
	for i := range decoded.RSARoots {
		if root, err := parseRSARoot(&decoded.RSARoots[i]); err == nil {
			bundle.RSARoots = append(bundle.RSARoots, root)
		}
	}
	for i := range decoded.ExtraRoots {
		if root, err := ParseExtraRoot(&decoded.ExtraRoots[i]); err == nil {
			root.IsAboveRSARoot = slices.ContainsFunc(bundle.RSARoots, func(rsaRoot Root) bool { return rsaRoot.IsBelow(root.Certificate) })
			bundle.ExtraRoots = append(bundle.ExtraRoots, root)
		}
	}
	return bundle, nil
}

// ParseExtraRoot checks that the certificate of root is that of a CA, which has signed the CRL if there is one.
func ParseExtraRoot(root *schema.ExtraRoot) (parsed ExtraRoot, err error) {
	parsed.Name = root.Name
	parsed.Certificate, err = x509.ParseCertificate(root.Certificate)
	switch {
	case err != nil:
		return parsed, invalid.Errorf("parse certificate: %w", err)
	case !parsed.IsCA:
		return parsed, invalid.Errorf("certificate of %q is not that of a CA", parsed.Subject)
	case len(root.RevocationList) == 0:
		return parsed, nil
	}
	parsed.RevocationList, err = parseRevocationList(root.RevocationList)
	if err != nil {
		return parsed, err
	}
	err = parsed.RevocationList.CheckSignatureFrom(parsed.Certificate)
	if err != nil {
		return parsed, invalid.Errorf("CRL is not signed by %q: %w", parsed.Subject, err)
	}
	return parsed, nil
}

// ListTrustedRoots returns the cluster's own roots that are not retired.
func (b *Bundle) ListTrustedRoots() []Root {
	return slices.DeleteFunc(slices.Clone(b.Roots), func(root Root) bool { return root.Status == schema.RootRetired })
}

// ListTrustedExtraRoots omits the CAs above an RSA root, unless TrustsRSA is set.
func (b *Bundle) ListTrustedExtraRoots() []ExtraRoot {
	return slices.DeleteFunc(slices.Clone(b.ExtraRoots), func(root ExtraRoot) bool { return root.IsAboveRSARoot && !b.TrustsRSA })
}

// ListCertificates returns what a workload trusts: the trusted roots and extra roots, and with TrustsRSA the anchors of the RSA roots.
func (b *Bundle) ListCertificates() (certificates []*x509.Certificate) {
	for _, root := range b.ListTrustedRoots() {
		certificates = append(certificates, root.Certificate)
	}
	for _, root := range b.ListTrustedExtraRoots() {
		certificates = append(certificates, root.Certificate)
	}
	for _, root := range b.RSARoots {
		if b.TrustsRSA && !slices.ContainsFunc(certificates, root.GetAnchor().Equal) {
			certificates = append(certificates, root.GetAnchor())
		}
	}
	return certificates
}

// FindIssuer returns the own root that leaf names as its issuer, or nil. It checks no signature.
func (b *Bundle) FindIssuer(leaf *x509.Certificate) *Root {
	index := slices.IndexFunc(b.Roots, func(root Root) bool { return bytes.Equal(root.RawSubject, leaf.RawIssuer) })
	if index < 0 {
		return b.findRSAIssuer(leaf)
	}
	return &b.Roots[index]
}

// IsRetired reports whether the bundle lists the root with id as retired, or lacks it and has a later one:
// a full bundle drops its oldest retired root.
func (b *Bundle) IsRetired(id schema.RootID) bool {
	index := slices.IndexFunc(b.Roots, func(root Root) bool { return root.ID >= id })
	return index >= 0 && (b.Roots[index].ID > id || b.Roots[index].Status == schema.RootRetired)
}

// VerifyRevocationLists checks that ders holds the CRL of each trusted root that the bundle's receipt proves.
func (b *Bundle) VerifyRevocationLists(ders [][]byte) ([]*x509.RevocationList, error) {
	return b.verifyRevocationLists(ders, parseRevocationList)
}

// VerifyRevocationListHeaders is VerifyRevocationLists, but leaves the entries encoded in Raw.
func (b *Bundle) VerifyRevocationListHeaders(ders [][]byte) ([]*x509.RevocationList, error) {
	return b.verifyRevocationLists(ders, parseRevocationListHeader)
}

func (b *Bundle) verifyRevocationLists(ders [][]byte, parse func([]byte) (*x509.RevocationList, error)) (lists []*x509.RevocationList, err error) {
	roots := b.ListTrustedRoots()
	if len(ders) != len(roots) || len(ders) != len(b.listHashes) {
		return nil, invalid.Errorf("%d revocation lists are given for %d roots and %d logged lists", len(ders), len(roots), len(b.listHashes))
	}
	for i, der := range ders {
		list, err := parse(der)
		if err == nil {
			err = checkSignedContent(b.listHashes[i], roots[i].Certificate, list.RawTBSRevocationList, list.Signature)
		}
		if err != nil {
			return nil, fmt.Errorf("revocation list of root %d: %w", roots[i].ID, err)
		}
		lists = append(lists, list)
	}
	return lists, nil
}
