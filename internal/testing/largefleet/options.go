// Package largefleet runs a fleet of up to 250,000 hosts, its relays and seven replicas on one machine, and measures it in phases.
//
// Run is the coordinator. It starts the cluster in three emulated sites, and shards: processes that each run thousands
// of host cores on one event loop. Each host has its own key, connections, incarnation and heartbeats, and verifies its
// own receipts. Only the first hosts have a resolver and a CRL. See docs/fleet-testing.md for what a run leaves out.
//
// Invariants: load without a window is open loop, and each request is timed from its scheduled start, retries included. The schedule is
// a function of the Size and the phases, so every process derives it alone. Every answer is checked against the receipts
// of all shards, which they share in a table in memory.
package largefleet

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/testing/sites"
)

const (
	certificateLifetime = time.Hour
	meanServiceSize     = 25
	// hostsPerProcess keeps a shard, and a relay, with two connections for each host below 20,000 open files. Each process
	// verifies every head, and each relay mirrors every name, so more would cost more.
	hostsPerProcess = 5600
	// Smaller fleets get further shards, up to maxSpareShards, so that no loop is the bottleneck.
	instancesPerShard, resolversPerShard, maxSpareShards = 15_000, 100, 18
	maxHostCount, maxInstanceCount                       = 1 << 20, 1 << 23

	// setUpWindow keeps the set-up from saturating the machine, which starved hosts would take for a failure of their relays.
	setUpWindow = 36_000

	// faultDelay is the time from the start of a phase with a Duration to its fault.
	faultDelay = 3 * time.Second
	// lostDatacenter indexes sites.Datacenters. That site has the replicas r4 and r5.
	lostDatacenter = 1
	// A caller in an overload gives up after overloadTimeout, and any other after requestTimeout.
	overloadTimeout, requestTimeout = 5 * time.Second, 4 * time.Minute
	overloadFactor                  = 5
	faultyPrefix                    = "faulty-"
)

// A Size describes a fleet.
type Size struct {
	HostCount, InstanceCount int
	// The first ResolverCount hosts look up names, and the first CRLHostCount of those follow the CRL.
	ResolverCount, CRLHostCount int
	// ShardCount is a multiple of the number of sites.
	ShardCount int
}

// Options describe a run.
type Options struct {
	// A negative RelayCount, and a ShardCount of 0, follow from the number of hosts.
	sites.ClusterOptions
	Size
	// Phases holds names of ListPhases. The enrolment and the first issuance precede them.
	Phases []string
	// Duration, unless 0, replaces that of each phase that has one.
	Duration time.Duration
	// Window, unless 0, bounds the pending requests of a burst or a cold restart. They are timed from its start anyway.
	Window int
	// HasDedicatedRelay gives the first relay to the hosts with a resolver, and to no other.
	HasDedicatedRelay bool
	// ReplicaCPUs, unless empty, is a list for taskset that confines all replicas.
	ReplicaCPUs string
	// ProfileDirectory, unless empty, gets the CPU profile PHASE-ROLE.pprof of one process of each role in each phase.
	ProfileDirectory string
	// Output gets the result of each phase when it ends.
	Output io.Writer
	// HasTimeline adds the use of the machine every few seconds.
	HasTimeline bool
}

// A phaseKind selects what a phase does apart from its rates.
type phaseKind uint8

const (
	loadPhase phaseKind = iota
	enrolPhase
	// startPhase starts the core of each host, and requests every certificate.
	startPhase
	// cachePhase fills the caches of the resolvers.
	cachePhase
	// restartPhase is startPhase and cachePhase in new processes, after an outage.
	restartPhase
	// burstPhase renews every certificate at once.
	burstPhase
	regionLossPhase
	overloadPhase
	// rejoinPhase kills a replica and starts it again, and emptyRejoinPhase deletes its data meanwhile.
	rejoinPhase
	emptyRejoinPhase
)

// A phase is one part of a run. Its rates are per second, in the whole fleet.
type phase struct {
	Name     string
	Kind     phaseKind
	Duration time.Duration
	// ChurnRate counts starts, each of which replaces an instance that stops.
	ChurnRate, RenewalRate, RevocationRate float64
	// ReplacementRate counts starts that replace an instance of the lost datacenter.
	ReplacementRate float64
	// Window, unless 0, holds back further hosts while that many requests are pending.
	Window    int
	HasFaults bool
	// Targets name the goals that apply without faults and with them.
	Targets [2]target
}

// A target is a bound on the p99 of a phase, or on the time of one without a Duration.
type target struct {
	Name  string
	Limit time.Duration
}

// definePhases scales the rates of the fleet of 1,000,000 instances to instanceCount.
func definePhases(instanceCount int) map[string]phase {
	scale := float64(instanceCount) / 1e6
	churn := phase{Duration: 20 * time.Second, ChurnRate: 1000 * scale, RenewalRate: float64(instanceCount) / (certificateLifetime / 2).Seconds()}
	revocation, regionLoss, rejoin, emptyRejoin := churn, churn, churn, churn
	rejoin.Kind, emptyRejoin.Kind = rejoinPhase, emptyRejoinPhase
	churn.Targets = [2]target{{"H1", 250 * time.Millisecond}, {"H1", 400 * time.Millisecond}}
	revocation.Duration, revocation.RevocationRate = 2*time.Minute, 1250*scale
	regionLoss.Kind, regionLoss.Duration, regionLoss.ReplacementRate = regionLossPhase, 40*time.Second, 2000*scale
	regionLoss.Targets[0] = target{"H6 p99", time.Second}
	return map[string]phase{
		"churn": churn, "revocation": revocation, "region-loss": regionLoss, "replica-restart": rejoin, "disk-loss": emptyRejoin,
		"steady":       {Duration: 20 * time.Second, RenewalRate: 270, Targets: [2]target{{"H2", 85 * time.Millisecond}, {"H2", 150 * time.Millisecond}}},
		"burst":        {Kind: burstPhase, Targets: [2]target{1: {"H8", 45 * time.Second}}},
		"cold-restart": {Kind: restartPhase, Targets: [2]target{{"H9", time.Minute}}},
		"overload":     {Kind: overloadPhase, Duration: 20 * time.Second},
	}
}

func (p *phase) mayHaveFaults() bool { return p.Kind == loadPhase || p.Kind == burstPhase }

// ListPhases returns the names of all phases, sorted.
func ListPhases() (names []string) {
	phases := definePhases(0)
	for _, name := range slices.Sorted(maps.Keys(phases)) {
		if names = append(names, name); new(phases[name]).mayHaveFaults() {
			names = append(names, faultyPrefix+name)
		}
	}
	return names
}

// listPhases returns the phases of a run, its set-up included.
func (o *Options) listPhases() ([]phase, error) {
	phases := []phase{{Name: "enrol", Kind: enrolPhase}, {Name: "start", Kind: startPhase, Window: setUpWindow}}
	if o.ResolverCount > 0 {
		phases = append(phases, phase{Name: "cache", Kind: cachePhase})
	}
	for _, name := range o.Phases {
		if !slices.Contains(ListPhases(), name) {
			return nil, fmt.Errorf("phase is %q, expected one of %s", name, strings.Join(ListPhases(), ", "))
		}
		if phases[len(phases)-1].Kind == regionLossPhase {
			return nil, fmt.Errorf("phase %s follows region-loss, which must be the last", name)
		}
		baseName, hasFaults := strings.CutPrefix(name, faultyPrefix)
		next := definePhases(o.InstanceCount)[baseName]
		if next.Name, next.HasFaults = name, hasFaults; next.Duration > 0 {
			next.Duration = cmp.Or(o.Duration, next.Duration)
		}
		if next.Duration == 0 {
			next.Window = o.Window
		}
		phases = append(phases, next)
	}
	return phases, nil
}

// complete checks the options, and derives the counts that were left open.
func (o *Options) complete() error {
	siteCount := len(sites.Datacenters)
	divide := func(count, groupSize int) int { return (count + groupSize - 1) / groupSize }
	o.ResolverCount = min(o.ResolverCount, o.HostCount)
	o.CRLHostCount = min(o.CRLHostCount, o.ResolverCount)
	if o.RelayCount < 0 {
		o.RelayCount = siteCount * max(2, divide(o.HostCount, siteCount*hostsPerProcess))
	}
	if o.ShardCount == 0 {
		spareCount := min(maxSpareShards, max(o.InstanceCount/instancesPerShard, o.ResolverCount/resolversPerShard))
		o.ShardCount = siteCount * divide(max(divide(o.HostCount, hostsPerProcess), spareCount), siteCount)
	}
	if o.FaultyRelayCount < 0 {
		o.FaultyRelayCount = divide(o.RelayCount, 20)
	}
	o.CertificateLifetime = certificateLifetime
	switch {
	case o.HostCount < siteCount || o.HostCount > maxHostCount:
		return fmt.Errorf("--hosts is %d, expected %d to %d", o.HostCount, siteCount, maxHostCount)
	case o.InstanceCount < max(o.HostCount, 100) || o.InstanceCount > maxInstanceCount:
		return fmt.Errorf("--instances is %d, expected %d to %d", o.InstanceCount, max(o.HostCount, 100), maxInstanceCount)
	case o.ShardCount < 1 || o.ShardCount%siteCount != 0:
		return fmt.Errorf("--shards is %d, expected a positive multiple of %d", o.ShardCount, siteCount)
	case min(o.ResolverCount, o.CRLHostCount, o.Window) < 0 || o.Duration < 0:
		return fmt.Errorf("--resolvers is %d, --crl-hosts %d, --duration %v and --window %d, expected no negative value", o.ResolverCount, o.CRLHostCount, o.Duration, o.Window)
	case o.HasDedicatedRelay && o.RelayCount < 2:
		return fmt.Errorf("--relays is %d, expected at least 2 with --dedicated-relay", o.RelayCount)
	case slices.Contains(o.Faults, sites.FaultCutLink):
		return fmt.Errorf("fault is %s, which needs the source addresses of the sites command", sites.FaultCutLink)
	}
	return nil
}
