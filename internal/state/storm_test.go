package state

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

var (
	hostCount        = flag.Int("hosts", 1000, "number of hosts in BenchmarkStorm")
	stormBatchLength = flag.Int("batch", 600, "requests per batch in BenchmarkStorm")
)

// BenchmarkStorm times the first issuance of every instance, in random order, without the
// stateless checks. Run it with -benchtime 1x, and with GOGC=300 as in a replica.
func BenchmarkStorm(b *testing.B) {
	for b.Loop() {
		h := newServingHarness(b)
		h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: schema.DefaultParameters(6 * time.Hour)}))
		h.renewMembers()
		h.accept(h.signAsAdmins(h.makeToken("fleet", "web", 1<<24)))
		var runTime time.Duration
		executeBatches := func(requests []VerifiedRequest) {
			runTime = 0
			for batch := range slices.Chunk(requests, *stormBatchLength) {
				h.now += 60
				start := time.Now()
				unsealed := h.machine.Run(1, h.now, batch)
				runTime += time.Since(start)
				if refusal := h.machine.Seal(unsealed).Outcomes[0].Refusal; refusal != nil {
					b.Fatal(refusal)
				}
			}
		}
		hostKeys, enrollments := h.makeUnsignedEnrollments("fleet", *hostCount)
		executeBatches(enrollments)
		requests := h.makeUnsignedIssues(0, *instanceCount)
		for i := range requests {
			requests[i].Author, requests[i].Expiry = hostKeys[i%len(hostKeys)], h.getView().Seal().Age+schema.MaxValidity
			requests[i] = checkSyntax(h.hash, requests[i].Request)
		}
		rand.New(rand.NewPCG(1, 0)).Shuffle(len(requests), func(i, j int) { requests[i], requests[j] = requests[j], requests[i] })

		var before, after runtime.MemStats
		heapBefore := measureLiveHeap()
		runtime.ReadMemStats(&before)
		start, processorStart := time.Now(), testutil.ReadCPUTime()
		executeBatches(requests)
		count := float64(len(requests))
		b.ReportMetric(float64(runTime.Microseconds())/count, "µs-run")
		b.ReportMetric(float64((time.Since(start)-runTime).Microseconds())/count, "µs-seal")
		b.ReportMetric(float64((testutil.ReadCPUTime()-processorStart).Microseconds())/count, "µs-processor")
		runtime.ReadMemStats(&after)
		b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/count, "B-allocated")
		b.ReportMetric(float64(after.Mallocs-before.Mallocs)/count, "allocations")
		b.ReportMetric((measureLiveHeap()-heapBefore)/count, "B-live")
		runtime.KeepAlive(requests)
		runtime.KeepAlive(h)
	}
}

// makeUnsignedEnrollments returns the keys of count hosts, and their requests with the token.
func (h *harness) makeUnsignedEnrollments(token string, count int) (keys []schema.PublicKey, requests []VerifiedRequest) {
	author := h.deriveKey(token)
	for number := range count {
		name := fmt.Sprint("host-", number)
		key := h.deriveKey(name)
		keys, requests = append(keys, key), append(requests, checkSyntax(h.hash, &schema.Request{
			Author: author, Expiry: h.getView().Seal().Age + schema.MaxValidity,
			Operation: &schema.Enroll{Host: name, Datacenter: "west", HostKey: key}, Approvals: []schema.Approval{{Key: key}},
		}))
	}
	return keys, requests
}
