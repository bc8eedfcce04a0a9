package transport

import (
	"errors"

	"golang.org/x/sys/unix"
)

// readTCPState returns false if socket is closed or is not a TCP socket.
func readTCPState(socket controller) (state tcpState, ok bool) {
	err := socket.Control(func(descriptor uintptr) {
		// In this order, an ACK between the two calls can only lower the sum.
		info, infoErr := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		queueLength, queueErr := unix.IoctlGetUint32(int(descriptor), unix.SIOCOUTQ)
		ok = errors.Join(infoErr, queueErr) == nil && info.Bytes_acked > 0
		if ok {
			state = tcpState{info.Bytes_acked, uint64(queueLength), int(info.Retransmits)}
		}
	})
	return state, ok && err == nil
}
