package ledger_test

import (
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/x509"
	"flag"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lomafreight/septet/internal/base/arena"
	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/internal/testing/audittest"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

var (
	stormHostCount   = flag.Int("hosts", 1000, "number of hosts in BenchmarkStorm")
	stormBatchLength = flag.Int("batch", 640, "requests per batch in BenchmarkStorm")
	maxRunLength     = flag.Int("run-length", schema.MaxRequestsPerSignature, "most consecutive requests of one host in BenchmarkStorm")
	hasIncarnations  = flag.Bool("incarnations", false, "whether the requests of BenchmarkStorm belong to a process, as an agent's do")
)

// A replica in a storm executes about stormRate requests a second, and keeps the name tries of retainedSeconds.
const stormRate, retainedSeconds = 30_000, 15

// A replica runs one in entryReplicaCount requests against its state before they are ordered.
const entryReplicaCount = 5

// A stormDriver calls the stages of a Ledger in sequence, and its maintenance as often as a busy replica does.
type stormDriver struct {
	*fixture
	hostKeys     [][ed25519.PrivateKeySize]byte
	incarnations []schema.IncarnationID
	leafKeys     [][]byte
	last         *ledger.Batch
	nameTries    []trie.Trie
	// durations has the processor time of each step in the current phase, without that of the goroutines which it starts.
	durations                 map[string]time.Duration
	maintainedSize, savedSize int64
}

// BenchmarkStorm measures the dry runs and all that follows the ordered batch, for the first issuance of every instance, its renewal and its
// release. "µs-processor" includes both collectors, and excludes the signing and checking of requests. Run it with -benchtime 1x.
func BenchmarkStorm(b *testing.B) {
	defer debug.SetGCPercent(debug.SetGCPercent(100))
	d := &stormDriver{fixture: newFixture(b)}
	var err error
	d.ledger, _, err = ledger.Open(disk.Directory(b.TempDir()), d.source.GetChain().Genesis(), slog.New(slog.DiscardHandler))
	d.requireError(err, nil)
	defer d.ledger.Close()
	d.enrollHosts()
	for range 1000 { // more than a bundle has
		d.leafKeys = append(d.leafKeys, testutil.Must(x509.MarshalPKIXPublicKey(testutil.Must(ecdsa.GenerateKey(elliptic.P256(), nil)).Public())))
	}
	head := d.source.Publish()
	batches := testutil.Must(d.ledger.Replay(d.readEntriesUntil(head), nil, head.Tree))
	d.last, d.source.Machine = batches[len(batches)-1], nil
	for _, phase := range []string{"first", "renewal", "release"} {
		b.Run(phase, func(b *testing.B) { d.runPhase(b, phase == "release") })
	}
}

func (d *stormDriver) enrollHosts() {
	for first := 0; first < *stormHostCount; first += *stormBatchLength {
		var enrollments, openings []*schema.Request
		for number := first; number < min(first+*stormBatchLength, *stormHostCount); number++ {
			name := fmt.Sprint("host-", number)
			enrollments, d.hostKeys = append(enrollments, d.source.SignEnroll(name)), append(d.hostKeys, [ed25519.PrivateKeySize]byte(verifytest.DeriveKey(name)))
		}
		d.source.Execute(enrollments...)
		sign := d.source.NewSigner()
		for offset, key := range d.hostKeys[first:] {
			openings, d.incarnations = append(openings, sign(key[:], &schema.OpenIncarnation{Process: schema.AgentProcess})), append(d.incarnations, 0)
			if *hasIncarnations {
				d.incarnations[first+offset] = schema.IncarnationID(d.source.Machine.View().LogSize() + int64(offset))
			}
		}
		d.source.Execute(openings...)
	}
}

func (d *stormDriver) timeStep(name string, step func()) {
	start := readThreadTime()
	step()
	d.durations[name] += readThreadTime() - start
}

func readThreadTime() time.Duration {
	var spent unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &spent) // It cannot fail with these arguments.
	return time.Duration(spent.Nano())
}

func (d *stormDriver) runPhase(b *testing.B, isRelease bool) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	d.durations = map[string]time.Duration{}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	processorStart := testutil.ReadCPUTime()
	for first := 0; first < *instanceCountFlag; first += *stormBatchLength {
		var requests []state.VerifiedRequest
		d.timeStep("requests", func() { requests = d.makeRequests(first, min(first+*stormBatchLength, *instanceCountFlag), isRelease) })
		d.timeStep("check", func() { d.last.View.CheckRequests(requests[:len(requests)/entryReplicaCount]) })
		d.executeBatch(requests)
		d.maintainLedger()
	}
	count := float64(*instanceCountFlag)
	b.ReportMetric(float64((testutil.ReadCPUTime()-processorStart-d.durations["requests"]).Microseconds())/count, "µs-processor")
	for _, name := range []string{"check", "run", "append", "tiles", "snapshot"} {
		b.ReportMetric(float64(d.durations[name].Microseconds())/count, "µs-"+name)
	}
	runtime.ReadMemStats(&after)
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/count, "B-allocated")
	b.ReportMetric(float64(after.HeapSys)/1e6, "MB-heap")
	runtime.GC()
	processorStart = testutil.ReadCPUTime()
	runtime.GC()
	b.ReportMetric((testutil.ReadCPUTime()-processorStart).Seconds()*1000, "ms-collection")
}

// makeRequests gives each host a run of requests under one signature. A service has four instances, far apart in the order.
func (d *stormDriver) makeRequests(first, end int, isRelease bool) []state.VerifiedRequest {
	var encoded [][]byte
	runLength := min(*maxRunLength, *instanceCountFlag / *stormHostCount)
	for ; first < end; first += runLength {
		hostNumber := first / runLength % len(d.hostKeys)
		hostKey := slices.Clone(d.hostKeys[hostNumber][:]) // crypto/ed25519 caches an expanded key while its slice is reachable.
		var run []*schema.Request
		for position := first; position < min(first+runLength, end); position++ {
			number := int(int64(position) * 1_000_003 % int64(*instanceCountFlag))
			issue := audittest.NewIssue(fmt.Sprint("service-", number/4), fmt.Sprint("i", number), fmt.Sprintf("10.%d.%d.%d:443", byte(number>>16), byte(number>>8), byte(number)))
			issue.PublicKeyInfo, issue.Incarnation = d.leafKeys[position%len(d.leafKeys)], d.incarnations[hostNumber]
			request := &schema.Request{
				Author: schema.PublicKeyOf(hostKey), Sequence: schema.NextSequence(0, d.last.View.LogSize()) + rand.Uint64N(1<<19),
				Expiry: d.last.View.Seal().Age + time.Second, Operation: issue,
			}
			if isRelease {
				request.Operation = &schema.Release{Name: issue.Name, Incarnation: issue.Incarnation}
				schema.SignRequests(d.source.GenesisHash(), hostKey, request)
			}
			run = append(run, request)
		}
		if !isRelease {
			schema.SignRequests(d.source.GenesisHash(), hostKey, run...)
		}
		for _, request := range run {
			encoded = append(encoded, request.Marshal())
		}
	}
	return state.VerifyRequests(d.source.GenesisHash(), encoded)
}

func (d *stormDriver) executeBatch(requests []state.VerifiedRequest) {
	var unsealed []*state.UnsealedBatch
	d.source.Time += schema.Timestamp(1000 * len(requests) / stormRate)
	d.timeStep("run", func() {
		unsealed = testutil.Must(d.ledger.Run([]ledger.Decision{{Proposer: 1, Time: d.source.Time, Requests: requests}}))
	})
	results := d.ledger.Seal(unsealed)
	d.timeStep("append", func() { d.last = testutil.Must(d.ledger.Append(results))[0] })
	if refusal := d.last.Outcomes[0].Refusal; refusal != nil {
		d.Fatal(refusal)
	}
	d.nameTries = append(d.nameTries, d.last.View.Names())
	d.nameTries = slices.Delete(d.nameTries, 0, max(0, len(d.nameTries) - retainedSeconds*stormRate / *stormBatchLength))
}

func (d *stormDriver) maintainLedger() {
	size := d.last.Tree.Size
	if size-d.maintainedSize >= 200_000 {
		d.maintainedSize = size
		d.timeStep("tiles", func() { d.requireError(d.ledger.Log.Maintain(), nil) })
	}
	if size-d.savedSize >= 800_000 {
		d.savedSize = size
		head := &schema.Head{Tree: d.last.Tree, Seal: d.last.View.Seal()}
		d.timeStep("snapshot", func() { d.saveSnapshot(committedState{head, d.last.View}) })
	}
	if d.last.View.Seal().Slot%8 == 0 { // the heap's goal of a replica
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(samples)
		live := max(int(samples[0].Value.Uint64()), 50e6)
		debug.SetGCPercent(100*max(700e6, live+max(200e6, (live-arena.ReadStatistics().ReservedLength)/2))/live - 100)
	}
}
