package chaos

import (
	"context"
	"fmt"
	"strconv"

	"github.com/lomafreight/septet/internal/cli/devcluster"
)

func (c *cluster) getHostConfigPath(name string) string { return c.Path(name, "septet.toml") }

func (c *cluster) enrollHost(ctx context.Context, name, group, datacenter string) error {
	c.isCommandRunning.Store(true)
	defer c.isCommandRunning.Store(false)
	_, err := c.EnrollHost(ctx, name, group, datacenter)
	return err
}

// startHostProcess runs a program with the configuration of the named host.
func (c *cluster) startHostProcess(name, executable string, arguments ...string) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	process, err := devcluster.StartProcess(c.Path(name, "process.log"), executable, append(arguments, "--config", c.getHostConfigPath(name))...)
	if err == nil {
		c.hostProcesses[name] = process
	}
	return err
}

// startRecorder enrols a host in the datacenter of the recorder's index, and records with its key.
func (c *cluster) startRecorder(ctx context.Context, index int, options Options) error {
	name := recorderNames[index]
	if err := c.enrollHost(ctx, name, devcluster.HostGroup, c.Genesis.Members[2*index].Datacenter); err != nil {
		return err
	}
	flags := []string{"--writes-per-second", fmt.Sprint(options.WriteRate / float64(len(recorderNames))), "--heads-per-second=1"}
	for number := 1 + index; number <= len(c.replicaNames); number += len(recorderNames) {
		flags = append(flags, "--log-url", c.LogURL(number))
	}
	return c.startRecorderProcess(name, options.Seed*uint64(len(recorderNames))+uint64(index), flags...)
}

func (c *cluster) startRecorderProcess(name string, seed uint64, flags ...string) error {
	return c.startHostProcess(name, c.fleetExecutable, append([]string{
		"record", "--out", c.Path(name + recordSuffix), "--name", name, "--duration=0",
		"--seed", strconv.FormatUint(seed, 10), "--instances=64", "--timeout=20s", "--lookups-per-second=50",
	}, flags...)...)
}
