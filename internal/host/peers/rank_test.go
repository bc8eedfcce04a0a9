package peers

import (
	"slices"
	"testing"

	"github.com/lomafreight/septet/schema"
)

func TestEachSitePrefersAnotherRemoteReplica(t *testing.T) {
	var membership schema.Membership
	for index, site := range "aaabbcc" {
		membership.Members = append(membership.Members, schema.Member{ID: schema.MemberID(index + 1), Datacenter: string(site)})
	}
	for site, expected := range map[string][]schema.MemberID{"a": {4}, "b": {6}, "c": {1}, "d": nil} {
		var preferred []schema.MemberID
		for _, member := range membership.Members {
			if rankForSite(&membership, &member, site) == 0 {
				preferred = append(preferred, member.ID)
			}
		}
		if !slices.Equal(preferred, expected) {
			t.Errorf("site %s prefers %v, expected %v", site, preferred, expected)
		}
	}
}
