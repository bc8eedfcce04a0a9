package largefleet

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/fleet"
	"github.com/lomafreight/septet/internal/testing/sites"
)

const (
	statusInterval = 100 * time.Millisecond
	// replicaSetting gives a replica its cores.
	replicaSetting = "GOMAXPROCS=4"
	// exitLineCount lines of its log describe a process that has exited.
	exitLineCount = 10
)

// shardSettings let a shard finish most phases without a collection. All shards would start one together, and saturate the machine.
var shardSettings = []string{"GOMAXPROCS=2", "GOGC=300"}

func (m *machine) selectKind(kinds ...roleKind) []role {
	return slices.DeleteFunc(slices.Clone(m.roles), func(r role) bool { return !slices.Contains(kinds, r.kind) })
}

// getProcess returns nil unless this machine has started r.
func (m *machine) getProcess(r role) *devcluster.Process {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return m.processes[r.getName()]
}

// listProcessRoles returns the roles that have been started.
func (m *machine) listProcessRoles() []role {
	return slices.DeleteFunc(slices.Clone(m.roles), func(r role) bool { return m.getProcess(r) == nil })
}

// initializeReplicas returns the member.toml of each.
func (m *machine) initializeReplicas(ctx context.Context) (map[string][]byte, error) {
	members := map[string][]byte{}
	for _, r := range m.selectKind(replicaRole) {
		err := m.runSeptet(ctx, "replica", "init", "--dir", m.getPath(r.getName()), "--name", r.getName(), "--datacenter", r.getDatacenter(),
			"--address", m.layout.getAddress(r), "--listen", m.layout.getListenAddress(r), "--genesis", m.getPath(genesisFile),
			"--log-listen", m.layout.getLocalAddress(r, servicePortOffset), "--status-listen", m.layout.getLocalAddress(r, statusPortOffset))
		if err != nil {
			return nil, err
		}
		if members[r.getName()], err = os.ReadFile(m.getPath(r.getName(), "member.toml")); err != nil {
			return nil, err
		}
	}
	return members, nil
}

func (m *machine) getHostConfigPath(r role) string { return m.getPath(r.getName(), "septet.toml") }

// enrolHosts joins the relays and the agents.
func (m *machine) enrolHosts(ctx context.Context, tokens map[roleKind]string) error {
	hosts := m.selectKind(relayRole, agentRole)
	return fleet.RunConcurrently(ctx, len(hosts), len(hosts), func(ctx context.Context, i int) error {
		r := hosts[i]
		tokenPath := m.getPath(r.getName() + ".token")
		if err := os.WriteFile(tokenPath, []byte(tokens[r.kind]), 0o600); err != nil {
			return err
		}
		err := m.runSeptet(ctx, "host", "join", "--config", m.getHostConfigPath(r), "--token", tokenPath, "--name", r.getName(), "--datacenter", r.getDatacenter(), "--timeout", callTimeout.String())
		if err != nil || r.kind != agentRole {
			return err
		}
		return m.configureAgent(r)
	})
}

func (m *machine) getShardConfigPath(shard role) string { return m.getPath(shard.getName() + ".json") }

func (m *machine) writeShardConfig(shard role, phases []phase) error {
	settings := shardConfig{
		Size: m.Size, Index: shard.number, Phases: phases, ClockOffset: m.clockOffset,
		CoordinatorAddress: m.layout.getAddress(m.layout.getCoordinator()), UsesLoopback: shard.address.IsLoopback(),
	}
	for _, r := range m.listAgents(shard) {
		settings.Agents = append(settings.Agents, agentAddresses{r.number, m.layout.getLocalAddress(r, servicePortOffset), m.layout.getStatusURL(r)})
	}
	text, err := json.Marshal(&settings)
	if err != nil {
		return err
	}
	return os.WriteFile(m.getShardConfigPath(shard), text, 0o644)
}

// listArguments returns the arguments of env that run r.
func (m *machine) listArguments(r role) []string {
	settings := []string{sites.FormatDelaySetting(m.RoundTrip, m.layout.listRemoteAddresses(r.getDatacenter())), m.getProfileSetting(r)}
	switch r.kind {
	case replicaRole:
		if settings = append(settings, replicaSetting); m.ReplicaCPUs != "" {
			settings = append(settings, "taskset", "--cpu-list", m.ReplicaCPUs)
		}
		return append(settings, m.GetReplicaCommand(r.getName(), m.clockOffset)...)
	case relayRole:
		return slices.Concat(settings, []string{"GOMAXPROCS=" + strconv.Itoa(m.RelayThreadCount)}, m.GetRelayCommand(r.number,
			"--config", m.getHostConfigPath(r), "--listen", m.layout.getListenAddress(r), "--status-listen", m.layout.getLocalAddress(r, statusPortOffset)))
	case shardRole:
		return slices.Concat(settings, shardSettings, []string{m.Executable, ShardCommand, m.getShardConfigPath(r)})
	default:
		return []string{m.getSeptetPath(), "agent", "--config", m.getHostConfigPath(r)}
	}
}

// startAll resumes each of roles that is paused, and starts each that is not running.
func (m *machine) startAll(roles []role) error {
	for _, r := range roles {
		if process := m.getProcess(r); process != nil && process.Running() {
			process.Resume()
			continue
		}
		process, err := devcluster.StartProcess(m.getPath(r.getName()+".log"), "env", m.listArguments(r)...)
		if err != nil {
			return err
		}
		m.mutex.Lock()
		m.processes[r.getName()] = process
		m.mutex.Unlock()
	}
	return nil
}

func (m *machine) startAndAwait(ctx context.Context, servers []role) error {
	err := m.startAll(servers)
	for i := 0; i < len(servers) && err == nil; i++ {
		err = m.awaitReady(ctx, servers[i])
	}
	return err
}

// awaitReady waits until a replica serves and has the log's current entries, or until the log lists a ready relay.
func (m *machine) awaitReady(ctx context.Context, server role) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	url, minSize := m.layout.getStatusURL(server), m.latestSize.Load()
	return waitUntil(ctx, callTimeout, func(ctx context.Context) error {
		if err := cmp.Or(m.findExits([]role{server}), context.Cause(m.coordinator.lifetime)); err != nil {
			cancel(err)
		}
		if server.kind == relayRole {
			return devcluster.CheckRelayListed(ctx, server.getName(), url)
		}
		status, err := m.fetchStatus(ctx, server)
		if err == nil && (!status.IsReady() || status.Size < minSize) {
			err = fmt.Errorf("%s has %d of %d entries: %s", server.getName(), status.Size, minSize, status.DescribeProblem())
		}
		return err
	})
}

func (m *machine) fetchStatus(ctx context.Context, replica role) (status protocol.Status, _ error) {
	text, err := devcluster.FetchURL(ctx, m.layout.getStatusURL(replica)+"/status.json")
	if err != nil {
		return status, err
	}
	err = json.Unmarshal(text, &status)
	return status, err
}

// findExits describes each of roles that was started and has exited.
func (m *machine) findExits(roles []role) (err error) {
	for _, r := range roles {
		if process := m.getProcess(r); process != nil && !process.Running() && process.Wait() != nil {
			err = errors.Join(err, fmt.Errorf("%s has ended with %w; the end of its log:\n%s", r.getName(), process.Wait(), process.ReadLogTail(exitLineCount)))
		}
	}
	return err
}

func (m *machine) killAll() {
	for _, r := range m.listProcessRoles() {
		m.getProcess(r).Pause() // so that none outlives the others
	}
	var kills sync.WaitGroup
	for _, r := range m.listProcessRoles() {
		kills.Go(m.getProcess(r).Kill)
	}
	kills.Wait()
}
