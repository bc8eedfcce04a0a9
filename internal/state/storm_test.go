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
	hasIncarnations  = flag.Bool("incarnations", false, "whether the requests of BenchmarkStorm belong to a process, as an agent's do")
)

// BenchmarkStorm times the two stages for the first issuance of every instance, its renewal and its release, in random
// order and without the stateless checks. Run it with -benchtime 1x, and with GOGC=300 as in a replica.
func BenchmarkStorm(b *testing.B) {
	h := newServingHarness(b)
	hostKeys, incarnations := h.startFleet(*hostCount)
	issues, order := h.makeUnsignedIssues(0, *instanceCount), rand.New(rand.NewPCG(1, 0)).Perm(*instanceCount)
	for _, phase := range []string{"first", "renewal", "release"} {
		requests := make([]VerifiedRequest, len(issues))
		for i, number := range order {
			issue, _ := issues[number].Operation.(*schema.Issue)
			if *hasIncarnations {
				issue.Incarnation = schema.IncarnationID(incarnations[number%len(hostKeys)])
			}
			request := &schema.Request{
				Author: hostKeys[number%len(hostKeys)], Sequence: schema.NextSequence(0, h.getView().LogSize()),
				Expiry: h.getView().Seal().Age + schema.MaxValidity, Operation: new(*issue),
			}
			if phase == "release" {
				request.Operation = &schema.Release{Name: issue.Name, Incarnation: issue.Incarnation}
			}
			requests[i] = checkSyntax(h.hash, request)
		}
		b.Run(phase, func(b *testing.B) { h.timeStages(b, requests) })
	}
}

func (h *harness) timeStages(b *testing.B, requests []VerifiedRequest) {
	var before, after runtime.MemStats
	var runTime time.Duration
	heapBefore := measureLiveHeap()
	runtime.ReadMemStats(&before)
	start, processorStart := time.Now(), testutil.ReadCPUTime()
	for batch := range slices.Chunk(requests, *stormBatchLength) {
		h.now += 20
		runStart := time.Now()
		unsealed := h.machine.Run(1, h.now, 0, batch)
		runTime += time.Since(runStart)
		if outcome := h.machine.Seal(unsealed).Outcomes[0]; outcome.Refusal != nil || outcome.Duplicate {
			b.Fatalf("outcome is %+v, expected a new entry", outcome)
		}
	}
	count := float64(len(requests))
	b.ReportMetric(float64(runTime.Microseconds())/count, "µs-run")
	b.ReportMetric(float64((time.Since(start)-runTime).Microseconds())/count, "µs-seal")
	b.ReportMetric(float64((testutil.ReadCPUTime()-processorStart).Microseconds())/count, "µs-processor")
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/count, "B-allocated")
	b.ReportMetric(float64(after.Mallocs-before.Mallocs)/count, "allocations")
	b.ReportMetric((measureLiveHeap()-heapBefore)/count, "B-live")
	runtime.KeepAlive(requests)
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
