package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// A dropped branch may have raised the certificate lifetime, which only the members' key directories then show.
// Its serial numbers stay revoked for the longest lifetime that more than f members report.

type lifetimeVote struct {
	Member   schema.MemberID
	Lifetime time.Duration
}

func (v *lifetimeVote) Wire(c *wire.Codec) {
	v.Member.Wire(c)
	schema.WireDuration(c, &v.Lifetime)
}

// AcceptsLostLifetime reports whether member id has yet to report lifetime, which it has seen in force from logSize on.
func (v *View) AcceptsLostLifetime(id schema.MemberID, lifetime time.Duration, logSize int64) bool {
	recorded := &v.cluster.Loss
	return max(logSize, 1) <= recorded.LostSize && recorded.checkLifetimeVote(lifetimeVote{id, lifetime}, v.seal.Time) == nil
}

func (l *loss) checkLifetimeVote(vote lifetimeVote, now schema.Timestamp) *schema.Refusal {
	switch {
	case l.LostSize == 0 || l.IsOpen:
		return schema.Refuse(schema.Conflict, "no loss has been recorded")
	case vote.Lifetime > schema.MaxCertificateLifetime:
		return schema.Refuse(schema.Conflict, "lost lifetime is %v, expected at most %v", vote.Lifetime, schema.MaxCertificateLifetime)
	case vote.Lifetime <= l.Lifetime:
		return schema.Refuse(schema.Superseded, "the lost serial numbers are already revoked for %v", l.Lifetime)
	case l.Time+toMilliseconds(2*vote.Lifetime) < now: // the second lifetime covers any clock skew
		return schema.Refuse(schema.Superseded, "the lost certificates with lifetime %v have expired", vote.Lifetime)
	case slices.ContainsFunc(l.LifetimeVotes, func(other lifetimeVote) bool { return other.Member == vote.Member }):
		return schema.Refuse(schema.Superseded, "member %d has already reported a lost lifetime", vote.Member)
	default:
		return nil
	}
}

func (t *transaction) planReportLostLifetime(request *VerifiedRequest, o *schema.ReportLostLifetime) (effect, *schema.Refusal) {
	position, refusal := t.findAuthorMember(request)
	if refusal = cmp.Or(refusal, checkNoApprovals(request)); refusal != nil {
		return nil, refusal
	}
	vote := lifetimeVote{t.cluster.Membership.Members[position].ID, o.Lifetime}
	return func() {
		cluster := t.editCluster()
		votes := slices.DeleteFunc(append(cluster.Loss.LifetimeVotes, vote), func(v lifetimeVote) bool { return cluster.findMember(v.Member) < 0 })
		slices.SortStableFunc(votes, func(a, b lifetimeVote) int { return cmp.Compare(b.Lifetime, a.Lifetime) })
		cluster.Loss.LifetimeVotes = votes
		if maxFaulty := cluster.Membership.MaxFaulty(); len(votes) > maxFaulty && votes[maxFaulty].Lifetime > cluster.Loss.Lifetime {
			cluster.Loss.Lifetime = votes[maxFaulty].Lifetime
			t.revokeLostSerials()
			t.revocationsChanged = true
		}
	}, t.cluster.Loss.checkLifetimeVote(vote, t.seal.Time)
}
