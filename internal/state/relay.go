package state

import (
	"slices"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// A relay is a host whose group has schema.RelayGrant. It may hold one endpoint in its datacenter's relay
// service, so it cannot attract more than its share of the resolvers. See journal/relay-discovery.md.

func (g *group) hasRelayGrant() bool {
	return !g.Deleted && slices.Contains(g.Services, schema.RelayGrant)
}

func (h *host) getRelayName() schema.InstanceName {
	return schema.InstanceName{Service: nametrie.GetRelayService(h.Datacenter), Instance: h.Name}
}

// FindRelay returns the name that the host with key may register, if it is granted to be a relay.
func (v *View) FindRelay(key schema.PublicKey) (name schema.InstanceName, found bool) {
	hostName, isHost := v.FindHost(key)
	if !isHost {
		return name, false
	}
	record, _ := loadHost(v.records, hostName)
	hostGroup, _ := loadGroup(v.records, record.Group)
	if !hostGroup.hasRelayGrant() || hostGroup.Generation != record.GroupGeneration {
		return name, false
	}
	return record.getRelayName(), true
}

// checkName is checkService for a name that may be a relay's.
func (g *parsedGrant) checkName(author *host, name schema.InstanceName) *schema.Refusal {
	switch {
	case !nametrie.IsRelayService(name.Service):
		return g.checkService(name.Service)
	case !g.hasRelayGrant():
		return schema.Refuse(schema.Unauthorized, "group %s is not granted service %s, which no pattern covers", g.name, schema.RelayGrant)
	case name != author.getRelayName():
		return schema.Refuse(schema.Unauthorized, "relay name is %s, expected %s for host %s", name, author.getRelayName(), author.Name)
	default:
		return nil
	}
}

func (t *transaction) checkRelayGrant(next *group) *schema.Refusal {
	if !t.rules.HasRelays && next.hasRelayGrant() {
		return schema.Refuse(schema.Conflict, "service %s needs state version 2, and the cluster has version 1", schema.RelayGrant)
	}
	return nil
}

// updateRelayRecord keeps a record with the name of each relay that has an endpoint.
func (t *transaction) updateRelayRecord(target *instance) {
	switch {
	case !nametrie.IsRelayService(target.Name.Service):
	case target.Address == "":
		t.records.Delete(kindRelay.nameKey(target.Name.String()))
	default:
		t.storeRecord(kindRelay.nameKey(target.Name.String()), new(target.Name))
	}
}

// releaseRelays removes the relay endpoints of a group that loses the grant.
func (t *transaction) releaseRelays(groupName string) {
	var names []schema.InstanceName
	for _, value := range t.records.Scan(kindRelay.prefix()) {
		names = append(names, *decodeRecord[schema.InstanceName](value))
	}
	for _, name := range names {
		if owner, _ := loadHost(t.records, name.Instance); owner.Group == groupName {
			target, _ := loadInstance(t.records, name)
			t.endLease(target)
		}
	}
}
