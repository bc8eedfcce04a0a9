package state

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/state/registry"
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

// SummarizeFleet reads every host and instance record, so it must not run on the event loop. GetMaxAge returns a log age
// that the entry with index does not exceed. An idle log has no later seal, so now decides what is overdue.
func (v *View) SummarizeFleet(now time.Time, getMaxAge func(index int64) time.Duration) *FleetSummary {
	summary := &FleetSummary{LogSize: v.logSize, Overdue: []InstanceListing{}}
	summary.RecordCount = v.records.Count(kindHost.prefix()) + v.records.Count(kindInstance.prefix())
	var hostScan sync.WaitGroup
	hostScan.Go(func() { summary.Datacenters = v.countHosts() })
	defer hostScan.Wait()
	maxLifetime, isLive, extension := v.Parameters().CertificateLifetime, map[uint32]bool{}, new(instanceExtension)
	isRegistrantLive := func(lease registrationLease) bool {
		if _, isKnown := isLive[lease.Index]; !isKnown {
			incarnation, _ := loadIncarnation(v.records, lease.Index)
			isLive[lease.Index] = incarnation.Status == registry.Live
		}
		return isLive[lease.Index]
	}
	// lastListed is nil until the list is full.
	var lastListed *InstanceListing
	v.visitLeasedInstances(func(e *encodedInstance, value []byte) {
		summary.InstanceCount++
		latest := e.latestCertificate
		expiry := latest.NotAfter.Time()
		remaining := expiry.Sub(now)
		if latest.Index == 0 || e.isRevoked || remaining >= maxLifetime/4 {
			return
		}
		// The lease was last extended by the certificate's entry, or by a later Register.
		if issuanceAge := min(e.leaseEnd-maxLifetime, getMaxAge(latest.Index)); remaining >= max(min(latest.EndAge-issuanceAge, maxLifetime)/4, 0) {
			return
		}
		decodeInto(extension, e.extension)
		if latest.Index <= extension.ReleaseIndex ||
			(!extension.Options.Get().IsMonitored || extension.IsHostDown) && !slices.ContainsFunc(extension.Registrations.listElements(), isRegistrantLive) {
			return
		}
		if summary.OverdueCount++; lastListed != nil && compareOverdue(InstanceListing{CertificateExpiry: expiry, CertificateIndex: latest.Index}, *lastListed) > 0 {
			return
		}
		if summary.Overdue = append(summary.Overdue, decodeRecord[instance](value).makeListing(v.seal.Age)); len(summary.Overdue) == 2*maxOverdueCount {
			summary.trimOverdue()
			lastListed = &summary.Overdue[maxOverdueCount-1]
		}
	})
	summary.trimOverdue()
	return summary
}

func compareOverdue(a, b InstanceListing) int {
	return cmp.Or(a.CertificateExpiry.Compare(b.CertificateExpiry), cmp.Compare(a.CertificateIndex, b.CertificateIndex))
}

func (s *FleetSummary) trimOverdue() {
	slices.SortFunc(s.Overdue, compareOverdue)
	s.Overdue = s.Overdue[:min(len(s.Overdue), maxOverdueCount)]
}

// countHosts returns the datacenters in the order of their names.
func (v *View) countHosts() []DatacenterHosts {
	counts, record := map[string]DatacenterHosts{}, new(host)
	v.records.Subtree(kindHost.prefix()).VisitValues(func(value []byte) {
		*record = host{}
		decodeInto(record, value)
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
