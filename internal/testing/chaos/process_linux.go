package chaos

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// socketOwners has the process of each socket that a scan has seen. Connections that arrive together share one
// scan, since a scan for each would starve a small machine whenever many peers reconnect.
var socketOwners = struct {
	sync.Mutex
	processIDs map[string]int
}{processIDs: map[string]int{}}

// findDialler returns the key in processIDs of the process that holds the other end of an accepted
// IPv4 loopback connection, or errUnknownDialler.
func findDialler(connection net.Conn, processIDs map[string]int) (string, error) {
	inode, err := getSocketInode(connection.RemoteAddr().(*net.TCPAddr), connection.LocalAddr().(*net.TCPAddr))
	if err != nil {
		return "", fmt.Errorf("query sock_diag: %w", err)
	}
	if inode == 0 { // The dialler has closed its socket.
		return "", errUnknownDialler
	}
	socket := fmt.Sprintf("socket:[%d]", inode)
	socketOwners.Lock()
	defer socketOwners.Unlock()
	for name, processID := range processIDs {
		if socketOwners.processIDs[socket] == processID {
			return name, nil
		}
	}
	for name, processID := range processIDs {
		paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", processID)) // The pattern is valid.
		for _, path := range paths {
			target, _ := os.Readlink(path)
			socketOwners.processIDs[target] = processID
		}
		if socketOwners.processIDs[socket] == processID {
			return name, nil
		}
	}
	return "", errUnknownDialler
}

// getSocketInode sends an inet_diag_req_v2 for one TCP socket; see sock_diag(7).
func getSocketInode(local, remote *net.TCPAddr) (uint32, error) {
	const requestLength, inodeOffset = unix.NLMSG_HDRLEN + 56, unix.NLMSG_HDRLEN + 68
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	defer unix.Close(socket)
	header, _ := binary.Append(nil, binary.NativeEndian, unix.NlMsghdr{Len: requestLength, Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST})
	ports, _ := binary.Append(nil, binary.BigEndian, [2]uint16{uint16(local.Port), uint16(remote.Port)})
	allStates, noCookie := slices.Repeat([]byte{0xff}, 4), slices.Repeat([]byte{0xff}, 8)
	request := slices.Concat(header, []byte{unix.AF_INET, unix.IPPROTO_TCP, 0, 0}, allStates,
		ports, local.IP.To4(), make([]byte, 12), remote.IP.To4(), make([]byte, 12+4), noCookie)
	if _, err := unix.Write(socket, request); err != nil {
		return 0, err
	}
	reply := make([]byte, 1024)
	if _, err := unix.Read(socket, reply); err != nil {
		return 0, err
	}
	if binary.NativeEndian.Uint16(reply[4:]) == unix.NLMSG_ERROR {
		return 0, unix.Errno(-int32(binary.NativeEndian.Uint32(reply[unix.NLMSG_HDRLEN:])))
	}
	return binary.NativeEndian.Uint32(reply[inodeOffset:]), nil
}

// isStopped reports whether SIGSTOP has taken effect in every thread of a process.
func isStopped(processID int) bool {
	paths, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", processID)) // The pattern is valid.
	return !slices.ContainsFunc(paths, func(path string) bool {
		status, err := os.ReadFile(path)
		return err == nil && !strings.Contains(string(status), "State:\tT")
	})
}
