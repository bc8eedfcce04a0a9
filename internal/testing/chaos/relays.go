package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/liar/relayliar"
	"github.com/lomafreight/septet/schema"
)

const (
	// The relays and their clients have a datacenter of their own, so that the other recorders call the replicas.
	relayGroup, relayDatacenter = "relays", "edge"
	// A relay adds its index to these.
	relayPortOffset, relayStatusPortOffset = 90, 95
	relayClientWriteRate                   = "--writes-per-second=5"
)

var (
	relayNames = []string{"relay1", "relay2", "relay3"}
	// relayClientNames are the recorders that discover the relays.
	relayClientNames = []string{"relay-client1", "relay-client2"}
)

// startRelayClients starts the relays, which are honest until told otherwise, and the recorders behind them.
func (c *cluster) startRelayClients(ctx context.Context, seed uint64) error {
	if err := c.setRelayGrant(ctx, schema.RelayGrant); err != nil {
		return err
	}
	for _, name := range relayNames {
		if err := errors.Join(c.enrollHost(ctx, name, relayGroup, relayDatacenter), c.startRelay(name)); err != nil {
			return err
		}
	}
	for index, name := range relayClientNames {
		if err := c.enrollHost(ctx, name, devcluster.HostGroup, relayDatacenter); err != nil {
			return err
		}
		if err := c.startRecorderProcess(name, seed+uint64(index)<<32, relayClientWriteRate, "--heads-per-second=1"); err != nil {
			return err
		}
	}
	return nil
}

func (c *cluster) setRelayGrant(ctx context.Context, service string) error {
	_, err := c.runCommand(ctx, "group", "set", relayGroup, "--service", service, "--network=127.0.0.0/8", commandTimeout)
	return err
}

func (c *cluster) getRelayStatusAddress(name string) string {
	return c.Address(relayStatusPortOffset + slices.Index(relayNames, name))
}

func (c *cluster) startRelay(name string) error {
	return c.startHostProcess(name, c.fleetExecutable, relayliar.Command, "--listen", c.Address(relayPortOffset+slices.Index(relayNames, name)),
		"--status-listen", c.getRelayStatusAddress(name), "--behaviour-file", c.Path(name, behaviourFile))
}

// runRelayFaults kills and pauses the relays, and then removes their grant, each while their clients use them.
func (e *episode) runRelayFaults(ctx context.Context) error {
	affected := relayNames[e.random.IntN(2):]
	injectors := []func() error{func() error { return e.injectRelayCrash(affected) }, func() error { return e.injectPause(relayNames...) }, func() error {
		e.addFault(func() error { return e.setRelayGrant(ctx, schema.RelayGrant) }, "the relays lose their grant")
		return e.setRelayGrant(ctx, "*")
	}}
	for _, inject := range injectors {
		if err := e.waitUntilRelaysAreUsed(ctx); err != nil {
			return err
		}
		if err := errors.Join(inject(), sleep(ctx, minFaultTime), e.repairFaults(0)); err != nil {
			return err
		}
	}
	return e.waitUntilRelaysAreUsed(ctx)
}

func (e *episode) injectRelayCrash(names []string) error {
	err := e.checkRunning(names)
	for _, name := range names {
		e.addFault(func() error { return e.startRelay(name) }, "%s is killed", name)
		e.getProcess(name).Kill()
	}
	return err
}

// runLyingRelays gives all relays each combination of behaviours in turn, while their clients use them. Two replicas lie during the last.
func (e *episode) runLyingRelays(ctx context.Context) error {
	combinations, lieTime := relayliar.ListCombinations(), minFaultTime
	if e.options.HasAgents {
		lieTime = maxMarkDelay // An agent's renewals and heartbeats must outlast a lifetime and a mark.
	}
	for count, index := range e.random.Perm(len(combinations)) {
		err := e.waitUntilRelaysAreUsed(ctx)
		if err == nil && count == len(combinations)-1 {
			err = e.injectLies(e.targets[:2]...)
		}
		if err != nil {
			return err
		}
		if err := errors.Join(e.injectRelayLies(combinations[index]), sleep(ctx, lieTime), e.checkRelaysHaveLied(combinations[index]), e.repairFaults(0)); err != nil {
			return err
		}
	}
	return e.waitUntilRelaysAreUsed(ctx)
}

// injectRelayLies gives every relay the behaviours with names.
func (e *episode) injectRelayLies(names []string) (err error) {
	behaviours := strings.Join(names, ",")
	for _, name := range relayNames {
		path := e.Path(name, behaviourFile)
		e.addFault(func() error { return errors.Join(e.checkRunning([]string{name}), os.Remove(path)) }, "%s has %s %s", name, behaviourFile, behaviours)
		err = errors.Join(err, disk.WritePath(path, []byte(behaviours), 0o644))
	}
	return err
}

// checkRelaysHaveLied requires a lie of one of behaviours, since hosts may leave a relay at the first.
func (c *cluster) checkRelaysHaveLied(behaviours []string) error {
	for _, name := range relayNames {
		log, err := os.ReadFile(c.getProcess(name).LogPath)
		if err != nil || slices.ContainsFunc(behaviours, func(behaviour string) bool { return strings.Contains(string(log), behaviour+":") }) {
			return err
		}
	}
	return fmt.Errorf("no relay has lied with %v", behaviours)
}

// waitUntilRelaysAreUsed waits until the relays have answered further syncs and further requests.
func (c *cluster) waitUntilRelaysAreUsed(ctx context.Context) error {
	for _, metric := range []string{"septet_relay_syncs_total", `septet_relay_requests_total{outcome="committed"}`} {
		initial := -1.0
		err := waitUntil(ctx, func(ctx context.Context) error {
			if err := c.checkRunning(relayNames); err != nil {
				return err
			}
			var sum float64
			for _, name := range relayNames {
				value, err := devcluster.FetchMetric(ctx, "http://"+c.getRelayStatusAddress(name), metric)
				if sum += value; err != nil {
					return err
				}
			}
			if initial < 0 {
				initial = sum
			}
			if sum == initial {
				return fmt.Errorf("%s stays at %v, so no client uses the relays", metric, sum)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
