package transport

import (
	"errors"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// readDelivery returns how many of the bytes written to conn its peer has acknowledged, and how many
// it has not. Ok is false if conn is closed or is not a TCP socket.
func readDelivery(conn net.Conn) (deliveredCount, queuedCount uint64, ok bool) {
	tcp, isSocket := conn.(syscall.Conn)
	if !isSocket {
		return 0, 0, false
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return 0, 0, false
	}
	err = raw.Control(func(descriptor uintptr) {
		// In this order, an ACK between the two calls can only lower the sum.
		info, infoErr := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
		queueLength, queueErr := unix.IoctlGetUint32(int(descriptor), unix.SIOCOUTQ)
		if ok = errors.Join(infoErr, queueErr) == nil && info.Bytes_acked > 0; ok {
			deliveredCount, queuedCount = info.Bytes_acked, uint64(queueLength)
		}
	})
	return deliveredCount, queuedCount, ok && err == nil
}
