// Package relay stands between hosts and the replicas, so that a replica's cost does not depend on the number of hosts.
// A Core is the logic, which the simulator runs too. Run gives it a real event loop, a network and a status listener.
//
// Invariants: it signs nothing that a host relies on, so it can delay an answer and cannot change one. It passes on
// only replies that it has verified, so a faulty replica cannot make hosts leave it. It serves names and entries only to a
// key that a replica has admitted within admissionLifetime. It stores nothing but the epoch chain, and hosts take turns
// on its loop, its link and its calls. When it admits a new key of a host, it checks the previous key again, so a
// rotation gains no further share.
package relay

import (
	"io"
	"net/netip"
	"time"

	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/names/heartbeat"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// CoreConfig configures a Core.
type CoreConfig struct {
	// Host has IsRelay and SendHeartbeats set, and an epoch chain. The Core runs on its loop, for its lifetime.
	Host *host.Host
	// Entropy must be unpredictable in a process.
	Entropy io.Reader
	// GetAddress returns the address that a granted relay registers, given that of a replica. It runs off the loop.
	GetAddress func(replicaAddress string) (netip.AddrPort, error)
	// WorkerCount and IsCongested are as for names.NewRelay.
	WorkerCount int
	IsCongested func() bool
	Faults
}

// Faults let a test make a relay lie. Each may be nil, and runs on the loop with the key of the host's connection.
type Faults struct {
	// Intercept gets each call, and passes any number of calls to handle, at any time.
	Intercept func(key schema.PublicKey, call protocol.Frame, handle func(protocol.Frame))
	// Tamper gets each reply to call, and passes any number of replies to send, at any time. It must not modify reply, which may be cached.
	Tamper func(key schema.PublicKey, call, reply protocol.Message, send func(protocol.Message))
}

// A Core serves hosts from its caches and its own calls to the replicas. Use it and its sessions only on the loop.
type Core struct {
	config    CoreConfig
	host      *host.Host
	names     *names.Relay
	admission *admission
	// earlyAdmission admits keys to listings until the mirror has a head. It takes the word of a replica of any age.
	earlyAdmission *admission
	registration   *registration
	forwarder      *forwarder
	reads          *readCache
	revocations    *revocationCache
	heartbeats     *heartbeat.Forwarder
	// head is served until headExpiry.
	head       *schema.Head
	headExpiry time.Duration
}

// NewCore returns a Core whose mirror starts to sync, and that registers itself if its host is granted to.
func NewCore(config CoreConfig) (_ *Core, err error) {
	c, upstream := &Core{config: config, host: config.Host}, config.Host.NewUpstream()
	if c.names, err = names.NewRelay(c.host.Scheduler, upstream, config.Entropy, config.WorkerCount, config.IsCongested); err != nil {
		return nil, err
	}
	c.host.Trust.Losses.Subscribe(func(loss trust.Loss) { c.names.DropHead(loss.ContainsHead) })
	c.admission = newAdmission(c.host.Scheduler, newKeyCheck(upstream, func() *schema.Head { return c.names.Status().Head }))
	c.earlyAdmission = newAdmission(c.host.Scheduler, func(keys []schema.PublicKey, done func([]schema.Hash, error)) { upstream.CheckKeys(keys, 0, done) })
	c.heartbeats, c.revocations = newHeartbeatForwarder(c.host), newRevocationCache(c)
	c.forwarder, c.reads = newForwarder(c.host), newReadCache(c.host)
	c.registration = &registration{host: c.host, scope: c.host.Lifetime.NewChild(), getAddress: config.GetAddress, findAddress: c.names.FindAddress}
	c.registration.maintainEndpoint()
	c.host.Submitter.MaintainEnrolment(c.host.Lifetime)
	c.pollHead(0)
	return c, nil
}
