package names_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/names/delta"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

const (
	fleetServiceCount = 40_000
	servicesPerHost   = 100
	// The steady rate is an assumption: renewals do not change names. The storm is a datacenter
	// restart, in which 53,000 names change in 15 s.
	steadyChangesPerSecond = 10
	stormChangesPerSecond  = 53_000 / 15
)

var changeRates = []struct {
	name      string
	perSecond int
}{{"idle", 0}, {"steady", steadyChangesPerSecond}, {"storm", stormChangesPerSecond}}

// A fleet has about 160,000 instances in 40,000 services. Service 0 has 6,000, sizes fall with
// rank, and the larger services are also the more popular.
type fleet struct {
	*namestest.Cluster
	endpoints []schema.Endpoint
	random    *rand.Rand
}

func newFleet(scheduler sched.Scheduler) *fleet {
	f := &fleet{Cluster: namestest.NewCluster(scheduler, oneWayDelay), random: rand.New(rand.NewPCG(1, 1))}
	for rank := range fleetServiceCount {
		f.endpoints = append(f.endpoints, namestest.MakeEndpoints(formatService(rank), 2+rank%2+6000/(1+rank))...)
	}
	f.Commit(f.endpoints...)
	return f
}

func formatService(rank int) string { return fmt.Sprintf("service-%d", rank) }

func (f *fleet) commitChanges(count int) {
	changes := make([]schema.Endpoint, count)
	for i := range changes {
		changes[i] = f.endpoints[f.random.IntN(len(f.endpoints))]
		changes[i].Address = fmt.Sprintf("10.1.%d.%d:8443", f.random.IntN(256), f.random.IntN(256))
	}
	f.Commit(changes...)
}

// drawSelection returns the selection of a host that uses 100 distinct Zipf-distributed services.
func (f *fleet) drawSelection() delta.Selection {
	sample := delta.Sample{Path: nametrie.Key(schema.InstanceName{Instance: fmt.Sprint(f.random.Int())}), MaxLeaves: nametrie.SampleSize}
	zipf, seen := rand.NewZipf(f.random, 1.01, 1, fleetServiceCount-1), map[uint64]bool{}
	var selectors []delta.Selector
	for len(selectors) < servicesPerHost {
		if rank := zipf.Uint64(); !seen[rank] {
			seen[rank] = true
			selectors = append(selectors, delta.Selector{Prefix: nametrie.ServicePrefix(formatService(int(rank))), Sampled: true})
		}
	}
	return delta.NewSelection(sample).Update(selectors, nil)
}

// BenchmarkReplicaSync measures one replica's share of 40,000 resolvers over 15 s of virtual time,
// with 50 heads a second. It counts the attestations of all seven replicas and garbage collection,
// and decodes the replies, but has no TLS or system calls. Run it with -benchtime=1x.
func BenchmarkReplicaSync(b *testing.B) {
	const resolverCount, duration, headInterval = 40_000 / 7, 15 * time.Second, 20 * time.Millisecond
	for _, rate := range changeRates {
		b.Run(rate.name, func(b *testing.B) {
			clock := new(sched.Virtual)
			f := newFleet(clock)
			server := f.Replicas[0].Server
			for i := range resolverCount {
				selection, session := f.drawSelection(), server.NewSession()
				request := names.SyncRequest{Nonce: new(schema.Hash), Held: &names.HeldSelection{Sample: selection.Sample(), Selectors: selection.Selectors()}}
				var startSync func()
				startSync = func() {
					startedAt := clock.Now()
					session.HandleSync(wire.Marshal(&request), func(payload []byte, refusal *schema.Refusal) {
						var reply names.SyncReply
						if err := wire.Unmarshal(payload, &reply); err != nil {
							b.Fatal(refusal, err)
						}
						request.Held = nil
						if reply.Head != nil {
							request.Size, request.NameRoot = reply.Head.Size, reply.Head.Seal.NameRoot
						}
						clock.After(startedAt+reply.GetRefreshInterval()-clock.Now(), startSync)
					})
				}
				clock.After(names.RefreshInterval*time.Duration(i)/resolverCount, startSync)
			}
			clock.RunFor(3 * names.RefreshInterval)
			before, changeCount := server.Stats(), 0
			var cpu time.Duration
			for elapsed := headInterval; elapsed <= duration; elapsed += headInterval {
				dueCount := int(elapsed.Seconds() * float64(rate.perSecond))
				f.commitChanges(dueCount - changeCount)
				changeCount = dueCount
				start := testutil.ReadCPUTime()
				clock.RunFor(headInterval)
				cpu += testutil.ReadCPUTime() - start
			}
			after := server.Stats()
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(cpu.Seconds()/duration.Seconds(), "cores")
			b.ReportMetric(float64(after.Syncs-before.Syncs)/duration.Seconds(), "syncs/s")
			b.ReportMetric(float64(after.ReplyBytes-before.ReplyBytes)/duration.Seconds()/1e6, "MB/s")
		})
	}
}

// BenchmarkLookup measures Zipf lookups of 1,000 cached services, with the real clock.
func BenchmarkLookup(b *testing.B) {
	loop := sched.NewLoop()
	f := newFleet(loop)
	f.Delay = 0
	resolver, _ := f.NewResolver(names.ResolverConfig{})
	go loop.Run(b.Context())
	blocking, queries := names.NewBlocking(resolver, loop.Post), make([]names.Query, 1<<13)
	zipf := rand.NewZipf(f.random, 1.01, 1, 999)
	for i := range queries {
		queries[i].Service = formatService(int(zipf.Uint64()))
	}
	for _, query := range queries {
		if _, err := blocking.Resolve(b.Context(), query); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		if _, err := resolver.Lookup(queries[i%len(queries)]); err != nil {
			b.Fatal(err)
		}
	}
}
