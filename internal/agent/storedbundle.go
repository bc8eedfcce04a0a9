package agent

import (
	"bytes"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/verify"
)

const (
	bundleMACFile      = credentials.BundleMACFile
	maxBundleMACLength = 256
	// unknownBundleVersion differs from the version of every bundle in the log, so that the first list from a
	// replica always replaces the files.
	unknownBundleVersion = -1
	// invalidBundleVersion stands for a bundleMACFile that is not that of the roots beside it.
	invalidBundleVersion = -2
)

// storedBundles replace the client's bundle until a replica supplies a CRL. A nil one replaces nothing.
type storedBundles struct {
	// verified is for the Workload API. files differs from it only if the directory's roots have no MAC.
	verified, files *verify.Bundle
}

// buildStoredBundles takes the arguments of buildStoredBundle. Files that the previous release has written have no MAC, so
// their further roots may be right or wrong. They stay in those files, and get no MAC and no other consumer.
func buildStoredBundles(held *verify.Bundle, version int64, roots []*x509.Certificate, lists []*x509.RevocationList) storedBundles {
	verified := buildStoredBundle(held, max(version, unknownBundleVersion), roots, lists)
	if version != unknownBundleVersion || isLaterThanLists(held, lists) {
		return storedBundles{verified, verified}
	}
	return storedBundles{verified, mergeStoredRoots(held, version, roots, lists, true)}
}

// isLaterThanLists relies on a CRL's number being its index. The version of its bundle is at most that.
func isLaterThanLists(held *verify.Bundle, lists []*x509.RevocationList) bool {
	return len(lists) > 0 && lists[0].Number != nil && held.Version >= lists[0].Number.Int64()
}

// formatBundleMAC returns the content of bundleMACFile. Its digest tells another host key from altered roots.
func formatBundleMAC(hostKey []byte, version int64, roots []*x509.Certificate) []byte {
	mac := hmac.New(sha256.New, hostKey)
	fmt.Fprintf(mac, "septet agent bundle\x00%d\x00%s", version, credentials.EncodeCertificate(roots...))
	return fmt.Appendf(nil, "%d %x %s\n", version, mac.Sum(nil), formatRootsDigest(roots))
}

func formatRootsDigest(roots []*x509.Certificate) string {
	return fmt.Sprintf("%x", sha256.Sum256(credentials.EncodeCertificate(roots...)))
}

// readBundleVersion returns the version in the bundleMACFile in directory, or unknownBundleVersion
// without that file, or if another host key has made it for roots.
func readBundleVersion(directory *os.Root, hostKey []byte, roots []*x509.Certificate) (version int64) {
	file, err := credentials.OpenRegularFile(directory, bundleMACFile)
	if err != nil {
		return unknownBundleVersion
	}
	defer file.Close()
	content, _ := io.ReadAll(io.LimitReader(file, maxBundleMACLength))
	var mac, digest string
	switch _, err := fmt.Sscan(string(content), &version, &mac, &digest); {
	case err != nil || digest != formatRootsDigest(roots):
		return invalidBundleVersion
	case !hmac.Equal(content, formatBundleMAC(hostKey, version, roots)):
		return unknownBundleVersion
	default:
		return version
	}
}

// buildStoredBundle returns the bundle with the roots and the CRLs in an instance's files, or nil if
// held, which is from the state file, is the same or provably later. The state file is older than the
// files after a failed save or a restore from a backup, and would then bring back a removed root.
// Files of unknownBundleVersion may have been altered, and can only remove roots from held.
func buildStoredBundle(held *verify.Bundle, version int64, roots []*x509.Certificate, lists []*x509.RevocationList) *verify.Bundle {
	isAuthentic := version != unknownBundleVersion
	if isAuthentic && held.Version >= version || isLaterThanLists(held, lists) {
		return nil
	}
	return mergeStoredRoots(held, version, roots, lists, isAuthentic)
}

// mergeStoredRoots returns the bundle of roots, or nil if it has no version and equals held.
func mergeStoredRoots(held *verify.Bundle, version int64, roots []*x509.Certificate, lists []*x509.RevocationList, keepsUnknownRoots bool) *verify.Bundle {
	stored := &verify.Bundle{Version: version}
	for _, certificate := range roots {
		index := slices.IndexFunc(held.ListTrustedRoots(), func(root verify.Root) bool { return root.Equal(certificate) })
		if index >= 0 {
			stored.Roots = append(stored.Roots, held.ListTrustedRoots()[index])
			continue
		}
		isCertificate := func(root verify.ExtraRoot) bool { return root.Equal(certificate) }
		rsaRoots := slices.DeleteFunc(slices.Clone(held.RSARoots), func(root verify.Root) bool { return !root.GetAnchor().Equal(certificate) })
		if stored.RSARoots = append(stored.RSARoots, rsaRoots...); len(rsaRoots) > 0 && !slices.ContainsFunc(held.ExtraRoots, isCertificate) {
			continue
		}
		root := verify.ExtraRoot{Certificate: certificate}
		if index = slices.IndexFunc(held.ExtraRoots, isCertificate); index >= 0 {
			root = held.ExtraRoots[index]
		} else if !keepsUnknownRoots {
			continue
		}
		index = slices.IndexFunc(lists, func(list *x509.RevocationList) bool {
			return bytes.Equal(list.RawIssuer, certificate.RawSubject) && certificate.CheckSignature(list.SignatureAlgorithm, list.RawTBSRevocationList, list.Signature) == nil
		})
		if index >= 0 && (root.RevocationList == nil || !lists[index].ThisUpdate.Before(root.RevocationList.ThisUpdate)) {
			root.RevocationList = lists[index]
		}
		stored.ExtraRoots = append(stored.ExtraRoots, root)
	}
	if version == unknownBundleVersion && len(stored.Roots) == len(held.ListTrustedRoots()) && slices.EqualFunc(stored.ExtraRoots, held.ExtraRoots, isSameExtraRoot) {
		return nil
	}
	return stored
}

func isSameExtraRoot(a, b verify.ExtraRoot) bool {
	return a.Equal(b.Certificate) && (a.RevocationList == b.RevocationList ||
		a.RevocationList != nil && b.RevocationList != nil && bytes.Equal(a.RevocationList.Raw, b.RevocationList.Raw))
}
