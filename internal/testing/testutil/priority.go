package testutil

import (
	"os"
	"runtime"
	"runtime/debug"
	"strconv"
	"syscall"
	"testing"
)

// RunSimulations is the TestMain of a package whose tests run in virtual time. They saturate every
// core that they get and have no deadline, while the clusters of other packages have certificates
// that expire within seconds. So they run at the lowest priority, on at most half of the cores.
func RunSimulations(m *testing.M) {
	const lowestPriority = 19
	// Linux has a priority per thread, which a new thread inherits. macOS has one per process.
	_ = syscall.Setpriority(syscall.PRIO_PROCESS, 0, lowestPriority)
	threads, _ := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		_ = syscall.Setpriority(syscall.PRIO_PROCESS, Must(strconv.Atoi(thread.Name())), lowestPriority)
	}
	runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), max(2, runtime.NumCPU()/2)))
	debug.SetGCPercent(400) // a run allocates much and keeps little
	m.Run()
}
