package dnsserver

import (
	"context"
	"fmt"
	"net"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

func TestConcurrentClientsGetTheirOwnAnswers(t *testing.T) {
	const serviceCount = 200
	var endpoints []schema.Endpoint
	for i := range serviceCount {
		endpoints = append(endpoints, namestest.MakeEndpoints(fmt.Sprintf("s%d", i), 1+i%7)...)
	}
	server := startServer(t, "127.0.0.1:0", names.ResolverConfig{Continuous: true}, endpoints)
	var clients sync.WaitGroup
	for index := range 16 {
		clients.Go(func() {
			client := dns.Client{Net: []string{"udp", "udp", "tcp"}[index%3], Timeout: 20 * time.Second}
			connection, err := client.Dial(server.Addr().String())
			if err != nil {
				t.Error(err)
				return
			}
			defer connection.Close()
			for i := range 2 * serviceCount {
				service := (13*index + i) % serviceCount
				response, _, err := client.ExchangeWithConn(makeQuery(fmt.Sprintf("s%d.svc.%s", service, testZone), dns.TypeA), connection)
				if err != nil || len(response.Answer) != 1+service%7 {
					t.Errorf("%s response for s%d is %v, %v", client.Net, service, response, err)
					return
				}
			}
		})
	}
	if clients.Wait(); server.Stats().FastPath == 0 {
		t.Errorf("stats are %+v, expected hits on the fast path", server.Stats())
	}
}

func TestGoResolverFallsBackToTCP(t *testing.T) {
	server := startServer(t, "127.0.0.1:0", names.ResolverConfig{}, makeTestEndpoints())
	resolver := net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, network, server.Addr().String())
	}}
	_, records, err := resolver.LookupSRV(t.Context(), "large", "tcp", "svc."+testZone)
	sample, _ := server.config.Resolver.Lookup(names.Query{Service: "large"})
	if err != nil || len(records) != len(sample.Endpoints) {
		t.Fatalf("LookupSRV gives %d records, %v", len(records), err)
	}
	if addresses, err := resolver.LookupHost(t.Context(), records[0].Target); err != nil || len(addresses) != 1 {
		t.Fatalf("target %s has addresses %v, %v", records[0].Target, addresses, err)
	}
}

func TestMalformedInputDoesNotStopTheServer(t *testing.T) {
	server := startServer(t, "127.0.0.1:0", names.ResolverConfig{}, makeTestEndpoints())
	for _, network := range []string{"udp", "tcp"} {
		connection, err := net.Dial(network, server.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer connection.Close()
		for _, length := range []int{0, 1, 11, 12, 5000} {
			_, _ = connection.Write([]byte(strings.Repeat("\x01", length))) // the server may close a TCP connection
		}
		client := dns.Client{Net: network, Timeout: 20 * time.Second}
		if response, _, err := client.Exchange(makeQuery("web.svc."+testZone, dns.TypeA), server.Addr().String()); err != nil || len(response.Answer) != 3 {
			t.Fatalf("%s response is %v, %v", network, response, err)
		}
	}
}

func TestAddressCannotBeShared(t *testing.T) {
	server := startServer(t, "127.0.0.1:0", names.ResolverConfig{}, nil)
	if second, err := Listen(server.Addr().String(), server.config); err == nil {
		second.Close()
		t.Fatal("a second server bound the same address")
	}
}

func TestStockClients(t *testing.T) {
	server := startServer(t, "127.0.0.1:0", names.ResolverConfig{}, makeTestEndpoints())
	for _, program := range []string{"dig", "kdig"} {
		t.Run(program, func(t *testing.T) {
			if _, err := exec.LookPath(program); err != nil {
				testutil.SkipForMissingRequirement(t, program+" is not installed")
			}
			for _, options := range []string{"+edns", "+noedns", "+tcp"} {
				port := strconv.Itoa(int(server.Addr().Port()))
				output, err := exec.CommandContext(t.Context(), program, "@127.0.0.1", "-p", port, "+short", options, "Nine.svc."+testZone, "SRV").CombinedOutput()
				if count := strings.Count(string(output), " 8443 "); err != nil || count != 9 {
					t.Errorf("%s gives %d records, %v:\n%s", options, count, err, output)
				}
			}
		})
	}
}

// A slowResolver takes 3 s to prove each name absent, and has lost its quorum.
type slowResolver struct{ Resolver }

func (slowResolver) Resolve(ctx context.Context, _ names.Query) (names.Answer, error) {
	select {
	case <-time.After(3 * time.Second):
		return names.Answer{Record: new(names.Record), Head: &schema.Head{Seal: schema.Seal{StateVersion: 2}}, Stale: true}, nil
	case <-ctx.Done():
		return names.Answer{}, ctx.Err()
	}
}

func (slowResolver) Status() names.ResolverStatus {
	return names.ResolverStatus{Err: fmt.Errorf("%w: the cause", names.ErrNotFresh)}
}

// The name of an instance takes several lookups.
func TestQueryEndsWithinTheTimeoutOfAStubResolver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := &Server{config: Config{Resolver: slowResolver{}, Domain: "example.test"}, missSlots: make(chan struct{}, 1)}
		query := makeQuery("a.web.svc."+testZone, dns.TypeA).SetEdns0(1232, false)
		checkResponse := func(network string, startedAt time.Time, response *dns.Msg) {
			if delay := time.Since(startedAt); delay >= 5*time.Second || response.Rcode != dns.RcodeServerFailure || !strings.Contains(response.String(), "the cause") {
				t.Errorf("%s response after %v is %v, expected SERVFAIL with its cause within 5s", network, delay, response)
			}
		}
		startedAt, response := time.Now(), new(dns.Msg)
		server.startMiss(t.Context(), &datagram{query: mustPack(t, query)}, func(packet []byte) { _ = response.Unpack(packet) })
		server.handlers.Wait()
		checkResponse("UDP", startedAt, response)

		dialed, accepted := net.Pipe()
		defer dialed.Close()
		go server.serveConnection(t.Context(), accepted)
		for connection := (&dns.Conn{Conn: dialed}); time.Since(startedAt) < 3*queryTimeout; {
			sentAt := time.Now()
			testutil.RequireNoError(t, connection.WriteMsg(query))
			checkResponse("TCP", sentAt, testutil.Must(connection.ReadMsg()))
		}
	})
}
