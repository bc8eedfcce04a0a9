package largefleet

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/lomafreight/septet/internal/testing/fleet"
	"github.com/lomafreight/septet/internal/testing/sites"
	"github.com/lomafreight/septet/schema"
)

const (
	servicePrefix = "service-"
	// No endpoint is ever dialled.
	endpointNetwork, endpointPort = "10.0.0.0/8", 8443
	// An instance ID has 16 characters, like the suffix of a Kubernetes pod's name. Its last five are its number in base 36.
	instanceIDLength, instanceSuffixLength, firstInstanceSuffix = 16, 5, 36 * 36 * 36 * 36
	// jobsPerThousand of the slots hold short-lived instances, and get half of the churn. So each lives for 30 s.
	jobsPerThousand = 15
	// In an overload, one host in quietHostPeriod makes only its share of quietRate requests a second.
	quietHostPeriod, quietRate = 100, 10
)

// A plan says which instances exist. A service has a fixed number of slots, each of which holds one instance at a time.
// Instances are numbered in the order of their starts, and the first in a slot has the number of that slot.
type plan struct {
	Size
	serviceNames []string
	// serviceInstances holds every instance that each service has had.
	serviceInstances [][]int32
	instances        []plannedInstance
	// current holds the latest instance of each slot.
	current []int32
	// Events visit the slots of each cycle in turn, so two events rarely concern one instance at the same time.
	jobs, services slotCycle
	random         *rand.Rand
	// phaseStart and phaseEnd are the plan times of the latest phase. Plan time is the sum of the Durations, and starts at 1 ns.
	phaseStart, phaseEnd time.Duration
}

type plannedInstance struct {
	service, host int32
	// stopAt is the plan time of its stop, or 0 if it has none so far.
	stopAt time.Duration
}

// A slotCycle is a list of slots and the position of the next.
type slotCycle struct {
	slots    []int32
	position int
}

// drawSlot returns the next slot for which isEligible holds, or -1 if there is none.
func (c *slotCycle) drawSlot(isEligible func(slot int32) bool) int32 {
	for range c.slots {
		slot := c.slots[c.position]
		if c.position = (c.position + 1) % len(c.slots); isEligible(slot) {
			return slot
		}
	}
	return -1
}

type eventKind uint8

const (
	startEvent eventKind = iota
	stopEvent
	renewalEvent
	quietRenewalEvent
	revocationEvent
)

// An event is what happens to an instance at a time after the start of its phase.
type event struct {
	at       time.Duration
	instance int32
	kind     eventKind
}

func newPlan(size Size) *plan {
	p := &plan{Size: size, phaseEnd: 1, random: rand.New(rand.NewPCG(1, 1)), instances: make([]plannedInstance, size.InstanceCount), current: make([]int32, size.InstanceCount)}
	for slot := range p.current {
		p.current[slot] = int32(slot)
	}
	numbers, starts := slices.Clone(p.current), fleet.ComputeServiceStarts(size.InstanceCount, size.InstanceCount/meanServiceSize)
	for service := range len(starts) - 1 {
		p.serviceNames = append(p.serviceNames, servicePrefix+strconv.Itoa(service))
		p.serviceInstances = append(p.serviceInstances, slices.Clip(numbers[starts[service]:starts[service+1]]))
		for _, instance := range p.serviceInstances[service] {
			p.instances[instance].service = int32(service)
		}
	}
	order := slices.Clone(p.current)
	shuffle := func() { p.random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] }) }
	shuffle()
	for position, instance := range order {
		p.instances[instance].host = int32(position % size.HostCount)
	}
	shuffle()
	jobCount := max(1, len(order)*jobsPerThousand/1000)
	p.jobs.slots, p.services.slots = order[:jobCount], order[jobCount:]
	return p
}

func getDatacenterIndex(host int32) int { return int(host) % len(sites.Datacenters) }

func (p *plan) isInLostDatacenter(instance int32) bool {
	return getDatacenterIndex(p.instances[instance].host) == lostDatacenter
}

// addPhase advances the plan to the end of next, and returns the events of the whole fleet in the order of their times if it has a Duration.
func (p *plan) addPhase(next *phase) []event {
	p.phaseStart, p.phaseEnd = p.phaseEnd, p.phaseEnd+next.Duration
	switch next.Kind {
	case startPhase, restartPhase:
		return p.listEventsOfAllSlots(startEvent)
	case burstPhase:
		return p.listEventsOfAllSlots(renewalEvent)
	default:
		return p.scheduleLoad(next)
	}
}

func (p *plan) listEventsOfAllSlots(kind eventKind) []event {
	events := make([]event, len(p.current))
	for slot, instance := range p.current {
		events[slot] = event{0, instance, kind}
	}
	return events
}

// A stream is a kind of load at a constant rate, from one time on.
type stream struct {
	from     time.Duration
	rate     float64
	schedule func(at time.Duration)
	count    int
}

func (s *stream) getNextTime() time.Duration {
	return s.from + time.Duration(float64(s.count)/s.rate*float64(time.Second))
}

func (p *plan) scheduleLoad(next *phase) (events []event) {
	var isLost bool
	isRunning := func(slot int32) bool { return !isLost || !p.isInLostDatacenter(p.current[slot]) }
	isQuiet := func(slot int32) bool {
		return next.Kind == overloadPhase && p.instances[p.current[slot]].host%quietHostPeriod == 0
	}
	addEvent := func(kind eventKind, cycle *slotCycle, isEligible func(int32) bool) func(time.Duration) {
		return func(at time.Duration) {
			slot := cycle.drawSlot(isEligible)
			if slot < 0 {
				return
			}
			if kind != startEvent {
				events = append(events, event{at, p.current[slot], kind})
			}
			if kind == stopEvent {
				p.instances[p.current[slot]].stopAt = p.phaseStart + at
			}
			if kind == startEvent || kind == stopEvent {
				events = append(events, event{at, p.replaceInstance(slot, isLost), startEvent})
			}
		}
	}
	// The cycles of replacements and of quiet hosts pass over most slots, and so must not advance the others.
	lostSlots, quietSlots := p.services, p.services
	streams := []*stream{
		{rate: next.ChurnRate / 2, schedule: addEvent(stopEvent, &p.jobs, isRunning)},
		{rate: next.ChurnRate / 2, from: time.Millisecond, schedule: addEvent(stopEvent, &p.services, isRunning)},
		{rate: next.RenewalRate, schedule: addEvent(renewalEvent, &p.services, func(slot int32) bool { return isRunning(slot) && !isQuiet(slot) })},
		{rate: next.RevocationRate, schedule: addEvent(revocationEvent, &p.services, isRunning)},
		{rate: next.ReplacementRate, from: faultDelay, schedule: addEvent(startEvent, &lostSlots, func(slot int32) bool { return !isRunning(slot) })},
	}
	// Half a cycle ahead, no other event reaches a replacement while it starts.
	lostSlots.position = (lostSlots.position + len(lostSlots.slots)/2) % len(lostSlots.slots)
	if next.Kind == overloadPhase {
		streams = append(streams, &stream{rate: quietRate, schedule: addEvent(quietRenewalEvent, &quietSlots, isQuiet)})
	}
	streams = slices.DeleteFunc(streams, func(s *stream) bool { return s.rate == 0 })
	for len(streams) > 0 {
		earliest := slices.MinFunc(streams, func(a, b *stream) int { return cmp.Compare(a.getNextTime(), b.getNextTime()) })
		at := earliest.getNextTime()
		if at >= next.Duration {
			break
		}
		isLost = next.Kind == regionLossPhase && at >= faultDelay
		earliest.schedule(at)
		earliest.count++
	}
	return events
}

// replaceInstance puts a new instance on a random host in slot.
func (p *plan) replaceInstance(slot int32, avoidsLostDatacenter bool) int32 {
	added, service := int32(len(p.instances)), p.instances[slot].service
	host := p.random.Int32N(int32(p.HostCount))
	for avoidsLostDatacenter && getDatacenterIndex(host) == lostDatacenter {
		host = p.random.Int32N(int32(p.HostCount))
	}
	p.instances, p.current[slot] = append(p.instances, plannedInstance{service: service, host: host}), added
	p.serviceInstances[service] = append(p.serviceInstances[service], added)
	return added
}

func appendInstanceID(buffer []byte, instance int32) []byte {
	buffer = strconv.AppendUint(buffer, uint64(instance)*0x9e3779b97f4a7c15>>24|1<<39, 16)
	return strconv.AppendInt(append(buffer, '-'), firstInstanceSuffix+int64(instance), 36)
}

func (p *plan) getName(instance int32) schema.InstanceName {
	return schema.InstanceName{Service: p.serviceNames[p.instances[instance].service], Instance: string(appendInstanceID(nil, instance))}
}

// findInstance is the inverse of getName.
func (p *plan) findInstance(name schema.InstanceName) (instance int32, found bool) {
	if len(name.Instance) != instanceIDLength {
		return 0, false
	}
	suffix, err := strconv.ParseInt(name.Instance[instanceIDLength-instanceSuffixLength:], 36, 32)
	if instance = int32(suffix) - firstInstanceSuffix; err != nil || instance < 0 || int(instance) >= len(p.instances) {
		return 0, false
	}
	var buffer [instanceIDLength]byte
	return instance, name.Service == p.serviceNames[p.instances[instance].service] && name.Instance == string(appendInstanceID(buffer[:0], instance))
}

// findAddress returns the instance that has the IP address.
func (p *plan) findAddress(address netip.Addr) (instance int32, found bool) {
	octets := address.As16()
	instance = int32(octets[13])<<16 | int32(octets[14])<<8 | int32(octets[15])
	return instance, int(instance) < len(p.instances) && getAddress(instance).Addr() == address
}

// getAddress returns an address that no other instance has.
func getAddress(instance int32) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, byte(instance >> 16), byte(instance >> 8), byte(instance)}), endpointPort+uint16(instance>>24))
}
