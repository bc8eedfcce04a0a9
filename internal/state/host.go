package state

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/trie"
	"github.com/lomafreight/septet/internal/wire"
	"github.com/lomafreight/septet/schema"
)

// A host record is never deleted: a revoked one is the tombstone of its name.
type host struct {
	Name, Group, Datacenter string
	Key                     schema.PublicKey
	Revoked                 bool
	InstanceCount           uint32
	Operations              rateBucket
	// RevocationSequence is that of the last RevokeHost for this name.
	RevocationSequence uint64
	// SurplusCertificates is zero under state version 1.
	SurplusCertificates rateBucket

	// recordKey is not encoded.
	recordKey trie.Key
}

func (h *host) Wire(c *wire.Codec) {
	c.String(&h.Name, schema.MaxLabelLength)
	c.String(&h.Group, schema.MaxLabelLength)
	c.String(&h.Datacenter, schema.MaxLabelLength)
	h.Key.Wire(c)
	c.Bool(&h.Revoked)
	wire.Uint32(c, &h.InstanceCount)
	h.Operations.Wire(c)
	wire.Uint64(c, &h.RevocationSequence)
	wire.Extension(c, &h.SurplusCertificates, wire.Int64)
}

func loadHost(records recordSource, name string) (*host, bool) {
	key := kindHost.nameKey(name)
	record, found := loadRecord[host](records, key)
	record.recordKey = key
	return record, found
}

func (t *transaction) storeHost(record *host) {
	t.storeRecord(record.recordKey, record)
	if cached := t.indexes.authors[record.Key]; cached != nil {
		*cached = *record
	}
}

// A parsedGrant is a group record in the form in which its hosts' requests are checked.
type parsedGrant struct {
	*group
	name     string
	prefixes []netip.Prefix
}

func (t *transaction) loadGrant(groupName string) *parsedGrant {
	if t.indexes != nil {
		if grant := t.indexes.grants[groupName]; grant != nil {
			return grant
		}
	}
	record, _ := loadGroup(t.records, groupName)
	grant := &parsedGrant{group: record, name: groupName}
	for _, network := range record.Networks {
		if prefix, err := netip.ParsePrefix(network); err == nil {
			grant.prefixes = append(grant.prefixes, prefix)
		}
	}
	if t.indexes != nil {
		t.indexes.grants[groupName] = grant
	}
	return grant
}

func (g *parsedGrant) checkService(service string) *schema.Refusal {
	switch {
	case g.Deleted:
		return schema.Refuse(schema.Unauthorized, "group %s has been deleted", g.name)
	case !CoversPattern(g.Services, service):
		return schema.Refuse(schema.Unauthorized, "group %s is not granted service %s, only %v", g.name, service, g.Services)
	default:
		return nil
	}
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

// loadAuthorHost returns a copy of the host that signed request, and its grant.
func (t *transaction) loadAuthorHost(request *VerifiedRequest) (*host, *parsedGrant, *schema.Refusal) {
	if cached := t.indexes.findAuthor(request.Author); cached != nil {
		return new(*cached), t.loadGrant(cached.Group), nil
	}
	author := loadPrincipal(t.records, request.Author)
	if author.Role != roleHost {
		return nil, nil, refuseAuthor(request, author, "an enrolled host")
	}
	record, _ := loadHost(t.records, author.Name)
	t.indexes.addAuthor(request.Author, record)
	return record, t.loadGrant(record.Group), nil
}

// chargeHost takes one operation from the bucket in record, which only an effect stores.
func (t *transaction) chargeHost(record *host, grant *parsedGrant) *schema.Refusal {
	rate := max(1, grant.OperationsPerMinute)
	if wait := record.Operations.takeToken(t.seal.Age, time.Minute/time.Duration(rate), rate); wait > 0 {
		return refuseRate(wait, "host %s exceeds the %d operations per minute of group %s", record.Name, rate, record.Group)
	}
	return nil
}

func (t *transaction) planEnroll(request *VerifiedRequest, o *schema.Enroll) (effect, *schema.Refusal) {
	token, found := loadToken(t.records, request.Author)
	if !found {
		return nil, schema.Refuse(schema.Unauthorized, "key %s is not the key of a join token", request.Author)
	}
	if refusal := checkKeyApproval(request, o.HostKey); refusal != nil {
		return nil, refusal
	}
	grant := t.loadGrant(token.Group)
	if holder := loadPrincipal(t.records, o.HostKey); holder.Role == roleHost {
		return t.planRepeatedEnroll(o, holder.Name, grant)
	}
	if refusal := cmp.Or(token.checkUsable(t.seal.Age), t.checkUnusedKey(o.HostKey)); refusal != nil {
		return nil, refusal
	}
	if grant.Deleted {
		return nil, schema.Refuse(schema.Unauthorized, "group %s of the join token has been deleted", token.Group)
	}
	previous, found := loadHost(t.records, o.Host)
	if found && !previous.Revoked {
		return nil, schema.Refuse(schema.Conflict, "host %s is enrolled with another key: revoke it first, or use another name", o.Host)
	}
	return func() {
		token.RemainingUses--
		t.storeRecord(makeTokenKey(request.Author), token)
		t.storePrincipal(o.HostKey, roleHost, o.Host)
		record := &host{
			Name: o.Host, Group: token.Group, Datacenter: o.Datacenter, Key: o.HostKey,
			RevocationSequence: previous.RevocationSequence, recordKey: previous.recordKey,
		}
		t.storeHost(record)
		t.indexes.addAuthor(o.HostKey, record)
	}, nil
}

// planRepeatedEnroll gives a host that lost the first reply a new entry, without using the token.
func (t *transaction) planRepeatedEnroll(o *schema.Enroll, hostName string, grant *parsedGrant) (effect, *schema.Refusal) {
	record, _ := loadHost(t.records, hostName)
	if record.Name != o.Host || record.Datacenter != o.Datacenter || record.Group != grant.name {
		return nil, schema.Refuse(schema.Conflict, "key %s is already enrolled as host %s of group %s in datacenter %s",
			o.HostKey, record.Name, record.Group, record.Datacenter)
	}
	return func() { t.storeHost(record) }, t.chargeHost(record, grant)
}

// planRotateHostKey needs no sequence number, since it retires the key that signed it.
func (t *transaction) planRotateHostKey(request *VerifiedRequest, o *schema.RotateHostKey) (effect, *schema.Refusal) {
	record, grant, refusal := t.loadAuthorHost(request)
	if refusal != nil {
		return nil, refusal
	}
	return func() {
		t.storePrincipal(record.Key, roleRetired, record.Name)
		t.storePrincipal(o.NewKey, roleHost, record.Name)
		record.Key = o.NewKey
		t.storeHost(record)
	}, cmp.Or(checkKeyApproval(request, o.NewKey), t.checkUnusedKey(o.NewKey), t.chargeHost(record, grant))
}
