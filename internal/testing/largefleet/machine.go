package largefleet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/fleet"
	"github.com/lomafreight/septet/internal/testing/sites"
)

const (
	// outageDuration is added to every clock before a cold restart.
	outageDuration = 2 * certificateLifetime
	// restartedReplica is in the last site, and has no other role.
	restartedReplica = 7
	// settleTime lets hosts return to repaired relays before the next phase.
	settleTime = 3 * time.Second
)

// A machine runs the processes that the layout places on it, and injects their faults as its own options say.
type machine struct {
	*Options
	// roles holds those of its processes, agents included.
	roles       []role
	coordinator *link
	// latestSize is that of the largest head in a receipt.
	latestSize atomic.Int64
	// clockOffset is the length of all simulated outages so far.
	clockOffset time.Duration

	mutex     sync.Mutex
	processes map[string]*devcluster.Process
}

func runMachine(ctx context.Context, options *Options, phases []phase) (err error) {
	m := &machine{Options: options, processes: map[string]*devcluster.Process{}}
	m.roles = m.layout.selectRoles(func(r role) bool { return r.machineName == m.MachineName && r.kind != coordinatorRole })
	for _, shard := range m.selectKind(shardRole) {
		m.roles = append(m.roles, m.listAgents(shard)...)
	}
	hello := &message{Name: m.MachineName, Run: m.describeRun()}
	if !m.IsResumed {
		if hello.Members, err = m.initializeReplicas(ctx); err != nil {
			return err
		}
	}
	m.coordinator, err = dialCoordinator(ctx, m.layout.getAddress(m.layout.getCoordinator()), hello, func(update *message) {
		m.latestSize.Store(max(m.latestSize.Load(), update.Receipts.Tree.Size))
	})
	if err != nil {
		return err
	}
	defer m.coordinator.close()
	defer m.killAll()
	if err = m.setUp(ctx); err == nil {
		err = m.runPhases(ctx, phases)
	}
	if err != nil {
		if exits := m.findExits(m.selectKind(shardRole)); exits != nil {
			fmt.Fprintln(m.Output, exits)
		}
		m.coordinator.closeAfter(&message{Failure: err.Error()})
	}
	return err
}

// setUp starts the replicas and the relays of a new cluster, and enrols the agents.
func (m *machine) setUp(ctx context.Context) error {
	received, err := m.coordinator.receive(ctx)
	if err != nil || m.IsResumed {
		return err
	}
	if err := disk.WritePath(m.getPath(genesisFile), received.Genesis, 0o644); err != nil {
		return err
	}
	if err := m.startAndAwait(ctx, m.selectKind(replicaRole)); err != nil {
		return err
	}
	if received, err = m.coordinator.exchange(ctx, new(message)); err != nil {
		return err
	}
	if err := m.enrolHosts(ctx, received.Tokens); err != nil {
		return err
	}
	if err := m.startAndAwait(ctx, m.selectKind(relayRole)); err != nil {
		return err
	}
	m.coordinator.send(new(message))
	return nil
}

func (m *machine) runPhases(ctx context.Context, phases []phase) error {
	for i := range phases {
		if err := m.preparePhase(ctx, phases, i); err != nil {
			return err
		}
		schedule, err := m.coordinator.exchange(ctx, &message{Leadership: m.fetchLeadership(ctx)})
		if err != nil {
			return err
		}
		result, err := m.runPhase(ctx, &phases[i], schedule.Start, schedule.Leadership.Leader)
		if err != nil {
			return err
		}
		if end, err := m.coordinator.exchange(ctx, result); err != nil || end.IsLast {
			return err
		}
	}
	return nil
}

// preparePhase repairs the faults of the previous phase, and starts the shards if none runs. Their hosts do not run yet.
func (m *machine) preparePhase(ctx context.Context, phases []phase, index int) error {
	if index > 0 && phases[index-1].HasFaults {
		if err := errors.Join(m.StopLies(), m.startAndAwait(ctx, m.selectKind(replicaRole, relayRole))); err != nil {
			return err
		}
		fleet.SleepUntil(ctx, time.Now().Add(settleTime))
	}
	if phases[index].HasSimulatedOutage {
		if _, err := m.coordinator.exchange(ctx, new(message)); err != nil { // Another machine's repair needs this one's replicas.
			return err
		}
		m.killAll()
		m.clockOffset += outageDuration
	} else if index > 0 {
		return nil
	}
	for _, shard := range m.selectKind(shardRole) {
		if err := m.writeShardConfig(shard, phases[index:]); err != nil {
			return err
		}
	}
	return m.startAll(m.selectKind(shardRole))
}

// runPhase lasts until the coordinator has the results of all shards.
func (m *machine) runPhase(ctx context.Context, current *phase, start time.Time, leader string) (*message, error) {
	fleet.SleepUntil(ctx, start)
	if current.Kind == startPhase || current.Kind == restartPhase {
		if err := m.startAll(m.roles); err != nil {
			return nil, err
		}
	}
	result := new(message)
	loadCtx, stopLoad := context.WithCancel(ctx)
	var background errgroup.Group
	background.Go(func() (err error) {
		switch fleet.SleepUntil(loadCtx, start.Add(min(faultDelay, current.Duration))); {
		case current.Kind == regionLossPhase:
			m.pauseLostDatacenter()
		case current.Kind == rejoinPhase || current.Kind == emptyRejoinPhase:
			result.RejoinTime, err = m.restartReplica(ctx, current.Kind == emptyRejoinPhase)
		case current.HasFaults:
			err = m.RotateFaults(leader).InjectProcessFaults(
				func(number int) *devcluster.Process { return m.getProcess(role{kind: replicaRole, number: number}) },
				func(number int) *devcluster.Process { return m.getProcess(role{kind: relayRole, number: number}) })
		}
		return err
	})
	background.Go(func() (err error) {
		if result.Usage, err = m.measureUsage(loadCtx, current, start); err != nil {
			fmt.Fprintf(m.Output, "phase %s lacks a profile: %v\n", current.Name, err)
		}
		return nil
	})
	_, err := m.coordinator.receive(ctx)
	stopLoad()
	if err := errors.Join(err, background.Wait(), m.saveMetrics(ctx, current)); err != nil {
		return nil, err
	}
	result.Leadership = m.fetchLeadership(ctx)
	if killsProcesses := slices.Contains(slices.Concat(m.Faults, m.RelayFaults), sites.FaultKill); !current.HasFaults || !killsProcesses {
		if err := m.findExits(m.roles); err != nil {
			result.Exits.add(err)
		}
	}
	return result, nil
}

// pauseLostDatacenter stops its processes without closing their connections.
func (m *machine) pauseLostDatacenter() {
	for _, r := range m.listProcessRoles() {
		if r.getDatacenter() == sites.Datacenters[lostDatacenter] {
			m.getProcess(r).Pause()
		}
	}
}

// restartReplica returns the time from the start of a killed replica until it serves, and has caught up with the log of that start.
// That is at most callTimeout, and 0 on another machine.
func (m *machine) restartReplica(ctx context.Context, losesData bool) (time.Duration, error) {
	index := slices.IndexFunc(m.roles, func(r role) bool { return r.kind == replicaRole && r.number == restartedReplica })
	if index < 0 {
		return 0, nil
	}
	replica := m.roles[index]
	m.getProcess(replica).Kill()
	if path := m.getPath(replica.getName(), "data"); losesData {
		if err := errors.Join(os.RemoveAll(path), os.Mkdir(path, 0o700)); err != nil {
			return 0, err
		}
	}
	start := time.Now()
	if err := m.startAll([]role{replica}); err != nil {
		return 0, err
	}
	_ = m.awaitReady(ctx, replica) // The time shows a timeout.
	return time.Since(start), nil
}
