package dnsserver

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/schema"
)

const testZone = "example.test."

func makeEndpoint(service, instance, address, datacenter string) schema.Endpoint {
	return schema.Endpoint{InstanceName: schema.InstanceName{Service: service, Instance: instance}, Address: address, Datacenter: datacenter}
}

func makeTestEndpoints() []schema.Endpoint {
	return slices.Concat(namestest.MakeEndpoints("web", 3), namestest.MakeEndpoints("nine", 9), namestest.MakeEndpoints("large", 6000),
		[]schema.Endpoint{
			makeEndpoint("dual", "a", "10.1.0.1:80", "dc1"),
			makeEndpoint("dual", "b", "10.1.0.1:81", "dc2"),
			makeEndpoint("dual", "c", "[fd00::1]:82", "dc2"),
			makeEndpoint("web.prod", "i0", "10.3.0.1:8443", "dc1"),
			makeEndpoint("r1.replica", "r1", "10.2.0.1:7000", "dc1"),
			makeEndpoint("r2.replica", "r2", "host.example.net:7000", "dc2"),
		})
}

// A virtualResolver is a real resolver in virtual time, which advances while Resolve waits.
type virtualResolver struct {
	*names.Resolver
	clock *sched.Virtual
}

func (r virtualResolver) Resolve(_ context.Context, query names.Query) (answer names.Answer, err error) {
	done := false
	r.Resolver.Resolve(query, func(a names.Answer, e error) { answer, err, done = a, e, true })
	r.clock.RunUntil(time.Minute, func() bool { return done })
	return answer, err
}

// A fixture is a Server without sockets, in datacenter dc2 and with the stale zone.
type fixture struct {
	*namestest.Cluster
	clock  *sched.Virtual
	server *Server
	cache  templateCache
}

func newFixture() *fixture {
	f := &fixture{clock: new(sched.Virtual)}
	f.Cluster = namestest.NewCluster(f.clock, time.Millisecond)
	f.Commit(makeTestEndpoints()...)
	resolver, _ := f.NewResolver(names.ResolverConfig{Continuous: true})
	f.cache.resolver = virtualResolver{resolver, f.clock}
	f.server = &Server{config: Config{Resolver: f.cache.resolver, Domain: "example.test", Datacenter: "dc2", StaleZone: true}}
	f.clock.RunFor(time.Second)
	return f
}

// answerGenerally returns the general path's response, and adds its template to the cache.
func (f *fixture) answerGenerally(packet []byte) []byte {
	d := datagram{query: packet}
	f.server.answerDatagram(&d, &f.cache, func(query names.Query) (names.Answer, error) {
		if answer, err := f.cache.resolver.Lookup(query); err != names.ErrNotCached { //nolint:errorlint // Lookup returns it unwrapped
			return answer, err
		}
		return f.cache.resolver.Resolve(context.Background(), query)
	})
	return d.response
}

// exchange answers like a UDP socket: from the cache if it can.
func (f *fixture) exchange(t *testing.T, query *dns.Msg) *dns.Msg {
	t.Helper()
	packet := f.cache.render(nil, mustPack(t, query))
	if packet == nil {
		packet = f.answerGenerally(mustPack(t, query))
	}
	response := new(dns.Msg)
	if err := response.Unpack(packet); err != nil || response.Id != query.Id || !slices.Equal(response.Question, query.Question) {
		t.Fatalf("response to %v is %v: %v", query.Question, response, err)
	}
	return response
}

func makeQuery(name string, recordType uint16) *dns.Msg {
	return new(dns.Msg).SetQuestion(name, recordType)
}

func mustPack(t testing.TB, message *dns.Msg) []byte {
	t.Helper()
	packet, err := message.Pack()
	if err != nil {
		t.Fatal(err)
	}
	return packet
}

// startServer serves endpoints on real sockets, from a real resolver on a real loop.
func startServer(t testing.TB, address string, resolverConfig names.ResolverConfig, endpoints []schema.Endpoint) *Server {
	t.Helper()
	loop := sched.NewLoop()
	cluster := namestest.NewCluster(loop, 0)
	cluster.Commit(endpoints...)
	resolver, _ := cluster.NewResolver(resolverConfig)
	server, err := Listen(address, Config{Resolver: names.NewBlocking(resolver, loop.Post), Domain: "example.test"})
	if err != nil {
		t.Fatal(err)
	}
	served := make(chan error)
	go loop.Run(t.Context())
	go func() { served <- server.Serve(t.Context()) }()
	t.Cleanup(func() {
		if err := <-served; err != nil {
			t.Error(err)
		}
	})
	return server
}
