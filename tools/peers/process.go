package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/cli/devcluster"
)

const (
	nodeCount       = devcluster.ReplicaCount
	maxCoresPerNode = 4
	startTimeout    = 10 * time.Minute
)

// A coreSet holds CPU numbers.
type coreSet []string

// A coreLayout gives seven nodes up to four cores each, and leaves the rest to the load generator.
type coreLayout struct{ all coreSet }

func readCoreLayout() (layout coreLayout, err error) {
	status, err := os.ReadFile("/proc/self/status")
	match := regexp.MustCompile(`Cpus_allowed_list:\s*(\S+)`).FindSubmatch(status)
	if match == nil {
		return layout, errors.Join(errors.New("cannot read the CPU affinity; this program needs Linux"), err)
	}
	for interval := range strings.SplitSeq(string(match[1]), ",") {
		bounds := strings.Split(interval, "-")
		first, _ := strconv.Atoi(bounds[0])
		last, _ := strconv.Atoi(bounds[len(bounds)-1])
		for core := first; core <= last; core++ {
			layout.all = append(layout.all, strconv.Itoa(core))
		}
	}
	if len(layout.all) <= nodeCount {
		return layout, fmt.Errorf("%d cores are available, expected at least %d, and 32 for four per node", len(layout.all), nodeCount+1)
	}
	return layout, nil
}

func (l coreLayout) getNodeSize() int { return min(len(l.all)/(nodeCount+1), maxCoresPerNode) }

// getNode returns the cores of the node with an index from 0.
func (l coreLayout) getNode(index int) coreSet {
	return l.all[index*l.getNodeSize():][:l.getNodeSize()]
}

// getRemainder returns the cores that the first usedNodeCount nodes do not have.
func (l coreLayout) getRemainder(usedNodeCount int) coreSet {
	return l.all[usedNodeCount*l.getNodeSize():]
}

// wrapCommand returns a command line that runs command on these cores.
func (s coreSet) wrapCommand(command ...string) []string {
	return append([]string{"taskset", "-c", strings.Join(s, ",")}, command...)
}

// pinGenerator moves this process, and the children that it does not pin, to these cores.
func (s coreSet) pinGenerator(ctx context.Context) error {
	runtime.GOMAXPROCS(len(s))
	_, err := runCommand(ctx, "taskset", "-a", "-p", "-c", strings.Join(s, ","), strconv.Itoa(os.Getpid()))
	return err
}

// startServer starts command on these cores.
func (s coreSet) startServer(logPath string, command ...string) (*devcluster.Process, error) {
	command = s.wrapCommand(command...)
	return devcluster.StartProcess(logPath, command[0], command[1:]...)
}

func stopServer(server *devcluster.Process) { _ = server.Stop() } // The exit status after SIGTERM differs by program.

// runCommand returns the standard output. An error holds the standard error.
func runCommand(ctx context.Context, command ...string) ([]byte, error) {
	output, err := exec.CommandContext(ctx, command[0], command[1:]...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s: %w: %s", strings.Join(command, " "), err, bytes.TrimSpace(exit.Stderr))
	}
	return output, err
}

// waitUntilReady repeats probe until it succeeds. The interval is 2% of the time so far, which
// bounds both the error of a timing and the load of the probes.
func waitUntilReady(ctx context.Context, server *devcluster.Process, probe func() error) error {
	for start := time.Now(); ; time.Sleep(max(time.Since(start)/50, time.Millisecond)) {
		err := probe()
		if err == nil {
			return nil
		}
		if !server.Running() || ctx.Err() != nil || time.Since(start) > startTimeout {
			return fmt.Errorf("server is not ready: %w; the end of %s:\n%s", err, server.LogPath, server.ReadLogTail(5))
		}
	}
}

// readCPUSeconds returns the user and system time of a process and its running descendants.
func readCPUSeconds(processID int) (seconds float64) {
	const userTimeField, ticksPerSecond = 11, 100
	stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID))
	if err != nil {
		return 0 // It has exited.
	}
	for _, field := range bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])[userTimeField:][:2] {
		ticks, _ := strconv.ParseFloat(string(field), 64)
		seconds += ticks / ticksPerSecond
	}
	children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", processID))
	for field := range strings.FieldsSeq(string(children)) {
		childID, _ := strconv.Atoi(field)
		seconds += readCPUSeconds(childID)
	}
	return seconds
}

// findNumber returns the number that the first group of pattern captures in text.
func findNumber(text []byte, pattern string) (float64, error) {
	match := regexp.MustCompile(pattern).FindSubmatch(text)
	if match == nil {
		return 0, fmt.Errorf("no match of %q in:\n%s", pattern, text[max(len(text)-800, 0):])
	}
	return strconv.ParseFloat(string(match[1]), 64)
}
