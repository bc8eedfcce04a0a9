package agent

import (
	"bytes"
	"crypto/x509"
	"slices"

	"github.com/lomafreight/septet/verify"
)

// storedBundleVersion differs from the version of every bundle in the log, so that the first list from a
// replica always replaces the files.
const storedBundleVersion = -1

// buildStoredBundle returns the bundle with the roots and the CRLs in an instance's files, or nil if
// held, which is from the state file, is the same or provably later. The state file is older than the
// files after a failed save or a restore from a backup, and would then bring back a removed root.
func buildStoredBundle(held *verify.Bundle, roots []*x509.Certificate, lists []*x509.RevocationList) *verify.Bundle {
	// A CRL's number is its index, and the version of its bundle is at most that.
	if len(lists) > 0 && lists[0].Number != nil && held.Version >= lists[0].Number.Int64() {
		return nil
	}
	stored := &verify.Bundle{Version: storedBundleVersion}
	for _, certificate := range roots {
		index := slices.IndexFunc(held.ListTrustedRoots(), func(root verify.Root) bool { return root.Equal(certificate) })
		if index >= 0 {
			stored.Roots = append(stored.Roots, held.ListTrustedRoots()[index])
			continue
		}
		root := verify.ExtraRoot{Certificate: certificate}
		index = slices.IndexFunc(lists, func(list *x509.RevocationList) bool {
			return bytes.Equal(list.RawIssuer, certificate.RawSubject) && certificate.CheckSignature(list.SignatureAlgorithm, list.RawTBSRevocationList, list.Signature) == nil
		})
		if index >= 0 {
			root.RevocationList = lists[index]
		}
		stored.ExtraRoots = append(stored.ExtraRoots, root)
	}
	if len(stored.Roots) == len(held.ListTrustedRoots()) && slices.EqualFunc(stored.ExtraRoots, held.ExtraRoots, isSameExtraRoot) {
		return nil
	}
	return stored
}

func isSameExtraRoot(a, b verify.ExtraRoot) bool {
	return a.Equal(b.Certificate) && (a.RevocationList == b.RevocationList ||
		a.RevocationList != nil && b.RevocationList != nil && bytes.Equal(a.RevocationList.Raw, b.RevocationList.Raw))
}
