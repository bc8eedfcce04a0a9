package audit

import (
	"fmt"

	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/schema"
)

// warnAboutOldSources reports each source from which the cluster could no longer be restored, because the
// members have since erased the signing keys of its head, or the shares of its membership.
func (a *Auditor) warnAboutOldSources(logEnd *logclient.LogEnd) {
	latest := logEnd.Tree.Chain.Latest()
	for _, claim := range logEnd.Claims {
		if claim.Err == nil && claim.Chain.Epoch() > latest.Epoch {
			latest = claim.Chain.Latest()
		}
	}
	for _, claim := range logEnd.Claims {
		if claim.Err != nil || latest.ByName(claim.Source) != nil {
			continue
		}
		if earlier, err := claim.Chain.MembershipAfter(claim.Head); err == nil && !canResume(earlier, latest) {
			a.OnEvent(&Warning{claim.Source, fmt.Sprintf("its log of size %d can no longer restore the cluster, whose keys or members have changed since epoch %d; "+
				"update it with `septet log mirror`", claim.Head.Size, earlier.Epoch)})
		}
	}
}

// canResume reports whether latest has the members of earlier, and a quorum of their signing keys.
func canResume(earlier, latest *schema.Membership) bool {
	keyCount := 0
	for _, member := range earlier.Members {
		current := latest.ByID(member.ID)
		if current == nil {
			return false
		}
		if current.SigningKey == member.SigningKey {
			keyCount++
		}
	}
	return len(earlier.Members) == len(latest.Members) && keyCount >= earlier.Quorum()
}
