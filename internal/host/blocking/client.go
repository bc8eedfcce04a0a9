package blocking

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// DefaultValidity is the default of Config.Validity.
const DefaultValidity = 10 * time.Minute

// Config is client.Config, which documents it.
type Config struct {
	GenesisHash        schema.Hash
	Replicas           []string
	Relays             []string
	HostKey            ed25519.PrivateKey
	Datacenter         string
	StateFile          string
	Chain              *verify.Chain
	Head               *schema.Head
	Validity           time.Duration
	RevocationInterval time.Duration
	KeepNamesFresh     bool
	SendHeartbeats     bool
	MirrorNames        bool
	DialContext        func(ctx context.Context, network, address string) (net.Conn, error)
	Logger             *slog.Logger
}

// A Client is safe for concurrent use. Its calls retry until they succeed, f+1 replicas reject
// them or their context ends, so give each context a deadline.
type Client struct {
	config        Config
	trust         *trustStore
	replicas      *replicaSet
	quorumProbe   quorumProbe
	relays        *relaySet
	revocations   *revocationTracker
	identities    *identitySet
	registrations ownRegistrations
	redo          redoLog
	// resolverMutex serializes the start of resolver.
	resolverMutex sync.Mutex
	resolver      atomic.Pointer[names.Blocking]
	// requestSlots is the semaphore of the requests in flight.
	requestSlots  chan struct{}
	requestSigner requestSigner
	headCheck     headCheck
	// sender is 0 for an agent.
	sender schema.SenderID

	counters struct{ dials, declinedDials, submits, hedges, probes atomic.Int64 }

	// lifetime ends with Close, which then waits for background.
	lifetime   context.Context
	cancel     context.CancelFunc
	background sync.WaitGroup

	mutex    sync.Mutex
	hostKey  ed25519.PrivateKey
	sequence uint64
	// usedSenders holds the results of chooseEndpointSender. It is replaced, and never modified.
	usedSenders []schema.SenderID
	// onHostKeyChange may be nil. It is also called when the result of listSenders changes.
	onHostKeyChange func()
	// pendingHostKeys holds the new private key of each RotateHostKey with an unknown outcome, by its schema.PublicKey.
	pendingHostKeys sync.Map
	// excludedRequests holds the first *schema.Request of a call, by the ID of its fallback, if both outcomes are unknown.
	excludedRequests sync.Map
	// activeRotationCount is the number of calls of RotateHostKey that have not returned.
	activeRotationCount atomic.Int32
	// hasHostCommit is set when a request by hostKey commits, and cleared by MaintainEnrolment.
	hasHostCommit atomic.Bool
}

// New returns a Client. It reads the state file but does not connect, unless MirrorNames or SendHeartbeats is set.
func New(config Config) (*Client, error) { return newForSender(config, generateProgramSender()) }

func newForSender(config Config, sender schema.SenderID) (*Client, error) {
	config.Validity = cmp.Or(config.Validity, DefaultValidity)
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	if config.DialContext == nil {
		config.DialContext = new(net.Dialer).DialContext
	}
	if err := config.validate(); err != nil {
		return nil, fmt.Errorf("client configuration: %w", err)
	}
	trust, err := newTrustStore(&config)
	if err != nil {
		return nil, fmt.Errorf("client configuration: %w", err)
	}
	c := &Client{config: config, trust: trust, hostKey: config.HostKey, sender: sender, requestSlots: make(chan struct{}, maxRequestsInFlight)}
	c.lifetime, c.cancel = context.WithCancel(context.Background())
	c.replicas, c.relays = startReplicaSet(c), newRelaySet(c)
	trust.notifyChainChange = func() { c.replicas.loop.Post(c.replicas.updateReplicas) }
	c.identities = &identitySet{client: c}
	c.revocations = &revocationTracker{client: c, changed: make(chan struct{})}
	if config.SendHeartbeats && config.HostKey != nil {
		c.runInBackground(c.maintainLiveness)
	} else if config.MirrorNames && config.HostKey != nil {
		c.runInBackground(c.startResolverEarly)
	}
	return c, nil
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
	case c.Validity < time.Second || c.Validity > schema.MaxValidity:
		return invalid.Errorf("request validity is %v, expected 1s to %v", c.Validity, schema.MaxValidity)
	}
	for _, address := range c.Replicas {
		if err := schema.ValidateMemberAddress(address); err != nil {
			return fmt.Errorf("replica %w", err)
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
// It waits at most 15 seconds for its writes, which then continue in the background.
func (c *Client) Close() { c.closeWithTimeout() }

// closeWithTimeout is Close. The result is closed when the writes have ended.
func (c *Client) closeWithTimeout() <-chan struct{} {
	c.mutex.Lock()
	c.cancel()
	c.mutex.Unlock()
	c.background.Wait()
	saved := make(chan struct{})
	go func() {
		defer close(saved)
		c.trust.save()
		c.relays.pendingSaves.Wait()
	}()
	select {
	case <-saved:
	case <-time.After(closeSaveTimeout):
		c.config.Logger.Warn("a write of the state file or the relay file is still running", "file", c.config.StateFile, "timeout", closeSaveTimeout)
	}
	return saved
}

// Chain returns the epoch chain that the client has verified so far. It is nil before the first
// contact, and covers every receipt that the client has returned.
func (c *Client) Chain() *verify.Chain { return c.trust.getChain() }

// Head returns the largest committed head that the client has seen so far, or nil.
func (c *Client) Head() *schema.Head {
	head, _ := c.trust.getHead()
	return head
}

// Stats counts what a client has done since New.
type Stats struct {
	// DeclinedDials counts the optional Dials that a loaded replica refused before the key exchange.
	Dials         int64 `json:"dials"`
	DeclinedDials int64 `json:"declined_dials"`
	// Submits counts the transmissions of a request that a replica must queue, and Hedges the optional
	// ones, each of which can cost the cluster a further signature.
	Submits int64 `json:"submits"`
	Hedges  int64 `json:"hedges"`
	// Probes counts the Hedges that a loaded replica declined.
	Probes int64 `json:"probes"`
}

// Stats returns the counters.
func (c *Client) Stats() Stats {
	return Stats{c.counters.dials.Load(), c.counters.declinedDials.Load(), c.counters.submits.Load(), c.counters.hedges.Load(), c.counters.probes.Load()}
}

// runInBackground starts a task that Close waits for. It returns false if the client is closed.
func (c *Client) runInBackground(task func()) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.lifetime.Err() != nil {
		return false
	}
	c.background.Go(task)
	return true
}

func (c *Client) getHostKey() ed25519.PrivateKey {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.hostKey
}

// bindContext returns a context that also ends, with the cause ErrClosed, when the client is closed.
func (c *Client) bindContext(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	stop := context.AfterFunc(c.lifetime, func() { cancel(ErrClosed) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// addJitter returns a random duration within 20% of duration.
func addJitter(duration time.Duration) time.Duration {
	return time.Duration(float64(duration) * (0.8 + 0.4*rand.Float64()))
}

// computeBackoff returns initial, doubled for each failure after the first, at most maximum, with jitter.
func computeBackoff(initial, maximum time.Duration, failureCount int) time.Duration {
	return addJitter(min(maximum, initial<<min(max(failureCount-1, 0), 16)))
}

// CloseAndWait is Close, except that it waits for the remaining writes until ctx ends. A command needs that, since its exit would abort them.
func (c *Client) CloseAndWait(ctx context.Context) {
	select {
	case <-c.closeWithTimeout():
	case <-ctx.Done():
	}
}

// GetConfig returns the configuration with its defaults. The caller must not modify it.
func (c *Client) GetConfig() *Config { return &c.config }
