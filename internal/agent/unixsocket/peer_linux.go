package unixsocket

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// getPeerCredentials returns the effective IDs that the peer of socket had when it connected.
func getPeerCredentials(socket int) (userID, groupID int, err error) {
	credentials, err := unix.GetsockoptUcred(socket, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return 0, 0, err
	}
	return int(credentials.Uid), int(credentials.Gid), nil
}

// getPeerProcessID returns 0 if the peer is outside this PID namespace.
func getPeerProcessID(socket int) int {
	credentials, err := unix.GetsockoptUcred(socket, unix.SOL_SOCKET, unix.SO_PEERCRED)
	if err != nil {
		return 0
	}
	return int(credentials.Pid)
}

var getBootID = sync.OnceValue(func() string {
	id, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without it, the start times of two boots rarely match.
	return strings.TrimSpace(string(id))
})

// readStartTime returns "" unless the process is running.
func readStartTime(processID int) string {
	// These are indexes among the fields that follow the command's name. See proc_pid_stat(5).
	const stateIndex, startTimeIndex = 0, 19
	status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", processID)) // A failure leaves no fields.
	fields := strings.Fields(string(status[bytes.LastIndexByte(status, ')')+1:]))
	if len(fields) <= startTimeIndex || fields[stateIndex] == "Z" {
		return ""
	}
	return getBootID() + " " + fields[startTimeIndex]
}
