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
	for i := range roots {
		root := &roots[i]
		description, finish := DescribeRSARoot(root), r.beginCheck("RSA root")
		switch {
		case root.Status != schema.RootActive:
		case root.Margin < 0:
			r.fail(description, remedy)
		case root.Margin < len(s.Members)-s.Membership.Quorum():
			r.warn(description, remedy)
		case root.JWTIssuerURL == "" && time.Until(root.NotAfter.Time()) < rsaRenewalPeriod &&
			!slices.ContainsFunc(roots[i+1:], func(later schema.RSARootReport) bool { return later.JWTIssuerURL == "" }):
			r.warn(description, "It expires soon, so deal again: see rsa.md.")
		}
		finish("%s", description)
	}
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
			if member.Status != nil && slices.ContainsFunc(member.Status.RSARoots, func(own schema.RSARootReport) bool { return own.ID == roots[i].ID && own.HasShare }) {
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
