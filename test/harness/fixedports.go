package harness

import (
	"fmt"
	"testing"

	"golang.org/x/sys/unix"
)

// ReserveFixedPorts blocks until the devcluster.PortCount ports from basePort belong to the test.
// It serves a stored cluster, whose genesis fixes its addresses.
func ReserveFixedPorts(t testing.TB, basePort int) {
	t.Helper()
	lock, err := lockFile(fmt.Sprint("ports-", basePort), unix.LOCK_EX)
	Check(t, err)
	t.Cleanup(func() { lock.Close() })
	AcquireSlots(t, 1)
}
