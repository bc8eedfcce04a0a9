package cli

import (
	"context"
	"crypto/x509"
	"path/filepath"
	"slices"

	"github.com/lomafreight/septet/internal/cli/dealer"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// Whoever trusts a CA above an RSA root trusts that root, also after its retirement. So workloads get the root's self-signed
// certificate as their anchor, and no CA is both an extra root and above an RSA root. See journal/bugs/roots/grants-company-crl-extends-rsa-trust.md.

// confineCertification refuses a chain below an extra root, and otherwise gives operation the anchor in directory.
func (s *session) confineCertification(ctx context.Context, output *dealer.Output, directory string, operation *schema.CertifyRSARoot) error {
	if len(operation.Chain) == 1 {
		return nil
	}
	current, err := s.readLatestPublication(ctx)
	if err != nil {
		return err
	}
	chain, err := x509.ParseCertificates(slices.Concat(operation.Chain...))
	if err != nil {
		return err
	}
	certified := verify.Root{Certificate: chain[0], Parents: chain[1:]}
	for _, extra := range current.Bundle.ExtraRoots {
		if !extra.IsAboveRSARoot && certified.IsBelow(extra.Certificate) {
			return invalidInputf("the chain is below the extra root %s, so every workload would trust the RSA root: certify it without --chain, or first run `septet root remove %[1]s`", extra.Name)
		}
	}
	head, err := s.GetHead(ctx)
	if err != nil || !state.GetRules(head.Seal.StateVersion).AnchorsRSARoots { // The agents of state version 4 need the top CA in their bundles.
		return err
	}
	anchors, err := config.LoadCertificates(filepath.Join(directory, selfSignedFile))
	if err != nil {
		return invalidInput(err)
	}
	return invalidInput(output.AnchorCertification(operation, anchors[0]))
}

// checkNotAboveRSARoot refuses a new extra root above an RSA root, unless workloads need its CRL because it is in a chain to their anchor.
func checkNotAboveRSARoot(added *schema.ExtraRoot, bundle *verify.Bundle) error {
	extra, err := verify.ParseExtraRoot(added)
	if err != nil {
		return invalidInput(err)
	}
	below := slices.DeleteFunc(slices.Clone(bundle.RSARoots), func(root verify.Root) bool { return !root.IsBelow(extra.Certificate) })
	isNeeded := slices.ContainsFunc(below, func(root verify.Root) bool {
		return slices.ContainsFunc(root.Parents, extra.Equal) && !hasOwnAnchor(&root)
	})
	if len(below) == 0 || isNeeded {
		return nil
	}
	return invalidInputf("%q is above RSA root %d, which every workload would then trust: workloads with trust_rsa need neither that CA nor its CRL", extra.Subject, below[0].RSAID)
}

func hasOwnAnchor(root *verify.Root) bool {
	return slices.Equal(root.GetAnchor().RawSubjectPublicKeyInfo, root.RawSubjectPublicKeyInfo)
}
