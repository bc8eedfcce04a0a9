package largefleet

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/fleet"
)

const (
	// clockTick is the unit of processor time in /proc.
	clockTick            = 10 * time.Millisecond
	socketSampleInterval = time.Second
	timelineInterval     = 8 * time.Second
)

// A roleUsage is what the processes of one role have used in a phase.
type roleUsage struct {
	// times holds the processor time of each process.
	times []time.Duration
	// residentBytes is their sum at the end, and peakBytes the most that one has had since its start.
	residentBytes, peakBytes int64
}

func (u *roleUsage) sumTimes() (sum time.Duration) {
	for _, processorTime := range u.times {
		sum += processorTime
	}
	return sum
}

// A usage covers the Duration of a phase, or the whole of one without.
type usage struct {
	elapsed                  time.Duration
	replicas, relays, shards roleUsage
	// socketCount is the most that one replica has had open at a sample, its listeners and its peers included.
	socketCount int
}

// measureUsage measures from start until the Duration of current has passed or ctx ends. It needs the /proc of Linux.
func (r *runner) measureUsage(ctx context.Context, current *phase, start time.Time) (u usage, _ error) {
	if current.Duration > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, start.Add(current.Duration))
		defer cancel()
	}
	replicas, shards := listPIDs(r.listReplicas()), []int{}
	for _, process := range r.shards {
		shards = append(shards, process.command.Process.Pid)
	}
	roles := map[*roleUsage][]int{&u.replicas: replicas, &u.relays: listPIDs(r.listRelays()), &u.shards: shards}
	fleet.SleepUntil(ctx, start)
	stopProfiles := r.startProfiles(current)
	for role, pids := range roles {
		for _, pid := range pids {
			role.times = append(role.times, -readProcessorTime(pid))
		}
	}
	writeTimeline := r.startTimeline(start, replicas, roles[&u.relays], shards)
	for ctx.Err() == nil {
		for _, pid := range replicas {
			u.socketCount = max(u.socketCount, countSockets(pid))
		}
		writeTimeline(u.socketCount)
		fleet.SleepUntil(ctx, time.Now().Add(socketSampleInterval))
	}
	u.elapsed = time.Since(start)
	for role, pids := range roles {
		for i, pid := range pids {
			role.times[i] = max(0, role.times[i]+readProcessorTime(pid)) // A killed process counts as idle.
			role.residentBytes, role.peakBytes = role.residentBytes+readMemory(pid, "VmRSS"), max(role.peakBytes, readMemory(pid, "VmHWM"))
		}
	}
	return u, stopProfiles()
}

// startTimeline returns a function that writes the growth of the log and the cores of each role, once in timelineInterval.
func (r *runner) startTimeline(start time.Time, roles ...[]int) (write func(socketCount int)) {
	previousAt, previousSize, previousTimes := start, r.census.getLatestSize(), make([]time.Duration, len(roles))
	measureCores := func() (cores []float64) {
		for i, pids := range roles {
			var sum time.Duration
			for _, pid := range pids {
				sum += readProcessorTime(pid)
			}
			cores, previousTimes[i] = append(cores, (sum-previousTimes[i]).Seconds()/time.Since(previousAt).Seconds()), sum
		}
		return cores
	}
	measureCores()
	return func(socketCount int) {
		if elapsed := time.Since(previousAt); r.HasTimeline && elapsed >= timelineInterval {
			size := r.census.getLatestSize()
			fmt.Fprintf(r.Output, "  %.0f s: %.0f entries/s, cores %.0f, %d sockets\n", time.Since(start).Seconds(), float64(size-previousSize)/elapsed.Seconds(), measureCores(), socketCount)
			previousAt, previousSize = time.Now(), size
		}
	}
}

func listPIDs(processes []*devcluster.Process) (pids []int) {
	for _, process := range processes {
		pids = append(pids, process.PID())
	}
	return pids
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
