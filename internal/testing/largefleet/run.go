package largefleet

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/testing/fleet"
	"github.com/lomafreight/septet/internal/testing/sites"
	"github.com/lomafreight/septet/schema"
)

const (
	// replicaSetting and relaySetting give each its cores.
	replicaSetting, relaySetting = "GOMAXPROCS=4", "GOMAXPROCS=2"
	// startDelay lets every shard learn the start time of a phase before it.
	startDelay = 100 * time.Millisecond
	// callTimeout bounds each step of the coordinator between two phases.
	callTimeout = 2 * time.Minute
)

// A runner is the coordinator.
type runner struct {
	Options
	cluster *sites.Cluster
	// observer has an admin's key. It sets the fleet up and reads heads.
	observer  *blocking.Client
	adminKeys []ed25519.PrivateKey
	census    census
	setup     shardSetup
	shards    []*shardProcess
	// capacity is the rate of the first issuance.
	capacity float64
}

// Run starts a new cluster and a fleet, and runs the phases. It fails if a request has failed or an answer was wrong.
func Run(ctx context.Context, options Options) (err error) {
	if err := options.complete(); err != nil {
		return err
	}
	phases, err := options.listPhases()
	if err != nil {
		return err
	}
	r := &runner{Options: options}
	r.GetCommandPrefix = r.getCommandPrefix
	if r.cluster, err = sites.StartCluster(ctx, r.ClusterOptions); err != nil {
		return err
	}
	defer r.close()
	if err := r.setUp(ctx, phases); err != nil {
		return err
	}
	fmt.Fprintf(r.Output, "%d hosts (%d with resolvers, %d with CRLs) in %d shards, %d instances, %d relays, sites %v apart\n",
		r.HostCount, r.ResolverCount, r.CRLHostCount, r.ShardCount, r.InstanceCount, r.RelayCount, r.RoundTrip)
	var faults []error
	for i, next := range phases {
		if next.Kind == overloadPhase {
			next.RenewalRate = overloadFactor * r.capacity
			if pendingCount := int(next.RenewalRate * overloadTimeout.Seconds()); pendingCount > r.InstanceCount {
				return fmt.Errorf("an overload has %d requests pending, expected at most --instances: raise that, or confine the replicas with --replica-cpus", pendingCount)
			}
		}
		report, err := r.runPhase(ctx, next)
		if err != nil {
			return fmt.Errorf("phase %s: %w", next.Name, err)
		}
		report.writeText(r.Output)
		if faults = append(faults, report.getFault()); next.Kind == startPhase {
			r.capacity = report.requests.PerSecond
		}
		if (next.Kind == enrolPhase || next.Kind == startPhase) && report.requests.Failed > 0 {
			break
		}
		if r.setup.History = append(r.setup.History, next); next.HasFaults && i+1 < len(phases) {
			if err := r.repairFaults(ctx); err != nil {
				return fmt.Errorf("after phase %s: %w", next.Name, err)
			}
		}
	}
	return errors.Join(faults...)
}

func (r *runner) getCommandPrefix(name string) []string {
	switch {
	case strings.HasPrefix(name, "relay"):
		return []string{relaySetting, r.getProfileSetting(name)}
	case r.ReplicaCPUs != "":
		return []string{replicaSetting, r.getProfileSetting(name), "taskset", "--cpu-list", r.ReplicaCPUs}
	default:
		return []string{replicaSetting, r.getProfileSetting(name)}
	}
}

// setUp creates the hosts' group and token and an operator for each shard, reads the relays from the log and starts the shards.
func (r *runner) setUp(ctx context.Context, phases []phase) (err error) {
	callCtx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	r.setup = shardSetup{
		Size: r.Size, TablePath: r.cluster.Path("table"), RowCount: r.InstanceCount + countStarts(phases), Origin: time.Now(), GenesisHash: r.cluster.Genesis.Hash(),
	}
	r.adminKeys = make([]ed25519.PrivateKey, r.cluster.Genesis.Admins.Threshold)
	for i := range r.adminKeys {
		if r.adminKeys[i], err = config.LoadPrivateKey(r.cluster.AdminKeyPath(i + 1)); err != nil {
			return err
		}
	}
	if r.observer, err = blocking.New(r.newClientConfig()); err != nil {
		return err
	}
	token, err := fleet.CreateGroupToken(callCtx, r.observer, r.adminKeys, r.HostCount, &schema.SetGroup{Group: "fleet", Grant: schema.Grant{
		Services: []string{servicePrefix + "*"}, Networks: []string{endpointNetwork},
		MaxInstances: uint32(1000 + 20*r.InstanceCount/r.HostCount), OperationsPerMinute: math.MaxInt32,
	}})
	if err != nil {
		return err
	}
	r.setup.TokenKey = token.Key
	err = fleet.RunConcurrently(callCtx, r.ShardCount, r.ShardCount, func(ctx context.Context, index int) error {
		operation := &schema.SetOperator{Operator: "shard-" + strconv.Itoa(index), Key: schema.PublicKeyOf(r.setup.deriveOperatorKey(index)), Services: []string{servicePrefix + "*"}}
		_, err := r.observer.Execute(ctx, operation, r.adminKeys[0], r.adminKeys[1:]...)
		return err
	})
	if err != nil {
		return fmt.Errorf("create the operators: %w", err)
	}
	for _, datacenter := range sites.Datacenters {
		answer, err := r.observer.LookupAll(callCtx, nametrie.GetRelayService(datacenter))
		if err != nil {
			return fmt.Errorf("look up the relays of %s: %w", datacenter, err)
		}
		r.setup.Relays = append(r.setup.Relays, peers.ListRelays(datacenter, answer.Endpoints)...)
	}
	if len(r.setup.Relays) != r.RelayCount {
		return fmt.Errorf("the log lists %d relays, expected %d", len(r.setup.Relays), r.RelayCount)
	}
	if r.HasDedicatedRelay {
		r.setup.ResolverRelays = []string{r.cluster.RelayAddress(1)}
		r.setup.Relays = slices.DeleteFunc(r.setup.Relays, func(relay peers.Relay) bool { return relay.Address == r.cluster.RelayAddress(1) })
	}
	shared, err := openTable(r.setup.TablePath, r.setup.RowCount, r.setup.Origin)
	if err != nil {
		return err
	}
	r.census.checker = newChecker(newPlan(r.Size), shared)
	return r.startShards(ctx)
}

func (r *runner) newClientConfig() blocking.Config {
	settings := blocking.Config{GenesisHash: r.setup.GenesisHash, HostKey: r.adminKeys[0]}
	for _, member := range r.cluster.Genesis.Members {
		settings.Replicas = append(settings.Replicas, member.Address)
	}
	return settings
}

func (r *runner) startShards(ctx context.Context) error {
	r.setup.Chain = r.observer.Chain().Marshal()
	for index := range r.ShardCount {
		setup := r.setup
		setup.Index = index
		process, err := r.startShard(ctx, setup)
		if process != nil {
			r.shards = append(r.shards, process)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (r *runner) killAll() {
	var kills sync.WaitGroup
	for _, process := range slices.Concat(r.listReplicas(), r.listRelays()) {
		process.Pause() // so that none outlives the others
		defer process.Kill()
	}
	for _, process := range r.shards {
		kills.Go(process.kill)
	}
	kills.Wait()
	r.shards = nil
}

func (r *runner) close() {
	r.killAll()
	if r.census.close(); r.observer != nil {
		r.observer.Close()
	}
	r.cluster.Close()
}

func (r *runner) listReplicas() (processes []*devcluster.Process) {
	for number := 1; number <= devcluster.ReplicaCount; number++ {
		processes = append(processes, r.cluster.Replica(number))
	}
	return processes
}

func (r *runner) listRelays() (processes []*devcluster.Process) {
	for number := 1; number <= r.RelayCount; number++ {
		processes = append(processes, r.cluster.Relay(number))
	}
	return processes
}
