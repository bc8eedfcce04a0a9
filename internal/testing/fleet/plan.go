// Package fleet loads a running cluster through package client. RunStorm simulates many hosts in one
// process. RunHost loads one real host and its agent, as part of a scenario on many machines.
//
// Invariants: load is open loop, and each operation is timed from its scheduled start, retries
// included. Every certificate, receipt and lookup answer is verified. The fleet is a function of the
// run ID and the counts, so shards and hosts agree on it without communicating.
package fleet

import (
	"crypto/sha256"
	"math"
	"math/rand/v2"
	"net/netip"
	"strconv"
	"strings"

	"github.com/lomafreight/septet/schema"
)

const (
	meanServiceSize = 4
	// serviceSizeExponent gives the largest of 40,000 services about 6,000 instances.
	serviceSizeExponent = 0.9
	// endpointNetwork is reserved for benchmarks by RFC 2544. No endpoint is ever dialled.
	endpointNetwork = "198.18.0.0/15"
	addressCount    = 1 << 17
	firstPort       = 1024
	// firstInstanceSuffix is the least number with five digits in base 36.
	firstInstanceSuffix = 36 * 36 * 36 * 36
)

// A plan assigns instances to services and hosts. Instances are numbered service by service.
type plan struct {
	runID     string
	hostCount int
	issuer    schema.IssuerKind
	// serviceStarts[s] is the first instance of service s, and the last element is the instance count.
	serviceStarts []int
	serviceNames  []string
	instances     []plannedInstance
	// order holds the instances in the order of their requests.
	order []int
}

type plannedInstance struct{ service, host int }

func newPlan(runID string, instanceCount, hostCount int) *plan {
	p := &plan{runID: runID, hostCount: hostCount, instances: make([]plannedInstance, instanceCount)}
	p.serviceStarts = ComputeServiceStarts(instanceCount, max(1, instanceCount/meanServiceSize))
	for service := range len(p.serviceStarts) - 1 {
		p.serviceNames = append(p.serviceNames, p.getPrefix()+strconv.Itoa(service))
		for i := p.serviceStarts[service]; i < p.serviceStarts[service+1]; i++ {
			p.instances[i].service = service
		}
	}
	p.order = p.newRandom("order").Perm(instanceCount)
	for position, instance := range p.order {
		p.instances[instance].host = position % hostCount
	}
	return p
}

// ComputeServiceStarts gives each service one instance and a Zipf share of the others. It returns the first instance
// of each service, and then instanceCount.
func ComputeServiceStarts(instanceCount, serviceCount int) []int {
	cumulativeWeights := make([]float64, serviceCount+1)
	for rank := 1; rank <= serviceCount; rank++ {
		cumulativeWeights[rank] = cumulativeWeights[rank-1] + math.Pow(float64(rank), -serviceSizeExponent)
	}
	starts := make([]int, serviceCount+1)
	for service, weight := range cumulativeWeights {
		starts[service] = service + int(math.Round(float64(instanceCount-serviceCount)*weight/cumulativeWeights[serviceCount]))
	}
	return starts
}

// newRandom returns the run's generator for one purpose.
func (p *plan) newRandom(purpose string) *rand.Rand {
	return rand.New(rand.NewChaCha8(sha256.Sum256([]byte(p.runID + "/" + purpose))))
}

// getPrefix returns the start of every service, host and group name of the run.
func (p *plan) getPrefix() string { return "storm-" + p.runID + "-" }

// getName returns an instance ID of 16 characters, like the suffix of a Kubernetes pod's name.
func (p *plan) getName(instance int) schema.InstanceName {
	id := strconv.AppendUint(make([]byte, 0, 16), hashInstance(instance)|1<<39, 16)
	id = strconv.AppendInt(append(id, '-'), int64(firstInstanceSuffix+instance), 36)
	return schema.InstanceName{Service: p.serviceNames[p.instances[instance].service], Instance: string(id)}
}

// hashInstance returns a multiplicative hash of 40 bits.
func hashInstance(instance int) uint64 { return uint64(instance) * 0x9e3779b97f4a7c15 >> 24 }

// findInstance is the inverse of getName.
func (p *plan) findInstance(name schema.InstanceName) (int, bool) {
	_, suffix, _ := strings.Cut(name.Instance, "-")
	number, err := strconv.ParseInt(suffix, 36, 32)
	instance := int(number) - firstInstanceSuffix
	return instance, err == nil && instance >= 0 && instance < len(p.instances) && p.getName(instance) == name
}

// getAddress returns an address that no other instance has.
func getAddress(instance int) string {
	offset := instance % addressCount
	ip := netip.AddrFrom4([4]byte{198, byte(18 + offset>>16), byte(offset >> 8), byte(offset)})
	return netip.AddrPortFrom(ip, uint16(firstPort+instance/addressCount)).String()
}

// getMovedAddress returns a second address that no other instance has.
func (p *plan) getMovedAddress(instance int) string { return getAddress(len(p.instances) + instance) }

// getAddressOffset returns, for the IP address of getAddress(instance), instance modulo addressCount.
func getAddressOffset(ip [4]byte) (offset int, ok bool) {
	return int(ip[1]&1)<<16 | int(ip[2])<<8 | int(ip[3]), ip[0] == 198 && ip[1]&^1 == 18
}
