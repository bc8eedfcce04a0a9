package state

import (
	"flag"
	"math/rand/v2"
	"runtime"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/arena"
	"github.com/lomafreight/septet/schema"
)

var instanceCount = flag.Int("instances", 160_000, "number of instances in BenchmarkFleet")

func measureLiveHeap() float64 {
	arena.Collect()
	runtime.GC()
	var statistics runtime.MemStats
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkFleet times the serial work for a fleet, without the stateless checks. Run it with
// -benchtime 1x. It registers every instance, then renews instances in random order.
func BenchmarkFleet(b *testing.B) {
	const batchSize, sampleCount = 1000, 100_000
	for b.Loop() {
		h, random := newServingHarness(b), rand.New(rand.NewPCG(1, 0))
		h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: schema.DefaultParameters(6 * time.Hour)}))
		h.renewMembers()
		var elapsed time.Duration
		executeBatch := func(requests []VerifiedRequest) *Result {
			h.now += 10
			start := time.Now()
			result := h.machine.Execute(1, h.now, requests)
			elapsed += time.Since(start)
			if refusal := result.Outcomes[0].Refusal; refusal != nil {
				b.Fatal(refusal)
			}
			return result
		}
		reportElapsed := func(count int, unit string) {
			b.ReportMetric(float64(elapsed.Microseconds())/float64(count), unit)
			elapsed = 0
		}
		makeRenewals := func(count int) (requests []VerifiedRequest) {
			for range count {
				requests = append(requests, h.makeUnsignedIssues(random.IntN(*instanceCount), 1)...)
			}
			return requests
		}

		for first := 0; first < *instanceCount; first += batchSize {
			executeBatch(h.makeUnsignedIssues(first, batchSize))
		}
		reportElapsed(*instanceCount, "µs/new")
		b.ReportMetric(measureLiveHeap()/1e6, "MB-live")
		h.advanceUnreplayed(2 * time.Minute) // expires the first requests, as before a real renewal

		start := time.Now()
		h.follower = h.restoreMachine()
		b.ReportMetric(time.Since(start).Seconds(), "s/snapshot+restore")
		var replayElapsed time.Duration
		for range sampleCount / batchSize {
			entries := executeBatch(makeRenewals(batchSize)).Entries
			start := time.Now()
			_, err := h.follower.Replay(entries, SkipSignatures)
			replayElapsed += time.Since(start)
			h.requireNoError(err)
		}
		reportElapsed(sampleCount, "µs/renewal")
		b.ReportMetric(sampleCount/replayElapsed.Seconds(), "replayed/s")
		for range sampleCount / 10 {
			executeBatch(makeRenewals(1))
		}
		reportElapsed(sampleCount/10, "µs/batch-of-1")

		revocation := h.verify(h.signAsAdmins(&schema.RevokeInstance{Name: schema.InstanceName{Service: "web-service-0", Instance: "instance-0"}}))
		executeBatch(revocation)
		reportElapsed(1, "µs/revocation")
	}
}

func (h *harness) advanceUnreplayed(duration time.Duration) {
	for end := h.now + toMilliseconds(duration); h.now < end; {
		h.now += 10_000
		h.machine.Execute(1, h.now, nil)
	}
}
