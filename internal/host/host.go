// Package host is the logic of a machine that uses a Septet cluster: its trust, connections, requests, names, CRL, renewals and endpoints.
//
// Invariants: everything runs on one sched.Scheduler, and reaches sockets, files and randomness only through Config,
// so the simulator runs the same code as a process. Signatures are created and checked off the loop.
package host

import (
	"crypto/ed25519"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/lookup"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/read"
	"github.com/lomafreight/septet/internal/host/reconcile"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/internal/host/revocation"
	"github.com/lomafreight/septet/internal/host/statefile"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// Config configures a Host. Package client documents the settings that it shares.
type Config struct {
	Scheduler sched.Scheduler
	Network   peers.Network
	// Storage may be nil.
	Storage statefile.Storage
	// Entropy must be unpredictable in a process. It is read on the loop, and by New.
	Entropy io.Reader
	// Logger may be nil.
	Logger *slog.Logger

	GenesisHash      schema.Hash
	Replicas, Relays []string
	KnownRelays      []peers.Relay
	// IsRelay makes the host call only replicas.
	IsRelay bool
	// AvoidsRelays does so too, for a host that is no relay.
	AvoidsRelays bool
	HostKey      ed25519.PrivateKey
	Datacenter   string
	Chain        *verify.Chain
	Head         *schema.Head
	// Validity must be positive.
	Validity                    time.Duration
	RevocationInterval          time.Duration
	KeepNamesFresh, MirrorNames bool
	// Process is that of reconcile.Config. SendHeartbeats also gives the process the endpoints of calls without an Identity.
	Process        string
	SendHeartbeats bool
}

// A Host is the components of one client. Each starts its work when it is first used, so an idle Host has no timer and no connection.
type Host struct {
	*env.Env
	Trust       *trust.Store
	Peers       *peers.Set
	Reader      *read.Reader
	Submitter   *submit.Submitter
	Lookups     *lookup.Service
	Revocations *revocation.Tracker
	Renewals    *renewal.Set
	Endpoints   *reconcile.Reconciler

	network peers.Network
}

// New returns a Host. It reads the files of Storage, so call it before the loop runs.
func New(config Config) (*Host, error) {
	var seed [32]byte
	if _, err := io.ReadFull(config.Entropy, seed[:]); err != nil {
		return nil, fmt.Errorf("read the host's seed: %w", err)
	}
	e := env.New(config.Scheduler, rand.New(rand.NewChaCha8(seed)), config.Logger)
	store, err := trust.New(e, trust.Config{GenesisHash: config.GenesisHash, Chain: config.Chain, Head: config.Head, Storage: config.Storage, MACKey: config.HostKey})
	if err != nil {
		return nil, err
	}
	h := &Host{Env: e, Trust: store, network: config.Network}
	getHostKey := func() ed25519.PrivateKey { return h.Submitter.GetHostKey() }
	h.Peers = peers.New(e, peers.Config{
		Network: config.Network, Trust: store, GetHostKey: getHostKey, Replicas: config.Replicas, Relays: config.Relays, Datacenter: config.Datacenter, Storage: config.Storage,
		KnownRelays: config.KnownRelays, IsRelay: config.IsRelay || config.AvoidsRelays, ForwardsRequests: config.IsRelay,
	})
	h.Reader = read.New(e, store, h.Peers, config.Validity)
	h.Submitter = submit.New(e, submit.Config{Trust: store, Peers: h.Peers, Reader: h.Reader, HostKey: config.HostKey, Validity: config.Validity})
	h.Lookups = lookup.New(e, lookup.Config{
		Trust: store, Peers: h.Peers, Reader: h.Reader, GetHostKey: getHostKey,
		Resolver: names.ResolverConfig{Random: config.Entropy, Continuous: config.KeepNamesFresh, Mirror: config.MirrorNames},
	})
	h.Revocations = revocation.New(e, revocation.Config{Trust: store, Peers: h.Peers, Reader: h.Reader, Lookups: h.Lookups, Interval: config.RevocationInterval, IsRelay: config.IsRelay})
	h.Renewals = renewal.New(e, renewal.Config{Trust: store, Submitter: h.Submitter, Revocations: h.Revocations, Expedite: h.Peers.Expedite})
	h.startReconciler(&config)
	if config.MirrorNames {
		e.Lifetime.After(0, func() { h.Lookups.KeepStarting(func(*names.Resolver) {}) })
	}
	return h, nil
}

// Stop cancels every operation and closes the connections. It calls done once no renewal is running.
func (h *Host) Stop(done func()) {
	h.Lifetime.Cancel(env.ErrClosed)
	h.Renewals.WaitUntilIdle(done)
}

// SaveFiles writes the files of the Storage that are out of date, or all of them if they mayBeDeleted. It waits
// however long that takes, and its error is that of the state file.
func (h *Host) SaveFiles(mayBeDeleted bool, done func(error)) {
	saveTrust := h.Trust.Save
	if mayBeDeleted {
		saveTrust = h.Trust.Rewrite
	}
	saveTrust(func(err error) { h.Peers.SaveRelays(mayBeDeleted, func() { done(err) }) })
}
