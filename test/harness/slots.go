package harness

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// maxProcessorCount bounds GOMAXPROCS in a test process and in its children. The default would let
// each of a hundred replicas schedule threads as if it had the whole machine.
const maxProcessorCount = 4

// SlotCount is the number of slots, each for one cluster, that all test processes on the machine share.
var SlotCount = computeSlotCount()

func computeSlotCount() int {
	if count, err := strconv.Atoi(os.Getenv("SEPTET_TEST_SLOTS")); err == nil {
		return max(4, count)
	}
	if RaceEnabled() {
		return max(2, runtime.NumCPU()/5)
	}
	// On 2 cores go test runs two tests in each of two packages.
	return max(4, runtime.NumCPU()/4)
}

var slotHolders sync.Map // a set of testing.TB

// AcquireSlots blocks until the test holds count of the machine's slots, which it keeps until it
// ends. ReservePorts acquires one, unless the test has called AcquireSlots already, even with 0.
func AcquireSlots(t testing.TB, count int) {
	t.Helper()
	if _, isHolder := slotHolders.LoadOrStore(t, true); isHolder || count == 0 {
		return
	}
	// Only the holder of the queue lock collects slots, so two tests cannot deadlock with a part each.
	queue, err := lockFile("queue", unix.LOCK_EX)
	Check(t, err)
	defer queue.Close()
	for index := 0; count > 0; index = (index + 1) % SlotCount {
		slot, err := lockFile(fmt.Sprint("slot-", index), unix.LOCK_EX|unix.LOCK_NB)
		if errors.Is(err, unix.EWOULDBLOCK) {
			time.Sleep(10 * time.Millisecond)
			continue
		}
		Check(t, err)
		t.Cleanup(func() { slot.Close() })
		count--
	}
}

// lockFile applies the flock operation to a file that all test processes share. Close releases the lock.
func lockFile(name string, operation int) (*os.File, error) {
	path := filepath.Join(os.TempDir(), "septet-test-"+name+".lock")
	// Linux refuses O_CREAT for another user's file in /tmp.
	file, err := os.Open(path)
	if errors.Is(err, os.ErrNotExist) {
		file, err = os.OpenFile(path, os.O_RDONLY|os.O_CREATE, 0o644)
	}
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), operation); err != nil {
		file.Close()
		return nil, fmt.Errorf("lock %s: %w", path, err)
	}
	return file, nil
}
