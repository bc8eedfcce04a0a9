package state

import (
	"crypto/sha256"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/arena"
	"github.com/lomafreight/septet/schema"
)

// A churnShape is a fleet whose instances are replaced at a constant rate.
type churnShape struct {
	hostCount, instanceCount, serviceCount, startsPerSecond int
	lifetime                                                time.Duration
}

// A churnGenerator drives the Machine of a harness in simulated log time, with unsigned requests.
type churnGenerator struct {
	*harness
	churnShape
	random       *rand.Rand
	services     *rand.Zipf
	incarnations []schema.IncarnationID
	// running has the live instances. The latest of them are at the indexes in recent.
	running     []churnInstance
	recent      []int
	startCount  uint32
	nextRenewal int
}

type churnInstance struct{ number, service uint32 }

func makeChurnHostKey(number int) schema.PublicKey { return sha256.Sum256(fmt.Append(nil, number)) }

func newChurnGenerator(t testing.TB, shape churnShape) *churnGenerator {
	g := &churnGenerator{harness: newServingHarness(t), churnShape: shape, random: rand.New(rand.NewPCG(1, 1))}
	g.services = rand.NewZipf(g.random, 1.01, 4, uint64(shape.serviceCount-1))
	g.accept(g.signAsAdmins(&schema.SetParameters{Parameters: schema.DefaultParameters(shape.lifetime)}))
	g.renewMembers()
	g.accept(g.signAsAdmins(g.makeToken("fleet", "web", 1<<24)))
	const batchLength = 1000
	for first := 0; first < shape.hostCount; first += batchLength {
		var enrolments, openings []VerifiedRequest
		for number := first; number < min(first+batchLength, shape.hostCount); number++ {
			key := makeChurnHostKey(number)
			enroll := &schema.Enroll{Host: fmt.Sprintf("host-%06d", number), Datacenter: fmt.Sprint("region-", number%3), HostKey: key}
			enrolments = append(enrolments, g.makeRequest(g.deriveKey("fleet"), enroll, schema.Approval{Key: key}))
		}
		g.executeUnreplayed(enrolments)
		for index := range enrolments {
			openings = append(openings, g.makeRequest(makeChurnHostKey(first+index), &schema.OpenIncarnation{Process: schema.AgentProcess}))
		}
		for _, outcome := range g.executeUnreplayed(openings).Outcomes {
			g.incarnations = append(g.incarnations, schema.IncarnationID(outcome.Index))
		}
	}
	for len(g.running) < shape.instanceCount {
		var issues []VerifiedRequest
		for range min(batchLength, shape.instanceCount-len(g.running)) {
			g.running = append(g.running, g.drawInstance())
			issues = append(issues, g.makeInstanceRequest(g.running[len(g.running)-1], false))
		}
		g.executeUnreplayed(issues)
	}
	return g
}

func (g *churnGenerator) drawInstance() churnInstance {
	g.startCount++
	return churnInstance{g.startCount, uint32(g.services.Uint64())}
}

func (g *churnGenerator) makeRequest(author schema.PublicKey, operation schema.Operation, approvals ...schema.Approval) VerifiedRequest {
	g.sequence = max(g.sequence, schema.NextSequence(0, g.getView().LogSize()))
	expiry := g.getView().Seal().Age + time.Minute
	return checkSyntax(g.hash, &schema.Request{Author: author, Sequence: g.sequence, Expiry: expiry, Operation: operation, Approvals: approvals})
}

func (g *churnGenerator) makeInstanceRequest(i churnInstance, isRelease bool) VerifiedRequest {
	hostNumber := int(i.number) % g.hostCount
	name := schema.InstanceName{Service: fmt.Sprintf("web-service-%05d", i.service), Instance: fmt.Sprintf("instance-%08d", i.number)}
	if isRelease {
		return g.makeRequest(makeChurnHostKey(hostNumber), &schema.Release{Name: name, Incarnation: g.incarnations[hostNumber]})
	}
	address := fmt.Sprintf("10.%d.%d.%d:8443", byte(i.number>>16), byte(i.number>>8), byte(i.number))
	return g.makeRequest(makeChurnHostKey(hostNumber), &schema.Issue{Name: name, PublicKeyInfo: testLeafKey, Address: address, Incarnation: g.incarnations[hostNumber]})
}

func (g *churnGenerator) executeUnreplayed(requests []VerifiedRequest) *Result {
	result := g.machine.Execute(1, g.now, requests)
	for i, outcome := range result.Outcomes {
		if outcome.Refusal != nil || outcome.Duplicate {
			g.Fatalf("%T has refusal %v at age %v, expected a new entry", requests[i].Operation, outcome.Refusal, result.View.seal.Age)
		}
	}
	return result
}

// makeSecond renews each instance once in half a lifetime, and replaces others. Half of those have started in the last minute.
func (g *churnGenerator) makeSecond() []VerifiedRequest {
	g.now += 1000
	var requests []VerifiedRequest
	if g.now%toMilliseconds(g.lifetime/4) < 1000 {
		requests = g.verify(g.signRenewals(MaxStateVersion)...)
	}
	isChanged := map[int]bool{}
	for range g.instanceCount/int(g.lifetime.Seconds()/2) + 1 {
		g.nextRenewal = (g.nextRenewal + 1) % g.instanceCount
		requests, isChanged[g.nextRenewal] = append(requests, g.makeInstanceRequest(g.running[g.nextRenewal], false)), true
	}
	for count := 0; count < g.startsPerSecond; {
		index := g.random.IntN(g.instanceCount)
		if len(g.recent) > 0 && g.random.IntN(2) == 0 {
			index = g.recent[g.random.IntN(len(g.recent))]
		}
		if !isChanged[index] {
			stopped := g.running[index]
			g.running[index], g.recent, isChanged[index], count = g.drawInstance(), append(g.recent, index), true, count+1
			requests = append(requests, g.makeInstanceRequest(stopped, true), g.makeInstanceRequest(g.running[index], false))
		}
	}
	g.recent = g.recent[max(0, len(g.recent)-60*g.startsPerSecond):]
	return requests
}

func (g *churnGenerator) runFor(duration time.Duration) {
	for range duration / time.Second {
		g.executeUnreplayed(g.makeSecond())
	}
}

// measureSizes returns the size of everything in the Machine that churn adds to.
func (g *churnGenerator) measureSizes() map[string]int {
	x := g.machine.indexes
	sizes := map[string]int{
		"name leaves": g.getView().names.Len(), "timers": x.timers.length,
		"keys by host": x.ownedKeys.elements.length, "keys by service": x.services.keys.elements.length,
	}
	for key, value := range g.getView().records.All() {
		if recordKind(key[0]) == kindForgottenHead { // the ring's newest page
			key[0] = byte(kindForgottenPage)
		}
		sizes[fmt.Sprint("records of kind ", key[0])]++
		sizes[fmt.Sprint("bytes of kind ", key[0])] += len(value)
	}
	return sizes
}

func TestStateLevelsOffUnderChurn(t *testing.T) {
	t.Parallel()
	const lifetime = 20 * time.Minute
	g := newChurnGenerator(t, churnShape{hostCount: 200, instanceCount: 2000, serviceCount: 80, startsPerSecond: 5, lifetime: lifetime})
	g.runFor(schema.MaxValidity + lifetime) // a tombstone lasts for the longer of the two
	for g.countRecords(kindForgottenPage) < forgottenPageCount {
		g.runFor(5 * time.Minute)
	}
	level := g.measureSizes()
	g.runFor(schema.MaxValidity)
	for name, size := range g.measureSizes() {
		if size > level[name]*11/10+100 {
			t.Errorf("%s: %d after a further hour, expected at most a tenth more than %d", name, size, level[name])
		}
	}
}

// A job with a short certificate, or with none, leaves the allowance long before the end of the lease that it has released.
func TestStateFollowsTheLiveFleetWhateverTheLifetime(t *testing.T) {
	t.Parallel()
	const jobCount = 1000
	h := newServingHarness(t, func(parameters *schema.Parameters) { *parameters = schema.DefaultParameters(24 * time.Hour) })
	g, key := &churnGenerator{harness: h}, h.deriveKey("h1")
	h.accept(h.sign("h1", makeIssue("permanent", "10.0.0.1:1")))
	before := g.measureSizes()
	for number := range jobCount {
		name := makeName(fmt.Sprint("job-", number%(jobCount/2)))
		var start schema.Operation = &schema.Register{Name: name, Address: "10.0.0.1:1"}
		if number%2 == 0 {
			start = &schema.Issue{Name: name, PublicKeyInfo: testLeafKey, Lifetime: 30 * time.Minute}
		}
		g.executeUnreplayed([]VerifiedRequest{g.makeRequest(key, start)})
		g.executeUnreplayed([]VerifiedRequest{g.makeRequest(key, &schema.Release{Name: name})})
	}
	h.follower = h.restoreMachine()
	h.advanceAge(2*timerPeriod + time.Minute)
	after := g.measureSizes()
	for _, name := range []string{"name leaves", "timers", fmt.Sprint("records of kind ", int(kindInstance)), fmt.Sprint("records of kind ", int(kindCertificatePage))} {
		if after[name] > before[name] {
			t.Errorf("%s: %d after the jobs, expected at most the %d from before them", name, after[name], before[name])
		}
	}
	h.checkInvariants()
}

var (
	churnDivisor  = flag.Int("churn-divisor", 1, "BenchmarkChurn divides the large fleet by this")
	churnDuration = flag.Duration("churn-duration", 75*time.Minute, "log time of BenchmarkChurn")
)

// BenchmarkChurn runs the large fleet for -churn-duration of log time, and then restarts it from a snapshot. Run it with -benchtime 1x -v.
func BenchmarkChurn(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(25)) // about that of a replica of this size
	d := *churnDivisor
	for b.Loop() {
		g := newChurnGenerator(b, churnShape{100_000 / d, 1_000_000 / d, 40_000 / d, 1000 / d, time.Hour})
		for range *churnDuration / (15 * time.Minute) {
			start := time.Now()
			g.runFor(15 * time.Minute)
			elapsed, heapLength := time.Since(start), measureLiveHeap()
			b.Logf("age %v: %.0f s, heap %.0f MB, arena %d MB of which %d live, %d records, %d timers", g.getView().seal.Age.Round(time.Minute), elapsed.Seconds(), heapLength/1e6,
				arena.ReadStatistics().ReservedLength/1e6, arena.ReadStatistics().LiveLength/1e6, g.getView().records.Len(), g.machine.indexes.timers.length)
		}
		b.Log(g.measureSizes())

		start := time.Now()
		image, err := g.getView().BuildImage()
		g.requireNoError(err)
		b.ReportMetric(time.Since(start).Seconds(), "s/snapshot")
		length := 0
		for _, chunk := range image.Chunks {
			length += len(chunk)
		}
		b.ReportMetric(float64(length)/1e6, "MB-snapshot")
		// A replica saves its next snapshot after at most these entries.
		var batches [][][]byte
		for end := image.LogSize + int64(g.getView().CountLeaves()/32); g.getView().LogSize() < end; {
			for requests := range slices.Chunk(g.makeSecond(), 50) {
				batches = append(batches, g.executeUnreplayed(requests).Entries)
			}
		}
		b.ReportMetric(float64(g.getView().LogSize()-image.LogSize), "entries-replayed")
		endSize := g.getView().LogSize()
		g.machine, g.follower, g.replayer = nil, nil, nil
		measureLiveHeap()
		start = time.Now()
		machine, err := image.Restore(g.genesis)
		g.requireNoError(err)
		b.ReportMetric(time.Since(start).Seconds(), "s/restore")
		start = time.Now()
		replayer := machine.NewReplayer()
		replayer.FirstViewSize = endSize
		bundles := func(yield func([][]byte, error) bool) {
			slices.Values(batches)(func(batch [][]byte) bool { return yield(batch, nil) })
		}
		for group, err := range replayer.RunStages(b.Context(), SplitRuns(image.LogSize, bundles), SkipSignatures) {
			g.requireNoError(err)
			_, err = replayer.Finish(group, func(*SealedBatch, *View) error { return nil })
			g.requireNoError(err)
		}
		requireEqual(b, "replayed size", machine.View().LogSize(), endSize)
		b.ReportMetric(time.Since(start).Seconds(), "s/replay")
	}
}
