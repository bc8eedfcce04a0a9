package largefleet

import (
	"context"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/sites"
)

const localMachineName = "127.0.0.1"

// Offsets from the base port. A replica and a relay add their numbers. The last two are on a loopback address of each process.
const coordinatorPortOffset, replicaPortOffset, relayPortOffset, statusPortOffset, servicePortOffset = 0, 0, 10, 8, 9

type roleKind string

const coordinatorRole, replicaRole, relayRole, shardRole, agentRole roleKind = "coordinator", "replica", "relay", "shard", "agent"

// A role is a process and its machine. Replicas and relays are numbered from 1, and shards and agents from 0.
type role struct {
	kind        roleKind
	number      int
	machineName string
	address     netip.Addr
}

func getRoleName(kind roleKind, number int) string {
	switch kind {
	case coordinatorRole:
		return string(kind)
	case replicaRole:
		return devcluster.ReplicaName(number)
	default:
		return string(kind) + strconv.Itoa(number)
	}
}

func (r role) getName() string { return getRoleName(r.kind, r.number) }

func (r role) isServer() bool { return r.kind == replicaRole || r.kind == relayRole }

func (r role) getDatacenter() string {
	switch r.kind {
	case replicaRole:
		return sites.ReplicaDatacenters[r.number-1]
	case relayRole:
		return sites.Datacenters[getDatacenterIndex(int32(r.number-1))]
	default:
		return sites.Datacenters[getDatacenterIndex(int32(r.number))]
	}
}

// A layout places every role but the agents, each of which runs beside a shard.
type layout struct {
	// roles holds the coordinator, and then the replicas, the relays and the shards, each in the order of their numbers.
	roles    []role
	basePort int
}

func listRoles(relayCount, shardCount int) []role {
	roles := []role{{kind: coordinatorRole}}
	for index := range devcluster.ReplicaCount {
		roles = append(roles, role{kind: replicaRole, number: index + 1})
	}
	for index := range relayCount {
		roles = append(roles, role{kind: relayRole, number: index + 1})
	}
	for index := range shardCount {
		roles = append(roles, role{kind: shardRole, number: index})
	}
	return roles
}

func newLocalLayout(relayCount, shardCount, basePort int) *layout {
	l := &layout{listRoles(relayCount, shardCount), basePort}
	for i := range l.roles {
		l.roles[i].machineName, l.roles[i].address = localMachineName, netip.MustParseAddr(localMachineName)
	}
	return l
}

// parseLayout reads lines of a machine's name or IPv4 address and the names of its roles. A # starts a comment.
func parseLayout(ctx context.Context, text string, basePort int) (*layout, error) {
	machineNames, counts := map[string]string{}, map[string]int{}
	for line := range strings.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		for _, name := range fields[min(1, len(fields)):] {
			if previous, found := machineNames[name]; found {
				return nil, fmt.Errorf("role %s is on %s and on %s, expected one machine", name, previous, fields[0])
			}
			machineNames[name] = fields[0]
			counts[strings.TrimRight(name, "0123456789")]++
		}
	}
	l := &layout{listRoles(counts[string(relayRole)], counts[string(shardRole)]), basePort}
	for i := range l.roles {
		r := &l.roles[i]
		if r.machineName = machineNames[r.getName()]; r.machineName == "" {
			return nil, fmt.Errorf("role %s is on no machine", r.getName())
		}
		addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", r.machineName)
		if err != nil {
			return nil, fmt.Errorf("machine of %s: %w", r.getName(), err)
		}
		r.address = addresses[0].Unmap()
		delete(machineNames, r.getName())
	}
	if len(machineNames) > 0 {
		return nil, fmt.Errorf("roles %v are unknown, expected coordinator, r1 to r7, relayN or shardN", slices.Sorted(maps.Keys(machineNames)))
	}
	return l, nil
}

func (l *layout) selectRoles(isSelected func(role) bool) []role {
	return slices.DeleteFunc(slices.Clone(l.roles), func(r role) bool { return !isSelected(r) })
}

func (l *layout) listKind(kind roleKind) []role {
	return l.selectRoles(func(r role) bool { return r.kind == kind })
}

func (l *layout) countRoles(kind roleKind) int { return len(l.listKind(kind)) }

func (l *layout) getCoordinator() role { return l.roles[0] }

// listMachineNames returns the machines that run more than the coordinator.
func (l *layout) listMachineNames() (names []string) {
	for _, r := range l.roles[1:] {
		if !slices.Contains(names, r.machineName) {
			names = append(names, r.machineName)
		}
	}
	return names
}

func (l *layout) getPort(r role) uint16 {
	return uint16(l.basePort + r.number + map[roleKind]int{coordinatorRole: coordinatorPortOffset, replicaRole: replicaPortOffset, relayRole: relayPortOffset}[r.kind])
}

// getAddress returns the address at which other machines reach the coordinator, a replica or a relay.
func (l *layout) getAddress(r role) string {
	return netip.AddrPortFrom(r.address, l.getPort(r)).String()
}

// getListenAddress covers every interface, unless the machine's address is on loopback.
func (l *layout) getListenAddress(r role) string {
	if r.address.IsLoopback() {
		return l.getAddress(r)
	}
	return fmt.Sprint(":", l.getPort(r))
}

// getLocalAddress returns an address on loopback that no other process of the run has.
func (l *layout) getLocalAddress(r role, portOffset int) string {
	kindIndex := slices.Index([]roleKind{replicaRole, relayRole, agentRole}, r.kind)
	return fmt.Sprintf("127.%d.%d.%d:%d", 1+kindIndex, r.number/250, 1+r.number%250, l.basePort+portOffset)
}

func (l *layout) getStatusURL(r role) string {
	return "http://" + l.getLocalAddress(r, statusPortOffset)
}

// listRemoteAddresses returns those of the replicas and relays outside datacenter.
func (l *layout) listRemoteAddresses(datacenter string) (addresses []string) {
	for _, r := range l.roles {
		if r.isServer() && r.getDatacenter() != datacenter {
			addresses = append(addresses, l.getAddress(r))
		}
	}
	return addresses
}
