package state

import (
	"cmp"
	"net/netip"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// A group record is never deleted. As a tombstone it keeps its last grant, which decides who may
// revoke its hosts or create it again.
type group struct {
	schema.Grant
	Deleted  bool
	Sequence uint64
	groupExtension
}

// groupExtension holds the fields of state version 2.
type groupExtension struct {
	// Generation is the log index at which the name was last created again after a deletion, or 0.
	// Hosts and tokens belong to one generation.
	Generation int64
	// Operator names the operator that set the grant. It is empty for the admins.
	Operator string
	// Name is for lists.
	Name string
}

func (g *group) Wire(c *wire.Codec) {
	g.Grant.Wire(c)
	c.Bool(&g.Deleted)
	wire.Uint64(c, &g.Sequence)
	wire.Extension(c, &g.groupExtension, func(c *wire.Codec, e *groupExtension) {
		wire.Int64(c, &e.Generation)
		c.String(&e.Operator, schema.MaxLabelLength)
		c.String(&e.Name, schema.MaxLabelLength)
	})
}

func loadGroup(records recordSource, name string) (*group, bool) {
	return loadRecord[group](records, kindGroup.nameKey(name))
}

func (t *transaction) storeGroup(name string, record *group) {
	if previous, _ := loadGroup(t.records, name); previous.hasRelayGrant() && !record.hasRelayGrant() {
		t.releaseRelays(name)
	}
	t.storeRecord(kindGroup.nameKey(name), record)
	delete(t.cache.grants, name)
}

func (t *transaction) planSetGroup(request *VerifiedRequest, scope scope, o *schema.SetGroup) (effect, *schema.Refusal) {
	current, _ := loadGroup(t.records, o.Group)
	next := &group{Grant: o.Grant, Sequence: t.computeLastSequence(request)}
	if t.rules.TracksGroupGenerations {
		next.groupExtension = groupExtension{Generation: current.Generation, Operator: loadPrincipal(t.records, request.Author).Name, Name: o.Group}
		if current.Deleted {
			next.Generation = t.getNextIndex()
		}
	}
	return func() { t.storeGroup(o.Group, next) }, cmp.Or(scope.checkPatterns(o.Grant.Services...), scope.checkPatterns(current.Services...),
		checkSequence(request, current.Sequence, "group", o.Group), t.checkTakeover(o.Group, current, next), t.checkRelayGrant(next), t.checkAliasVersion(o.Grant.Services),
		t.checkGrantVersion(&o.Grant), checkMaxLifetime(o.Group, &o.Grant, t.computeMinLifetime()),
		checkSubjectChange(o.Group, current, next), checkExtraNameChange(o.Group, current, next))
}

// checkSubjectChange keeps an operator from giving its services a subject by which servers outside its scope authorize.
func checkSubjectChange(name string, current, next *group) *schema.Refusal {
	if next.Operator != "" && (next.Subject != current.Subject && !current.Deleted || next.Subject != schema.Subject{} && current.Deleted) {
		return schema.Refuse(schema.Unauthorized, "only the admins change the organization and organizational unit of group %s, which were %q and %q",
			name, current.Subject.Organization, current.Subject.OrganizationalUnit)
	}
	return nil
}

func (t *transaction) checkGrantVersion(grant *schema.Grant) *schema.Refusal {
	if !t.rules.HasExtendedGrants && grant.IsExtended() {
		return schema.Refuse(schema.Conflict, "max_absence, organization and organizational_unit need state version 2, and the cluster has version 1")
	}
	if !t.rules.HasRSARoots && grant.ChoosesCertificates() {
		return schema.Refuse(schema.Conflict, "issuers, dns_suffixes and certify_addresses need state version 4")
	}
	if !t.rules.HasEmptyGrants && slices.Contains(grant.Services, schema.EmptyGrant) {
		return schema.Refuse(schema.Conflict, "service %s needs state version 4", schema.EmptyGrant)
	}
	return nil
}

// checkTakeover keeps an author who means to create a group from granting its services to the hosts of
// an operator that has taken the name first.
func (t *transaction) checkTakeover(name string, current, next *group) *schema.Refusal {
	// State version 1 stored neither the name of a group nor who set it.
	if len(current.Services) > 0 && current.Name == "" && !current.Deleted && t.rules.TracksGroupGenerations && t.enforces(t.rules.DistrustsUnknownAuthors) &&
		t.records.Count(kindOperator.prefix()) > 0 && scope(current.Services).checkPatterns(next.Services...) != nil {
		return schema.Refuse(schema.Conflict, "an operator may have set group %s under state version 1, and its hosts would gain services: "+
			"delete the group to start without them, or first set it with its present services %v to keep them", name, current.Services)
	}
	if current.Deleted || current.Operator == "" {
		return nil
	}
	operatorScope := t.loadScope(&principal{Role: roleOperator, Name: current.Operator})
	if slices.Concat(operatorScope, current.Services).checkPatterns(next.Services...) == nil {
		return nil
	}
	return schema.Refuse(schema.Conflict, "operator %s has set group %s, whose hosts would gain services outside its scope: "+
		"delete the group to start without them, or first set it with its present services %v to keep them", current.Operator, name, current.Services)
}

// loadLiveGroup returns a group that exists and that scope covers.
func (t *transaction) loadLiveGroup(scope scope, name string) (*group, *schema.Refusal) {
	record, found := loadGroup(t.records, name)
	if !found || record.Deleted {
		return record, schema.Refuse(schema.NotFound, "group %q does not exist", name)
	}
	return record, scope.checkPatterns(record.Services...)
}

func (t *transaction) planDeleteGroup(request *VerifiedRequest, scope scope, o *schema.DeleteGroup) (effect, *schema.Refusal) {
	record, refusal := t.loadLiveGroup(scope, o.Group)
	return func() {
		record.Deleted, record.Sequence = true, t.computeLastSequence(request)
		t.storeGroup(o.Group, record)
	}, cmp.Or(refusal, checkSequence(request, record.Sequence, "group", o.Group))
}

// A parsedGrant is a group record in the form in which its hosts' requests are checked.
type parsedGrant struct {
	*group
	name     string
	prefixes []netip.Prefix
}

func (t *transaction) loadGrant(groupName string) *parsedGrant {
	if grant := t.cache.grants[groupName]; grant != nil {
		return grant
	}
	record, _ := loadGroup(t.records, groupName)
	t.cache.grants[groupName] = parseGrant(groupName, record)
	return t.cache.grants[groupName]
}

func parseGrant(groupName string, record *group) *parsedGrant {
	grant := &parsedGrant{group: record, name: groupName}
	for _, network := range record.Networks {
		if prefix, err := netip.ParsePrefix(network); err == nil {
			grant.prefixes = append(grant.prefixes, prefix)
		}
	}
	return grant
}

// selectGeneration returns the grant of a host or token of generation, which is deleted unless that is the latest.
func (g *parsedGrant) selectGeneration(generation int64) *parsedGrant {
	if generation == g.Generation {
		return g
	}
	return &parsedGrant{group: &group{Grant: g.Grant, Deleted: true}, name: g.name}
}

func (g *parsedGrant) checkService(service string) *schema.Refusal {
	switch {
	case g.Deleted:
		return schema.Refuse(schema.Unauthorized, "group %s has been deleted", g.name)
	case !schema.MatchesService(g.Services, service):
		return schema.Refuse(schema.Unauthorized, "group %s is not granted service %s, only %v", g.name, service, g.Services)
	default:
		return nil
	}
}

// checkInstanceCount refuses a further lease of record.
func (g *parsedGrant) checkInstanceCount(record *host) *schema.Refusal {
	if record.InstanceCount >= g.MaxInstances {
		return schema.Refuse(schema.Conflict, "host %s holds %d instances, and group %s allows %d", record.Name, record.InstanceCount, record.Group, g.MaxInstances)
	}
	return nil
}

// checkAddress accepts the empty address, which registers nothing.
func (g *parsedGrant) checkAddress(address string) *schema.Refusal {
	if address == "" {
		return nil
	}
	parsed, err := netip.ParseAddrPort(address)
	if err != nil || !slices.ContainsFunc(g.prefixes, func(prefix netip.Prefix) bool { return prefix.Contains(parsed.Addr()) }) {
		return schema.Refuse(schema.Unauthorized, "group %s is not granted address %s, only the networks %v", g.name, address, g.Networks)
	}
	return nil
}
