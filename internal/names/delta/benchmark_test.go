package delta

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// A churningFleet has 1,000,000 instances of 40,000 services, whose sizes and popularity fall with their rank.
type churningFleet struct {
	random    *rand.Rand
	editor    *trie.Editor
	weights   []float64
	instances []fleetInstance
}

type fleetInstance struct{ service, number int }

const fleetServiceCount, fleetInstanceCount = 40_000, 1_000_000

func newChurningFleet() *churningFleet {
	f := &churningFleet{random: rand.New(rand.NewPCG(1, 1)), editor: trie.Trie{}.Edit(), weights: make([]float64, fleetServiceCount+1)}
	for rank := range fleetServiceCount {
		f.weights[rank+1] = f.weights[rank] + math.Pow(float64(rank+1), -0.9)
	}
	f.instances = make([]fleetInstance, fleetInstanceCount)
	for index := range f.instances {
		f.startInstance(index)
	}
	return f
}

func (f *churningFleet) listLeaves(instance fleetInstance) []nametrie.Leaf {
	name := schema.InstanceName{Service: fmt.Sprint("service-", instance.service), Instance: fmt.Sprintf("%016x", instance.number)}
	address := fmt.Sprintf("10.%d.%d.%d:8443", instance.number%256, instance.number>>8%256, instance.number>>16%256)
	endpoint := schema.Endpoint{InstanceName: name, Address: address, Datacenter: fmt.Sprint("dc", instance.number%3)}
	if (f.weights[instance.service+1]-f.weights[instance.service])/f.weights[fleetServiceCount]*fleetInstanceCount <= nametrie.SampleSize {
		return []nametrie.Leaf{{Endpoint: endpoint}}
	}
	return []nametrie.Leaf{{Endpoint: endpoint}, {Endpoint: endpoint, Section: nametrie.Section{}.GetLocal(endpoint.Datacenter)}}
}

func (f *churningFleet) startInstance(index int) {
	service, _ := slices.BinarySearch(f.weights[1:], f.random.Float64()*f.weights[fleetServiceCount])
	f.instances[index] = fleetInstance{service, f.random.Int()}
	for _, leaf := range f.listLeaves(f.instances[index]) {
		f.editor.Set(leaf.GetKey(), wire.Marshal(&leaf))
	}
}

func (f *churningFleet) replaceInstances(count int) trie.Trie {
	for range count {
		index := f.random.IntN(len(f.instances))
		for _, leaf := range f.listLeaves(f.instances[index]) {
			f.editor.Delete(leaf.GetKey())
		}
		f.startInstance(index)
	}
	return f.editor.Commit()
}

func (f *churningFleet) drawSelection(maxOffset uint16) Selection {
	popularity, selection := rand.NewZipf(f.random, 1.1, 1, fleetServiceCount-1), NewSelection(Sample{MaxLeaves: nametrie.SampleSize, MaxOffset: maxOffset})
	for index := range 4 {
		selection.sample.Path[index] = byte(f.random.Uint32())
	}
	for len(selection.selectors) < 100 {
		selection = selection.Update([]Selector{{nametrie.ServicePrefix(fmt.Sprint("service-", popularity.Uint64())), true}}, nil)
	}
	return selection
}

// BenchmarkSync times the deltas of 2,750 resolvers of 100 services, in the 11 cohorts of a busy relay, at several rates of starts and stops
// a second, and without and with offsets.
// One iteration is one cohort. The figures are those of the median cohort.
func BenchmarkSync(b *testing.B) {
	const cohortCount, cohortSize = 11, 250
	f := newChurningFleet()
	for _, load := range [][2]int{{2000, 0}, {2000, 8}, {22_000, 8}} {
		changeRate, maxOffset := load[0], uint16(load[1])
		b.Run(fmt.Sprintf("rate=%d/offset=%d", changeRate, maxOffset), func(b *testing.B) {
			partials, bases := make([]*Partial, cohortCount*cohortSize), make([]trie.Trie, cohortCount)
			for index := range partials {
				partials[index] = &Partial{selection: f.drawSelection(maxOffset)}
			}
			var encoder Encoder
			var encodeTimes, decodeTimes []time.Duration
			encoded, length := make([][]byte, cohortSize), 0
			syncCohort := func() {
				cohort, next := len(encodeTimes)%cohortCount, f.replaceInstances(changeRate/2/10)
				members, start := partials[cohort*cohortSize:][:cohortSize], time.Now()
				for index, partial := range members {
					encoded[index], _ = encoder.Append(encoded[index][:0], &Version{bases[cohort], partial.selection, partial.offsets}, &Version{Trie: next, Selection: partial.selection}, math.MaxInt)
				}
				encodeTimes, start, length = append(encodeTimes, time.Since(start)), time.Now(), 0
				for index, partial := range members {
					var err error
					if members[index], err = partial.Apply(encoded[index], next.Root(), partial.selection); err != nil {
						b.Fatal(err)
					}
					length += len(encoded[index])
				}
				decodeTimes, bases[cohort] = append(decodeTimes, time.Since(start)), next
			}
			for range cohortCount {
				syncCohort()
			}
			for b.Loop() {
				syncCohort()
			}
			for unit, times := range map[string][]time.Duration{
				"first-encode-µs": encodeTimes[:cohortCount], "first-decode-µs": decodeTimes[:cohortCount], "encode-µs": encodeTimes[cohortCount:], "decode-µs": decodeTimes[cohortCount:],
			} {
				slices.Sort(times)
				b.ReportMetric(float64(times[len(times)/2].Microseconds())/cohortSize, unit)
			}
			b.ReportMetric(float64(length)/cohortSize, "B/sync")
		})
	}
}
