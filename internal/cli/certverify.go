package cli

import (
	"context"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/schema"
)

// staleListTimeout bounds the wait for a CRL that no quorum confirms.
const staleListTimeout = 2 * time.Second

func newCertVerifyCommand() *cobra.Command {
	var allowExpired, skipRevocation bool
	command := newSessionCommand(&cobra.Command{
		Use:   "verify DIR",
		Short: "Check a certificate and its receipt",
		Long: "Verify checks that a trusted root signed cert.pem, that a quorum cosigned a head with its entry, that\n" +
			"bundle.pem and key.pem match, and that the certificate is neither expired nor revoked. The last\n" +
			"check needs a quorum to confirm that the CRL is the latest. A CRL omits expired\n" +
			"certificates, so for those --allow-expired verifies only the receipt.",
		Example: "  septet cert verify ./b1\n  septet cert verify ./b1 --skip-revocation",
		Args:    cobra.ExactArgs(1),
	}, loadOptionalReaderKey, func(ctx context.Context, s *session, arguments []string) error {
		credential, err := loadWithChain(ctx, s, arguments[0], credentials.Load)
		if err != nil {
			return err
		}
		leaf, now := credential.Leaf, time.Now()
		var list *client.RevocationList
		if !skipRevocation && !now.After(leaf.NotAfter) {
			list, err = s.GetRevocationList(ctx)
		}
		var keptErr error
		var caveat string
		if list != nil {
			keptErr = s.checkReceiptIsKept(ctx, credential.Receipt)
		} else if keptErr = s.checkReceiptAtAnyReplica(ctx, credential.Receipt); keptErr != nil && classifyError(keptErr) == exitUnavailable {
			keptErr, caveat = nil, "no replica has confirmed that the log still has its entry\n"
		}
		if keptErr != nil {
			return fmt.Errorf("%s: %w", arguments[0], keptErr)
		}
		if !skipRevocation && list == nil { // Any signed list can prove a revocation.
			ctx, cancel := context.WithTimeout(ctx, staleListTimeout)
			defer cancel()
			list, _ = s.GetStaleRevocationList(ctx)
		}
		// The cluster's time counts too: a slow local clock must not pass a certificate that has left the CRL.
		isExpired := now.After(leaf.NotAfter) || list != nil && list.ThisUpdate.After(leaf.NotAfter)
		// The bundle of an expired certificate may have RSA roots that have since retired, of which the cluster keeps no record.
		var bundleError string
		if bundleErr := s.checkBundleFile(ctx, arguments[0]); bundleErr != nil && !isExpired {
			return bundleErr
		} else if bundleErr != nil {
			bundleError = bundleErr.Error()
			caveat += "do not trust the bundle any longer: " + bundleError + "\n"
		}
		var verdict string
		switch root := s.Bundle().FindIssuer(leaf); {
		case list.IsRevoked(leaf):
			return fmt.Errorf("%s: the receipt holds, but the certificate is revoked by the CRL at index %d", arguments[0], list.Receipt.Index)
		case (root == nil || root.Status == schema.RootRetired) && (!allowExpired || !isExpired):
			return fmt.Errorf("%s: the receipt holds, but the certificate's root is retired: %s", arguments[0], leaf.Issuer.CommonName)
		case !allowExpired && (isExpired || now.Before(leaf.NotBefore)):
			return fmt.Errorf("%s: the receipt holds, but the certificate is valid only from %s to %s; see --allow-expired",
				arguments[0], leaf.NotBefore.Format(time.RFC3339), leaf.NotAfter.Format(time.RFC3339))
		case err != nil:
			return fmt.Errorf("%s: the receipt holds, but the certificate may be revoked; see --skip-revocation: get the latest CRL: %w", arguments[0], err)
		case skipRevocation:
			verdict = "not checked, because of --skip-revocation\nthe receipt holds"
		case isExpired:
			verdict = "unknown, since a CRL omits expired certificates\nthe receipt holds"
		default:
			verdict = fmt.Sprintf("not in the CRL at index %d\nverified", list.Receipt.Index)
		}
		result := struct {
			certificateSummary
			RevocationChecked bool   `json:"revocation_checked"`
			BundleError       string `json:"bundle_error,omitempty"`
		}{summarizeCertificate(&credential.Certificate), !skipRevocation && !isExpired, bundleError}
		return s.printResult(result, result.String()+"revocation\t"+verdict+"\n"+caveat)
	})
	command.Flags().BoolVar(&allowExpired, "allow-expired", false, "do not check the validity period, since a receipt holds forever")
	command.Flags().BoolVar(&skipRevocation, "skip-revocation", false, "do not check the CRL, and so need no quorum")
	return command
}

// checkReceiptIsKept fails if the session's head contradicts receipt. No CRL of that log can then list its certificate.
func (s *session) checkReceiptIsKept(ctx context.Context, receipt *schema.Receipt) error {
	head, chain := s.Head(), s.Chain()
	err := chain.SelectForReceipt(receipt).VerifyHead(&receipt.Head)
	// If a recovery has dropped only the receipt's head, its link already shows that the entry is kept.
	if err == nil && receipt.Head.Size <= head.Size && chain.VerifyHead(&receipt.Head) == nil {
		_, err = s.GetConsistencyProof(ctx, receipt.Head.Tree, head.Tree)
	}
	if err == nil || classifyError(err) == exitUnavailable {
		return err
	}
	return &exitError{exitFailure, fmt.Errorf("the receipt's head is not in the current log, as after an admin recovery with a loss; replace the certificate: %w", err)}
}

// checkReceiptAtAnyReplica is checkReceiptIsKept without a quorum. It waits at most staleListTimeout.
func (s *session) checkReceiptAtAnyReplica(ctx context.Context, receipt *schema.Receipt) error {
	ctx, cancel := context.WithTimeout(ctx, staleListTimeout)
	defer cancel()
	if _, err := s.GetHead(ctx); err != nil {
		return &exitError{exitUnavailable, err}
	}
	return s.checkReceiptIsKept(ctx, receipt)
}

// checkBundleFile asks a replica for a later bundle only if the held one lacks a certificate of the file.
func (s *session) checkBundleFile(ctx context.Context, directory string) error {
	if credentials.CheckBundle(directory, s.Bundle(), func(*x509.Certificate) bool { return false }) != nil {
		ctx, cancel := context.WithTimeout(ctx, staleListTimeout)
		defer cancel()
		_, _ = s.GetStaleRevocationList(ctx) // If this fails, so does the check.
	}
	return credentials.CheckBundle(directory, s.Bundle(), func(root *x509.Certificate) bool { return s.isLoggedRoot(ctx, root) })
}

// isLoggedRoot finds a root by its serial number, since a bundle keeps only the latest retired ones.
func (s *session) isLoggedRoot(ctx context.Context, root *x509.Certificate) bool {
	if !root.SerialNumber.IsInt64() || root.SerialNumber.Int64() >= s.Head().Size {
		return false
	}
	_, entry, _ := s.GetReceipt(ctx, root.SerialNumber.Int64())
	logged, isRoot := entry.(*schema.RootEntry)
	return isRoot && logged.TBSHash == sha256.Sum256(root.RawTBSCertificate)
}
