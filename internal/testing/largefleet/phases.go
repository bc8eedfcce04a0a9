package largefleet

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/fleet"
	"github.com/lomafreight/septet/internal/testing/sites"
)

const (
	// outageDuration is added to every clock before a cold restart.
	outageDuration = 2 * certificateLifetime
	// restartedReplica is in the last site, and has no other role.
	restartedReplica = 7
	statusInterval   = 200 * time.Millisecond
	// settleTime lets hosts return to repaired relays before the next phase.
	settleTime = 3 * time.Second
)

func (r *runner) runPhase(ctx context.Context, next phase) (_ *report, err error) {
	result := &report{Options: &r.Options, phase: next}
	r.census.addPhase(&next)
	if next.Kind == restartPhase {
		if err := r.simulateOutage(ctx); err != nil {
			return nil, err
		}
	}
	heaps := make([]int64, len(r.shards))
	if err := r.callShards(func(p *shardProcess) error { return p.call(next, &heaps[p.index]) }); err != nil {
		return nil, err
	}
	var entriesAtStart int64
	if next.Kind == overloadPhase {
		if entriesAtStart, err = r.countRequestEntries(ctx); err != nil {
			return nil, err
		}
	}
	if err := r.runLoad(ctx, result); err != nil {
		return nil, err
	}
	for _, heap := range heaps {
		result.LiveHeap -= heap
	}
	if next.Kind == overloadPhase {
		if result.commitCount, err = r.countRequestEntries(ctx); err != nil {
			return nil, err
		}
		result.commitCount -= entriesAtStart
	}
	if next.Kind != enrolPhase && next.Kind != startPhase {
		result.census = r.takeCensus(ctx, next.Kind == regionLossPhase)
	}
	result.summarize()
	return result, nil
}

// runLoad is the timed part of a phase.
func (r *runner) runLoad(ctx context.Context, result *report) error {
	next, start := &result.phase, time.Now().Add(startDelay)
	if next.Kind == restartPhase {
		fleet.SleepUntil(ctx, start)
		if err := r.cluster.RepairFaults(); err != nil {
			return err
		}
	}
	loadCtx, stopLoad := context.WithCancel(ctx)
	var background errgroup.Group
	background.Go(func() (err error) {
		switch fleet.SleepUntil(loadCtx, start.Add(min(faultDelay, next.Duration))); {
		case next.Kind == regionLossPhase:
			r.pauseLostDatacenter()
		case next.Kind == rejoinPhase || next.Kind == emptyRejoinPhase:
			result.rejoinTime, err = r.restartReplica(ctx, next.Kind == emptyRejoinPhase)
		case next.HasFaults:
			err = r.cluster.InjectFaults(ctx)
		}
		return err
	})
	background.Go(func() (err error) {
		result.usage, err = r.measureUsage(loadCtx, next, start)
		return err
	})
	results := make([]shardResult, len(r.shards))
	err := r.callShards(func(p *shardProcess) error {
		if next.Kind == regionLossPhase && p.isInLostDatacenter() {
			return p.encoder.Encode(start)
		}
		return p.call(start, &results[p.index])
	})
	stopLoad()
	for i := range results {
		result.merge(&results[i])
	}
	return errors.Join(err, background.Wait())
}

func (r *runner) callShards(call func(*shardProcess) error) error {
	var calls errgroup.Group
	for _, process := range r.shards {
		calls.Go(func() error { return call(process) })
	}
	return calls.Wait()
}

// pauseLostDatacenter stops its processes without closing their connections.
func (r *runner) pauseLostDatacenter() {
	datacenter := sites.Datacenters[lostDatacenter]
	for index, process := range r.listReplicas() {
		if r.cluster.Genesis.Members[index].Datacenter == datacenter {
			process.Pause()
		}
	}
	for index, process := range r.listRelays() {
		if r.cluster.GetRelayDatacenter(index+1) == datacenter {
			process.Pause()
		}
	}
	for _, process := range r.shards {
		if process.isInLostDatacenter() {
			_ = process.command.Process.Signal(syscall.SIGSTOP) // It fails only if the process has exited.
		}
	}
}

// restartReplica returns the time from the start of a killed replica until it serves, and has caught up with the log of that start.
func (r *runner) restartReplica(ctx context.Context, losesData bool) (time.Duration, error) {
	name := devcluster.ReplicaName(restartedReplica)
	r.cluster.Replica(restartedReplica).Kill()
	if path := r.cluster.Path(name, "data"); losesData {
		if err := errors.Join(os.RemoveAll(path), os.Mkdir(path, 0o700)); err != nil {
			return 0, err
		}
	}
	start, minSize := time.Now(), r.census.getLatestSize()
	if _, err := r.cluster.StartReplica(restartedReplica); err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for ctx.Err() == nil {
		var status protocol.Status
		// It fails until the replica listens.
		if text, err := devcluster.FetchURL(ctx, r.cluster.StatusURL(restartedReplica)+"/status.json"); err == nil && json.Unmarshal(text, &status) == nil &&
			status.Phase == protocol.PhaseServing && status.Size >= minSize {
			break
		}
		fleet.SleepUntil(ctx, time.Now().Add(statusInterval))
	}
	return time.Since(start), nil
}

// simulateOutage kills everything, advances the clocks and starts shards whose hosts do not run yet.
func (r *runner) simulateOutage(ctx context.Context) error {
	r.killAll()
	r.census.stopMirror()
	r.cluster.ClockOffset += outageDuration
	r.setup.ClockOffset = r.cluster.ClockOffset
	for _, instance := range r.census.current {
		r.census.rows[instance].startIndex.Store(0) // Its host may be marked down before it returns.
	}
	return r.startShards(ctx)
}

func (r *runner) repairFaults(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if err := errors.Join(r.cluster.RepairFaults(), r.cluster.WaitUntilServing(ctx)); err != nil {
		return err
	}
	for number := 1; number <= r.RelayCount; number++ {
		if err := r.cluster.WaitUntilRelayListed(ctx, number); err != nil {
			return err
		}
	}
	fleet.SleepUntil(ctx, time.Now().Add(settleTime))
	return ctx.Err()
}

// countRequestEntries waits until the replicas have no request left, and returns the number of entries that are not seals.
func (r *runner) countRequestEntries(ctx context.Context) (count int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		head, err := r.observer.GetHead(ctx)
		if err != nil {
			return 0, fmt.Errorf("wait until the log stops growing: %w", err)
		}
		previous := count
		if count = head.Size - int64(head.Seal.Slot); count == previous {
			return count, nil
		}
		fleet.SleepUntil(ctx, time.Now().Add(time.Second))
	}
}
