// Package sim runs whole clusters of production nodes, with clients and resolvers, on one thread in
// virtual time. Disks, clocks and the network are simulated and can fail; cryptography is real.
//
// Invariants: a seed and a commit reproduce a run exactly; and the checks sit outside the replicas,
// on their logs and on what clients receive.
package sim

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/schema"
)

// Options describe a cluster.
type Options struct {
	Seed uint64
	// Parameters default to those of six-hour certificates.
	Parameters schema.Parameters
	// Sites, if not nil, holds the site of each genesis member, which is then also its datacenter. Otherwise there are seven.
	Sites []int
	// Log receives the replicas' logs, stamped with virtual time. It may be nil.
	Log io.Writer
}

// A Cluster is the genesis members, any that join later, and their clients.
type Cluster struct {
	// OnClientCall, unless nil, gets each call and each datagram that a replica receives from the client with key.
	OnClientCall func(key schema.PublicKey, call protocol.Message)
	// OnFallbackConnection, unless nil, follows each handshake of a replica with a host that has relays.
	OnFallbackConnection func()
	// HeartbeatDelay is the time for which the heartbeats and columns of clients wait at each replica, as in an overload.
	HeartbeatDelay time.Duration
	// DropsDatagrams makes the network lose all UDP traffic.
	DropsDatagrams bool
	// HasBadlySignedRequests clears liar.Plan.HasMalformedRequests in later calls of Lie.
	HasBadlySignedRequests bool

	Genesis *schema.Genesis
	// AdminKeys holds three keys, of which two must approve.
	AdminKeys []ed25519.PrivateKey
	Replicas  []*Replica
	Relays    []*Relay
	Network   Network
	// ClockOffset is added to every wall clock.
	ClockOffset time.Duration
	// BulkWorkDuration is added to each job of class sched.Bulk, of which a replica runs one at a time.
	BulkWorkDuration time.Duration
	// CoreCount, unless 0, makes work take processor time on that many cores of each replica. Work is counted
	// for the whole program, so nothing else may run in it meanwhile: a test must not be parallel.
	CoreCount float64
	Random    *rand.Rand

	options    Options
	clock      *sched.Virtual
	entropy    *rand.ChaCha8
	checker    checker
	invariants *invariantChecker
	violations []error
}

// New returns a cluster whose replicas are initialized and not started.
func New(options Options) *Cluster {
	if options.Parameters == (schema.Parameters{}) {
		options.Parameters = schema.DefaultParameters(6 * time.Hour)
	}
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], options.Seed)
	c := &Cluster{options: options, entropy: rand.NewChaCha8(seed), clock: &sched.Virtual{Origin: time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)}}
	c.Random = rand.New(c.entropy)
	c.Network = Network{cluster: c, MinDelay: time.Millisecond, MaxDelay: 10 * time.Millisecond, cutLinks: map[[2]int]bool{}}
	c.checker = newChecker(c)

	c.Genesis = &schema.Genesis{Domain: "sim.test", Time: schema.TimestampOf(c.clock.Origin), Parameters: options.Parameters}
	c.Genesis.Admins.Threshold = 2
	for range 3 {
		key := c.GenerateKey()
		c.AdminKeys, c.Genesis.Admins.Keys = append(c.AdminKeys, key), append(c.Genesis.Admins.Keys, schema.PublicKeyOf(key))
	}
	for id := range schema.MemberID(cmp.Or(len(options.Sites), 7)) {
		member := c.AddReplica().Member
		member.ID = id + 1
		c.Genesis.Members = append(c.Genesis.Members, member)
	}
	sched.Every(c.clock, checkInterval, c.checker.checkLogs)
	c.invariants = newInvariantChecker(c)
	sched.Every(c.clock, checkInterval, c.invariants.checkInvariants)
	sched.Every(c.clock, handshakeInterval, c.Network.reconnect)
	return c
}

// GenerateKey returns a key that the seed determines.
func (c *Cluster) GenerateKey() ed25519.PrivateKey {
	key, err := keystore.GenerateKey(c.entropy)
	c.require(err)
	return key
}

// Now returns the virtual time since the cluster was created.
func (c *Cluster) Now() time.Duration { return c.clock.Now() }

// After runs callback once delay has passed.
func (c *Cluster) After(delay time.Duration, callback func()) { c.clock.After(delay, callback) }

// RunFor advances time, and returns the violations so far.
func (c *Cluster) RunFor(duration time.Duration) error {
	c.clock.RunUntil(duration, func() bool { return len(c.violations) > 0 })
	return c.Err()
}

// RunUntil advances time until condition holds, which it evaluates every few virtual milliseconds.
// It fails on a violation, or after timeout.
func (c *Cluster) RunUntil(timeout time.Duration, description string, condition func() bool) error {
	for deadline := c.Now() + timeout; !condition(); {
		if c.Now() >= deadline {
			return fmt.Errorf("seed %d at %v: timeout of %v waiting until %s\n%s", c.options.Seed, c.Now(), timeout, description, c.Describe())
		}
		if err := c.RunFor(5 * time.Millisecond); err != nil {
			return err
		}
	}
	return c.Err()
}

// Err returns the violations so far.
func (c *Cluster) Err() error { return errors.Join(c.violations...) }

// Describe returns one line of status per replica.
func (c *Cluster) Describe() (description string) {
	for _, replica := range c.Replicas {
		if replica.Node == nil {
			description += fmt.Sprintf("%s: stopped (%v)\n", replica.Name, replica.Failure)
			continue
		}
		s := replica.Node.Status()
		description += fmt.Sprintf("%s: %s epoch=%d view=%d leader=%s size=%d log=%d queued=%d waiting=%q ceremony=%v\n",
			s.Name, s.Phase, s.Epoch, s.View, s.Leader, s.Size, replica.Node.Log().Size(), s.QueuedRequests, s.WaitingFor, s.CeremonyWaitingFor)
	}
	return description
}

func (c *Cluster) violate(format string, arguments ...any) {
	c.violations = append(c.violations, fmt.Errorf("seed %d at %v: %w", c.options.Seed, c.Now(), fmt.Errorf(format, arguments...)))
}

// require records err as a violation, and reports whether it is nil.
func (c *Cluster) require(err error) bool {
	if err != nil {
		c.violate("%w", err)
	}
	return err == nil
}

// DrawDuration returns a duration from minimum to maximum.
func (c *Cluster) DrawDuration(minimum, maximum time.Duration) time.Duration {
	return minimum + time.Duration(c.Random.Int64N(int64(maximum-minimum)+1))
}
