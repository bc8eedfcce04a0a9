package revocation

import (
	"crypto/x509"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/lomafreight/septet/internal/base/crl"
	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A List is a CRL with the proof that it is in the log. It is that of the oldest trusted root,
// and lists the revoked certificates of every root. Its entries stay encoded, unless it is a result of DecodeEntries.
type List struct {
	*x509.RevocationList
	// Receipt is nil only in a list that was given to Tracker.Restore.
	Receipt *schema.Receipt
	// Bundle has the roots that were logged with the list.
	Bundle *verify.Bundle

	otherLists []*x509.RevocationList
	// rsaLists may lack a root, or have an earlier CRL of it. It is never modified.
	rsaLists map[schema.RSARootID]*x509.RevocationList
	// cache is nil in a List that another package has built.
	cache *listCache
}

// A listCache holds what is derived from a List.
type listCache struct {
	index crl.Index
	// decoded is nil until DecodeEntries.
	decoded atomic.Pointer[List]
}

// newList takes the CRL of each trusted root of bundle.
func newList(lists []*x509.RevocationList, receipt *schema.Receipt, bundle *verify.Bundle) *List {
	l := &List{RevocationList: lists[0], Receipt: receipt, Bundle: bundle, otherLists: lists[1:]}
	l.cache = l.getCache()
	return l
}

func (l *List) getCache() *listCache {
	if l.cache != nil {
		return l.cache
	}
	parts, _ := crl.Split(l.Raw) // It has been parsed.
	return &listCache{index: crl.NewIndex(parts.Entries)}
}

// DecodeEntries returns l with the RevokedCertificateEntries of each CRL, which take about 500 bytes each. Each call with
// one l has the same result. L may be nil.
func DecodeEntries(l *List) *List {
	if l == nil {
		return nil
	}
	cache := l.getCache()
	if cache.decoded.Load() == nil {
		lists := l.listOwn()
		for position, list := range lists {
			if decoded, err := x509.ParseRevocationList(list.Raw); err == nil { // A list that a root has signed has no invalid entry.
				lists[position] = decoded
			}
		}
		cache.decoded.CompareAndSwap(nil, newList(lists, l.Receipt, l.Bundle))
	}
	return cache.decoded.Load()
}

// ListOwnEncodings returns the DER CRL of each trusted root of l.
func ListOwnEncodings(l *List) (ders [][]byte) {
	for _, list := range l.listOwn() {
		ders = append(ders, list.Raw)
	}
	return ders
}

func (l *List) listOwn() []*x509.RevocationList {
	return append([]*x509.RevocationList{l.RevocationList}, l.otherLists...)
}

// IsRevoked reports whether the list names certificate. A nil list names none.
func (l *List) IsRevoked(certificate *x509.Certificate) bool {
	return l.IsSerialRevoked(certificate.SerialNumber.Int64())
}

// IsSerialRevoked is IsRevoked for a serial number, which is the certificate's log index.
func (l *List) IsSerialRevoked(serial int64) bool {
	return l != nil && l.getCache().index.Contains(serial)
}

// ListAll returns the CRL of every root of the list's bundle that has one: the extra roots included, and the RSA roots if it trusts them.
func (l *List) ListAll() []*x509.RevocationList {
	lists := l.listOwn()
	for _, root := range l.Bundle.ListTrustedExtraRoots() {
		if root.RevocationList != nil {
			lists = append(lists, root.RevocationList)
		}
	}
	for _, root := range l.Bundle.RSARoots {
		if list := l.rsaLists[root.RSAID]; list != nil && l.Bundle.TrustsRSA {
			lists = append(lists, list)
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
	rsaLists := map[schema.RSARootID]*x509.RevocationList{}
	for _, root := range bundle.RSARoots {
		if index := slices.IndexFunc(lists, func(list *x509.RevocationList) bool { return list.CheckSignatureFrom(root.Certificate) == nil }); index >= 0 {
			rsaLists[root.RSAID] = lists[index]
		}
	}
	return newList(signed, nil, bundle).withRSALists(rsaLists), nil
}

// verifyPublication verifies a reply to GetRevocationList whose first CRL is der.
func verifyPublication(chain *verify.Chain, der []byte, reply *protocol.Committed, heldBundle []byte) (*List, error) {
	receipt := reply.Receipt
	entry, _ := schema.ParseEntry(receipt.Entry) // either verification reports an error
	if _, hasBundle := entry.(*schema.BundleEntry); !hasBundle {
		parsed, err := chain.VerifyRevocationListHeader(der, &receipt)
		if err == nil && parsed.Number.Int64() != receipt.Index {
			err = invalid.Errorf("reply omits the bundle at index %d", parsed.Number)
		}
		if err != nil {
			return nil, err
		}
		return newList([]*x509.RevocationList{parsed}, &receipt, chain.InitialBundle()), nil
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
		second, _ := crl.ApplyPatch(der, []byte(reply.Publication.SecondList)) // An error leaves nil, which fails the verification.
		ders = append(ders, second)
	}
	lists, err := bundle.VerifyRevocationListHeaders(ders)
	if err != nil {
		return nil, err
	}
	return newList(lists, &receipt, bundle), nil
}
