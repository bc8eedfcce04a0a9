// Package largefleet runs a fleet of up to 250,000 hosts, its relays and seven replicas on one machine or several, and measures it in phases.
//
// Every machine calls Run with the same Options, and starts its part of the layout: replicas, relays, real agents and shards. A shard is a
// process that runs thousands of host cores on one event loop. Each host has its own key, connections, incarnation and heartbeats, and verifies its
// own receipts. Only the first hosts have a resolver and a CRL. See tools/fleet/README.md for what a run leaves out.
//
// Invariants: load without a window is open loop, and each request is timed from its scheduled start, retries included. The schedule and the
// faults are a function of the Options, so every process derives them alone: the coordinator only exchanges start times, receipts and
// results. Every answer is checked against the receipts of all shards, and a receipt that arrives late cannot make a right answer wrong.
package largefleet

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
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
	maxLoadFactor                                        = 100
	maxAgentCount                                        = 10_000

	// setUpWindow keeps the set-up from saturating the machine, which starved hosts would take for a failure of their relays.
	setUpWindow = 36_000

	// faultDelay is the time from the start of a phase with a Duration to its fault.
	faultDelay = 3 * time.Second
	// lostDatacenter indexes sites.Datacenters. That site has the replicas r4 and r5.
	lostDatacenter = 1
	// A caller in an overload gives up after overloadTimeout, and any other after requestTimeout.
	overloadTimeout, requestTimeout = 5 * time.Second, 4 * time.Minute
	overloadFactor                  = 5
	factorSeparator                 = "@"
	faultyPrefix                    = "faulty-"
)

// A Size describes a fleet.
type Size struct {
	HostCount, InstanceCount int
	// The first ResolverCount hosts look up names, and the first CRLHostCount of those follow the CRL.
	ResolverCount, CRLHostCount int
	// ShardCount is a multiple of the number of sites.
	ShardCount int
	// AgentCount real agents run beside the shards, in addition to the hosts.
	AgentCount int
}

// Options describe a run.
type Options struct {
	// A negative RelayCount, and a ShardCount of 0, follow from the number of hosts.
	sites.ClusterOptions
	Size
	// Layout, unless empty, places the roles and replaces RelayCount and ShardCount. MachineName is the first word of this machine's line.
	Layout, MachineName string
	// IsResumed continues the run in Directory after the phase power-loss.
	IsResumed bool
	// RelayThreadCount is the GOMAXPROCS of a relay.
	RelayThreadCount int
	// Phases holds names of ListPhases, each with an optional factorSeparator and factor of its rates. The enrolment and the first issuance precede them.
	Phases []string
	// Duration, unless 0, replaces that of each phase that has one.
	Duration time.Duration
	// Window, unless 0, bounds the pending requests of a burst or a cold restart. They are timed from its start anyway.
	Window int
	// HasDedicatedRelay gives the first relay to the hosts with a resolver, and to no other.
	HasDedicatedRelay bool
	// ReplicaCPUs, unless empty, is a list for taskset that confines all replicas.
	ReplicaCPUs string
	// ProfileDirectory, unless empty, gets the profiles and the metrics of each phase.
	ProfileDirectory string
	// Output gets the result of each phase when it ends.
	Output io.Writer `json:"-"`
	// TimelineInterval, unless 0, adds the use of the machines and the p99 for each such interval of a phase.
	TimelineInterval time.Duration

	layout *layout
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
	// powerLossPhase lasts until every machine but the coordinator's has disconnected.
	powerLossPhase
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
	// HasSimulatedOutage kills every process before the phase, and adds outageDuration to the clocks.
	HasSimulatedOutage bool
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
	revocation, regionLoss, rejoin, emptyRejoin, powerLoss := churn, churn, churn, churn, churn
	powerLoss.Kind, powerLoss.Duration = powerLossPhase, 5*time.Minute
	rejoin.Kind, emptyRejoin.Kind = rejoinPhase, emptyRejoinPhase
	churn.Targets = [2]target{{"H1", 250 * time.Millisecond}, {"H1", 350 * time.Millisecond}}
	revocation.Duration, revocation.RevocationRate = 2*time.Minute, 1250*scale
	regionLoss.Kind, regionLoss.Duration, regionLoss.ReplacementRate = regionLossPhase, 40*time.Second, 2000*scale
	regionLoss.Targets[0] = target{"H6 p99", time.Second}
	return map[string]phase{
		"churn": churn, "revocation": revocation, "region-loss": regionLoss, "replica-restart": rejoin, "disk-loss": emptyRejoin, "power-loss": powerLoss,
		"steady":       {Duration: 20 * time.Second, RenewalRate: 270, Targets: [2]target{{"H2", 85 * time.Millisecond}, {"H2", 150 * time.Millisecond}}},
		"burst":        {Kind: burstPhase, Targets: [2]target{1: {"H8", 18 * time.Second}}},
		"cold-restart": {Kind: restartPhase, Targets: [2]target{{"H9", 35 * time.Second}}},
		"overload":     {Kind: overloadPhase, Duration: 20 * time.Second},
	}
}

func (p *phase) mayHaveFaults() bool { return p.Kind == loadPhase || p.Kind == burstPhase }

// applyCapacity sets the rate of an overload from that of the first issuance.
func (p *phase) applyCapacity(capacity float64) {
	if p.Kind == overloadPhase {
		p.RenewalRate = overloadFactor * capacity
	}
}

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
	if o.IsResumed {
		if len(o.Phases) == 0 || o.Phases[0] != "cold-restart" {
			return nil, fmt.Errorf("phases are %v, expected cold-restart first with --resume", o.Phases)
		}
		phases = nil
	}
	for _, fullName := range o.Phases {
		name, factorText, hasFactor := strings.Cut(fullName, factorSeparator)
		factor, err := strconv.Atoi(factorText)
		if !hasFactor {
			factor = 1
		} else if err != nil || factor < 1 || factor > maxLoadFactor {
			return nil, fmt.Errorf("factor of phase %s is %q, expected 1 to %d", name, factorText, maxLoadFactor)
		}
		if !slices.Contains(ListPhases(), name) {
			return nil, fmt.Errorf("phase is %q, expected one of %s", name, strings.Join(ListPhases(), ", "))
		}
		if count := len(phases); count > 0 && (phases[count-1].Kind == regionLossPhase || phases[count-1].Kind == powerLossPhase) {
			return nil, fmt.Errorf("phase %s follows %s, which must be the last", name, phases[count-1].Name)
		}
		baseName, hasFaults := strings.CutPrefix(name, faultyPrefix)
		next := definePhases(o.InstanceCount)[baseName]
		if next.Name, next.HasFaults = fullName, hasFaults; next.Duration > 0 && next.Kind != powerLossPhase {
			next.Duration = cmp.Or(o.Duration, next.Duration)
		}
		for _, rate := range []*float64{&next.ChurnRate, &next.RenewalRate, &next.RevocationRate, &next.ReplacementRate} {
			*rate *= float64(factor)
		}
		if factor > 1 {
			next.Targets = [2]target{}
		}
		if next.Duration == 0 {
			next.Window = o.Window
		}
		if next.HasSimulatedOutage = next.Kind == restartPhase && len(phases) > 0; next.HasSimulatedOutage && o.AgentCount > 0 {
			return nil, fmt.Errorf("--agents is %d, expected 0 with a cold-restart that does not follow --resume: the clock of an agent cannot be advanced", o.AgentCount)
		}
		if next.Kind == overloadPhase && o.IsResumed {
			return nil, errors.New("phase overload needs the rate of the first issuance, which a run with --resume lacks")
		}
		phases = append(phases, next)
	}
	return phases, nil
}

// complete checks the options, and derives the counts that were left open.
func (o *Options) complete(ctx context.Context) (err error) {
	if o.Layout != "" {
		if o.layout, err = parseLayout(ctx, o.Layout, o.BasePort); err != nil {
			return fmt.Errorf("--layout: %w", err)
		}
		o.RelayCount, o.ShardCount = o.layout.countRoles(relayRole), o.layout.countRoles(shardRole)
	}
	siteCount := len(sites.Datacenters)
	o.RotatesFaults = true
	divide := func(count, groupSize int) int { return (count + groupSize - 1) / groupSize }
	o.ResolverCount = min(o.ResolverCount, o.HostCount)
	o.CRLHostCount = min(o.CRLHostCount, o.ResolverCount)
	if o.RelayCount < 0 {
		o.RelayCount = siteCount * max(2, divide(o.HostCount, siteCount*hostsPerProcess))
	}
	if o.ShardCount == 0 && o.layout == nil {
		spareCount := min(maxSpareShards, max(o.InstanceCount/instancesPerShard, o.ResolverCount/resolversPerShard))
		o.ShardCount = siteCount * divide(max(divide(o.HostCount, hostsPerProcess), spareCount), siteCount)
	}
	if o.FaultyRelayCount < 0 {
		o.FaultyRelayCount = divide(o.RelayCount, 20)
	}
	switch {
	case o.HostCount < siteCount || o.HostCount > maxHostCount:
		return fmt.Errorf("--hosts is %d, expected %d to %d", o.HostCount, siteCount, maxHostCount)
	case o.InstanceCount < max(o.HostCount, 100) || o.InstanceCount > maxInstanceCount:
		return fmt.Errorf("--instances is %d, expected %d to %d", o.InstanceCount, max(o.HostCount, 100), maxInstanceCount)
	case o.ShardCount < 1 || o.ShardCount%siteCount != 0:
		return fmt.Errorf("--shards is %d, expected a positive multiple of %d", o.ShardCount, siteCount)
	case min(o.ResolverCount, o.CRLHostCount, o.Window) < 0 || o.Duration < 0:
		return fmt.Errorf("--resolvers is %d, --crl-hosts %d, --duration %v and --window %d, expected no negative value", o.ResolverCount, o.CRLHostCount, o.Duration, o.Window)
	case o.AgentCount < 0 || o.AgentCount > maxAgentCount:
		return fmt.Errorf("--agents is %d, expected 0 to %d", o.AgentCount, maxAgentCount)
	case o.TimelineInterval != 0 && o.TimelineInterval < sampleInterval:
		return fmt.Errorf("--timeline is %v, expected at least %v", o.TimelineInterval, sampleInterval)
	case o.RelayThreadCount < 0:
		return fmt.Errorf("--relay-threads is %d, expected no negative value", o.RelayThreadCount)
	case o.HasDedicatedRelay && o.RelayCount < 2:
		return fmt.Errorf("--relays is %d, expected at least 2 with --dedicated-relay", o.RelayCount)
	case slices.Contains(o.Faults, sites.FaultCutLink):
		return fmt.Errorf("fault is %s, which needs the source addresses of the sites command", sites.FaultCutLink)
	}
	if o.layout == nil {
		o.layout, o.MachineName = newLocalLayout(o.RelayCount, o.ShardCount, o.BasePort), localMachineName
	}
	if !slices.ContainsFunc(o.layout.roles, func(r role) bool { return r.machineName == o.MachineName }) {
		return fmt.Errorf("--machine is %q, expected the first word of a line of --layout", o.MachineName)
	}
	return o.Validate()
}

// describeRun returns the options that all machines must share.
func (o *Options) describeRun() string {
	return fmt.Sprintf("%+v, phases %v, resume %v, duration %v, window %d, round trip %v, faults %v of %v and %v of %d of %d relays",
		o.Size, o.Phases, o.IsResumed, o.Duration, o.Window, o.RoundTrip, o.Faults, o.FaultyReplicas, o.RelayFaults, o.FaultyRelayCount, o.RelayCount)
}
