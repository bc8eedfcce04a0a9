package revocation

import (
	"cmp"
	"crypto/x509"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A List is a CRL with the proof that it is in the log. It is that of the oldest trusted root,
// and lists the revoked certificates of every root.
type List struct {
	*x509.RevocationList
	// Receipt is nil only in a list that was given to Tracker.Restore.
	Receipt *schema.Receipt
	// Bundle has the roots that were logged with the list.
	Bundle *verify.Bundle

	otherLists []*x509.RevocationList
}

// IsRevoked reports whether the list names certificate. A nil list names none.
func (l *List) IsRevoked(certificate *x509.Certificate) bool {
	return l.IsSerialRevoked(certificate.SerialNumber.Int64())
}

// IsSerialRevoked is IsRevoked for a serial number, which is the certificate's log index.
func (l *List) IsSerialRevoked(serial int64) (isRevoked bool) {
	if l != nil { // Every CRL of the cluster is in ascending order.
		_, isRevoked = slices.BinarySearchFunc(l.RevokedCertificateEntries, serial, func(entry x509.RevocationListEntry, serial int64) int {
			return cmp.Compare(entry.SerialNumber.Int64(), serial)
		})
	}
	return isRevoked
}

// ListAll returns the CRL of every root of the list's bundle that has one, the extra roots included.
func (l *List) ListAll() []*x509.RevocationList {
	lists := append([]*x509.RevocationList{l.RevocationList}, l.otherLists...)
	for _, root := range l.Bundle.ExtraRoots {
		if root.RevocationList != nil {
			lists = append(lists, root.RevocationList)
		}
	}
	return lists
}

// getIndex returns the list's log index, or 0 for a nil list.
func (l *List) getIndex() int64 {
	if l == nil {
		return 0
	}
	return l.Number.Int64()
}

func (l *List) isLostIn(loss trust.Loss) bool {
	if l.Receipt == nil {
		return loss.ContainsRestoredList(l.RevocationList)
	}
	return loss.ContainsPosition(trust.GetReceiptPosition(l.Receipt))
}

// IsIssuerRetired reports whether the bundle of l, which may be nil, has retired the root of leaf.
func IsIssuerRetired(l *List, leaf *x509.Certificate) bool {
	if l == nil {
		return false
	}
	if root := l.Bundle.FindIssuer(leaf); root != nil {
		return root.Status == schema.RootRetired
	}
	// A full bundle drops its oldest retired root. One that precedes leaf may not have its root yet.
	return l.Bundle.Version > leaf.SerialNumber.Int64() && l.Bundle.IsRetired(0)
}

// VerifyStored returns the List of the CRLs from an earlier run that a trusted root of bundle has signed.
func VerifyStored(bundle *verify.Bundle, lists []*x509.RevocationList) (*List, error) {
	if bundle == nil {
		return nil, fmt.Errorf("%w: the client has no root certificate", verify.ErrUnknownEpoch)
	}
	var signed []*x509.RevocationList
	for _, root := range bundle.ListTrustedRoots() {
		index := slices.IndexFunc(lists, func(list *x509.RevocationList) bool { return list.CheckSignatureFrom(root.Certificate) == nil })
		if index >= 0 {
			signed = append(signed, lists[index])
		}
	}
	if signed == nil {
		return nil, invalid.Errorf("no trusted root has signed the revocation list")
	}
	return &List{RevocationList: signed[0], Bundle: bundle, otherLists: signed[1:]}, nil
}

// verifyPublication verifies a reply to GetRevocationList whose first CRL is der.
func verifyPublication(chain *verify.Chain, der []byte, reply *protocol.Committed, heldBundle []byte) (*List, error) {
	receipt := reply.Receipt
	entry, _ := schema.ParseEntry(receipt.Entry) // either verification reports an error
	if _, hasBundle := entry.(*schema.BundleEntry); !hasBundle {
		parsed, err := chain.VerifyRevocationList(der, &receipt)
		if err == nil && parsed.Number.Int64() != receipt.Index {
			err = invalid.Errorf("reply omits the bundle at index %d", parsed.Number)
		}
		return &List{RevocationList: parsed, Receipt: &receipt, Bundle: chain.InitialBundle()}, err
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
	return &List{RevocationList: lists[0], Receipt: &receipt, Bundle: bundle, otherLists: lists[1:]}, nil
}
