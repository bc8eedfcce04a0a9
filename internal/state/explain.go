package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// InstanceFacts are what the state proves about one instance.
type InstanceFacts struct {
	// Lease is nil unless a host holds the instance.
	Lease *InstanceListing `json:"lease"`
	// IsBlocked says that the instance ID is revoked. WasReleased says that its last lease has ended by a release.
	IsBlocked   bool `json:"blocked"`
	WasReleased bool `json:"released"`
	// IsCertificateRevoked concerns the latest certificate of Lease.
	IsCertificateRevoked bool `json:"certificate_revoked"`
	// Processes holds those that have registered the instance.
	Processes []ProcessFacts `json:"processes"`
	// Host is the holder, or else the last one, and nil if the state has neither.
	Host *HostFacts `json:"host"`
	// GrantedGroups names the groups whose grant covers the service.
	GrantedGroups []string `json:"granted_groups"`
}

// ProcessFacts describe an incarnation.
type ProcessFacts struct {
	Name   string `json:"name"`
	IsDown bool   `json:"down"`
}

// HostFacts describe a host in relation to one instance.
type HostFacts struct {
	HostListing
	IsRevoked bool `json:"revoked"`
	// Obstacle, unless empty, is why its grant does not let it renew or take the instance.
	Obstacle string `json:"obstacle,omitempty"`
}

// readRecord returns a zero record if key is proven absent.
func readRecord[T any, P wire.Pointer[T]](r *Reader, key trie.Key) (record P, found bool, age time.Duration, err error) {
	proven, age, err := r.readChunk(SnapshotCursor{partRecords, key})
	if err == nil {
		for _, subtree := range proven.subtrees {
			if record, found := loadRecord[T, P](subtree, key); found {
				return record, true, age, nil
			}
		}
	}
	return new(T), false, age, err
}

// ReadInstance reads a bounded number of records, and the groups.
func (r *Reader) ReadInstance(name schema.InstanceName) (*InstanceFacts, error) {
	record, _, age, err := readRecord[instance](r, makeInstanceKey(name))
	if err != nil {
		return nil, err
	}
	facts := &InstanceFacts{IsBlocked: record.Revoked, WasReleased: record.Host == "" && record.ReleaseIndex == record.LatestIndex && record.ReleaseIndex != 0, Processes: []ProcessFacts{}, GrantedGroups: []string{}}
	if record.Host != "" {
		facts.Lease = new(record.makeListing(age))
	}
	if facts.Lease != nil && facts.Lease.CertificateIndex != 0 {
		if _, facts.IsCertificateRevoked, _, err = readRecord[revocation](r, kindRevocation.orderedKey(facts.Lease.CertificateIndex)); err != nil {
			return nil, err
		}
	}
	leases := record.Registrations.listElements()
	for _, lease := range leases[:min(len(leases), unchargedCertificates)] {
		incarnation, found, _, err := readRecord[registry.Incarnation](r, registry.MakeIncarnationKey(lease.Index))
		if err != nil {
			return nil, err
		} else if found {
			facts.Processes = append(facts.Processes, ProcessFacts{incarnation.Process, incarnation.Status == registry.Down})
		}
	}
	groups, err := r.readGroups()
	if err != nil {
		return nil, err
	}
	for _, granted := range groups {
		if schema.MatchesService(granted.Services, name.Service) {
			facts.GrantedGroups = append(facts.GrantedGroups, cmp.Or(granted.Name, "(unnamed)"))
		}
	}
	slices.Sort(facts.GrantedGroups)
	if hostName := cmp.Or(record.Host, record.LastHost); hostName != "" {
		facts.Host, err = r.readHostFacts(hostName, groups, name, record)
	}
	return facts, err
}

func (r *Reader) readHostFacts(hostName string, groups groupRecords, name schema.InstanceName, target *instance) (*HostFacts, error) {
	record, found, age, err := readRecord[host](r, kindHost.nameKey(hostName))
	if !found {
		return nil, err
	}
	facts := &HostFacts{HostListing: record.makeListing(groups, age), IsRevoked: record.Revoked}
	grant := parseGrant(record.Group, cmp.Or(groups.findLive(record.Group, record.GroupGeneration), &group{Deleted: true}))
	refusal := cmp.Or(grant.checkName(record, name), grant.checkAddress(target.Address), grant.checkAliases(target.Options))
	if target.Host == "" {
		refusal = cmp.Or(refusal, grant.checkInstanceCount(record))
	}
	if refusal != nil {
		facts.Obstacle = refusal.Reason
	}
	return facts, nil
}
