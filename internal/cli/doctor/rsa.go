package doctor

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/schema"
)

// rsaRenewalPeriod leaves time for a dealing, a CA's signature and the update of trust stores.
const rsaRenewalPeriod = 60 * 24 * time.Hour

func (r *Report) checkRSARoots(s *Observation) {
	const remedy = "Start the missing members. After a replacement, deal again: see rsa.md."
	roots, _ := AssessRSARoots(s.Members)
	lifetime, _ := FindMajority(s.Members, func(status *client.Status) time.Duration { return status.Parameters.CertificateLifetime })
	for i := range roots {
		root := &roots[i]
		description, finish := DescribeRSARoot(root), r.beginCheck("RSA root")
		switch {
		case root.Status != schema.RootActive:
		case root.Margin < 0:
			r.fail(description, remedy)
		case root.Margin < len(s.Members)-s.Membership.Quorum():
			r.warn(description, remedy)
		}
		if root.Status == schema.RootActive && root.JWTIssuerURL == "" {
			r.checkRSAExpiry(root, lifetime)
		}
		finish("%s", description)
	}
}

// checkRSAExpiry ignores a successor of the active root, since that may never activate.
func (r *Report) checkRSAExpiry(root *schema.RSARootReport, certificateLifetime time.Duration) {
	const remedy = "Deal again, or certify and activate the successor that `septet rsa list` shows: see rsa.md."
	expiry := root.NotAfter.Time().UTC().Format(time.RFC3339)
	switch remaining := time.Until(root.NotAfter.Time()); {
	case remaining < certificateLifetime:
		r.fail(fmt.Sprintf("RSA root %d is valid only until %s, so it issues no certificate with the lifetime %v", root.ID, expiry, certificateLifetime), remedy)
	case remaining < rsaRenewalPeriod:
		r.warn(fmt.Sprintf("RSA root %d expires soon, at %s", root.ID, expiry), remedy)
	}
}

func hasRSAShare(status *client.Status, id schema.RSARootID) bool {
	return status != nil && slices.ContainsFunc(status.RSARoots, func(own schema.RSARootReport) bool { return own.ID == id && own.HasShare })
}

// AssessRSARoots returns the roots that a majority reports, each with the margin of the holders that answer and have their shares.
func AssessRSARoots(members []client.MemberStatus) (roots []schema.RSARootReport, isAgreed bool) {
	roots, isAgreed = FindMajority(members, func(status *client.Status) []schema.RSARootReport {
		reported := append([]schema.RSARootReport{}, status.RSARoots...)
		for i := range reported {
			reported[i].HasShare, reported[i].Margin = false, -reported[i].Threshold
		}
		return reported
	})
	for i := range roots {
		for _, member := range members {
			if hasRSAShare(member.Status, roots[i].ID) {
				roots[i].Margin++
			}
		}
	}
	return roots, isAgreed
}

// DescribeRSARoot returns one line about the status and the margin of root.
func DescribeRSARoot(root *schema.RSARootReport) string {
	text := fmt.Sprintf("RSA root %d (%d bits) ", root.ID, root.BitCount)
	switch {
	case root.Status == 0:
		text += "waits for `septet rsa certify` or `septet rsa enable-jwt`"
	case root.JWTIssuerURL != "":
		text = fmt.Sprintf("JWT key %d (%d bits) of %s is %s", root.ID, root.BitCount, root.JWTIssuerURL, root.Status)
	default:
		text += fmt.Sprintf("is %s, and valid until %s", root.Status, root.NotAfter.Time().UTC().Format(time.DateOnly))
	}
	if text += fmt.Sprintf(": %d members have a share and %d must sign", root.Threshold+root.Margin, root.Threshold); root.Margin >= 0 {
		text += fmt.Sprintf(", so %d more may fail", root.Margin)
	}
	if len(root.AwaitedHolders) > 0 {
		text += "; not acknowledged by " + strings.Join(root.AwaitedHolders, ", ")
	}
	return text
}
