package pbft

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/quorum"
)

var (
	firstSeed = flag.Uint64("seed", 0, "first seed of TestSimulation")
	seedCount = flag.Uint64("seeds", 100, "number of seeds of TestSimulation")
)

func TestSimulation(t *testing.T) {
	const shardCount = 16
	for shard := range uint64(shardCount) {
		t.Run(fmt.Sprint("shard", shard), func(t *testing.T) {
			t.Parallel()
			for seed := *firstSeed + shard; seed < *firstSeed+*seedCount; seed += shardCount {
				t.Run(fmt.Sprint("seed", seed), func(t *testing.T) { runSimulation(t, seed) })
			}
		})
	}
}

func TestSimulationIsDeterministic(t *testing.T) {
	first, second := runSimulation(t, 7), runSimulation(t, 7)
	if first.eventCount != second.eventCount || first.describeNodes() != second.describeNodes() {
		t.Fatalf("one seed gave two executions, of %d and %d events", first.eventCount, second.eventCount)
	}
}

// A simulation injects random faults while the checker asserts safety. It then leaves only a quorum
// healthy and requires progress from it.
type simulation struct {
	adversary
	// blocked[i] is the bitmap of the nodes that do not hear nodes[i].
	blocked []uint64
	// droppedPhase is lost on its way to the nodes in droppedFor.
	droppedPhase Phase
	droppedFor   uint64
}

func runSimulation(t *testing.T, seed uint64) *cluster {
	c := newCluster(t, []int{7, 7, 7, 4, 4, 5, 7, 6}[seed%8], seed)
	s := &simulation{adversary: adversary{cluster: c}}
	s.configureNodes()
	c.startAll()
	c.isLoaded = true
	for range 10 + c.random.IntN(30) {
		s.injectFault()
		c.runFor(c.drawDuration(300 * time.Millisecond))
	}
	s.healQuorum()
	c.requireProgress(2*time.Minute, 12)
	return c
}

func (s *simulation) configureNodes() {
	memberCount := len(s.members)
	for _, index := range s.random.Perm(memberCount)[:min(s.random.IntN(4), quorum.MaxFaulty(memberCount))] {
		s.nodes[index].isFaulty = true
		if s.random.IntN(2) == 0 {
			s.addNode(s.members[index]).isFaulty = true // a twin: the same key, another WAL
		}
	}
	startSlot, window := s.random.Uint64N(2)*100, 1+s.random.IntN(SlotCapacity/2)
	s.stableSlot, s.checker.lastDecidedSlot = startSlot, startSlot
	for _, n := range s.nodes {
		n.config.StartSlot, n.executed, n.config.Window = startSlot, startSlot, window
	}
	s.blocked = make([]uint64, len(s.nodes))
	s.attackRate, s.favored = []float64{0, 0.1, 0.5, 1}[s.random.IntN(4)], s.random.Uint64()
	s.rewrite, s.observeReady, s.isDropped = s.rewriteMessage, s.voteForEverything, s.isBlocked
	s.faultyCosign = s.random.IntN(2) == 0
}

func (s *simulation) isBlocked(from, to *node, message Message) bool {
	fromIndex, toIndex := slices.Index(s.nodes, from), slices.Index(s.nodes, to)
	if s.droppedFor>>toIndex&1 == 1 {
		if votes := listVotes(message); len(votes) > 0 && votes[0].Phase == s.droppedPhase {
			return true
		}
	}
	return s.blocked[fromIndex]>>toIndex&1 == 1
}

func (s *simulation) injectFault() {
	n := s.nodes[s.random.IntN(len(s.nodes))]
	switch s.random.IntN(16) {
	case 0:
		s.lossRate = []float64{0, 0, 0.05, 0.3}[s.random.IntN(4)]
		s.jitter = time.Duration([]int{0, 5, 40, 300}[s.random.IntN(4)]) * time.Millisecond
		s.maxSyncDelay = time.Duration([]int{0, 10, 100}[s.random.IntN(3)]) * time.Millisecond
	case 1:
		side := s.random.Uint64()
		for index := range s.blocked {
			s.blocked[index] = side
			if side>>index&1 == 1 {
				s.blocked[index] = ^side
			}
		}
	case 2:
		s.blocked[s.random.IntN(len(s.nodes))] = s.random.Uint64() | s.random.Uint64()
	case 3, 4:
		clear(s.blocked)
		s.droppedFor = 0
	case 5:
		s.restartNode(n, s.drawDuration(time.Second))
	case 6:
		for _, n := range s.nodes {
			s.restartNode(n, s.drawDuration(50*time.Millisecond))
		}
	case 7:
		n.isPaused = true
		s.schedule(s.drawDuration(time.Second), func() { n.isPaused = false })
	case 8:
		for _, n := range s.nodes {
			s.compactWAL(n)
		}
	case 9, 10:
		s.droppedPhase = []Phase{PhasePrepare, PhaseCommit, PhaseCommit, PhaseViewChange, PhaseNewView}[s.random.IntN(5)]
		s.droppedFor = s.random.Uint64() | s.random.Uint64()
	case 11:
		s.checkpointsEnabled = s.random.IntN(2) == 0
		s.isCheckpointGossipDisabled = s.random.IntN(3) == 0
		s.favored = s.random.Uint64()
	case 12:
		if n.core != nil {
			n.core.ReportPeerDown(s.members[s.random.IntN(len(s.members))].ID)
		}
	default:
		s.complainEverywhere()
	}
}

func (s *simulation) restartNode(n *node, downtime time.Duration) {
	if n.core != nil {
		s.crashNode(n, s.random.IntN(3))
		s.schedule(downtime, func() { s.startNode(n) })
	}
}

func (s *simulation) complainEverywhere() {
	for _, n := range s.nodes {
		if n.core != nil && !n.isFaulty {
			n.core.Complain()
		}
	}
}

// healQuorum leaves exactly a quorum of correct nodes running. The faulty ones stop or carry on.
func (s *simulation) healQuorum() {
	s.runFor(time.Second) // pending restarts and pauses end
	clear(s.blocked)
	s.droppedFor, s.lossRate, s.jitter, s.maxSyncDelay = 0, 0, 5*time.Millisecond, 5*time.Millisecond
	s.checkpointsEnabled, s.faultyCosign, s.isCheckpointGossipDisabled = true, false, false
	s.updateStableSlot()
	healthyCount := 0
	for _, index := range s.random.Perm(len(s.nodes)) {
		n := s.nodes[index]
		if !n.isFaulty && healthyCount < quorum.Size(len(s.members)) {
			healthyCount++
		} else if !n.isFaulty || s.random.IntN(2) == 0 {
			s.crashNode(n, 0)
		}
	}
	s.monitorCensorship(s.stableSlot)
}

// monitorCensorship stands for the replica's request timers. It complains only about faulty
// leaders that are running, so the Core must recover from everything else by itself.
func (s *simulation) monitorCensorship(previousSlot uint64) {
	s.schedule(2*time.Second, func() {
		for _, n := range s.nodes {
			if n.core == nil || n.isFaulty || s.stableSlot > previousSlot {
				continue
			}
			for _, leader := range s.nodes {
				if leader.config.Self == n.core.Leader() && leader.isFaulty && leader.core != nil {
					n.core.Complain()
				}
			}
		}
		s.monitorCensorship(s.stableSlot)
	})
}
