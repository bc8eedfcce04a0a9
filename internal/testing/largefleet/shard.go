package largefleet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/internal/testing/sites"
	"github.com/lomafreight/septet/verify"
)

// ShardCommand is the command of septet-fleet that calls RunShard.
const ShardCommand = "large-shard"

const (
	// leafKeyCount keys are generated before timing, and the certificates of a shard share them.
	leafKeyCount = 4096
	// eventsPerTurn events run before the loop returns to replies and heartbeats.
	eventsPerTurn = 128
	pollInterval  = 20 * time.Millisecond
)

// A shardConfig is what a shard gets from the process of its machine.
type shardConfig struct {
	Size
	Index int
	// Phases holds those that remain.
	Phases             []phase
	ClockOffset        time.Duration
	CoordinatorAddress string
	UsesLoopback       bool
	Agents             []agentAddresses
}

// A shard runs the hosts whose number is Index modulo ShardCount. All but RunShard runs on its loop.
type shard struct {
	shardConfig
	fleetSetup
	*checker
	// outbox holds what the other shards do not know yet.
	outbox    receiptBatch
	loop      *sched.Loop
	scheduler *hostScheduler
	emulation *sites.Emulation
	chain     *verify.Chain
	leafKeys  [][]byte
	// operator enrols the hosts and revokes certificates. It calls only replicas.
	operator *host.Host
	// hosts holds nil before the start.
	hosts   []*simulatedHost
	running map[int32]*instance
	dials   dialCounts

	// The rest belongs to the current phase.
	phase  phase
	events []event
	start  time.Time
	// isRunning is set from the start of the phase to its result.
	isRunning bool
	result    *shardResult
	// pendingCount counts the operations that the end of the phase waits for.
	pendingCount int
	resolvers    resolverLoad
	revocations  revocationLoad
}

// RunShard runs the shard that the file at configPath describes.
func RunShard(ctx context.Context, configPath string) error {
	s := &shard{loop: sched.NewLoop(), running: map[int32]*instance{}}
	text, err := os.ReadFile(configPath)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(text, &s.shardConfig); err != nil {
		return fmt.Errorf("%s: %w", configPath, err)
	}
	coordinator, err := dialCoordinator(ctx, s.CoordinatorAddress, &message{Name: getRoleName(shardRole, s.Index)}, func(update *message) {
		s.loop.Post(func() { // The loop starts after initialize.
			s.applyReceipts(update.Receipts)
			s.observeLateSerials()
		})
	})
	if err != nil {
		return err
	}
	defer coordinator.close()
	first, err := coordinator.receive(ctx)
	if err != nil {
		return err
	}
	s.fleetSetup = *first.Setup
	if err := s.initialize(); err != nil {
		return err
	}
	s.applyReceipts(first.Receipts)
	flush := func() {
		if batch := s.outbox.take(); batch != nil {
			coordinator.send(&message{IsUpdate: true, Receipts: batch})
		}
	}
	sendProgress := func() {
		coordinator.send(&message{IsUpdate: true, Name: getRoleName(shardRole, s.Index), Progress: s.getProgress()})
	}
	s.loop.Post(func() {
		sched.Every(s.loop, receiptInterval, flush)
		sched.Every(s.loop, sampleInterval, sendProgress)
	})
	go s.loop.Run(ctx)
	for i, next := range s.Phases {
		if i > 0 {
			previousEnd, err := coordinator.receive(ctx)
			if err != nil || previousEnd.IsLast {
				return err
			}
			if next.HasSimulatedOutage {
				break
			}
			next.applyCapacity(previousEnd.Capacity)
		}
		if err := s.loop.Call(ctx, func() { s.preparePhase(next) }); err != nil {
			return err
		}
		schedule, err := coordinator.exchange(ctx, &message{LiveHeap: measureLiveHeap()})
		if err != nil {
			return err
		}
		results := make(chan *shardResult, 1)
		s.loop.After(time.Until(schedule.Start), func() {
			s.runPhase(schedule.Start, func(result *shardResult) {
				flush()
				sendProgress()
				results <- result
			})
		})
		select {
		case <-ctx.Done():
			return ctx.Err()
		case result := <-results:
			if next.RevocationRate > 0 {
				result.LiveHeap = measureLiveHeap()
			}
			coordinator.send(&message{Result: result})
		}
	}
	_, err = coordinator.receive(ctx) // The hosts send heartbeats until the last census is over, or the outage kills them with the replicas.
	return err
}

// publishRow sends the row of an instance of this shard to the others.
func (s *shard) publishRow(instance int32) {
	s.outbox.Rows = append(s.outbox.Rows, rowUpdate{instance, s.rows[instance]})
}

// applyReceipts skips the rows that this shard has published, which it may have changed since.
func (s *shard) applyReceipts(batch *receiptBatch) {
	s.recordTree(time.Now(), batch.Tree)
	for _, update := range batch.Rows {
		if s.hosts == nil || !s.ownsInstance(update.Instance) {
			s.rows[update.Instance] = update.Row
		}
	}
}

// measureLiveHeap collects the garbage, so that a phase does not pay for that of the last.
func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

func (s *shard) initialize() (err error) {
	if s.emulation, err = sites.LoadEmulation(); s.emulation == nil {
		return cmp.Or(err, errors.New("the process has no emulated network: only the large command starts a shard"))
	}
	if s.chain, err = verify.ParseChain(s.Chain, s.GenesisHash); err != nil {
		return err
	}
	s.scheduler = &hostScheduler{s.loop, s.ClockOffset, map[time.Duration][]func(){}}
	s.checker, s.result = newChecker(s.Size, s.History), new(shardResult)
	s.leafKeys = make([][]byte, min(leafKeyCount, s.InstanceCount))
	for i := range s.leafKeys {
		key, err := blocking.GenerateKey("")
		if err != nil {
			return err
		}
		if s.leafKeys[i], err = renewal.EncodePublicKey(key.Public()); err != nil {
			return err
		}
	}
	s.operator, err = host.New(s.newHostConfig(s.deriveOperatorKey(s.Index), -1))
	return err
}

func (s *shard) ownsInstance(number int32) bool {
	return int(s.instances[number].host)%s.ShardCount == s.Index
}

func (s *shard) getHost(number int32) *simulatedHost {
	return s.hosts[int(s.instances[number].host)/s.ShardCount]
}

func (s *shard) preparePhase(next phase) {
	s.phase = next
	events := s.addPhase(&next)
	s.prepareObservations(events)
	s.prepareRevocations(events)
	s.events = slices.Clone(slices.DeleteFunc(events, func(e event) bool { return !s.ownsInstance(e.instance) }))
	if next.Duration == 0 { // A host learns of all its instances together.
		slices.SortStableFunc(s.events, func(a, b event) int { return cmp.Compare(s.instances[a.instance].host, s.instances[b.instance].host) })
	}
}

func (s *shard) runPhase(start time.Time, done func(*shardResult)) {
	s.start, s.result, s.isRunning = start, new(shardResult), true
	result, dialsAtStart, hedgesAtStart := s.result, s.dials.read(), s.countHedges()
	switch s.phase.Kind {
	case enrolPhase:
		s.enrolHosts()
	case startPhase, restartPhase:
		s.hosts = make([]*simulatedHost, (s.HostCount-s.Index+s.ShardCount-1)/s.ShardCount)
		s.awaitAgents()
	case cachePhase:
		s.fillCaches()
	default:
		s.startLookups()
		s.startObservations()
	}
	s.dispatchEvents()
	var poll func()
	poll = func() {
		if s.getElapsed() < s.phase.Duration || len(s.events) > 0 || s.pendingCount > 0 {
			s.loop.After(pollInterval, poll)
			return
		}
		s.stopLookups()
		if s.awaitsObservations() || s.awaitsRevocations() {
			s.loop.After(pollInterval, poll)
			return
		}
		s.finishObservations()
		s.finishRevocations()
		result.HostEnds = s.listHostEnds()
		result.Dials, result.HedgeCount = s.dials.read().subtract(dialsAtStart), s.countHedges()-hedgesAtStart
		s.result, s.isRunning = new(shardResult), false // Late callbacks must not modify the result while it is encoded.
		done(result)
	}
	poll()
}

func (s *shard) getElapsed() time.Duration { return time.Since(s.start) }

// dispatchEvents starts each event at its scheduled time, whatever has become of the earlier ones.
func (s *shard) dispatchEvents() {
	for count, isFirstOfHost := 0, true; len(s.events) > 0; count++ {
		next := s.events[0]
		if isFirstOfHost && s.phase.Window > 0 && s.pendingCount > s.phase.Window/s.ShardCount {
			s.loop.After(pollInterval, s.dispatchEvents)
			return
		}
		if lag := s.getElapsed() - next.at; lag < 0 {
			s.loop.After(-lag, s.dispatchEvents)
			return
		} else if s.phase.Duration > 0 {
			s.result.Lag.Record(lag)
		}
		s.events, s.result.DispatchedAt = s.events[1:], s.getElapsed()
		isLastOfHost := len(s.events) == 0 || s.instances[s.events[0].instance].host != s.instances[next.instance].host
		s.handleEvent(next, isLastOfHost)
		// After an outage real hosts start together. A turn of a loaded loop is so long that the last would start after its mark.
		if count >= eventsPerTurn && isLastOfHost && s.phase.Kind != restartPhase {
			s.loop.Post(s.dispatchEvents)
			return
		}
		isFirstOfHost = isLastOfHost
	}
}

func (s *shard) handleEvent(e event, isLastOfHost bool) {
	switch e.kind {
	case startEvent:
		if s.getHost(e.instance) == nil {
			s.startHost(s.instances[e.instance].host)
		}
		if s.startInstance(e); isLastOfHost {
			s.getHost(e.instance).Endpoints.MarkComplete()
		}
	case stopEvent:
		s.stopInstance(e)
	case renewalEvent, quietRenewalEvent:
		s.requestCertificate(s.running[e.instance], e)
	case revocationEvent:
		s.revokeCertificate(e)
	}
}

func (s *shard) listHostEnds() (ends []time.Duration) {
	for _, h := range s.hosts {
		if h != nil && s.phase.Duration == 0 {
			ends = append(ends, h.lastOutcomeAt)
		}
	}
	return ends
}

func (s *shard) getProgress() *shardProgress {
	progress := &shardProgress{IsFinished: !s.isRunning, Elapsed: s.getElapsed(), EventCount: len(s.events), PendingCount: s.pendingCount, LookupCount: s.resolvers.waitingCount}
	for _, h := range s.revocations.hosts {
		progress.UnseenCount += len(h.unseenRevocations)
	}
	return progress
}

func (s *shard) countHedges() (count int64) {
	for _, h := range s.hosts {
		if h != nil {
			count += h.Peers.GetStats().Hedges
		}
	}
	return count
}

// beginOperation delays the end of the phase until the first call of its result.
func (s *shard) beginOperation() (finish func()) {
	s.pendingCount++
	isPending := true
	return func() {
		if isPending {
			isPending = false
			s.pendingCount--
		}
	}
}
