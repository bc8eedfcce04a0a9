package largefleet

import (
	"context"
	"runtime"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/testing/fleet"
)

const sampleInterval = time.Second

// A processUsage is what one process has used since the start of a phase.
type processUsage struct {
	Name string
	Kind roleKind
	// Time includes KernelTime. RunQueueTime is how long its threads have waited for a core.
	Time, KernelTime, RunQueueTime time.Duration
	// Timers holds the growth of each metric for which isTimer holds.
	Timers map[string]float64
	// ResidentBytes is the current size, and PeakBytes the most since the start of the process.
	ResidentBytes, PeakBytes int64
	// SocketCount is the most at a sample, listeners and peers included.
	SocketCount int
}

// A machineUsage covers the Duration of a phase, or the whole of one without.
type machineUsage struct {
	Name      string
	Elapsed   time.Duration
	Processes []processUsage
	CoreCount int
	Counters  machineCounters
	// MaxStolenShare is the highest between two samples.
	MaxStolenShare float64
}

// machineCounters count for a whole machine. The traffic is that of the interface which has its address.
type machineCounters struct {
	// StolenTime is what a hypervisor has withheld.
	BusyTime, StolenTime time.Duration
	// DiskWaitTime is that of idle cores with a task that waits for a disk. DiskBusyTime is the sum over the disks.
	DiskWaitTime, DiskBusyTime            time.Duration
	ReceivedBytes, SentBytes, PacketCount int64
}

func (c machineCounters) subtract(first machineCounters) machineCounters {
	return machineCounters{
		c.BusyTime - first.BusyTime, c.StolenTime - first.StolenTime, c.DiskWaitTime - first.DiskWaitTime, c.DiskBusyTime - first.DiskBusyTime,
		c.ReceivedBytes - first.ReceivedBytes, c.SentBytes - first.SentBytes, c.PacketCount - first.PacketCount,
	}
}

// getShare returns the part of the time of all its cores that duration is.
func (m *machineUsage) getShare(duration time.Duration) float64 {
	return duration.Seconds() / m.Elapsed.Seconds() / float64(m.CoreCount)
}

// A usage holds one element for each machine.
type usage []*machineUsage

// A roleUsage is what the processes of one kind have used together.
type roleUsage struct {
	count                                      int
	cores, maxCores                            float64
	time, maxTime                              time.Duration
	residentBytes, maxResidentBytes, peakBytes int64
	maxSocketCount                             int
	// The rest is the maximum of their machines. maxTraffic counts bytes a second in one direction, and maxPacketRate both.
	maxBusyShare, maxStolenShare, maxTraffic, maxPacketRate float64
	// traffic is the sum of the bytes a second that their machines send.
	traffic float64
}

func (u usage) summarize(kind roleKind) (sum roleUsage) {
	for _, m := range u {
		previousCount, seconds := sum.count, m.Elapsed.Seconds()
		for _, p := range m.Processes {
			if p.Kind == kind {
				cores := p.Time.Seconds() / seconds
				sum.count, sum.cores, sum.maxCores, sum.time, sum.maxTime = sum.count+1, sum.cores+cores, max(sum.maxCores, cores), sum.time+p.Time, max(sum.maxTime, p.Time)
				sum.maxResidentBytes = max(sum.maxResidentBytes, p.ResidentBytes)
				sum.residentBytes, sum.peakBytes, sum.maxSocketCount = sum.residentBytes+p.ResidentBytes, max(sum.peakBytes, p.PeakBytes), max(sum.maxSocketCount, p.SocketCount)
			}
		}
		if sum.count > previousCount {
			sum.maxBusyShare = max(sum.maxBusyShare, m.getShare(m.Counters.BusyTime))
			sum.maxStolenShare = max(sum.maxStolenShare, m.getShare(m.Counters.StolenTime))
			sum.maxTraffic, sum.maxPacketRate = max(sum.maxTraffic, float64(max(m.Counters.ReceivedBytes, m.Counters.SentBytes))/seconds), max(sum.maxPacketRate, float64(m.Counters.PacketCount)/seconds)
			sum.traffic += float64(m.Counters.SentBytes) / seconds
		}
	}
	return sum
}

// findProcess returns the process with name and its machine, or nil.
func (u usage) findProcess(name string) (*machineUsage, *processUsage) {
	for _, m := range u {
		if index := slices.IndexFunc(m.Processes, func(p processUsage) bool { return p.Name == name }); index >= 0 {
			return m, &m.Processes[index]
		}
	}
	return nil, nil
}

// getCores returns the mean number of cores that the process with name has used.
func (u usage) getCores(name string) float64 {
	if m, p := u.findProcess(name); m != nil {
		return p.Time.Seconds() / m.Elapsed.Seconds()
	}
	return 0
}

// measureUsage measures from start until the Duration of current has passed or ctx ends, and sends each sample. It needs the /proc of Linux.
func (m *machine) measureUsage(ctx context.Context, current *phase, start time.Time) (_ *machineUsage, profileErr error) {
	if current.Duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, start.Add(current.Duration))
		defer cancel()
	}
	fleet.SleepUntil(ctx, start)
	interfaceName := findInterface(m.roles[0].address)
	first, roles := readMachineCounters(interfaceName), m.listProcessRoles()
	processes, lastPIDs, lastTimes := make([]processUsage, len(roles)), make([]int, len(roles)), make([]processTimes, len(roles))
	timers := make([]timerSampler, len(roles))
	for i, r := range roles {
		if r.isServer() {
			go timers[i].run(ctx, m.layout.getStatusURL(r)+"/metrics")
		}
	}
	previous := new(machineUsage)
	takeSample := func(isLast bool) *machineUsage {
		for i, r := range roles {
			pid, p := m.getProcess(r).PID(), &processes[i]
			times, last := readProcessTimes(pid), lastTimes[i]
			if pid == lastPIDs[i] {
				p.Time, p.KernelTime, p.RunQueueTime = p.Time+max(0, times.total-last.total), p.KernelTime+max(0, times.kernel-last.kernel), p.RunQueueTime+max(0, times.runQueue-last.runQueue)
			}
			lastPIDs[i], lastTimes[i], p.Name, p.Kind, p.Timers = pid, times, r.getName(), r.kind, timers[i].getGrowth()
			if p.ResidentBytes, p.PeakBytes = readMemory(pid, "VmRSS"), max(p.PeakBytes, readMemory(pid, "VmHWM")); r.kind == replicaRole || isLast && r.kind == relayRole {
				p.SocketCount = max(p.SocketCount, countSockets(pid))
			}
		}
		sample := &machineUsage{m.MachineName, time.Since(start), slices.Clone(processes), runtime.NumCPU(), readMachineCounters(interfaceName).subtract(first), previous.MaxStolenShare}
		if interval := sample.Elapsed - previous.Elapsed; interval > sampleInterval/2 {
			sample.MaxStolenShare = max(sample.MaxStolenShare, float64(sample.Counters.StolenTime-previous.Counters.StolenTime)/float64(interval)/float64(sample.CoreCount))
		}
		previous = sample
		return sample
	}
	takeSample(false)
	stopProfiles := m.startProfiles(current)
	for {
		if fleet.SleepUntil(ctx, start.Add(time.Since(start).Truncate(sampleInterval)+sampleInterval)); ctx.Err() != nil {
			return takeSample(true), stopProfiles()
		}
		m.coordinator.send(&message{IsUpdate: true, Usage: takeSample(false)})
	}
}
