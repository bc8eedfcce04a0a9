package chaos

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

const (
	// SeptetProgram is the name under which Options.Executable must behave as the septet program.
	SeptetProgram = "septet"

	// listenPortOffset plus its number is where a replica listens. Its proxy has its logged address.
	listenPortOffset = 40
	// Port ranges are drawn from below the ephemeral ports.
	firstPort, portRangeCount = 22000, 100

	// recoveryTimeout bounds each wait for replicas that no fault affects any more.
	recoveryTimeout = 90 * time.Second
	pollInterval    = 200 * time.Millisecond
	commandTimeout  = "--timeout=1m"

	behaviourFile, clockOffsetFile = "behaviour", "clock-offset"
)

var (
	recorderNames = []string{"client1", "client2", "client3"}
	hostNames     = slices.Concat(recorderNames, relayClientNames, relayNames, agentNames)
	probeName     = schema.InstanceName{Service: "probe", Instance: "runner"}

	errUnknownDialler = errors.New("no process of the run holds the socket")
	errExited         = errors.New("exited")
)

// A cluster is a development cluster behind proxies.
type cluster struct {
	*devcluster.Cluster
	// replicaNames holds the current members, of which lastReplicaNumber is the highest number.
	replicaNames      []string
	lastReplicaNumber int
	fleetExecutable   string
	network           *network
	// forwardsDatagrams opens the replicas' ports for UDP.
	forwardsDatagrams bool
	// observer is the runner's own client, which no partition affects.
	observer *client.Client
	// canLie holds the replicas that run as `septet-fleet liar`, which is honest until told otherwise.
	canLie map[string]bool
	// isCommandRunning is set while a septet command may dial the replicas.
	isCommandRunning atomic.Bool

	mutex sync.Mutex
	// hostProcesses holds the recorders and the relays.
	hostProcesses map[string]*devcluster.Process
}

// startCluster returns a serving cluster in which every replica is the production program.
func startCluster(ctx context.Context, options Options) (_ *cluster, err error) {
	basePort, err := findFreePorts()
	if err != nil {
		return nil, err
	}
	septetPath := filepath.Join(options.Directory, "bin", SeptetProgram)
	if err := errors.Join(os.Mkdir(filepath.Dir(septetPath), 0o755), os.Symlink(options.Executable, septetPath)); err != nil {
		return nil, err
	}
	c := &cluster{fleetExecutable: options.Executable, forwardsDatagrams: options.HasAgents, canLie: map[string]bool{}, hostProcesses: map[string]*devcluster.Process{}}
	c.network = newNetwork(c.identifyNode)
	c.Cluster, err = devcluster.Open(ctx, devcluster.Options{
		Executable: septetPath, Directory: options.Directory, BasePort: basePort, CertificateLifetime: options.CertificateLifetime, SiteSizes: options.SiteSizes,
	})
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			c.close()
		}
	}()
	c.lastReplicaNumber = len(c.Genesis.Members)
	for _, member := range c.Genesis.Members {
		c.replicaNames = append(c.replicaNames, member.Name)
		if err := c.insertProxy(member.Name); err != nil {
			return nil, err
		}
	}
	c.isCommandRunning.Store(true)
	defer c.isCommandRunning.Store(false)
	if err := c.Start(ctx); err != nil {
		return nil, err
	}
	c.observer, err = c.NewClient()
	return c, err
}

func findFreePorts() (int, error) {
	for _, i := range rand.Perm(portRangeCount) {
		basePort, freeCount := firstPort+i*devcluster.PortCount, 0
		for freeCount < devcluster.PortCount && devcluster.CheckPortFree(basePort+freeCount) == nil {
			freeCount++
		}
		if freeCount == devcluster.PortCount {
			return basePort, nil
		}
	}
	return 0, fmt.Errorf("none of %d port ranges from %d is free", portRangeCount, firstPort)
}

func (c *cluster) insertProxy(name string) error {
	number, path := devcluster.ReplicaNumber(name), c.Path(name, "replica.toml")
	settings, err := config.LoadReplica(path)
	if err != nil {
		return err
	}
	settings.Listen = c.Address(listenPortOffset + number)
	encoded, err := settings.Encode()
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.ReplicaAddress(number))
	if err != nil {
		return err
	}
	c.network.addProxy(listener, name, settings.Listen)
	if c.forwardsDatagrams {
		socket, err := net.ListenPacket("udp", c.ReplicaAddress(number))
		if err != nil {
			return err
		}
		c.network.listeners = append(c.network.listeners, socket)
		c.network.group.Go(func() { forwardDatagrams(socket, settings.Listen) })
	}
	return os.WriteFile(path, encoded, 0o644)
}

func (c *cluster) close() {
	for _, process := range c.hostProcesses {
		process.Kill()
	}
	if c.observer != nil {
		c.observer.Close()
	}
	c.Close()
	c.network.close()
}

// getProcess returns the latest process of a replica or host, or nil.
func (c *cluster) getProcess(name string) *devcluster.Process {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if process := c.hostProcesses[name]; process != nil {
		return process
	}
	return c.Replica(devcluster.ReplicaNumber(name))
}

// identifyNode returns the replica or host that has dialled connection. It returns the empty
// name for the runner and its commands.
func (c *cluster) identifyNode(connection net.Conn) (string, error) {
	processIDs := map[string]int{"": os.Getpid()}
	names := slices.Clone(hostNames)
	for index := range devcluster.MaxReplicaNumber {
		names = append(names, devcluster.ReplicaName(1+index))
	}
	for _, name := range names {
		if process := c.getProcess(name); process != nil && process.Running() {
			processIDs[name] = process.PID()
		}
	}
	name, err := findDialler(connection, processIDs)
	if errors.Is(err, errUnknownDialler) && c.isCommandRunning.Load() {
		return "", nil
	}
	return name, err
}

// startReplica starts a stopped replica, as the production program unless canLie is set.
func (c *cluster) startReplica(name string, canLie bool) (err error) {
	number := devcluster.ReplicaNumber(name)
	c.canLie[name] = canLie
	if !canLie {
		_, err = c.StartReplica(number)
		return err
	}
	_, err = c.StartReplicaProgram(number, c.fleetExecutable, "liar", "--config", c.Path(name, "replica.toml"), "--accomplice", c.getAccomplice(name),
		"--behaviour-file", c.Path(name, behaviourFile), "--clock-offset-file", c.Path(name, clockOffsetFile))
	return err
}

// getAccomplice pairs r1 with r2, r3 with r4 and r5 with r6. That of r7 is r1, which leads next.
func (c *cluster) getAccomplice(name string) string {
	return c.replicaNames[(slices.Index(c.replicaNames, name)^1)%len(c.replicaNames)]
}

// writeLiarFile sets a replica's behaviours or clock offset, and restarts it if it cannot lie.
func (c *cluster) writeLiarFile(name, file, content string) error {
	if err := disk.WritePath(c.Path(name, file), []byte(content), 0o644); err != nil || c.canLie[name] {
		return err
	}
	c.getProcess(name).Kill()
	return c.startReplica(name, true)
}

// runCommand runs a septet command, whose connections no partition affects.
func (c *cluster) runCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	c.isCommandRunning.Store(true)
	defer c.isCommandRunning.Store(false)
	return c.Run(ctx, arguments...)
}

func (c *cluster) loadAdminKeys() ([]ed25519.PrivateKey, error) {
	author, authorErr := config.LoadPrivateKey(c.AdminKeyPath(1))
	approver, approverErr := config.LoadPrivateKey(c.AdminKeyPath(2))
	return []ed25519.PrivateKey{author, approver}, errors.Join(authorErr, approverErr)
}

// executeAsAdmins commits operation with the threshold of admins.
func (c *cluster) executeAsAdmins(ctx context.Context, operation schema.Operation) (*schema.Receipt, error) {
	adminKeys, err := c.loadAdminKeys()
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	return c.observer.Execute(ctx, operation, adminKeys[0], adminKeys[1:]...)
}

func (c *cluster) getQuorum() int { return c.observer.Chain().Latest().Quorum() }

// getBlockingCount returns the least number of members without which there is no quorum.
func (c *cluster) getBlockingCount() int { return len(c.replicaNames) - c.getQuorum() + 1 }

// waitUntil repeats check until it returns nil or errExited, for at most recoveryTimeout.
func waitUntil(ctx context.Context, check func(context.Context) error) error {
	ctx, cancel := context.WithTimeoutCause(ctx, recoveryTimeout, fmt.Errorf("no recovery within %v", recoveryTimeout))
	defer cancel()
	var lastErr error
	for {
		err := check(ctx)
		if err == nil || errors.Is(err, errExited) {
			return err
		}
		if lastErr == nil || ctx.Err() == nil {
			lastErr = err
		}
		if err := sleep(ctx, pollInterval); err != nil {
			return fmt.Errorf("%w: %w", err, lastErr)
		}
	}
}

// checkRunning returns an error if one of the named processes has exited.
func (c *cluster) checkRunning(names []string) error {
	for _, name := range names {
		if process := c.getProcess(name); !process.Running() {
			return fmt.Errorf("%s %w: %w\n%s", name, errExited, process.Wait(), process.ReadLogTail(20))
		}
	}
	return nil
}

// waitUntilHealthy waits until a write commits, and the named replicas serve that write and are
// connected to each other. It returns the leader.
func (c *cluster) waitUntilHealthy(ctx context.Context, names []string) (leader string, err error) {
	var receipt *schema.Receipt
	err = waitUntil(ctx, func(ctx context.Context) (err error) {
		if err := c.checkRunning(names); err != nil {
			return err
		}
		if receipt == nil {
			receipt, err = c.observer.Register(ctx, probeName, "10.0.0.1:1")
			if err != nil {
				return err
			}
		}
		members, err := c.observer.GetStatus(ctx)
		for _, member := range members {
			if slices.Contains(names, member.Member.Name) {
				err = errors.Join(err, checkStatus(member, receipt.Head.Size, names))
				if err == nil {
					leader = member.Status.Leader
				}
			}
		}
		return err
	})
	return leader, err
}

func checkStatus(member client.MemberStatus, minSize int64, peerNames []string) error {
	name, status := member.Member.Name, member.Status
	if member.Err != nil {
		return fmt.Errorf("%s: %w", name, member.Err)
	}
	if status.Phase != protocol.PhaseServing || status.Size < minSize {
		return fmt.Errorf("%s is %s at size %d, expected serving at %d; it waits for %q", name, status.Phase, status.Size, minSize, status.WaitingFor)
	}
	for _, peer := range status.Peers {
		if peer.Channel == protocol.ChannelDown && peer.Name != name && slices.Contains(peerNames, peer.Name) {
			return fmt.Errorf("%s has no connection to %s", name, peer.Name)
		}
	}
	return nil
}
