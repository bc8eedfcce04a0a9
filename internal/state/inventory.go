package state

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
)

// The listings in this file omit tombstones. State version 1 stored neither a token's key nor a group's name.

// A HostListing describes an enrolled host.
type HostListing struct {
	Name          string           `json:"name"`
	Group         string           `json:"group"`
	Datacenter    string           `json:"datacenter"`
	Key           schema.PublicKey `json:"key"`
	Token         schema.PublicKey `json:"token,omitzero"`
	InstanceCount uint32           `json:"instances"`
	// ProcessCount counts the live incarnations. IsDown is set if the last one was marked down, so its instances can move.
	ProcessCount uint32 `json:"processes"`
	IsDown       bool   `json:"down"`
	// Absence is the log age since the host's last request, or nil if the state does not record it.
	Absence *time.Duration `json:"absence_ns,omitempty"`
	// IsGroupDeleted also holds if a later group has the name.
	IsGroupDeleted bool `json:"group_deleted"`
}

// ListHosts returns the enrolled hosts.
func (r *Reader) ListHosts() (hosts []HostListing, err error) {
	groups, err := r.readGroups()
	if err != nil {
		return nil, err
	}
	err = scanRecords(r, kindHost.prefix(), func(_ schema.Hash, record *host, age time.Duration) {
		if !record.Revoked {
			hosts = append(hosts, record.makeListing(groups, age))
		}
	})
	return hosts, err
}

func (h *host) makeListing(groups groupRecords, age time.Duration) HostListing {
	listing := HostListing{
		Name: h.Name, Group: h.Group, Datacenter: h.Datacenter, Key: h.Key, Token: h.Token,
		InstanceCount: h.InstanceCount, ProcessCount: h.LiveCount, IsDown: h.isDown(),
		IsGroupDeleted: groups.findLive(h.Group, h.GroupGeneration) == nil,
	}
	if h.Deadline != 0 {
		listing.Absence = new(age - h.LastRequestAge)
	}
	return listing
}

// An InstanceListing describes a lease.
type InstanceListing struct {
	schema.InstanceName
	Host    string   `json:"host"`
	Address string   `json:"address,omitempty"`
	Aliases []string `json:"aliases,omitempty"`
	// Status is up, host-down or unhealthy, or empty without an Address.
	Status string `json:"status,omitempty"`
	// RemainingLease is in log age.
	RemainingLease time.Duration `json:"remaining_lease_ns"`
	// CertificateIndex and CertificateExpiry describe the lease's latest certificate, if it has one.
	CertificateIndex  int64     `json:"certificate_index,omitempty"`
	CertificateExpiry time.Time `json:"certificate_expiry,omitzero"`
	IsRevoked         bool      `json:"revoked"`
}

var statusNames = [statusCount]string{statusUp: "up", statusHostDown: "host-down", statusUnhealthy: "unhealthy"}

// ListInstances returns the instances that hosts hold.
func (r *Reader) ListInstances() (instances []InstanceListing, err error) {
	err = scanRecords(r, kindInstance.prefix(), func(_ schema.Hash, record *instance, age time.Duration) {
		if record.Host != "" {
			instances = append(instances, record.makeListing(age))
		}
	})
	return instances, err
}

func (i *instance) makeListing(age time.Duration) InstanceListing {
	listing := InstanceListing{
		InstanceName: i.Name, Host: i.Host, Address: i.Address, RemainingLease: max(0, i.LeaseEnd-age), IsRevoked: i.Revoked,
	}
	if i.Address != "" {
		listing.Aliases, listing.Status = i.Options.Get().Aliases, statusNames[i.getStatus()]
	}
	for _, certificate := range i.Certificates {
		if i.belongsToLease(certificate) {
			listing.CertificateIndex, listing.CertificateExpiry = certificate.Index, certificate.NotAfter.Time().UTC()
		}
	}
	return listing
}

// A NameListing describes a service or an alias that has an endpoint.
type NameListing struct {
	Service string `json:"service"`
	// EndpointCount counts the endpoints that a lookup returns, and WithdrawnCount the others.
	EndpointCount  int `json:"endpoints"`
	WithdrawnCount int `json:"withdrawn,omitempty"`
}

// ListNames returns the services and aliases that have an endpoint, in no order.
func (r *Reader) ListNames() (listings []NameListing, err error) {
	instances, err := r.ListInstances()
	statusesByName := map[string][]string{}
	for _, i := range slices.DeleteFunc(instances, func(i InstanceListing) bool { return i.Address == "" }) {
		statusesByName[i.Service] = append(statusesByName[i.Service], i.Status)
		for _, alias := range i.Aliases {
			statusesByName[schema.AliasPrefix+alias] = append(statusesByName[schema.AliasPrefix+alias], i.Status)
		}
	}
	for name, statuses := range statusesByName {
		counts := map[string]int{}
		for _, status := range statuses {
			counts[status]++
		}
		memberCount := cmp.Or(counts[statusNames[statusUp]], counts[statusNames[statusHostDown]])
		listings = append(listings, NameListing{name, memberCount, len(statuses) - memberCount})
	}
	return listings, err
}

// A TokenListing describes a join token that is unexpired, unrevoked and has a use left.
type TokenListing struct {
	Key           schema.PublicKey `json:"key,omitzero"`
	Group         string           `json:"group"`
	RemainingUses uint32           `json:"remaining_uses"`
	// RemainingLifetime is in log age.
	RemainingLifetime time.Duration    `json:"remaining_lifetime_ns"`
	Author            schema.PublicKey `json:"author,omitzero"`
	// RevokedHostCount counts the hosts that were revoked after they joined with the token.
	RevokedHostCount uint32 `json:"revoked_hosts"`
	// IsSuspended is set while the author's scope does not cover the group.
	IsSuspended bool `json:"suspended,omitempty"`
}

// ListTokens returns the tokens of existing groups that have not ended, and whose author is still an admin or operator.
func (r *Reader) ListTokens() (tokens []TokenListing, err error) {
	groups, err := r.readGroups()
	if err != nil {
		return nil, err
	}
	scopes, err := r.readAuthorScopes()
	if err != nil {
		return nil, err
	}
	err = scanRecords(r, kindToken.prefix(), func(_ schema.Hash, record *token, age time.Duration) {
		group, scope := groups.findLive(record.Group, record.GroupGeneration), scopes[record.Author]
		if record.checkUsable(age) == nil && group != nil && scope != nil {
			tokens = append(tokens, TokenListing{
				record.Key, record.Group, record.RemainingUses, record.ExpiryAge - age, record.Author, record.RevokedHostCount, scope.checkPatterns(group.Services...) != nil,
			})
		}
	})
	return tokens, err
}

// readAuthorScopes returns the scope of each admin and operator, and under state version 1 that of the unrecorded author.
func (r *Reader) readAuthorScopes() (map[schema.PublicKey]scope, error) {
	scopes := map[schema.PublicKey]scope{}
	err := scanRecords(r, kindCluster.prefix(), func(_ schema.Hash, record *cluster, _ time.Duration) {
		for _, key := range record.Admins.Keys {
			scopes[key] = scope{"*"}
		}
		if !record.getRules().TracksTokenSources {
			scopes[schema.PublicKey{}] = scope{"*"}
		}
	})
	if err != nil {
		return nil, err
	}
	return scopes, scanRecords(r, kindOperator.prefix(), func(_ schema.Hash, record *operator, _ time.Duration) {
		if len(record.Scope) > 0 {
			scopes[record.Key] = record.Scope
		}
	})
}

// A GroupListing describes a host group.
type GroupListing struct {
	// Name is empty for a group that was last set under state version 1, and has no host or token.
	Name string `json:"name"`
	schema.Grant
	// Operator set the grant. It is empty for the admins.
	Operator string `json:"operator,omitempty"`
}

// groupRecords maps the key of each group that is not deleted to its record.
type groupRecords map[schema.Hash]*group

func (g groupRecords) findLive(name string, generation int64) *group {
	if record := g[kindGroup.nameKey(name)]; record != nil && record.Generation == generation {
		return record
	}
	return nil
}

func (r *Reader) readGroups() (groupRecords, error) {
	groups := groupRecords{}
	return groups, scanRecords(r, kindGroup.prefix(), func(key schema.Hash, record *group, _ time.Duration) {
		if !record.Deleted {
			groups[key] = record
		}
	})
}

// ListGroups returns the groups. KnownNames may supply names that the state lacks.
func (r *Reader) ListGroups(knownNames ...string) (listings []GroupListing, err error) {
	groups, err := r.readGroups()
	restoreName := func(name string) {
		if record := groups[kindGroup.nameKey(name)]; record != nil {
			record.Name = name
		}
	}
	for _, name := range knownNames {
		restoreName(name)
	}
	for _, record := range groups {
		if record.Name == "" && err == nil {
			err = errors.Join(scanRecords(r, kindToken.prefix(), func(_ schema.Hash, k *token, _ time.Duration) { restoreName(k.Group) }),
				scanRecords(r, kindHost.prefix(), func(_ schema.Hash, h *host, _ time.Duration) { restoreName(h.Group) }))
			break
		}
	}
	for _, record := range groups {
		listings = append(listings, GroupListing{record.Name, record.Grant, record.Operator})
	}
	return listings, err
}

// An OperatorListing describes an operator.
type OperatorListing struct {
	Name     string           `json:"name"`
	Key      schema.PublicKey `json:"key"`
	Services []string         `json:"services"`
}

// ListOperators returns the operators.
func (r *Reader) ListOperators() (operators []OperatorListing, err error) {
	err = scanRecords(r, kindOperator.prefix(), func(_ schema.Hash, record *operator, _ time.Duration) {
		if len(record.Scope) > 0 {
			operators = append(operators, OperatorListing{Key: record.Key, Services: record.Scope})
		}
	})
	if err != nil || len(operators) == 0 {
		return nil, err
	}
	byPrincipal := map[schema.Hash]*OperatorListing{}
	for i := range operators {
		byPrincipal[kindPrincipal.hashKey(operators[i].Key[:])] = &operators[i]
	}
	return operators, scanRecords(r, kindPrincipal.prefix(), func(key schema.Hash, record *principal, _ time.Duration) {
		if listing := byPrincipal[key]; listing != nil {
			listing.Name = record.Name
		}
	})
}
