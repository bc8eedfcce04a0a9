package names_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/schema"
)

// A siteClient is a host whose syncs are lost on a cut link.
type siteClient struct {
	*namestest.Client
	isUnreachable func(schema.MemberID) bool
}

func (c *siteClient) Sync(member schema.MemberID, payload []byte, reply func([]byte, error)) {
	c.IsPartitioned = c.isUnreachable(member)
	c.Client.Sync(member, payload, reply)
}

// The sites have 3, 2 and 2 members, so a small one that is cut from the large one hears no quorum.
func TestCutLinkBetweenTwoSitesRefusesNoLookup(t *testing.T) {
	t.Parallel()
	for _, link := range [][2]string{{"dc1", "dc2"}, {"dc2", "dc3"}} {
		f := newFixture(t, names.ResolverConfig{})
		members := f.Log.Chain.Latest().Members
		isCut := func(from string, to schema.MemberID) bool {
			site := members[to-1].Datacenter
			return f.clock.Now() > 3*time.Second && (link == [2]string{from, site} || link == [2]string{site, from})
		}
		f.IsLinkCut = func(from, to schema.MemberID) bool { return isCut(members[from-1].Datacenter, to) }
		var resolvers []*names.Resolver
		for host := range 12 {
			resolver, client := f.NewResolver(names.ResolverConfig{})
			site := fmt.Sprint("dc", 1+host%3)
			var replicas []calling.Replica[schema.MemberID]
			for _, member := range members {
				replicas = append(replicas, calling.DescribeReplica(member.ID, &member, site))
			}
			client.GetCaller().SetReplicas(replicas, 2)
			client.Tier = names.NewTier(&siteClient{client, func(member schema.MemberID) bool { return isCut(site, member) }})
			resolvers = append(resolvers, resolver)
		}
		for step := range 400 {
			query := names.Query{Service: fmt.Sprint("s", step)}
			resolvers[step%len(resolvers)].Resolve(query, func(_ names.Answer, err error) {
				if err != nil {
					t.Errorf("link %v: lookup at %v: %v", link, f.clock.Now(), err)
				}
			})
			f.clock.RunFor(200 * time.Millisecond)
			for host, resolver := range resolvers[:min(step, len(resolvers))] {
				if resolver.Status().TTL == 0 {
					t.Fatalf("link %v: host %d is stale at %v", link, host, f.clock.Now())
				}
			}
		}
	}
}
