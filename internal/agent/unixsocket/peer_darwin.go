package unixsocket

import (
	"strconv"

	"golang.org/x/sys/unix"
)

// getPeerCredentials returns the effective IDs that the peer of socket had when it connected.
func getPeerCredentials(socket int) (userID, groupID int, err error) {
	credentials, err := unix.GetsockoptXucred(socket, unix.SOL_LOCAL, unix.LOCAL_PEERCRED)
	if err != nil {
		return 0, 0, err
	}
	return int(credentials.Uid), int(credentials.Groups[0]), nil
}

// getPeerProcessID returns 0 after an error.
func getPeerProcessID(socket int) int {
	processID, _ := unix.GetsockoptInt(socket, unix.SOL_LOCAL, unix.LOCAL_PEERPID)
	return processID
}

// readStartTime returns "" unless the process is running.
func readStartTime(processID int) string {
	const zombieState = 5 // SZOMB of sys/proc.h
	status, err := unix.SysctlKinfoProc("kern.proc.pid", processID)
	if err != nil || status.Proc.P_stat == zombieState {
		return ""
	}
	return strconv.FormatInt(status.Proc.P_starttime.Nano(), 10)
}
