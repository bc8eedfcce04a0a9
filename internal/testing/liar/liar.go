// Package liar makes a replica Byzantine, for the simulator and for septet-fleet.
//
// A Liar wraps an honest node.Node and holds its keys. Its behaviours drop, delay, alter and add to
// what the node exchanges with peers and clients, and shift the node's clock.
//
// Invariants: a Liar is deterministic under sched.Virtual and uses bounded memory; without
// behaviours it is an honest replica; and the septet program does not import this package.
package liar

import (
	"crypto/ed25519"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/replica/node"
	"github.com/lomafreight/septet/schema"
)

// tickInterval is the period of the behaviours that act without a message to react to.
const tickInterval = 100 * time.Millisecond

// A Plan says how to lie.
type Plan struct {
	// Behaviours are names from ListBehaviours, or rules as DescribeRules defines them. They apply in order.
	Behaviours []string
	// Accomplices names the other liars. Liars that name each other favour the same honest
	// members and vote for both sides of each other's equivocations.
	Accomplices []string
	// ClockOffset is added to the wall clock.
	ClockOffset time.Duration
	// HasMalformedRequests makes invalid requests malformed instead of badly signed. It is for the simulator,
	// which runs all replicas on one thread and does not model the cost of a signature check.
	HasMalformedRequests bool
	// HostKey, unless nil, is that of a host which is granted the service "a".
	HostKey ed25519.PrivateKey
	// StaysWithinLimits makes the behaviours that exhaust a limit of a batch stop short of it.
	StaysWithinLimits bool
}

// Validate checks that every behaviour exists and has valid options.
func (p Plan) Validate() error {
	_, err := parseRules(p.Behaviours)
	return err
}

// A Liar is one lying replica. Call it on the node's loop.
type Liar struct {
	// Node is the honest node inside. Peers and clients must reach it through the Liar.
	Node *node.Node

	config    node.Config
	genesis   schema.Hash
	random    *rand.Rand
	directory transport.Directory
	clock     shiftedClock
	plan      Plan
	rules     []*rule
	lieCounts map[string]int
	memory    memory
	joiner    FragmentJoiner
	// loggedRequest is the first request that duplicate-requests has seen proposed.
	loggedRequest []byte
	// overrunView is the successor of the last view that overrun-window has ended.
	overrunView uint64
}

// Open is node.Open for a replica that is honest until SetPlan.
func Open(config node.Config) (_ *Liar, err error) {
	var seed [32]byte
	if _, err := config.Random.Read(seed[:]); err != nil {
		return nil, fmt.Errorf("seed the liar: %w", err)
	}
	l := &Liar{config: config, genesis: config.Genesis.Hash(), random: rand.New(rand.NewChaCha8(seed)), lieCounts: map[string]int{}, joiner: FragmentJoiner{}}
	l.clock.Scheduler = config.Scheduler
	config.Scheduler, config.Network = &l.clock, lyingNetwork{config.Network, l}
	l.Node, err = node.Open(config)
	if err != nil {
		return nil, err
	}
	sched.Every(l.config.Scheduler, tickInterval, l.tick)
	return l, nil
}

// SetPlan replaces the plan. The zero Plan makes the replica honest.
func (l *Liar) SetPlan(plan Plan) error {
	rules, err := parseRules(plan.Behaviours)
	if err != nil {
		return err
	}
	l.plan, l.rules = plan, rules
	if !slices.Contains(plan.Behaviours, "skew-time") {
		l.clock.offset.Store(int64(plan.ClockOffset))
	}
	return nil
}

// DiscardQueuedMessages reconnects to every peer, as a restart would. Peers read the sender of an invalid message
// slowly, so lies that are still queued would keep a replica faulty long after its behaviours have ended.
func (l *Liar) DiscardQueuedMessages() {
	if l.directory.SigningKey == nil { // The node has not yet used the network.
		return
	}
	isolated := l.directory
	isolated.Peers = nil
	l.config.Network.Update(isolated)
	l.config.Network.Update(l.directory)
}

// GetLieCounts returns how often each behaviour has deviated from the protocol.
func (l *Liar) GetLieCounts() map[string]int { return maps.Clone(l.lieCounts) }

// applyPlan calls apply for each active behaviour, and counts those for which it reports a lie.
func (l *Liar) applyPlan(apply func(*behaviour) bool) { l.applyPlanToPeer(0, apply) }

// applyPlanToPeer is applyPlan without the behaviours that have other victims than peer.
func (l *Liar) applyPlanToPeer(peer schema.MemberID, apply func(*behaviour) bool) {
	for _, r := range l.rules {
		if r.isActive(l, peer) && apply(r.behaviour) {
			l.lieCounts[r.text]++
		}
	}
}

func (l *Liar) tick() {
	if l.directory.Self != 0 && len(l.plan.Behaviours) > 0 {
		l.memory.observeHead(l)
		l.applyPlan(func(b *behaviour) bool { return b.onTick != nil && b.onTick(l) })
		for _, peer := range l.directory.Peers {
			l.applyPlanToPeer(peer.ID, func(b *behaviour) bool { return b.onPeerTick != nil && b.onPeerTick(l, peer.ID) })
		}
	}
}

func (l *Liar) getKey() ed25519.PrivateKey { return l.directory.SigningKey }

func (l *Liar) getMembership() *schema.Membership { return l.Node.Chain().Latest() }

func (l *Liar) isAccomplice(id schema.MemberID) bool {
	member := l.getMembership().ByID(id)
	return member != nil && slices.Contains(l.plan.Accomplices, member.Name)
}

// listHonestMembers returns the same list on every accomplice.
func (l *Liar) listHonestMembers() (honest []schema.MemberID) {
	for _, member := range l.getMembership().Members {
		if member.ID != l.directory.Self && !l.isAccomplice(member.ID) {
			honest = append(honest, member.ID)
		}
	}
	return honest
}

// signVote makes vote this member's.
func (l *Liar) signVote(vote pbft.Vote) *pbft.Vote {
	vote.Member = l.directory.Self
	vote.Sign(l.Node.Chain().GetSigningDomain(), pbft.Ed25519{Key: l.getKey()})
	return &vote
}

// flipBit inverts a random bit of data, and reports whether there was one.
func (l *Liar) flipBit(data []byte) bool {
	if len(data) > 0 {
		data[l.random.IntN(len(data))] ^= 1 << l.random.IntN(8)
	}
	return len(data) > 0
}

func (l *Liar) drawBytes(length int) []byte {
	data := make([]byte, length)
	for i := range data {
		data[i] = byte(l.random.Uint32())
	}
	return data
}

// runOneOf runs a random one of variants and returns true.
func (l *Liar) runOneOf(variants ...func()) bool {
	variants[l.random.IntN(len(variants))]()
	return true
}
