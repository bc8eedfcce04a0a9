package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/lomafreight/septet/client/hostconfig"
)

const (
	// relayName is the host of the relay, and relayClientName the recorder that looks up names through it.
	relayName, relayClientName = "relay", "relay-client"

	relayProxyPortOffset, relayPortOffset, relayStatusPortOffset = 90, 91, 92
)

// startRelayClient starts the relay behind its proxy, and a recorder that only reads.
func (c *cluster) startRelayClient(ctx context.Context, seed uint64) error {
	datacenter := c.Genesis.Members[0].Datacenter
	if err := errors.Join(c.enrollHost(ctx, relayName, datacenter), c.enrollHost(ctx, relayClientName, datacenter), c.startRelay()); err != nil {
		return err
	}
	path := c.getHostConfigPath(relayClientName)
	clientConfig, configErr := hostconfig.Load(path)
	text, textErr := os.ReadFile(path)
	err := errors.Join(configErr, textErr)
	if err != nil {
		return err
	}
	if c.relayProxy, err = startRelayProxy(c.Address(relayProxyPortOffset), c.Address(relayPortOffset), clientConfig); err != nil {
		return err
	}
	if err := os.WriteFile(path, fmt.Appendf(nil, "relays = [%q]\n%s", c.Address(relayProxyPortOffset), text), 0o644); err != nil {
		return err
	}
	return c.startRecorderProcess(relayClientName, seed, "--writes-per-second=0", "--heads-per-second=0")
}

func (c *cluster) startRelay() error {
	return c.startHostProcess(relayName, c.Executable, "relay", "--listen", c.Address(relayPortOffset), "--status-listen", c.Address(relayStatusPortOffset))
}

// runRelayFaults kills, pauses and corrupts the relay, each while its client uses it.
func (e *episode) runRelayFaults(ctx context.Context) error {
	injectors := []func() error{e.injectRelayCrash, func() error { return e.injectPause(relayName) }, func() error { return e.injectRelayCorruption(ctx) }}
	for _, index := range e.random.Perm(len(injectors)) {
		if err := waitForIncrease(ctx, &e.relayProxy.replyCount); err != nil {
			return err
		}
		if err := errors.Join(injectors[index](), sleep(ctx, minFaultTime), e.repairFaults(0)); err != nil {
			return err
		}
	}
	return nil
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
