package main

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// The services have the sizes and the popularity of those of `septet-fleet storm`.
const (
	fleetSize, meanServiceSize       = 160_000, 4
	sizeExponent, popularityExponent = 0.9, 1.1
)

// A scenario changes names at changeRate a second. GetChange returns change number index.
type scenario struct {
	name                      string
	instanceCount, changeRate int
	startsEmpty               bool
	getChange                 func(f *fleet, index int) schema.Endpoint
}

var scenarios = []scenario{
	{"rest", fleetSize, 15, false, (*fleet).moveInstance},
	{"storm", fleetSize, 270, false, (*fleet).moveInstance},
	{"create", 8100, 270, true, (*fleet).moveInstance},
	{"deploy", fleetSize, 200, false, (*fleet).redeployLargestService},
	{"restart", fleetSize, 3000, false, (*fleet).moveInstance},
	{"burst", fleetSize, 8000, true, (*fleet).moveInstance},
	{"sweep", fleetSize, 8000, true, makeSweep(0)},
	{"sweep-20", fleetSize, 8000, true, makeSweep(0.2)},
}

func (s scenario) listInitialEndpoints(f *fleet) []schema.Endpoint {
	endpoints := []schema.Endpoint{*nametrie.MakeRevocationListEndpoint(1)} // A real trie is never empty.
	for index := 0; index < s.instanceCount && !s.startsEmpty; index++ {
		endpoints = append(endpoints, f.moveInstance(index))
	}
	return endpoints
}

// makeSweep returns the changes of a backlog that seven replicas each order by key. Their speeds differ by up to spread.
func makeSweep(spread float64) func(*fleet, int) schema.Endpoint {
	return func(f *fleet, index int) schema.Endpoint {
		if index == 0 {
			times := make([]float64, len(f.instances))
			for instance, name := range f.instances {
				key := nametrie.Key(name)
				times[instance] = float64(binary.BigEndian.Uint32(key[:])) * (1 + spread*float64(instance%7)/6)
			}
			slices.SortFunc(f.order, func(a, b int) int { return cmp.Compare(times[a], times[b]) })
		}
		return f.moveInstance(index)
	}
}

type fleet struct {
	random                         *rand.Rand
	serviceCount, instanceIDLength int
	// instances is sorted by service, largest first, and order is a permutation of its indexes.
	instances []schema.InstanceName
	order     []int
}

func formatService(rank uint64) string { return fmt.Sprintf("freight-service-%d", rank) }

func newFleet(instanceCount, instanceIDLength int) *fleet {
	return newSkewedFleet(instanceCount, instanceCount/meanServiceSize, instanceIDLength)
}

func newSkewedFleet(instanceCount, serviceCount, instanceIDLength int) *fleet {
	f := &fleet{serviceCount: serviceCount, random: rand.New(rand.NewPCG(1, 1)), instanceIDLength: instanceIDLength}
	var totalWeight, weight float64
	for rank := range serviceCount {
		totalWeight += math.Pow(float64(rank+1), -sizeExponent)
	}
	for rank := range serviceCount {
		weight += math.Pow(float64(rank+1), -sizeExponent)
		for end := rank + 1 + int(float64(instanceCount-serviceCount)*weight/totalWeight); len(f.instances) < end; {
			f.instances = append(f.instances, f.makeName(rank, len(f.instances)))
		}
	}
	f.order = f.random.Perm(len(f.instances))
	return f
}

func (f *fleet) makeName(rank, number int) schema.InstanceName {
	return schema.InstanceName{Service: formatService(uint64(rank)), Instance: fmt.Sprintf("i%0*d", f.instanceIDLength-1, number)}
}

func (f *fleet) drawEndpoint(name schema.InstanceName) schema.Endpoint {
	address := fmt.Sprintf("198.18.%d.%d:%d", f.random.IntN(256), f.random.IntN(256), 1024+f.random.IntN(8000))
	return schema.Endpoint{InstanceName: name, Address: address, Datacenter: "dc1"}
}

func (f *fleet) moveInstance(index int) schema.Endpoint {
	return f.drawEndpoint(f.instances[f.order[index%len(f.order)]])
}

// redeployLargestService adds an instance and removes one by turns.
func (f *fleet) redeployLargestService(index int) schema.Endpoint {
	if index%2 == 0 {
		return f.drawEndpoint(f.makeName(0, len(f.instances)+index))
	}
	return schema.Endpoint{InstanceName: f.instances[index/2]}
}

// drawDependencies returns count distinct services, of which the large ones are the most likely.
func (f *fleet) drawDependencies(count int) (services []string) {
	popularity, isDrawn := rand.NewZipf(f.random, popularityExponent, 1, uint64(f.serviceCount-1)), map[uint64]bool{}
	for len(services) < count {
		rank := popularity.Uint64()
		if !isDrawn[rank] {
			services, isDrawn[rank] = append(services, formatService(rank)), true
		}
	}
	return services
}
