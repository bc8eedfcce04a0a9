package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/lomafreight/septet/client/hostconfig"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/schema"
)

const (
	// relayName is the host of the relay, and relayClientName the recorder that looks up names through it.
	relayName, relayClientName = "relay", "relay-client"
	// The two have a datacenter of their own, so that the other recorders sync with the replicas.
	relayGroup, relayDatacenter = "relays", "edge"

	relayProxyPortOffset, relayPortOffset, relayStatusPortOffset = 90, 91, 92
)

// startRelayClient starts the relay behind its proxy, and a recorder that discovers it and only reads.
func (c *cluster) startRelayClient(ctx context.Context, seed uint64) error {
	err := errors.Join(c.setRelayGrant(ctx, schema.RelayGrant),
		c.enrollHost(ctx, relayName, relayGroup, relayDatacenter), c.enrollHost(ctx, relayClientName, devcluster.HostGroup, relayDatacenter))
	if err != nil {
		return err
	}
	clientConfig, err := hostconfig.Load(c.getHostConfigPath(relayClientName))
	if err != nil {
		return err
	}
	c.relayProxy, err = startRelayProxy(c.Address(relayProxyPortOffset), c.Address(relayPortOffset), clientConfig)
	err = errors.Join(err, c.startRelay())
	if err != nil {
		return err
	}
	return c.startRecorderProcess(relayClientName, seed, "--writes-per-second=0", "--heads-per-second=0")
}

func (c *cluster) setRelayGrant(ctx context.Context, service string) error {
	_, err := c.runCommand(ctx, "group", "set", relayGroup, "--service", service, "--network=127.0.0.0/8", commandTimeout)
	return err
}

func (c *cluster) startRelay() error {
	return c.startHostProcess(relayName, c.Executable, "relay", "--listen", c.Address(relayPortOffset),
		"--advertise", c.Address(relayProxyPortOffset), "--status-listen", c.Address(relayStatusPortOffset))
}

// runRelayFaults kills, pauses and corrupts the relay and then removes its grant, each while its client uses it.
func (e *episode) runRelayFaults(ctx context.Context) error {
	injectors := []func() error{e.injectRelayCrash, func() error { return e.injectPause(relayName) }, func() error { return e.injectRelayCorruption(ctx) }}
	order := append(e.random.Perm(len(injectors)), len(injectors))
	injectors = append(injectors, func() error {
		e.addFault(func() error { return e.setRelayGrant(ctx, schema.RelayGrant) }, "%s loses its grant", relayName)
		return e.setRelayGrant(ctx, "*")
	})
	for _, index := range order {
		if err := waitForIncrease(ctx, &e.relayProxy.replyCount); err != nil {
			return err
		}
		if err := errors.Join(injectors[index](), sleep(ctx, minFaultTime), e.repairFaults(0)); err != nil {
			return err
		}
	}
	return waitForIncrease(ctx, &e.relayProxy.replyCount)
}

func (e *episode) injectRelayCrash() error {
	err := e.checkRunning([]string{relayName})
	e.addFault(e.startRelay, "%s is killed", relayName)
	e.getProcess(relayName).Kill()
	return err
}

func (e *episode) injectRelayCorruption(ctx context.Context) error {
	corruption := drawElement(e.random, relayCorruptions...)
	e.addFault(func() error { e.relayProxy.corruption.Store(nil); return nil }, "%s %s", relayName, corruption.description)
	e.relayProxy.corruption.Store(&corruption)
	return waitForIncrease(ctx, &e.relayProxy.corruptedCount)
}

func waitForIncrease(ctx context.Context, replyCount *atomic.Int64) error {
	initialCount := replyCount.Load()
	return waitUntil(ctx, func(context.Context) error {
		if replyCount.Load() == initialCount {
			return fmt.Errorf("%s gets no names from the relay", relayClientName)
		}
		return nil
	})
}
