package devcluster

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/schema"
)

const (
	// RelayGroup is the group of the relays' hosts.
	RelayGroup = "dev-relays"
	// relaysPerAddress is what the cluster's ports allow. Further relays use 127.0.0.2 and so on, which only Linux has by default.
	relaysPerAddress = 6
	// MaxRelayCount bounds Options.RelayCount.
	MaxRelayCount = 40 * relaysPerAddress
)

// RelayName returns the host name and the directory of the relay with a number from 1.
func RelayName(number int) string { return "relay" + strconv.Itoa(number) }

// RelayAddress returns the address on which a relay serves hosts.
func (c *Cluster) RelayAddress(number int) string { return c.getRelayAddress(number, relayPortOffset) }

// RelayStatusURL returns the base URL of a relay's health endpoints and metrics.
func (c *Cluster) RelayStatusURL(number int) string {
	return "http://" + c.getRelayAddress(number, relayStatusPortOffset)
}

func (c *Cluster) getRelayAddress(number, portOffset int) string {
	return fmt.Sprintf("127.0.0.%d:%d", 1+(number-1)/relaysPerAddress, c.BasePort+portOffset+1+(number-1)%relaysPerAddress)
}

// GetRelayDatacenter spreads the relays round robin over the datacenters of the genesis.
func (c *Cluster) GetRelayDatacenter(number int) string {
	var datacenters []string
	for _, member := range c.Genesis.Members {
		if !slices.Contains(datacenters, member.Datacenter) {
			datacenters = append(datacenters, member.Datacenter)
		}
	}
	return datacenters[(number-1)%len(datacenters)]
}

// EnrollHost enrols a host in group, unless it has the directory name with a configuration. It returns the configuration's path.
func (c *Cluster) EnrollHost(ctx context.Context, name, group, datacenter string) (configPath string, _ error) {
	configPath, tokenPath := c.Path(name, "septet.toml"), c.Path(name+".token")
	if fileExists(configPath) && !fileExists(tokenPath) {
		return configPath, nil
	}
	if err := c.runUnlessExists(ctx, tokenPath, "token", "create", group, "--out", tokenPath, commandTimeout); err != nil {
		return "", err
	}
	if _, err := c.Run(ctx, "host", "join", "--config", configPath, "--token", tokenPath, "--name", name, "--datacenter", datacenter, commandTimeout); err != nil {
		return "", err
	}
	return configPath, os.Remove(tokenPath)
}

// startRelays enrols the relays that are new, starts all, and waits until the log lists them.
func (c *Cluster) startRelays(ctx context.Context) error {
	if c.RelayCount == 0 {
		return nil
	}
	if !fileExists(c.Path(RelayName(1))) {
		if _, err := c.Run(ctx, "group", "set", RelayGroup, "--service", schema.RelayGrant, "--network=127.0.0.0/8", commandTimeout); err != nil {
			return err
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	for number := 1; number <= c.RelayCount; number++ {
		group.Go(func() error {
			if _, err := c.EnrollHost(ctx, RelayName(number), RelayGroup, c.GetRelayDatacenter(number)); err != nil {
				return err
			}
			if _, err := c.StartRelay(number); err != nil {
				return err
			}
			return c.WaitUntilRelayListed(ctx, number)
		})
	}
	return group.Wait()
}

// StartRelay starts the enrolled relay with a number from 1, which must not be running.
func (c *Cluster) StartRelay(number int) (*Process, error) {
	name := RelayName(number)
	command := []string{
		c.Executable, "relay", "--config", c.Path(name, "septet.toml"),
		"--listen", c.RelayAddress(number), "--status-listen", c.getRelayAddress(number, relayStatusPortOffset),
	}
	if c.GetRelayCommand != nil {
		command = c.GetRelayCommand(number, command)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.relays[number]; previous != nil && previous.Running() {
		return nil, fmt.Errorf("%s is already running as process %d", name, previous.PID())
	}
	process, err := StartProcess(c.Path(name, "relay.log"), command[0], command[1:]...)
	if err != nil {
		return nil, err
	}
	c.relays[number] = process
	return process, disk.WritePath(c.Path(name, "pid"), fmt.Appendln(nil, process.PID()), 0o644)
}

// Relay returns the latest process of the relay with a number from 1, or nil.
func (c *Cluster) Relay(number int) *Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.relays[number]
}

// WaitUntilRelayListed waits until a relay is ready, and has found its own endpoint in the log.
func (c *Cluster) WaitUntilRelayListed(ctx context.Context, number int) error {
	return c.waitUntil(ctx, func() (pending, fatal error) {
		if process := c.Relay(number); !process.Running() {
			return nil, fmt.Errorf("%s: %w", RelayName(number), process.describeExit())
		}
		if err := CheckRelayListed(ctx, RelayName(number), c.RelayStatusURL(number)); err != nil {
			return fmt.Errorf("%w: %s", err, c.Relay(number).ReadLogTail(1)), nil
		}
		return nil, nil
	})
}

// CheckRelayListed returns an error unless the relay with name is ready, and has found its own endpoint in the log.
func CheckRelayListed(ctx context.Context, name, statusURL string) error {
	for _, metric := range []string{"septet_relay_ready", "septet_relay_registered"} {
		if value, err := FetchMetric(ctx, statusURL, metric); value != 1 {
			return cmp.Or(err, fmt.Errorf("%s has %s %v", name, metric, value))
		}
	}
	return nil
}
