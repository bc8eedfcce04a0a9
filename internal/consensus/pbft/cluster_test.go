package pbft

import (
	"bytes"
	"container/heap"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/quorum"
	"github.com/lomafreight/septet/schema"
)

const (
	testEpoch    = 3
	tickInterval = 10 * time.Millisecond
)

var testGenesis = schema.Hash{1}

// hashSigner is a fast stand-in for Ed25519. It is forgeable, so tests sign only as the members
// that they declare faulty.
type hashSigner struct {
	key         schema.PublicKey
	verifyCount *int
}

func (s hashSigner) Sign(message []byte) (signature schema.Signature) {
	digest := sha256.Sum256(message)
	copy(signature[:], s.key[:])
	copy(signature[32:], digest[:])
	return signature
}

func (s hashSigner) Verify(key schema.PublicKey, message []byte, signature schema.Signature) bool {
	if s.verifyCount != nil {
		*s.verifyCount++
	}
	return hashSigner{key: key}.Sign(message) == signature
}

// A node is one process: a Core, its disk and a minimal replica.
type node struct {
	config Config
	core   *Core // nil while crashed
	// bootCount invalidates the events of an earlier process.
	bootCount   int
	bootedAt    time.Duration
	isPaused    bool
	isFaulty    bool
	verifyCount int

	wal           [][]byte
	durableCount  int
	durableSerial uint64
	isSyncing     bool
	isDiskBlocked bool

	// executed is durable. lastDecision is the last slot that this process has emitted.
	executed, lastDecision uint64
	equivocations          []Equivocation
}

type event struct {
	at       time.Duration
	sequence int
	run      func()
}

type eventQueue []*event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || (q[i].at == q[j].at && q[i].sequence < q[j].sequence)
}
func (q *eventQueue) Push(value any) { *q = append(*q, value.(*event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

// A cluster runs nodes on a virtual clock and passes all of their output through a checker.
type cluster struct {
	t       testing.TB
	random  *rand.Rand
	members []Member
	// nodes[id-1] is member id. Twins follow.
	nodes   []*node
	checker checker

	now        time.Duration
	events     eventQueue
	eventCount int

	delay, jitter, maxSyncDelay time.Duration
	lossRate                    float64
	// isDropped filters messages as they are sent; rewrite replaces those of faulty nodes.
	isDropped func(from, to *node, message Message) bool
	rewrite   func(from *node, to schema.MemberID, data []byte) [][]byte
	// observeReady sees every non-empty Ready.
	observeReady func(n *node, ready Ready)

	// stableSlot is the latest checkpoint. Faulty members cosign while faultyCosign is set.
	stableSlot                           uint64
	checkpointsEnabled, faultyCosign     bool
	isLoaded, isCheckpointGossipDisabled bool
	payloadCount                         int
}

// newCluster returns a cluster that has not started, so that the caller can adjust the nodes.
func newCluster(t testing.TB, memberCount int, seed uint64) *cluster {
	c := &cluster{t: t, random: rand.New(rand.NewPCG(seed, 0)), delay: time.Millisecond, checkpointsEnabled: true}
	c.checker = newChecker(c)
	for id := 1; id <= memberCount; id++ {
		c.members = append(c.members, Member{schema.MemberID(id), schema.PublicKey{byte(id)}})
	}
	for _, member := range c.members {
		c.addNode(member)
	}
	return c
}

// startCluster returns a running cluster whose members have exchanged status messages.
func startCluster(t testing.TB, memberCount int) *cluster {
	c := newCluster(t, memberCount, 1)
	c.startAll()
	c.runFor(300 * time.Millisecond)
	return c
}

func (c *cluster) addNode(member Member) *node {
	n := &node{}
	n.config = Config{
		Genesis: testGenesis, Epoch: testEpoch, Members: c.members, Self: member.ID,
		Signer:           hashSigner{member.Key, &n.verifyCount},
		ValidateProposal: validatePayload,
		VerifyCheckpoint: c.verifyCheckpoint,
	}
	c.nodes = append(c.nodes, n)
	return n
}

func (c *cluster) useEd25519() {
	for i, n := range c.nodes {
		key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(i)}, ed25519.SeedSize))
		c.members[i].Key, n.config.Signer = schema.PublicKeyOf(key), Ed25519{key}
	}
}

func validatePayload(_ schema.MemberID, proposal Batch) error {
	if bytes.HasPrefix(proposal.Payload, []byte("invalid")) {
		return errors.New("payload is invalid")
	}
	return nil
}

func makeCheckpoint(slot uint64) Checkpoint {
	return Checkpoint{slot, binary.BigEndian.AppendUint64(nil, slot)}
}

func (c *cluster) verifyCheckpoint(proof []byte) (uint64, error) {
	if len(proof) != 8 || binary.BigEndian.Uint64(proof) > c.stableSlot {
		return 0, errors.New("proof lacks a quorum")
	}
	return binary.BigEndian.Uint64(proof), nil
}

func (c *cluster) getNode(id schema.MemberID) *node { return c.nodes[id-1] }

func (c *cluster) schedule(delay time.Duration, run func()) {
	c.eventCount++
	heap.Push(&c.events, &event{c.now + delay, c.eventCount, run})
}

// scheduleOn runs call in n's current process and then handles the Ready.
func (c *cluster) scheduleOn(n *node, delay time.Duration, call func()) {
	bootCount := n.bootCount
	c.schedule(delay, func() {
		switch {
		case n.core == nil || n.bootCount != bootCount:
		case n.isPaused:
			c.scheduleOn(n, 5*tickInterval, call)
		default:
			call()
			c.handleReady(n)
		}
	})
}

func (c *cluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit) + 1))
}

// runUntil reports whether isDone became true within limit.
func (c *cluster) runUntil(limit time.Duration, isDone func() bool) bool {
	deadline := c.now + limit
	for !isDone() {
		if len(c.events) == 0 || c.events[0].at > deadline {
			c.now = deadline
			return false
		}
		next := heap.Pop(&c.events).(*event)
		c.now = next.at
		next.run()
	}
	return true
}

func (c *cluster) runFor(duration time.Duration) { c.runUntil(duration, func() bool { return false }) }

func (c *cluster) startAll() {
	for _, n := range c.nodes {
		c.startNode(n)
	}
}

func (c *cluster) startNode(n *node) {
	if n.core != nil {
		return
	}
	var err error
	n.core, err = New(n.config, n.wal)
	if err != nil {
		c.t.Fatalf("member %d: %v", n.config.Self, err)
	}
	n.bootCount++
	n.bootedAt, n.lastDecision, n.isSyncing, n.isPaused = c.now, n.config.StartSlot, false, false
	n.durableCount = len(n.wal)
	n.durableSerial, err = ReadHighWaterMark(n.wal)
	if err != nil {
		c.t.Fatal(err)
	}
	c.checker.checkNoRollback(n)
	c.handleReady(n)
	c.scheduleTick(n)
}

// crashNode keeps the durable records and the first keptCount of the others.
func (c *cluster) crashNode(n *node, keptCount int) {
	n.core, n.wal = nil, slices.Clone(n.wal[:min(n.durableCount+keptCount, len(n.wal))])
}

func (c *cluster) crashMembers(ids ...schema.MemberID) {
	for _, id := range ids {
		c.crashNode(c.getNode(id), 0)
	}
}

func (c *cluster) compactWAL(n *node) {
	if n.core != nil && !n.isSyncing {
		n.wal = n.core.CompactRecords()
		n.durableCount = len(n.wal)
	}
}

func (c *cluster) scheduleTick(n *node) {
	c.scheduleOn(n, tickInterval, func() {
		n.core.Tick(c.now - n.bootedAt)
		if c.isLoaded && n.core.CanPropose() && c.random.IntN(5) == 0 {
			c.payloadCount++
			c.propose(n, fmt.Sprint("batch ", c.payloadCount))
		}
		if !c.isCheckpointGossipDisabled && c.stableSlot > n.core.checkpoint.Slot && c.random.IntN(4) == 0 {
			c.setCheckpoint(n, c.stableSlot)
		}
		c.scheduleTick(n)
	})
}

func (c *cluster) propose(n *node, payload string) {
	if _, err := n.core.Propose([]byte(payload)); err != nil {
		c.t.Fatal(err)
	}
	c.handleReady(n)
}

// setCheckpoint stands for a replica that fetches the committed log up to slot.
func (c *cluster) setCheckpoint(n *node, slot uint64) {
	c.handleReady(n)
	if err := n.core.SetCheckpoint(makeCheckpoint(slot)); err != nil {
		c.t.Fatal(err)
	}
	n.executed = max(n.executed, slot)
	c.handleReady(n)
}

func (c *cluster) handleReady(n *node) {
	ready := n.core.TakeReady()
	if ready.IsEmpty() {
		return
	}
	if c.observeReady != nil {
		c.observeReady(n, ready)
	}
	if ready.Checkpoint != nil {
		n.executed = max(n.executed, ready.Checkpoint.Slot)
	}
	c.checker.checkReady(n, ready)
	n.equivocations = append(n.equivocations, ready.Equivocations...)
	for _, decision := range ready.Decisions {
		n.executed = max(n.executed, decision.Slot)
		c.updateStableSlot()
	}
	n.wal = append(n.wal, ready.Records...)
	c.syncWAL(n)
	for _, message := range ready.Messages {
		if !n.isFaulty || c.rewrite == nil {
			c.transmit(n, message.To, message.Data)
			continue
		}
		for _, data := range c.rewrite(n, message.To, message.Data) {
			c.transmit(n, message.To, data)
		}
	}
}

// syncWAL is a group commit: one fsync at a time, covering the records before its start.
func (c *cluster) syncWAL(n *node) {
	if n.isSyncing || n.isDiskBlocked || n.durableCount == len(n.wal) {
		return
	}
	n.isSyncing = true
	count, serial := len(n.wal), n.core.wal.serial
	c.scheduleOn(n, time.Millisecond+c.drawDuration(c.maxSyncDelay), func() {
		n.isSyncing, n.durableCount, n.durableSerial = false, count, serial
		n.core.MarkDurable(serial)
		c.handleReady(n)
		c.syncWAL(n)
	})
}

func (c *cluster) updateStableSlot() {
	var executed []uint64
	for _, n := range c.nodes[:len(c.members)] {
		if !n.isFaulty {
			executed = append(executed, n.executed)
		} else if c.faultyCosign {
			executed = append(executed, 1<<63)
		}
	}
	slices.Sort(executed)
	if c.checkpointsEnabled {
		c.stableSlot = max(c.stableSlot, executed[len(executed)-quorum.Size(len(c.members))])
	}
}

func (c *cluster) transmit(from *node, to schema.MemberID, data []byte) {
	for _, n := range c.nodes {
		if n.config.Self != to || n.core == nil || (c.lossRate > 0 && c.random.Float64() < c.lossRate) {
			continue
		}
		if c.isDropped != nil {
			if envelope, _ := DecodeMessage(data); c.isDropped(from, n, envelope.Message) {
				continue
			}
		}
		c.scheduleOn(n, c.delay+c.drawDuration(c.jitter), func() {
			if err := n.core.Step(from.config.Self, data); err != nil && !from.isFaulty {
				c.t.Fatalf("at %v member %d rejected a correct member's message: %v", c.now, to, err)
			}
		})
	}
}

// hasExecuted reports whether every running correct node has executed slot.
func (c *cluster) hasExecuted(slot uint64) bool {
	for _, n := range c.nodes {
		if n.core != nil && !n.isFaulty && !n.isPaused && n.executed < slot {
			return false
		}
	}
	return true
}

// requireProgress applies load until every running correct node has executed slotCount new slots.
func (c *cluster) requireProgress(limit time.Duration, slotCount uint64) (elapsed time.Duration) {
	c.t.Helper()
	start, target := c.now, c.checker.lastDecidedSlot+slotCount
	c.isLoaded = true
	if !c.runUntil(limit, func() bool { return c.hasExecuted(target) }) {
		c.t.Fatalf("slot %d is not executed everywhere after %v:\n%s", target, limit, c.describeNodes())
	}
	c.isLoaded = false
	return c.now - start
}

func (c *cluster) requireView(expected uint64) {
	c.t.Helper()
	for _, n := range c.nodes {
		if n.core != nil && !n.isFaulty && (n.core.View() != expected || !n.core.IsActive()) {
			c.t.Fatalf("expected active view %d on all members:\n%s", expected, c.describeNodes())
		}
	}
}

func (c *cluster) describeNodes() string {
	var text bytes.Buffer
	for _, n := range c.nodes {
		if n.core == nil {
			fmt.Fprintf(&text, "%d: down\n", n.config.Self)
			continue
		}
		fmt.Fprintf(&text, "%d: view=%d active=%t checkpoint=%d executed=%d undecided=%d\n",
			n.config.Self, n.core.View(), n.core.IsActive(), n.core.checkpoint.Slot, n.executed, n.core.UndecidedCount())
	}
	return text.String()
}
