package largefleet

import (
	"context"
	"crypto/ed25519"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/reconcile"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/fleet"
	"github.com/lomafreight/septet/internal/testing/sites"
	"github.com/lomafreight/septet/schema"
)

const (
	processLabel = "agent"
	// One host in loggedHostPeriod logs its warnings.
	loggedHostPeriod = 101
)

// A simulatedHost is the core of an agent, without its files, its DNS server and the timers of its identities.
type simulatedHost struct {
	*host.Host
	number int32
	// lastOutcomeAt is the time in its phase at which the latest request for a certificate has ended.
	lastOutcomeAt time.Duration
	// dependencies holds the services that a host with a resolver looks up, most used first.
	dependencies []int
	// unseenRevocations holds the instances whose revocation of this phase the host's CRL does not list yet.
	unseenRevocations []int32
	// hasUnknownSerials is set if the serial of one of those had not arrived when the list did.
	hasUnknownSerials bool
}

// A clusterWithoutWatch keeps the reconciler from starting a resolver. Its host learns of a mark only from a refusal.
type clusterWithoutWatch struct{ reconcile.Cluster }

func (clusterWithoutWatch) Watch(*sched.Scope, names.Query, func(names.Answer)) {}

// An observedCluster shows the shard each operation for which the reconciler creates a request.
type observedCluster struct {
	reconcile.Cluster
	observe func(schema.Operation)
}

func (c observedCluster) Execute(scope *sched.Scope, validity time.Duration, build func(*schema.Head) schema.Operation, done func(*schema.Receipt, error)) {
	c.Cluster.Execute(scope, validity, func(head *schema.Head) schema.Operation {
		operation := build(head)
		c.observe(operation)
		return operation
	}, done)
}

func (s *fleetSetup) deriveOperatorKey(shardIndex int) ed25519.PrivateKey {
	return s.deriveHostKey(int32(-1 - shardIndex))
}

func (s *fleetSetup) deriveHostKey(number int32) ed25519.PrivateKey {
	mac := hmac.New(sha256.New, s.TokenKey.Seed())
	mac.Write([]byte(strconv.Itoa(int(number))))
	return ed25519.NewKeyFromSeed(mac.Sum(nil))
}

// newHostConfig gives each host a source address of its own, on loopback. The operator has a negative number, and no datacenter, so it uses no relay.
func (s *shard) newHostConfig(key ed25519.PrivateKey, number int32) host.Config {
	config := host.Config{
		Scheduler: s.scheduler, Entropy: rand.Reader, GenesisHash: s.GenesisHash, HostKey: key, Chain: s.chain, Validity: blocking.DefaultValidity,
	}
	var source netip.Addr
	if s.UsesLoopback {
		source = netip.AddrFrom4([4]byte{127, byte(64 + number>>16), byte(number >> 8), byte(number)})
	}
	config.Network = blocking.NewNetwork(s.loop, func(ctx context.Context, network, address string) (net.Conn, error) {
		if number >= 0 {
			s.countDial(network, address)
		}
		return s.emulation.DialFrom(ctx, source, network, address)
	})
	if number < 0 {
		return config
	}
	config.Datacenter, config.Process, config.KnownRelays = sites.Datacenters[getDatacenterIndex(number)], processLabel, s.Relays
	if int(number) < s.ResolverCount {
		config.Relays = s.ResolverRelays
	}
	if number%loggedHostPeriod == 0 {
		config.Logger = slog.New(slog.NewTextHandler(os.Stderr, &slog.HandlerOptions{Level: slog.LevelWarn})).With("host", number)
	}
	return config
}

// enrolHosts sends all enrolments on the operator's connections.
func (s *shard) enrolHosts() {
	for number := int32(s.Index); int(number) < s.HostCount; number += int32(s.ShardCount) {
		key, finish, scope := s.deriveHostKey(number), s.beginOperation(), s.operator.Lifetime.WithTimeout(requestTimeout)
		operation := &schema.Enroll{Host: "host-" + strconv.Itoa(int(number)), Datacenter: sites.Datacenters[getDatacenterIndex(number)], HostKey: schema.PublicKeyOf(key)}
		request := submit.Request{Build: submit.Fixed(operation), Signers: []ed25519.PrivateKey{s.TokenKey, key}}
		s.operator.Submitter.Execute(scope, request, env.CloseBefore(scope, func(_ *submit.Result, err error) {
			s.result.Requests = append(s.result.Requests, s.newOutcome(0, err))
			finish()
		}))
	}
}

func (s *shard) newOutcome(scheduled time.Duration, err error) fleet.Outcome {
	return fleet.Outcome{Scheduled: scheduled, Ended: s.getElapsed(), Failure: fleet.DescribeFailure(err)}
}

func (s *shard) startHost(number int32) {
	core, err := host.New(s.newHostConfig(s.deriveHostKey(number), number))
	if err != nil {
		panic(err) // The operator has the same configuration.
	}
	h := &simulatedHost{Host: core, number: number}
	s.hosts[int(number)/s.ShardCount] = h
	h.Submitter.Commits.Subscribe(s.observeCommit)
	h.Endpoints.Cluster = observedCluster{h.Endpoints.Cluster, s.countRemovalRequest}
	if int(number) >= s.ResolverCount {
		h.Endpoints.Cluster = clusterWithoutWatch{h.Endpoints.Cluster}
		return
	}
	s.addResolver(h)
	if int(number) < s.CRLHostCount {
		s.followRevocations(h)
	}
}

func (s *shard) observeCommit(result *submit.Result) {
	s.outbox.addTree(result.Receipt.Head.Tree)
	s.recordTree(time.Now(), result.Receipt.Head.Tree)
	if _, isOpen := result.Request.Operation.(*schema.OpenIncarnation); isOpen {
		s.result.OpenCount++
	}
	s.observeRemoval(result.Request.Operation, result.Receipt)
}

// dialCounts count the sockets that hosts open, on any goroutine.
type dialCounts struct{ relay, replica, datagram atomic.Int64 }

// A dialSummary is a reading of dialCounts.
type dialSummary struct{ Relay, Replica, Datagram int64 }

func (c *dialCounts) read() dialSummary {
	return dialSummary{c.relay.Load(), c.replica.Load(), c.datagram.Load()}
}

func (d dialSummary) subtract(other dialSummary) dialSummary {
	return dialSummary{d.Relay - other.Relay, d.Replica - other.Replica, d.Datagram - other.Datagram}
}

func (s *shard) countDial(network, address string) {
	switch {
	case strings.HasPrefix(network, "udp"):
		s.dials.datagram.Add(1)
	case slices.Contains(s.ResolverRelays, address) || slices.ContainsFunc(s.Relays, func(relay peers.Relay) bool { return relay.Address == address }):
		s.dials.relay.Add(1)
	default:
		s.dials.replica.Add(1)
	}
}
