package client

import (
	"context"
	"crypto/ed25519"
	"log/slog"
	"net"
	"time"

	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// DefaultValidity is the default of Config.Validity: 10 minutes.
const DefaultValidity = blocking.DefaultValidity

// Config configures a Client. GenesisHash is required, and so is Replicas unless Chain is set.
type Config struct {
	// GenesisHash is the only trust anchor.
	GenesisHash schema.Hash
	// Replicas holds host:port addresses for the first contact. They need not be trustworthy.
	Replicas []string
	// Relays holds host:port addresses to use instead of the relays that the log lists for Datacenter.
	// A host's calls go through relays while one works, and otherwise to the replicas. They need not be trustworthy.
	Relays []string
	// KnownRelays serve for the first contact, until a lookup or the StateFile supplies those of the log. A Token has some.
	KnownRelays []Relay
	// HostKey signs Issue, Register and Deregister, and authenticates lookups and other reads. A
	// client that only administers the cluster sets an admin or operator key here, or none.
	HostKey ed25519.PrivateKey
	// Datacenter makes the client prefer replicas and endpoints in that datacenter.
	Datacenter string
	// StateFile, unless empty, keeps the epoch chain and a recent head between runs, so that the
	// client finds the replicas even after all the configured addresses have changed.
	StateFile string
	// Chain and Head, if set, save fetching and verifying them. Clients in one process may share both.
	Chain *verify.Chain
	Head  *schema.Head
	// Validity is the log age for which a signed request can commit, at most schema.MaxValidity.
	Validity time.Duration
	// RevocationInterval is the time between fetches of the CRL while name syncs do not announce it:
	// without a quorum, or under state version 1. The default is a minute, or a tenth of a shorter
	// certificate lifetime.
	RevocationInterval time.Duration
	// KeepNamesFresh keeps confirming the latest head while no name is cached, once the resolver
	// has started. It costs one sync a second, and lets a health check know that lookups work.
	KeepNamesFresh bool
	// SendHeartbeats ties the endpoints of Register and Issue to this client, as those of an Identity always are. They
	// leave their services within 30 seconds after it stops or is cut off, and return with it.
	SendHeartbeats bool
	// Process, unless empty, is a DNS label that no other running program of this host has. The client then takes over the
	// registrations of the last one with that label, and an Identity with a Stored certificate and the same endpoint
	// logs nothing. Create each Identity right after New: other instances are released within seconds.
	Process string
	// MirrorNames keeps a copy of all names, so that no lookup waits for a replica. It is off
	// because every change in the fleet then costs this client bandwidth and memory; turn it on to
	// look up more than 4,095 services. See journal/names-partial-trie.md.
	MirrorNames bool
	// DialContext opens the UDP sockets of heartbeats, which it may refuse, and every TCP connection:
	// to replicas, to relays and, for Dial, to instances. If
	// nil, a zero net.Dialer does.
	DialContext func(ctx context.Context, network, address string) (net.Conn, error)
	// Logger gets failures in the background. If nil, they are discarded.
	Logger *slog.Logger
}

// A Relay has the Address of a relay, and the Datacenter and host Name under which the log lists it. Both may be empty.
type Relay = peers.Relay

// A Client is safe for concurrent use. Its calls retry until they succeed, f+1 replicas reject
// them or their context ends, so give each context a deadline.
type Client struct{ inner *blocking.Client }

// New returns a Client. It reads the state file but does not connect, unless MirrorNames is set.
func New(config Config) (*Client, error) {
	inner, err := blocking.New(blocking.Config(config))
	if err != nil {
		return nil, err
	}
	return &Client{inner}, nil
}

// Close ends all calls, closes the connections and writes the state file.
// It waits at most 15 seconds for its writes, which then continue in the background.
func (c *Client) Close() {
	c.inner.Close()
}

// Chain returns the epoch chain that the client has verified so far. It is nil before the first
// contact, and covers every receipt that the client has returned.
func (c *Client) Chain() *verify.Chain {
	return c.inner.Chain()
}

// Head returns the largest committed head that the client has seen so far, or nil.
func (c *Client) Head() *schema.Head {
	return c.inner.Head()
}

// Stats counts what a client has done since New.
type Stats struct {
	Dials int64 `json:"dials"`
	// DeclinedDials is always 0, since no replica declines a dial.
	DeclinedDials int64 `json:"declined_dials"`
	// Submits counts the transmissions of a request that a replica must queue, and Hedges the optional
	// ones, each of which can cost the cluster a further signature.
	Submits int64 `json:"submits"`
	Hedges  int64 `json:"hedges"`
	// Probes counts the Hedges that a loaded replica declined.
	Probes int64 `json:"probes"`
	// RelayDials counts the Dials of relays. On a host with relays, the others show that those have failed it.
	RelayDials int64 `json:"relay_dials"`
}

// Stats returns the counters.
func (c *Client) Stats() Stats {
	return Stats(c.inner.Stats())
}
