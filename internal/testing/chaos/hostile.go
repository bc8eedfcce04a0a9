package chaos

import (
	"context"
	"errors"
	"fmt"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/testing/fleet"
)

// hostileOptions give each behaviour to two hosts. With the recorders' instances, theirs stay within
// the 1,024 up to which the checker recomputes name roots.
var hostileOptions = fleet.HostileOptions{HostCount: 8, InstancesPerHost: 200, Behaviours: fleet.ListHostileBehaviours()}

// runHostileHosts changes a key while enrolled hosts flood every replica.
func (e *episode) runHostileHosts(ctx context.Context) error {
	adminKeys, err := e.loadAdminKeys()
	if err == nil && e.hostileHosts == nil {
		adminConfig := client.Config{GenesisHash: e.Genesis.Hash(), Chain: e.observer.Chain(), HostKey: adminKeys[0]}
		e.hostileHosts, err = fleet.EnrollHostileHosts(ctx, blocking.Config(adminConfig), adminKeys, "hostile", hostileOptions)
	}
	if err != nil {
		return err
	}
	// The hosts dial the replicas' own listeners, so that the load is on those and not on the proxies.
	var addresses []string
	for _, name := range e.replicaNames {
		addresses = append(addresses, e.Address(listenPortOffset+devcluster.ReplicaNumber(name)))
	}
	stop := e.hostileHosts.Start(ctx, addresses)
	e.addFault(func() error {
		counts, err := stop()
		e.printProgress("  hostile hosts: %v", &counts)
		if err == nil && (counts.Committed == 0 || counts.Refused == 0) {
			return fmt.Errorf("hostile hosts had %v, expected commits and refusals", &counts)
		}
		return err
	}, "%d enrolled hosts are hostile", len(e.hostileHosts))
	return errors.Join(e.sleepUpTo(ctx, maxChurnTime), e.changeKeys(ctx), e.holdFaults(ctx))
}
