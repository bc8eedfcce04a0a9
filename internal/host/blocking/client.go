package blocking

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/statefile"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// DefaultValidity is the default of Config.Validity.
const DefaultValidity = 10 * time.Minute

// claimTimeout is how long a program with Config.Process has for its identities, if its predecessor is marked down. The
// endpoints of the others are withdrawn before the rest return.
const claimTimeout = time.Second

// Config is client.Config, which documents it.
type Config struct {
	GenesisHash        schema.Hash
	Replicas           []string
	Relays             []string
	KnownRelays        []peers.Relay
	HostKey            ed25519.PrivateKey
	Datacenter         string
	StateFile          string
	Chain              *verify.Chain
	Head               *schema.Head
	Validity           time.Duration
	RevocationInterval time.Duration
	KeepNamesFresh     bool
	SendHeartbeats     bool
	Process            string
	MirrorNames        bool
	DialContext        func(ctx context.Context, network, address string) (net.Conn, error)
	Logger             *slog.Logger
}

// A Client is safe for concurrent use. Its calls retry until they succeed, f+1 replicas reject them or their context ends.
type Client struct {
	config Config
	core   *host.Host
	loop   *sched.Loop
	// resolver wraps that of core, and is nil until a goroutine has needed it.
	resolver      atomic.Pointer[names.Blocking]
	listChanges   notifier
	registrations ownRegistrations

	// lifetime ends with Close, which holds closeMutex, and then waits for tasks.
	lifetime   context.Context
	cancel     context.CancelCauseFunc
	closeMutex sync.RWMutex
	tasks      sync.WaitGroup
	// stopped is closed when all calls have ended, and saved when the files are written and the loop has stopped.
	stopped, saved chan struct{}
}

// New returns a Client. It reads the state file but does not connect, unless MirrorNames is set.
func New(config Config) (*Client, error) { return newClient(config, options{}) }

// NewWithRelaysOf is New for a client that starts with the relays that source has discovered, as with a shared state file.
func NewWithRelaysOf(config Config, source *Client) (*Client, error) {
	var settings options
	source.readAfterLoop(func() { settings.relays = source.core.Peers.ListRememberedRelays() })
	return newClient(config, settings)
}

// NewForController is New for a host that acts for many machines, and so calls only replicas, which no relay can delay.
// Process, unless empty, is that of NewSuccessor.
func NewForController(config Config, process string) (*Client, error) {
	return newClient(config, options{process: process, avoidsRelays: true})
}

// NewForRelay is New for the client of a relay, which calls only replicas.
func NewForRelay(config Config) (*Client, error) { return newClient(config, options{isRelay: true}) }

// readAfterLoop runs read on the loop, or after the loop has stopped.
func (c *Client) readAfterLoop(read func()) {
	if c.RunOnLoop(read) != nil {
		<-c.saved
		read()
	}
}

// options are the settings that Config lacks.
type options struct {
	process               string
	relays                []peers.Relay
	isRelay, avoidsRelays bool
	// storage, unless nil, replaces Config.StateFile.
	storage statefile.Storage
}

func newClient(config Config, options options) (*Client, error) {
	config.Validity = cmp.Or(config.Validity, DefaultValidity)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.DialContext == nil {
		config.DialContext = new(net.Dialer).DialContext
	}
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("client configuration: %w", err)
	}
	c := &Client{config: config, loop: sched.NewLoop(), stopped: make(chan struct{}), saved: make(chan struct{})}
	sockets := &network{loop: c.loop, dialer: config.DialContext}
	if options.isRelay {
		sockets.relayGenesis = &config.GenesisHash
	}
	settings := host.Config{
		Scheduler: c.loop, Network: sockets, Storage: options.storage, Entropy: rand.Reader, Logger: config.Logger,
		GenesisHash: config.GenesisHash, Replicas: config.Replicas, Relays: config.Relays, HostKey: config.HostKey, Datacenter: config.Datacenter,
		Chain: config.Chain, Head: config.Head, Validity: config.Validity, RevocationInterval: config.RevocationInterval,
		KeepNamesFresh: config.KeepNamesFresh, MirrorNames: config.MirrorNames, Process: cmp.Or(options.process, config.Process), SendHeartbeats: config.SendHeartbeats,
		KnownRelays: config.KnownRelays, IsRelay: options.isRelay, AvoidsRelays: options.avoidsRelays,
	}
	if config.StateFile != "" && options.storage == nil {
		settings.Storage = fileStorage(config.StateFile)
	}
	var err error
	if c.core, err = host.New(settings); err != nil {
		return nil, fmt.Errorf("client configuration: %w", err)
	}
	c.lifetime, c.cancel = context.WithCancelCause(context.Background())
	if options.relays != nil {
		c.core.Peers.RememberRelays(options.relays)
	}
	c.core.Revocations.Changes.Subscribe(func(struct{}) { c.listChanges.notifyAll() })
	c.core.Submitter.Commits.Subscribe(func(result *submit.Result) {
		c.registrations.recordCommit(result.Request.Operation, result.Receipt.Index)
	})
	if config.Process != "" {
		c.core.Lifetime.After(claimTimeout, c.core.Endpoints.MarkComplete)
	}
	go c.runLoop(sockets)
	return c, nil
}

// runLoop returns once the client is closed, its calls have ended and its files are written.
func (c *Client) runLoop(sockets *network) {
	defer close(c.saved)
	loopContext, stopLoop := context.WithCancel(context.Background())
	context.AfterFunc(c.lifetime, func() {
		renewalsEnded := make(chan struct{})
		c.loop.Post(func() { c.core.Stop(func() { close(renewalsEnded) }) })
		<-renewalsEnded
		c.tasks.Wait()
		close(c.stopped)
		c.loop.Post(func() { c.core.SaveFiles(false, func(error) { stopLoop() }) }) // The core has logged the error.
	})
	c.loop.Run(loopContext)
	sockets.readers.Wait()
}

func (c *Config) validate() error {
	switch {
	case c.GenesisHash == schema.Hash{}:
		return invalid.Errorf("GenesisHash is not set")
	case c.Chain == nil && len(c.Replicas) == 0:
		return invalid.Errorf("neither Replicas nor Chain is set")
	case c.Chain != nil && c.Chain.GenesisHash() != c.GenesisHash:
		return invalid.Errorf("genesis hash of Chain is %s, expected %s", c.Chain.GenesisHash(), c.GenesisHash)
	case c.HostKey != nil && len(c.HostKey) != ed25519.PrivateKeySize:
		return invalid.Errorf("HostKey has %d bytes, expected %d", len(c.HostKey), ed25519.PrivateKeySize)
	case c.Process == schema.AgentProcess:
		return invalid.Errorf("Process is %q, which is the name of the host's agent", c.Process)
	case c.Process != "" && schema.ValidateLabel("Process", c.Process) != nil:
		return invalid.Errorf("%w", schema.ValidateLabel("Process", c.Process))
	case c.Validity < time.Second || c.Validity > schema.MaxValidity:
		return invalid.Errorf("request validity is %v, expected 1s to %v", c.Validity, schema.MaxValidity)
	}
	for _, address := range c.Replicas {
		if err := schema.ValidateMemberAddress(address); err != nil {
			return fmt.Errorf("replica %w", err)
		}
	}
	for _, relay := range c.KnownRelays {
		if err := relay.Validate(); err != nil {
			return err
		}
	}
	for _, address := range c.Relays {
		if err := schema.ValidateMemberAddress(address); err != nil {
			return fmt.Errorf("relay %w", err)
		}
	}
	return nil
}

// closeSaveTimeout bounds how long Close waits for its writes. It is half of TimeoutStopSec in the systemd units.
const closeSaveTimeout = 15 * time.Second

// Close ends all calls, closes the connections and writes the state file.
// It waits at most closeSaveTimeout for its writes, which then continue in the background.
func (c *Client) Close() {
	c.closeMutex.Lock()
	c.cancel(ErrClosed)
	c.closeMutex.Unlock()
	<-c.stopped
	select {
	case <-c.saved:
	case <-time.After(closeSaveTimeout):
		c.config.Logger.Warn("a write of the state file or the relay file is still running", "file", c.config.StateFile, "timeout", closeSaveTimeout)
	}
}

// CloseAndWait is Close, and then waits for the remaining writes until ctx ends. A command needs that, since its exit would abort them.
func (c *Client) CloseAndWait(ctx context.Context) {
	c.Close()
	select {
	case <-c.saved:
	case <-ctx.Done():
	}
}

// GetConfig returns the configuration with its defaults. The caller must not modify it.
func (c *Client) GetConfig() *Config { return &c.config }

// Chain returns the epoch chain that the client has verified so far, or nil.
func (c *Client) Chain() *verify.Chain { return c.core.Trust.GetChain() }

// Head returns the largest committed head that the client has seen so far, or nil.
func (c *Client) Head() *schema.Head { return c.core.Trust.GetHead() }

// Stats is client.Stats, which documents it.
type Stats = peers.Stats

// Stats returns the counters.
func (c *Client) Stats() Stats { return c.core.Peers.GetStats() }

func (c *Client) getHostKey() ed25519.PrivateKey { return c.core.Submitter.GetHostKey() }
