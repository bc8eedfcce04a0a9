package largefleet

import (
	"bytes"
	"fmt"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// clockTick is the unit of processor time in /proc.
const clockTick = 10 * time.Millisecond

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
	return machineCounters{
		time.Duration(user+nice+system+interrupts+softInterrupts) * clockTick, time.Duration(stolen) * clockTick, time.Duration(waiting) * clockTick, readDiskBusyTime(),
		readCounter("rx_bytes"), readCounter("tx_bytes"), readCounter("rx_packets") + readCounter("tx_packets"),
	}
}

// readDiskBusyTime returns the time with a request in flight, summed over the disks that are not virtual devices.
func readDiskBusyTime() (sum time.Duration) {
	const busyMillisecondsField = 9
	paths, _ := filepath.Glob("/sys/block/*/device") // The pattern is valid.
	for _, path := range paths {
		text, _ := os.ReadFile(filepath.Join(filepath.Dir(path), "stat")) // A disk that cannot be read counts as idle.
		sum += time.Duration(parseField(text, busyMillisecondsField)) * time.Millisecond
	}
	return sum
}

// parseField returns the integer at index among the words of text, or 0.
func parseField(text []byte, index int) (value int64) {
	if fields := strings.Fields(string(text)); index < len(fields) {
		value, _ = strconv.ParseInt(fields[index], 10, 64) // The kernel writes integers.
	}
	return value
}

// readProcessFile returns nothing for a process that has exited.
func readProcessFile(pid int, name string) []byte {
	text, _ := os.ReadFile(fmt.Sprintf("/proc/%d/%s", pid, name))
	return text
}

// readProcessStatus returns the fields of the process's stat file that follow the command's name.
func readProcessStatus(pid int) []byte {
	text := readProcessFile(pid, "stat")
	return text[bytes.LastIndexByte(text, ')')+1:]
}

func isPaused(pid int) bool { return bytes.HasPrefix(readProcessStatus(pid), []byte(" T")) }

// processTimes count from the start of a process. total includes kernel.
type processTimes struct{ total, kernel, runQueue time.Duration }

func readProcessTimes(pid int) (times processTimes) {
	const userTimeField, kernelTimeField = 11, 12
	const runQueueField = 1
	text := readProcessStatus(pid)
	times.kernel = time.Duration(parseField(text, kernelTimeField)) * clockTick
	times.total = times.kernel + time.Duration(parseField(text, userTimeField))*clockTick
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", pid)) // It may have exited.
	for _, thread := range threads {
		times.runQueue += time.Duration(parseField(readProcessFile(pid, "task/"+thread.Name()+"/schedstat"), runQueueField))
	}
	return times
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
