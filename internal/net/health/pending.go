package health

import (
	"slices"

	"github.com/lomafreight/septet/schema"
)

// NonMemberImpairments are those that a healthy replica has until its membership activates.
const NonMemberImpairments = Unconfirmed | CannotVote | CannotAttest | LacksCertificate

// AssessPending sets a.Pending. A member that current has too keeps its assessment, and assessAdded supplies the others.
func (a *Assessment) AssessPending(current, pending *schema.Membership, assessAdded func(schema.Member) Impairments) {
	a.Pending = &Assessment{Quorum: pending.Quorum()}
	for _, member := range pending.Members {
		index := slices.IndexFunc(a.Members, func(other Member) bool { return other.Name == member.Name })
		if index >= 0 && current.ByID(member.ID) != nil {
			a.Pending.Members = append(a.Pending.Members, a.Members[index])
		} else {
			a.Pending.Members = append(a.Pending.Members, Member{Name: member.Name, Impairments: assessAdded(member)})
		}
	}
}

// IsLimitedByPending reports whether the pending membership has a lower margin than the current one.
func (a Assessment) IsLimitedByPending() bool { return a.Margin() < a.CountHealthy()-a.Quorum }
