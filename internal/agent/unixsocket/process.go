package unixsocket

import "net"

// A Process identifies a process across reboots and the reuse of its ID. The zero value stands for an unknown one.
type Process struct {
	ID int `json:"id"`
	// StartTime has a format that depends on the system.
	StartTime string `json:"start_time"`
}

// IdentifyProcess returns the process that has opened connection, which a Server has accepted. It is unknown if it has
// ended, or is outside this process's PID namespace.
func IdentifyProcess(connection net.Conn) Process {
	accepted, isAccepted := connection.(*callerConnection)
	if !isAccepted {
		return Process{}
	}
	socket, err := accepted.socket.SyscallConn()
	if err != nil {
		return Process{}
	}
	var processID int
	_ = socket.Control(func(descriptor uintptr) { processID = getPeerProcessID(int(descriptor)) }) // A failure leaves 0.
	return FindProcess(processID)
}

// FindProcess returns the running process with processID, or the zero value.
func FindProcess(processID int) Process {
	if startTime := readStartTime(processID); processID > 0 && startTime != "" {
		return Process{processID, startTime}
	}
	return Process{}
}

// IsRunning is false for an unknown process.
func (p Process) IsRunning() bool { return p.ID != 0 && FindProcess(p.ID) == p }
