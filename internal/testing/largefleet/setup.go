package largefleet

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"

	"github.com/lomafreight/septet/internal/base/disk"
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
	// These files are in the directory of the coordinator. Each machine also has the genesis.
	adminKeyFile, stateFile, genesisFile = "admin.key", "coordinator-state", "genesis.pem"
	coordinatorDirectory                 = "coordinator"
)

// A fleetSetup is what the shards need to know of the cluster.
type fleetSetup struct {
	// History holds the phases that have run, in an earlier process.
	History []phase

	GenesisHash schema.Hash
	// Chain and Relays are what a host has stored. ResolverRelays, if any, replace the relays of the hosts with a resolver.
	Chain          []byte
	Relays         []peers.Relay
	ResolverRelays []string
	// TokenKey also seeds the keys of the hosts and the operators.
	TokenKey ed25519.PrivateKey
}

// A savedState is what the coordinator keeps through a power loss.
type savedState struct {
	Size     Size
	Setup    fleetSetup
	Receipts receiptBatch
}

func (c *coordinator) saveState() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	text, err := json.Marshal(&savedState{c.Size, c.setup, *c.listLastingReceipts()})
	if err != nil {
		return err
	}
	return disk.WritePath(c.getPath(coordinatorDirectory, stateFile), text, 0o600)
}

// loadState creates the checker, which is empty unless the run is resumed.
func (c *coordinator) loadState() error {
	saved, path := savedState{Size: c.Size}, c.getPath(coordinatorDirectory, stateFile)
	if c.IsResumed {
		text, err := os.ReadFile(path)
		if err == nil {
			err = json.Unmarshal(text, &saved)
		}
		if err != nil {
			return fmt.Errorf("--resume needs the state that the phase power-loss saves: %w", err)
		}
	}
	if saved.Size != c.Size {
		return fmt.Errorf("the fleet is %+v, expected %+v as before the power loss", c.Size, saved.Size)
	}
	c.setup, c.checker = saved.Setup, newChecker(c.Size, saved.Setup.History)
	c.applyReceipts(&saved.Receipts)
	return nil
}

// setUp waits for the machines. Unless the run is resumed, it creates the cluster, the groups and their tokens.
func (c *coordinator) setUp(ctx context.Context) error {
	joined, err := c.awaitParticipants(ctx, c.layout.listMachineNames())
	if err != nil {
		return err
	}
	members := map[string][]byte{}
	c.mutex.Lock()
	for _, machine := range joined {
		c.machines = append(c.machines, machine.link)
		if maps.Copy(members, machine.hello.Members); machine.hello.Run != c.describeRun() {
			err = fmt.Errorf("%s runs %s, expected %s", machine.peerName, machine.hello.Run, c.describeRun())
		}
	}
	c.mutex.Unlock()
	if err != nil {
		return err
	}
	var genesis []byte
	if !c.IsResumed {
		if genesis, err = c.createGenesis(ctx, members); err != nil {
			return err
		}
	}
	if c.adminKey, err = config.LoadPrivateKey(c.getPath(coordinatorDirectory, adminKeyFile)); err != nil {
		return err
	}
	if sendAll(c.machines, &message{Genesis: genesis}); !c.IsResumed {
		if _, err := c.receiveAll(ctx, c.machines); err != nil {
			return err
		}
	}
	if c.observer, err = blocking.New(c.newClientConfig()); err != nil || c.IsResumed {
		return err
	}
	tokens, err := c.createGroups(ctx)
	if err != nil {
		return err
	}
	sendAll(c.machines, &message{Tokens: tokens})
	if _, err := c.receiveAll(ctx, c.machines); err != nil {
		return err
	}
	return c.lookUpRelays(ctx)
}

// createGenesis runs the ceremony of the manual with one admin.
func (c *coordinator) createGenesis(ctx context.Context, members map[string][]byte) ([]byte, error) {
	getPath := func(name string) string { return c.getPath(coordinatorDirectory, name) }
	if err := os.Mkdir(getPath(""), 0o700); err != nil {
		return nil, err
	}
	create := []string{"genesis", "create", "--domain", devcluster.Domain, "--cert-lifetime", certificateLifetime.String(), "--admin", getPath("admin.pub"), "--out", getPath(genesisFile)}
	for _, r := range c.layout.listKind(replicaRole) {
		create = append(create, getPath(r.getName()+".toml"))
		if err := os.WriteFile(create[len(create)-1], members[r.getName()], 0o644); err != nil {
			return nil, err
		}
	}
	for _, arguments := range [][]string{{"key", "generate", getPath(adminKeyFile)}, create, {"genesis", "sign", getPath(genesisFile), "--admin-key", getPath(adminKeyFile)}} {
		if err := c.runSeptet(ctx, arguments...); err != nil {
			return nil, err
		}
	}
	signed, err := config.LoadGenesis(getPath(genesisFile))
	if err != nil {
		return nil, err
	}
	c.setup.GenesisHash = signed.Genesis.Hash()
	return os.ReadFile(getPath(genesisFile))
}

// createGroups creates a group and a token for each kind of host, and an operator for each shard. It returns the tokens that machines need.
func (c *coordinator) createGroups(ctx context.Context) (map[roleKind]string, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	tokens, services := map[roleKind]string{}, []string{servicePrefix + "*"}
	for kind, grant := range map[roleKind]schema.Grant{
		shardRole: {Services: services, Networks: []string{endpointNetwork}},
		relayRole: {Services: []string{schema.RelayGrant}, Networks: []string{"0.0.0.0/0"}},
		agentRole: {Services: []string{agentService}, Networks: []string{endpointNetwork}},
	} {
		grant.MaxInstances, grant.OperationsPerMinute = uint32(1000+20*c.InstanceCount/c.HostCount), math.MaxInt32
		token, err := fleet.CreateGroupToken(ctx, c.observer, []ed25519.PrivateKey{c.adminKey}, c.HostCount+c.RelayCount+c.AgentCount, &schema.SetGroup{Group: string(kind) + "s", Grant: grant})
		if err != nil {
			return nil, err
		}
		if kind == shardRole {
			c.setup.TokenKey = token.Key
		} else if tokens[kind], err = token.Encode(); err != nil {
			return nil, err
		}
	}
	return tokens, fleet.RunConcurrently(ctx, c.ShardCount, c.ShardCount, func(ctx context.Context, index int) error {
		operation := &schema.SetOperator{Operator: getRoleName(shardRole, index), Key: schema.PublicKeyOf(c.setup.deriveOperatorKey(index)), Services: services}
		if _, err := c.observer.Execute(ctx, operation, c.adminKey); err != nil {
			return fmt.Errorf("create the operator %s: %w", operation.Operator, err)
		}
		return nil
	})
}

func (c *coordinator) lookUpRelays(ctx context.Context) error {
	err := waitUntil(ctx, callTimeout, func(ctx context.Context) error {
		c.setup.Relays = nil
		for _, datacenter := range sites.Datacenters {
			answer, err := c.observer.LookupAll(ctx, nametrie.GetRelayService(datacenter))
			if err != nil {
				return fmt.Errorf("look up the relays of %s: %w", datacenter, err)
			}
			c.setup.Relays = append(c.setup.Relays, peers.ListRelays(datacenter, answer.Endpoints)...)
		}
		if len(c.setup.Relays) != c.RelayCount {
			return fmt.Errorf("the log lists %d relays, expected %d", len(c.setup.Relays), c.RelayCount)
		}
		return nil
	})
	if err != nil {
		return err
	}
	if c.setup.Chain = c.observer.Chain().Marshal(); c.HasDedicatedRelay {
		address := c.layout.getAddress(c.layout.listKind(relayRole)[0])
		c.setup.ResolverRelays = []string{address}
		c.setup.Relays = slices.DeleteFunc(c.setup.Relays, func(relay peers.Relay) bool { return relay.Address == address })
	}
	return nil
}

func (c *coordinator) newClientConfig() blocking.Config {
	settings := blocking.Config{GenesisHash: c.setup.GenesisHash, HostKey: c.adminKey}
	for _, r := range c.layout.listKind(replicaRole) {
		settings.Replicas = append(settings.Replicas, c.layout.getAddress(r))
	}
	return settings
}
