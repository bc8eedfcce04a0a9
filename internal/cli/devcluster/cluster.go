// Package devcluster runs a whole cluster on loopback, for `septet dev`, tests and load generators.
//
// Invariants: each replica, each relay and the agent is a process of the septet executable. The cluster is set
// up by the commands of the manual, so it has no dealer and no path that production lacks. Every
// step can be repeated after an interruption. Only processes that the Cluster started are signalled.
package devcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/program"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/config/clientconfig"
	"github.com/lomafreight/septet/schema"
)

// Options configure a Cluster. An existing directory keeps the port, members and parameters of its genesis.
type Options struct {
	// Executable is the path of the septet program.
	Executable          string
	Directory           string
	BasePort            int
	CertificateLifetime time.Duration
	// ServesAgentAPIs lets the user claim instances and call Consul's API, in a new host configuration.
	ServesAgentAPIs bool
	// GenesisArguments are further flags of `septet genesis create`.
	GenesisArguments []string
	// StateVersion, unless 0, replaces that of a new genesis, so that a test can upgrade the cluster.
	StateVersion uint16
	// SiteSizes, if not nil, replaces defaultSiteSizes.
	SiteSizes []int
	// GetReplicaCommand, if not nil, replaces a replica's command, for example to run it under taskset.
	GetReplicaCommand func(number int, command []string) []string
	// RelayCount relays are spread over the datacenters. GetRelayCommand is as GetReplicaCommand.
	RelayCount      int
	GetRelayCommand func(number int, command []string) []string
	// OnDelay, if not nil, is told every few seconds what a wait is waiting for.
	OnDelay func(cause error)
}

// Validate checks the port range, the sites, the relay count and the lifetime.
func (o *Options) Validate() error {
	if maxBasePort := 1<<16 - PortCount; o.BasePort < 1 || o.BasePort > maxBasePort {
		return fmt.Errorf("base port is %d, expected 1 to %d", o.BasePort, maxBasePort)
	}
	isOutOfRange := func(size int) bool { return size < 1 || size > schema.MaxMembers }
	if slices.ContainsFunc(o.SiteSizes, isOutOfRange) || len(o.ListDatacenters()) < schema.MinMembers || len(o.ListDatacenters()) > schema.MaxMembers {
		return fmt.Errorf("sites have %v replicas, expected at least 1 each and %d to %d in all", o.SiteSizes, schema.MinMembers, schema.MaxMembers)
	}
	if o.RelayCount < 0 || o.RelayCount > MaxRelayCount {
		return fmt.Errorf("relay count is %d, expected 0 to %d", o.RelayCount, MaxRelayCount)
	}
	parameters := schema.DefaultParameters(o.CertificateLifetime)
	return parameters.Validate()
}

// A Cluster is a directory and the processes that run from it. It is safe for concurrent use.
type Cluster struct {
	Options
	Genesis *schema.Genesis

	lock io.Closer

	mutex    sync.Mutex
	replicas map[int]*Process
	relays   map[int]*Process
	agent    *Process
}

// Open creates the cluster's directory, or opens an existing one, and locks it. It starts nothing.
func Open(ctx context.Context, options Options) (_ *Cluster, err error) {
	options.Directory, err = filepath.Abs(options.Directory)
	if err != nil {
		return nil, err
	}
	directory, err := disk.MakeDirectory(options.Directory)
	if err != nil {
		return nil, err
	}
	c := &Cluster{Options: options, replicas: map[int]*Process{}, relays: map[int]*Process{}}
	c.lock, err = directory.Lock()
	if err != nil {
		return nil, err
	}
	if err := c.prepareDirectory(ctx); err != nil {
		c.lock.Close()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) prepareDirectory(ctx context.Context) error {
	if !fileExists(c.Path("genesis.pem")) {
		if err := errors.Join(c.Validate(), c.checkPortsFree(), c.checkNoFileIsReplaced()); err != nil {
			return err
		}
		if err := c.createGenesis(ctx, append([]string{"--cert-lifetime", c.CertificateLifetime.String()}, c.GenesisArguments...)); err != nil {
			return err
		}
	}
	signed, err := config.LoadGenesis(c.Path("genesis.pem"))
	if err != nil {
		return err
	}
	c.Genesis = &signed.Genesis
	firstAddress, err := netip.ParseAddrPort(c.Genesis.Members[0].Address)
	if err != nil || c.Genesis.Domain != Domain {
		return fmt.Errorf("%s is not the genesis of a development cluster", c.Path("genesis.pem"))
	}
	c.BasePort, c.CertificateLifetime = int(firstAddress.Port())-replicaPortOffset-1, c.Genesis.Parameters.CertificateLifetime
	if !fileExists(c.HostConfigPath()) {
		return c.writeHostConfig()
	}
	return nil
}

// checkNoFileIsReplaced refuses to create a cluster beside a file that writeEnvironment would replace.
func (c *Cluster) checkNoFileIsReplaced() error {
	for _, path := range []string{c.Path("env"), c.Path("bin", "septet")} {
		if fileExists(path) && path != c.Executable {
			return fmt.Errorf("%s already exists and is not overwritten; choose another directory", path)
		}
	}
	return nil
}

// Start starts the replicas, waits until they serve, enrols the host, writes the file "env" and starts the relays. It
// also starts the replicas that InitReplica added. It does not start the agent.
func (c *Cluster) Start(ctx context.Context) error {
	for number := 1; number <= MaxReplicaNumber; number++ {
		if fileExists(c.Path(ReplicaName(number), "replica.toml")) {
			if _, err := c.StartReplica(number); err != nil {
				return err
			}
		}
	}
	if err := c.WaitUntilServing(ctx); err != nil {
		return err
	}
	if !fileExists(c.Path("env")) {
		if err := c.enrollHost(ctx); err != nil {
			return err
		}
	}
	if err := c.writeEnvironment(); err != nil {
		return err
	}
	return c.startRelays(ctx)
}

func (c *Cluster) setHostGrant(ctx context.Context, flags ...string) error {
	const unlimited = "4294967295"
	_, err := c.Run(ctx, append([]string{
		"group", "set", HostGroup, "--service=*", "--network=0.0.0.0/0,::/0", "--max-instances", unlimited, "--operations-per-minute", unlimited, commandTimeout,
	}, flags...)...)
	return err
}

func (c *Cluster) enrollHost(ctx context.Context) error {
	if err := c.setHostGrant(ctx); err != nil {
		return err
	}
	tokenPath := c.Path("host", "join.token")
	_ = os.Remove(tokenPath) // It exists only after an interruption.
	defer os.Remove(tokenPath)
	for _, arguments := range [][]string{
		{"token", "create", HostGroup, "--out", tokenPath, commandTimeout},
		{"host", "join", "--token", tokenPath, "--name", HostName, "--datacenter", hostDatacenter, commandTimeout},
	} {
		if _, err := c.Run(ctx, arguments...); err != nil {
			return err
		}
	}
	return nil
}

// StartReplica starts the replica with a number from 1, which must not be running.
func (c *Cluster) StartReplica(number int) (*Process, error) {
	command := []string{c.Executable, "replica", "run", "--config", c.Path(ReplicaName(number), "replica.toml")}
	if c.GetReplicaCommand != nil {
		command = c.GetReplicaCommand(number, command)
	}
	return c.StartReplicaProgram(number, command[0], command[1:]...)
}

// StartReplicaProgram is StartReplica with another command line, such as a wrapper that injects faults.
func (c *Cluster) StartReplicaProgram(number int, executable string, arguments ...string) (*Process, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	name := ReplicaName(number)
	if previous := c.replicas[number]; previous != nil && previous.Running() {
		return nil, fmt.Errorf("replica %s is already running as process %d", name, previous.PID())
	}
	process, err := StartProcess(c.Path(name, "replica.log"), executable, arguments...)
	if err == nil {
		c.replicas[number] = process
	}
	return process, err
}

// Replica returns the latest process of the replica with a number from 1, or nil.
func (c *Cluster) Replica(number int) *Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.replicas[number]
}

// ReplicaNumber is the inverse of ReplicaName. It returns 0 for another name.
func ReplicaNumber(name string) int {
	number, _ := strconv.Atoi(strings.TrimPrefix(name, "r"))
	return number
}

// StartAgent starts the agent, which must not be running.
func (c *Cluster) StartAgent() (*Process, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.agent != nil && c.agent.Running() {
		return nil, fmt.Errorf("the agent is already running as process %d", c.agent.PID())
	}
	process, err := StartProcess(c.Path("host", "agent.log"), c.Executable, "agent", "--config", c.HostConfigPath())
	if err != nil {
		return nil, err
	}
	c.agent = process
	return process, disk.WritePath(c.Path("host", "pid"), fmt.Appendln(nil, process.PID()), 0o644)
}

// Agent returns the latest process of the agent, or nil.
func (c *Cluster) Agent() *Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.agent
}

// Close stops every process and releases the directory, whose files stay.
func (c *Cluster) Close() error {
	var group sync.WaitGroup
	stop := func(process *Process) {
		if process != nil {
			group.Go(func() { _ = process.Stop() }) // It may have been killed on purpose.
		}
	}
	stop(c.Agent())
	for number := 1; number <= c.RelayCount; number++ {
		if process := c.Relay(number); process != nil {
			group.Go(process.Kill) // Its withdrawal would wait for replicas that are stopping.
		}
	}
	for number := 1; number <= MaxReplicaNumber; number++ {
		stop(c.Replica(number))
	}
	group.Wait()
	return c.lock.Close()
}

// Command returns a septet command that runs in the cluster's Environment.
func (c *Cluster) Command(ctx context.Context, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, c.Executable, arguments...)
	command.Env, command.SysProcAttr = append(os.Environ(), c.Environment()...), program.NewChildAttributes()
	return command
}

// Run runs a septet command and returns its standard output. An error holds its standard error.
func (c *Cluster) Run(ctx context.Context, arguments ...string) ([]byte, error) {
	output, err := c.Command(ctx, arguments...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("septet %s: %w: %s", strings.Join(arguments, " "), err, bytes.TrimSpace(exit.Stderr))
	}
	return output, err
}

// NewClient returns a client with the key of the development host. The caller closes it.
func (c *Cluster) NewClient() (*client.Client, error) {
	key, err := config.LoadPrivateKey(c.Path("host", "host.key"))
	if err != nil {
		return nil, err
	}
	host, err := config.LoadHost(c.HostConfigPath())
	if err != nil {
		return nil, err
	}
	return client.New(client.Config(clientconfig.Build(host, key)))
}
