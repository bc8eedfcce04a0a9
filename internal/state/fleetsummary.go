package state

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// Bounds on a FleetSummary.
const (
	// Hosts choose their datacenters, so the smallest beyond maxDatacenterCount are added up under otherDatacenters.
	maxDatacenterCount, otherDatacenters = 100, "_other"
	maxOverdueCount                      = 100
)

// A FleetSummary describes the hosts and the instances of one state.
type FleetSummary struct {
	LogSize int64 `json:"log_size"`
	// RecordCount is the number of records that were read.
	RecordCount   int               `json:"-"`
	Datacenters   []DatacenterHosts `json:"datacenters"`
	InstanceCount int               `json:"instances"`
	// OverdueCount counts the instances of running processes whose latest certificate has less than a quarter of its
	// lifetime left, although renewals are due by 60%. Overdue holds those that expire first.
	OverdueCount int               `json:"overdue_count"`
	Overdue      []InstanceListing `json:"overdue"`
}

// DatacenterHosts counts enrolled hosts. An idle one has no process that sends heartbeats, and is not marked down.
type DatacenterHosts struct {
	Name      string `json:"name"`
	UpCount   int    `json:"up"`
	DownCount int    `json:"down"`
	IdleCount int    `json:"idle"`
}

func (d *DatacenterHosts) getTotal() int { return d.UpCount + d.DownCount + d.IdleCount }

// SummarizeFleet reads every host and instance record, so it must not run on the event loop.
func (v *View) SummarizeFleet() *FleetSummary {
	summary := &FleetSummary{LogSize: v.logSize, Overdue: []InstanceListing{}}
	summary.RecordCount = v.records.Count(kindHost.prefix()) + v.records.Count(kindInstance.prefix())
	var hostScan sync.WaitGroup
	hostScan.Go(func() { summary.Datacenters = v.countHosts() })
	defer hostScan.Wait()
	maxEndAge := v.seal.Age + v.Parameters().CertificateLifetime/4
	v.records.Subtree(kindInstance.prefix()).VisitValues(func(value []byte) {
		isLeased, mayBeOverdue := peekInstance(value, maxEndAge)
		if isLeased {
			summary.InstanceCount++
		}
		if !mayBeOverdue {
			return
		}
		if record := decodeRecord[instance](value); v.isOverdue(record) {
			summary.OverdueCount++
			if summary.Overdue = append(summary.Overdue, record.makeListing(v.seal.Age)); len(summary.Overdue) == 2*maxOverdueCount {
				summary.trimOverdue()
			}
		}
	})
	summary.trimOverdue()
	return summary
}

func (s *FleetSummary) trimOverdue() {
	slices.SortFunc(s.Overdue, func(a, b InstanceListing) int {
		return cmp.Or(a.CertificateExpiry.Compare(b.CertificateExpiry), cmp.Compare(a.CertificateIndex, b.CertificateIndex))
	})
	s.Overdue = s.Overdue[:min(len(s.Overdue), maxOverdueCount)]
}

// peekInstance reads an encoded instance record without decoding it, which would take most of the time of a scan.
// MayBeOverdue says that its latest certificate ends before maxEndAge.
func peekInstance(value []byte, maxEndAge time.Duration) (isLeased, mayBeOverdue bool) {
	for field := range 4 { // the service, the instance, the host and the address
		isLeased = isLeased || field == 2 && value[0] > 0
		value = value[1+int(value[0]):]
	}
	const countOffset, certificateLength = 1 + 8 + 8 + 8 + len(trie.Key{}) + 8, 3 * 8
	count := int(value[countOffset])
	if !isLeased || count == 0 {
		return isLeased, false
	}
	return true, time.Duration(binary.BigEndian.Uint64(value[countOffset+1+count*certificateLength-8:]))*time.Millisecond < maxEndAge
}

// isOverdue takes the latest extension of the lease for the certificate's issuance. If a Register has followed that, a certificate counts later.
func (v *View) isOverdue(record *instance) bool {
	latest := record.Certificates[len(record.Certificates)-1]
	lifetime := min(latest.EndAge-record.LeaseEnd, 0) + v.Parameters().CertificateLifetime
	if record.Revoked || !record.belongsToLease(latest) || latest.EndAge-v.seal.Age >= max(lifetime/4, 0) {
		return false
	}
	return record.Options.Get().IsMonitored && !record.IsHostDown || slices.ContainsFunc(record.Registrations.listElements(), func(lease registrationLease) bool {
		incarnation, _ := loadIncarnation(v.records, lease.Index)
		return incarnation.Status == registry.Live
	})
}

// countHosts returns the datacenters in the order of their names.
func (v *View) countHosts() []DatacenterHosts {
	counts := map[string]DatacenterHosts{}
	v.records.Subtree(kindHost.prefix()).VisitValues(func(value []byte) {
		record := decodeRecord[host](value)
		count := counts[record.Datacenter]
		switch count.Name = record.Datacenter; {
		case record.Revoked:
			return
		case record.LiveCount > 0 || !record.HasOpened && record.hasLiveSender():
			count.UpCount++
		case record.isDown() || !record.HasOpened && (record.DownIndex != 0 || len(record.listSenders()) > 0):
			count.DownCount++
		default:
			count.IdleCount++
		}
		counts[record.Datacenter] = count
	})
	datacenters := slices.SortedFunc(maps.Values(counts), func(a, b DatacenterHosts) int {
		return cmp.Or(cmp.Compare(b.getTotal(), a.getTotal()), cmp.Compare(a.Name, b.Name))
	})
	if len(datacenters) > maxDatacenterCount {
		others := DatacenterHosts{Name: otherDatacenters}
		for _, small := range datacenters[maxDatacenterCount:] {
			others.UpCount, others.DownCount, others.IdleCount = others.UpCount+small.UpCount, others.DownCount+small.DownCount, others.IdleCount+small.IdleCount
		}
		datacenters = append(datacenters[:maxDatacenterCount], others)
	}
	slices.SortFunc(datacenters, func(a, b DatacenterHosts) int { return cmp.Compare(a.Name, b.Name) })
	return append([]DatacenterHosts{}, datacenters...)
}

// A RelayListing describes a registered relay.
type RelayListing struct {
	Host       string `json:"host"`
	Datacenter string `json:"datacenter"`
	Address    string `json:"address"`
	IsDown     bool   `json:"down"`
}

// ListRelays returns the registered relays in the order of their datacenters and hosts.
func (v *View) ListRelays() (relays []RelayListing) {
	for _, value := range v.records.Scan(kindRelay.prefix()) {
		record, _ := loadInstance(v.records, *decodeRecord[schema.InstanceName](value))
		holder, _ := loadHost(v.records, record.Host)
		relays = append(relays, RelayListing{record.Host, holder.Datacenter, record.Address, record.IsHostDown})
	}
	slices.SortFunc(relays, func(a, b RelayListing) int {
		return cmp.Or(cmp.Compare(a.Datacenter, b.Datacenter), cmp.Compare(a.Host, b.Host))
	})
	return relays
}
