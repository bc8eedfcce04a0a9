package sim

import (
	"crypto/ed25519"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/relay"
	"github.com/lomafreight/septet/internal/testing/liar/relayliar"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// A Relay is a machine that runs the production relay logic.
type Relay struct {
	peers.Relay
	Site int
	// Client and Core are those of its latest process, which starts with only the genesis and the host key.
	Client *Client
	Core   *relay.Core
	// DialCount counts the connections that hosts have opened to it.
	DialCount int
	// FilterReply, unless nil, replaces each reply before the behaviours get it. A nil result drops the reply.
	FilterReply func(call, reply protocol.Message) protocol.Message

	cluster    *Cluster
	key        ed25519.PrivateKey
	liar       *relayliar.Liar
	behaviours []string
}

// StartRelays enrols and starts a granted relay in each of sites, and waits until the log lists them. Hosts that start
// afterwards know them, as from a join token.
func (c *Cluster) StartRelays(sites ...int) ([]*Relay, error) {
	admin, token := c.NewClient(), c.GenerateKey()
	grant := schema.Grant{Services: []string{schema.RelayGrant}, Networks: []string{"10.0.0.0/8"}, MaxInstances: 1, OperationsPerMinute: 600}
	err := admin.Administer(&schema.SetGroup{Group: "relays", Grant: grant})
	if err == nil {
		err = admin.Administer(&schema.CreateToken{TokenKey: schema.PublicKeyOf(token), Group: "relays", Lifetime: time.Hour, MaxUses: uint32(len(sites))})
	}
	if err != nil {
		return nil, err
	}
	var started []*Relay
	for _, site := range sites {
		number := len(c.Relays) + 1
		r := &Relay{cluster: c, key: c.GenerateKey(), Site: site, Relay: peers.Relay{
			Address: fmt.Sprintf("10.255.%d.%d:7750", number/256, number%256), Datacenter: getDatacenterName(site), Name: fmt.Sprint("relay-", number),
		}}
		c.Relays, started = append(c.Relays, r), append(started, r)
		admin.submitValid(&schema.Enroll{Host: r.Name, Datacenter: r.Datacenter, HostKey: schema.PublicKeyOf(r.key)}, []ed25519.PrivateKey{token, r.key}, r.Start)
	}
	return started, c.RunUntil(time.Minute, "the log lists the relays", func() bool {
		return !slices.ContainsFunc(started, func(r *Relay) bool { return !r.IsListed() })
	})
}

// IsRunning reports whether the relay has a process.
func (r *Relay) IsRunning() bool { return r.Client != nil && !r.Client.hasCrashed }

// IsListed reports whether the relay runs, and its mirror has its endpoint.
func (r *Relay) IsListed() bool { return r.IsRunning() && r.Core.GetStats().IsListed }

// Start starts a process, unless one is running.
func (r *Relay) Start() {
	if r.IsRunning() {
		return
	}
	r.Client = r.cluster.StartClient(host.Config{HostKey: r.key, Datacenter: r.Datacenter, IsRelay: true, SendHeartbeats: true})
	r.Client.Site, r.liar = r.Site, relayliar.New(r.Client.Host, nil)
	r.Lie(r.behaviours...)
	r.Core = testutil.Must(relay.NewCore(relay.CoreConfig{
		Host: r.Client.Host, Entropy: r.cluster.entropy, Faults: r.buildFaults(),
		GetAddress:  func(string) (netip.AddrPort, error) { return netip.ParseAddrPort(r.Address) },
		IsCongested: func() bool { return false }, WorkerCount: 2,
	}))
}

func (r *Relay) buildFaults() relay.Faults {
	faults := r.liar.GetFaults()
	tamper := faults.Tamper
	faults.Tamper = func(key schema.PublicKey, call, reply protocol.Message, send func(protocol.Message)) {
		if r.FilterReply != nil {
			reply = r.FilterReply(call, reply)
		}
		if reply != nil {
			tamper(key, call, reply, send)
		}
	}
	return faults
}

// Crash ends the process at once.
func (r *Relay) Crash() { r.Client.Crash() }

// Stop ends the process once it has withdrawn its endpoint.
func (r *Relay) Stop() { r.Core.Withdraw(r.Client.Crash) }

// Lie replaces the relay's behaviours with some of ListRelayBehaviours, also for its later processes.
func (r *Relay) Lie(behaviours ...string) {
	r.behaviours = behaviours
	r.cluster.require(r.liar.SetBehaviours(behaviours))
}

// ListRelayBehaviours returns those of package relayliar, but for the one that opens sockets of its own.
func ListRelayBehaviours() []string {
	return slices.DeleteFunc(relayliar.ListBehaviours(), func(name string) bool { return name == "flood-replicas" })
}

func (c *Cluster) listKnownRelays() (known []peers.Relay) {
	for _, r := range c.Relays {
		if r.Core != nil {
			known = append(known, r.Relay)
		}
	}
	return known
}

// A relayServer implements server for one process of a Relay.
type relayServer struct {
	clientProcess
	core *relay.Core
}

func (s relayServer) isRunning() bool        { return !s.client.hasCrashed }
func (s relayServer) isCutOff() bool         { return s.client.IsCutOff }
func (relayServer) runHandshake(done func()) { done() }
func (relayServer) chargeMessage(int)        {}

func (s relayServer) openSession(clientKey schema.PublicKey, send func([]byte)) serverSession {
	session := s.core.NewSession(relayConn{clientKey, send})
	return serverSession{handle: session.Handle, close: session.Close}
}

// A relayConn implements relay.Conn. Each key has its own source address.
type relayConn struct {
	key  schema.PublicKey
	send func([]byte)
}

func (c relayConn) PeerKey() schema.PublicKey              { return c.key }
func (c relayConn) GetAccount() string                     { return c.key.String() }
func (relayConn) CheckStateVersion(uint16) *schema.Refusal { return nil }
func (relayConn) EnableSampling(string)                    {}

func (c relayConn) SendWithPriority(payload []byte, _ fairshare.Priority) error {
	c.send(payload)
	return nil
}

// injectRelayFaults crashes, cuts off and corrupts any number of relays, until the network is healed. They then stay as they are.
func (r *randomRun) injectRelayFaults() {
	if r.isHealed {
		return
	}
	switch target := drawElement(r, r.Relays); r.Random.IntN(5) {
	case 0:
		r.logf("crash %s", target.Name)
		target.Crash()
		r.undoAfter(faultPhaseDuration, target.Start)
	case 1:
		r.logf("cut off %s", target.Name)
		process := target.Client
		process.IsCutOff = true
		r.undoAfter(faultPhaseDuration, func() { process.IsCutOff = false })
	default:
		behaviours := []string{drawElement(r, ListRelayBehaviours()), drawElement(r, ListRelayBehaviours())}
		r.logf("%s lies: %v", target.Name, behaviours)
		target.Lie(behaviours...)
	}
	r.After(r.DrawDuration(0, faultPhaseDuration/2), r.injectRelayFaults)
}
