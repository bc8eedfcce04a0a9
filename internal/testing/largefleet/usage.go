package largefleet

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/testing/fleet"
)

const (
	// clockTick is the unit of processor time in /proc.
	clockTick      = 10 * time.Millisecond
	sampleInterval = time.Second
)

// A processUsage is what one process has used since the start of a phase.
type processUsage struct {
	Name string
	Kind roleKind
	Time time.Duration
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
}

// machineCounters count for a whole machine. The traffic is that of the interface which has its address.
type machineCounters struct {
	// StolenTime is what a hypervisor has withheld.
	BusyTime, StolenTime                  time.Duration
	ReceivedBytes, SentBytes, PacketCount int64
}

// A usage holds one element for each machine.
type usage []*machineUsage

// A roleUsage is what the processes of one kind have used together.
type roleUsage struct {
	count                    int
	cores, maxCores          float64
	time, maxTime            time.Duration
	residentBytes, peakBytes int64
	maxSocketCount           int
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
				sum.residentBytes, sum.peakBytes, sum.maxSocketCount = sum.residentBytes+p.ResidentBytes, max(sum.peakBytes, p.PeakBytes), max(sum.maxSocketCount, p.SocketCount)
			}
		}
		if sum.count > previousCount {
			sum.maxBusyShare = max(sum.maxBusyShare, m.Counters.BusyTime.Seconds()/seconds/float64(m.CoreCount))
			sum.maxStolenShare = max(sum.maxStolenShare, m.Counters.StolenTime.Seconds()/seconds/float64(m.CoreCount))
			sum.maxTraffic, sum.maxPacketRate = max(sum.maxTraffic, float64(max(m.Counters.ReceivedBytes, m.Counters.SentBytes))/seconds), max(sum.maxPacketRate, float64(m.Counters.PacketCount)/seconds)
			sum.traffic += float64(m.Counters.SentBytes) / seconds
		}
	}
	return sum
}

// getCores returns the mean number of cores that the process with name has used.
func (u usage) getCores(name string) float64 {
	for _, m := range u {
		if index := slices.IndexFunc(m.Processes, func(p processUsage) bool { return p.Name == name }); index >= 0 {
			return m.Processes[index].Time.Seconds() / m.Elapsed.Seconds()
		}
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
	processes, lastPIDs, lastTimes := make([]processUsage, len(roles)), make([]int, len(roles)), make([]time.Duration, len(roles))
	takeSample := func(isLast bool) *machineUsage {
		for i, r := range roles {
			pid, p := m.getProcess(r).PID(), &processes[i]
			processorTime := readProcessorTime(pid)
			if pid == lastPIDs[i] {
				p.Time += max(0, processorTime-lastTimes[i])
			}
			lastPIDs[i], lastTimes[i], p.Name, p.Kind = pid, processorTime, r.getName(), r.kind
			if p.ResidentBytes, p.PeakBytes = readMemory(pid, "VmRSS"), max(p.PeakBytes, readMemory(pid, "VmHWM")); r.kind == replicaRole || isLast && r.kind == relayRole {
				p.SocketCount = max(p.SocketCount, countSockets(pid))
			}
		}
		now := readMachineCounters(interfaceName)
		return &machineUsage{m.MachineName, time.Since(start), slices.Clone(processes), runtime.NumCPU(), machineCounters{
			now.BusyTime - first.BusyTime, now.StolenTime - first.StolenTime, now.ReceivedBytes - first.ReceivedBytes, now.SentBytes - first.SentBytes, now.PacketCount - first.PacketCount,
		}}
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

// writeTimeline writes the growth of the log and the cores of each role once in TimelineInterval, until ctx ends.
func (c *coordinator) writeTimeline(ctx context.Context, start time.Time) {
	previousSize, previousTimes := c.getLatestTree().Size, map[roleKind]time.Duration{}
	for at := c.TimelineInterval; ; at += c.TimelineInterval {
		if fleet.SleepUntil(ctx, start.Add(at+sampleInterval/2)); ctx.Err() != nil {
			return
		}
		c.mutex.Lock()
		samples, size := usage(slices.Collect(maps.Values(c.samples))), c.checker.latest.Size
		c.mutex.Unlock()
		var cores []float64
		for _, kind := range []roleKind{replicaRole, relayRole, shardRole} {
			total := samples.summarize(kind).time
			cores, previousTimes[kind] = append(cores, (total-previousTimes[kind]).Seconds()/c.TimelineInterval.Seconds()), total
		}
		fmt.Fprintf(c.Output, "  %.0f s: %.0f entries/s, cores %.0f, %d sockets\n", at.Seconds(), float64(size-previousSize)/c.TimelineInterval.Seconds(), cores, samples.summarize(replicaRole).maxSocketCount)
		previousSize = size
	}
}

// findInterface returns the name of the network interface that has address, or nothing.
func findInterface(address netip.Addr) string {
	interfaces, _ := net.Interfaces() // Without them the traffic is not reported.
	for _, candidate := range interfaces {
		prefixes, _ := candidate.Addrs()
		if slices.ContainsFunc(prefixes, func(prefix net.Addr) bool { return strings.HasPrefix(prefix.String(), address.String()+"/") }) {
			return candidate.Name
		}
	}
	return ""
}

func readMachineCounters(interfaceName string) (counters machineCounters) {
	var label string
	var user, nice, system, idle, waiting, interrupts, softInterrupts, stolen int64
	text, _ := os.ReadFile("/proc/stat") // Each counter stays 0 if it cannot be read.
	_, _ = fmt.Sscan(string(text), &label, &user, &nice, &system, &idle, &waiting, &interrupts, &softInterrupts, &stolen)
	readCounter := func(name string) (count int64) {
		text, _ := os.ReadFile(filepath.Join("/sys/class/net", interfaceName, "statistics", name))
		_, _ = fmt.Sscan(string(text), &count)
		return count
	}
	return machineCounters{time.Duration(user+nice+system+interrupts+softInterrupts) * clockTick, time.Duration(stolen) * clockTick, readCounter("rx_bytes"), readCounter("tx_bytes"), readCounter("rx_packets") + readCounter("tx_packets")}
}

// readProcessFile returns nothing for a process that has exited.
func readProcessFile(pid int, name string) []byte {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, name))
	return text
}

func readProcessorTime(pid int) time.Duration {
	const userTimeField = 11 // after the command's name; the system time follows
	text := readProcessFile(pid, "stat")
	fields := strings.Fields(string(text[bytes.LastIndexByte(text, ')')+1:]))
	var userTicks, systemTicks int64
	if len(fields) > userTimeField+1 {
		_, _ = fmt.Sscan(fields[userTimeField]+" "+fields[userTimeField+1], &userTicks, &systemTicks) // The kernel writes integers.
	}
	return time.Duration(userTicks+systemTicks) * clockTick
}

func readMemory(pid int, key string) (byteCount int64) {
	_, rest, _ := bytes.Cut(readProcessFile(pid, "status"), []byte(key+":"))
	_, _ = fmt.Sscan(string(rest), &byteCount) // It stays 0 for a process that has exited.
	return byteCount << 10
}

func countSockets(pid int) (count int) {
	directory := "/proc/" + strconv.Itoa(pid) + "/fd/"
	entries, _ := os.ReadDir(directory) // It may have exited.
	for _, entry := range entries {
		if target, _ := os.Readlink(directory + entry.Name()); strings.HasPrefix(target, "socket:") {
			count++
		}
	}
	return count
}
