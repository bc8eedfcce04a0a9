package sim

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"syscall"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/protocol"
	replicacommit "github.com/lomafreight/septet/internal/replica/commit"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/node"
	"github.com/lomafreight/septet/internal/testing/liar"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/schema"
)

// maxWorkDuration bounds the virtual time that work off the loop takes.
const maxWorkDuration = time.Millisecond

// A Replica is one machine: its disks and clock, and the process that may be running on it.
type Replica struct {
	// ClaimedDialDecision, unless nil, replaces its decision about each dial probe.
	ClaimedDialDecision *protocol.DialDecision
	// IgnoresDialRequests makes it answer only the probes of state version 4.
	IgnoresDialRequests bool
	// DeclinedPurposes holds those for which it has no grant left.
	DeclinedPurposes []protocol.DialPurpose
	// DropsHeartbeatAnswers makes it count the datagrams of heartbeats without answering them.
	DropsHeartbeatAnswers bool
	// OnDialRequest, unless nil, precedes its answer to each datagram and to each ticket.
	OnDialRequest func()
	// Slowdown is the fraction by which its work takes more processor time, while Cluster.CoreCount is set.
	Slowdown float64
	// DropsDatagrams makes the network lose the UDP traffic to it.
	DropsDatagrams bool
	// Member describes it as it was initialized. The ID is zero.
	schema.Member
	Machine
	Keys, Data *memdisk.Disk
	// ClockOffset is added to its wall clock.
	ClockOffset time.Duration
	// Node is nil while it is stopped, and Failure says why if it stopped by itself.
	Node    *node.Node
	Failure error

	// IsFaulty exempts it from the checks that hold only for honest members.
	IsFaulty bool

	cluster *Cluster
	process *process
	plan    liar.Plan
	// startCount is the serial of its latest process.
	startCount int
	// Start does nothing while either is set. Only isOutOfService counts against f.
	isOutOfService, isDecommissioned bool
	// unreachable lists the replicas that are connected to its twin instead.
	unreachable []*Replica
	// For the checker: the largest size that it has cosigned in a generation, its signing key when it was last wiped,
	// the recoveries that it has signed, and the last log that it was seen with.
	cosignedGeneration          uint64
	cosignedSize                int64
	forgetfulKey                schema.PublicKey
	wipedAt                     time.Duration
	signedPlans                 []signedPlan
	branch                      *branch
	logSize                     int64
	hasLostData, hasBeenLearner bool
}

// AddReplica initializes a machine, as `septet replica init` does.
func (c *Cluster) AddReplica() *Replica {
	number := len(c.Replicas) + 1
	r := &Replica{cluster: c, branch: c.checker.branch, Keys: memdisk.New(c.Random.Uint64()), Data: memdisk.New(c.Random.Uint64())}
	key, err := node.Init(r.Keys, r.Data, c.entropy)
	c.require(err)
	r.Member = schema.Member{Name: fmt.Sprint("r", number), SigningKey: key, Datacenter: getDatacenterName(number % 3), Address: fmt.Sprintf("r%d.test:7000", number)}
	if number <= len(c.options.Sites) {
		r.Site = c.options.Sites[number-1]
		r.Datacenter = getDatacenterName(r.Site)
	}
	c.Replicas = append(c.Replicas, r)
	return r
}

func getDatacenterName(site int) string { return fmt.Sprint("dc", site) }

// Start starts a stopped replica. It has a hint for the address of every machine.
func (r *Replica) Start() {
	if r.Node != nil || r.isOutOfService || r.isDecommissioned {
		return
	}
	c := r.cluster
	hints := map[string]string{}
	for _, other := range c.Replicas {
		hints[other.Name] = other.Address
	}
	r.startCount++
	p := &process{replica: r, serial: r.startCount, signingKeyTimes: map[schema.PublicKey]time.Duration{}}
	p.lastSenderSerials = map[inboundLane]int{}
	r.process, r.Failure = p, nil
	opened, err := liar.Open(node.Config{
		Name: r.Name, Genesis: c.Genesis, KeyDirectory: r.Keys, DataDirectory: r.Data, PeerHints: hints,
		Scheduler: p, Network: p, Random: c.entropy, Logger: r.newLogger(), OnFailure: r.fail,
	})
	if err != nil {
		r.fail(err)
		return
	}
	r.Node, p.node, p.inbox = opened.Node, opened.Node, opened
	c.require(opened.SetPlan(r.plan))
	r.Node.Start()
}

// fail stops a replica that has reported an error. Only an injected fault or a dropped branch may cause one.
func (r *Replica) fail(err error) {
	if errors.Is(err, node.ErrReopenDue) { // a process then restarts by itself
		killProcess(r)
		r.cluster.After(time.Millisecond, r.Start)
		return
	}
	r.cluster.checker.checkLogs()
	isDropped := errors.Is(err, replicacommit.ErrContradictedLog) && r.cluster.checker.isDroppedBySignedLoss(r.branch.getGeneration(), r.logSize)
	if !isDropped && !errors.Is(err, memdisk.ErrPowerLoss) && !errors.Is(err, syscall.ENOSPC) && !errors.Is(err, syscall.EIO) {
		r.cluster.violate("%s stopped: %w", r.Name, err)
	}
	r.Crash()
	r.Failure = err
}

// Crash cuts the power: the process ends, and unsynced writes are lost or torn.
func (r *Replica) Crash() {
	r.cluster.checker.checkLogs() // it may hold the only copy that the checker can read for a while
	r.Node, r.process = nil, nil
	r.Keys.Crash()
	r.Data.Crash()
	r.cluster.After(0, r.cluster.Network.reconnect)
}

// killProcess ends the process of replica without a power loss, so its unsynced writes stay.
func killProcess(replica *Replica) {
	keys, data := replica.Keys.Clone(), replica.Data.Clone()
	replica.Crash()
	replica.Keys, replica.Data = keys, data
}

// Pause suspends the process for duration, which replaces the rest of an earlier pause. Its connections stay open.
func (r *Replica) Pause(duration time.Duration) {
	if p := r.process; p != nil {
		p.pausedUntil = r.cluster.Now() + duration
		r.cluster.After(duration, p.runDeferredEvents)
	}
}

// WipeData crashes the replica and gives it an empty data directory.
func (r *Replica) WipeData() {
	r.Crash()
	r.Data, r.hasLostData, r.wipedAt = memdisk.New(r.cluster.Random.Uint64()), true, r.cluster.Now()
	if keys, err := keystore.Open(r.Keys, nil); r.cluster.require(err) {
		r.forgetfulKey = schema.PublicKeyOf(keys.Signing)
	}
}

// LoseWAL crashes the replica and deletes its votes. Its log stays.
func (r *Replica) LoseWAL() {
	r.Crash()
	data := r.Data
	r.WipeData()
	r.Data = data
	r.cluster.require(errors.Join(disk.RemoveIfExists(data, "wal"), data.Sync()))
}

// cancelDiskFaults drops the faults that have not happened yet. It also ends a process that has
// outlived a power loss, which happens if that hit a write whose failure is not fatal.
func (r *Replica) cancelDiskFaults() {
	for _, directory := range []*memdisk.Disk{r.Keys, r.Data} {
		directory.FailAt(math.MaxInt32, memdisk.PowerLoss)
		if _, err := directory.ReadFile("absent"); errors.Is(err, memdisk.ErrPowerLoss) {
			r.Crash()
		}
	}
}

// IsServing reports whether the replica admits service requests.
func (r *Replica) IsServing() bool { return r.Node != nil && r.Node.Status().WaitingFor == "" }

func (r *Replica) getWallTime() time.Time {
	return r.cluster.clock.WallTime().Add(r.cluster.ClockOffset).Add(r.ClockOffset)
}

func (r *Replica) newLogger() *slog.Logger { return r.cluster.newLogger(r.Name) }

func (c *Cluster) newLogger(processName string) *slog.Logger {
	if c.options.Log == nil {
		return slog.New(slog.DiscardHandler)
	}
	stamp := func(_ []string, attribute slog.Attr) slog.Attr {
		if attribute.Key == slog.TimeKey {
			return slog.Duration(processName, c.Now().Truncate(time.Millisecond))
		}
		return attribute
	}
	return slog.New(slog.NewTextHandler(c.options.Log, &slog.HandlerOptions{Level: slog.LevelDebug, ReplaceAttr: stamp}))
}

// A process is one run of a replica. It implements sched.Scheduler and node.Network.
type process struct {
	replica *Replica
	serial  int
	node    *node.Node
	// inbox passes everything to node unchanged while the replica has no plan to lie.
	inbox                   *liar.Liar
	pausedUntil, bulkIdleAt time.Duration
	// deferredEvents became due during the pause.
	deferredEvents []func()
	connections
	processor
	// checkedSize is how much of its log the checker has seen.
	checkedSize int64
	lastPayload []byte
	// signingKeyTimes holds when the checker first saw each signing key in its directory.
	signingKeyTimes map[schema.PublicKey]time.Duration
}

func (p *process) isRunning() bool { return p != nil && p.replica.process == p }

// Now implements sched.Scheduler.
func (p *process) Now() time.Duration { return p.replica.cluster.Now() }

// WallTime implements sched.Scheduler.
func (p *process) WallTime() time.Time { return p.replica.getWallTime() }

// After implements sched.Scheduler.
func (p *process) After(delay time.Duration, callback func()) {
	if p.replica.cluster.CoreCount == 0 {
		p.scheduleEvent(delay, callback)
		return
	}
	p.scheduleEvent(delay, func() { p.postCallback(callback) })
}

// scheduleEvent runs callback after delay and any pause, unless the process has ended.
func (p *process) scheduleEvent(delay time.Duration, callback func()) {
	p.replica.cluster.After(delay, func() { p.runEvent(callback) })
}

func (p *process) runEvent(callback func()) {
	switch {
	case !p.isRunning():
	case p.Now() < p.pausedUntil:
		p.deferredEvents = append(p.deferredEvents, callback)
	default:
		callback()
	}
}

// runDeferredEvents defers them again if a later pause is still in force.
func (p *process) runDeferredEvents() {
	events := p.deferredEvents
	p.deferredEvents = nil
	for _, callback := range events {
		p.runEvent(callback)
	}
}

// Go implements sched.Scheduler. Other callbacks, and a crash, can come between work and done.
func (p *process) Go(class sched.Class, work, done func()) {
	c := p.replica.cluster
	delay := c.DrawDuration(0, maxWorkDuration/2)
	if class == sched.Bulk && c.BulkWorkDuration > 0 {
		p.bulkIdleAt = max(p.bulkIdleAt, p.Now()) + c.BulkWorkDuration
		delay = p.bulkIdleAt - p.Now()
	}
	finishJob := func() {
		if done != nil {
			p.After(c.DrawDuration(0, maxWorkDuration/2), done)
		}
	}
	p.scheduleEvent(delay, func() {
		if c.CoreCount > 0 {
			p.startJob(class, work, finishJob)
			return
		}
		work()
		finishJob()
	})
}
