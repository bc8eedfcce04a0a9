package audit

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// A restoreLimit locates the last retirement of a root, or activation of a sharing that the members cannot restore into an earlier log.
// An activation that the Auditor has not replayed counts as one, and size is then only an upper bound.
type restoreLimit struct {
	size int64
	age  time.Duration
}

func newRestoreLimit(view *state.View) restoreLimit {
	if view.SharesRetiredKey() {
		return restoreLimit{view.LogSize(), view.Seal().Age}
	}
	return restoreLimit{view.LogSize(), view.SharingAge()}
}

func codeRestoreLimit(c *wire.Codec, l *restoreLimit) {
	wire.Int64(c, &l.size)
	schema.WireDuration(c, &l.age)
}

// warnAboutOldSources reports each source from which the cluster could no longer be restored, because the
// members have since erased signing keys or shares that a recovery cannot replace, and each that predates a recovery.
func (a *Auditor) warnAboutOldSources(ctx context.Context, logEnd *logclient.LogEnd) {
	latest := logEnd.Tree.Chain.Latest()
	for _, claim := range logEnd.Claims {
		if claim.Err == nil && claim.Chain.Epoch() > latest.Epoch {
			latest = claim.Chain.Latest()
		}
	}
	withoutRecord := a.Client.ListSourcesWithoutLatestRecovery(ctx, logEnd)
	for _, claim := range logEnd.Claims {
		if claim.Err != nil || latest.ByName(claim.Source) != nil {
			continue
		}
		problem := a.describeRestoreProblem(claim, latest)
		if problem == "" && claim.Head.Seal.Epoch < latest.Epoch && slices.Contains(withoutRecord, claim.Source) {
			problem = "lacks the record of the latest admin recovery, which hosts and auditors may need after a restore"
		}
		if problem != "" {
			a.OnEvent(&Warning{claim.Source, fmt.Sprintf("its log of size %d %s; update it with `septet log mirror`", claim.Head.Size, problem)})
		}
	}
}

// describeRestoreProblem returns "" if the log of claim can restore the cluster.
func (a *Auditor) describeRestoreProblem(claim logclient.Claim, latest *schema.Membership) string {
	head := claim.Head
	if earlier, err := claim.Chain.MembershipAfter(head); err == nil && !canResume(earlier, latest) && !state.CanSkipEpochs(&head.Seal, earlier, latest) {
		return fmt.Sprintf("can no longer restore the cluster, whose keys or members have changed since epoch %d", earlier.Epoch)
	}
	precedesLimit := head.Size < a.restoreLimit.size && head.Seal.Age <= a.restoreLimit.age
	switch {
	case precedesLimit && a.restoreLimit.size == a.firstIndex:
		return "may no longer restore the cluster, since a later resharing was pruned before this auditor read it"
	case precedesLimit && a.view != nil && a.view.SharesRetiredKey() && head.Seal.Age > a.view.SharingAge():
		return "precedes the retirement of a root, and cannot restore the cluster once the pending key ceremony ends"
	case precedesLimit, a.view != nil && !state.CanRestoreSharing(&head.Seal) && head.Seal.Age < a.view.SharingAge():
		return "can no longer restore the cluster, since a later resharing has erased its key shares"
	case len(a.adminTerms) > 0 && a.adminTerms[len(a.adminTerms)-1].startSize > max(head.Size, a.firstIndex):
		return "may need the keys of former admins to restore the cluster"
	default:
		return ""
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
