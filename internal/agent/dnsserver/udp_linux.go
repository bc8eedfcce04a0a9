package dnsserver

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/lomafreight/septet/internal/base/packetinfo"
)

const (
	batchSize = 64
	// receiveBufferLength absorbs bursts. The kernel caps it at net.core.rmem_max.
	receiveBufferLength = 4 << 20
)

// listenUDP returns count sockets among which the kernel divides the clients of address. After an
// error it also returns those that it has opened.
func listenUDP(address netip.AddrPort, count int) (sockets []*net.UDPConn, err error) {
	config := net.ListenConfig{Control: func(network, _ string, raw syscall.RawConn) error {
		var optionErr error
		err := raw.Control(func(descriptor uintptr) {
			enable := func(level, option int) {
				optionErr = errors.Join(optionErr, os.NewSyscallError("setsockopt", unix.SetsockoptInt(int(descriptor), level, option, 1)))
			}
			enable(unix.SOL_SOCKET, unix.SO_REUSEPORT)
			// A wildcard socket replies from the queried address by returning the packet's information.
			if address.Addr().IsUnspecified() && network == "udp4" {
				enable(unix.IPPROTO_IP, unix.IP_PKTINFO)
			} else if address.Addr().IsUnspecified() {
				enable(unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO)
			}
		})
		return errors.Join(err, optionErr)
	}}
	for range count {
		opened, err := config.ListenPacket(context.Background(), "udp", address.String())
		if err != nil {
			return sockets, err
		}
		socket, _ := opened.(*net.UDPConn)
		sockets = append(sockets, socket)
		if err := socket.SetReadBuffer(receiveBufferLength); err != nil {
			return sockets, err
		}
	}
	return sockets, nil
}

// messageHeader is struct mmsghdr.
type messageHeader struct {
	unix.Msghdr
	length uint32
}

// A messageSlot holds the buffers of one received datagram.
type messageSlot struct {
	peer    unix.RawSockaddrInet6
	vector  unix.Iovec
	control [64]byte
	query   [maxQueryLength]byte
}

// A batchSocket moves up to batchSize datagrams per system call. It calls recvmmsg and sendmmsg
// directly, because package ipv4 allocates an address for every datagram.
type batchSocket struct {
	raw       syscall.RawConn
	slots     [batchSize]messageSlot
	received  [batchSize]messageHeader
	responses [batchSize]messageHeader
	datagrams [batchSize]datagram
}

func newBatchSocket(socket *net.UDPConn) (*batchSocket, error) {
	raw, err := socket.SyscallConn()
	b := &batchSocket{raw: raw}
	for i := range batchSize {
		b.resetSlot(i)
	}
	return b, err
}

func (b *batchSocket) resetSlot(index int) {
	slot, header := &b.slots[index], &b.received[index]
	slot.vector.Base = &slot.query[0]
	slot.vector.SetLen(len(slot.query))
	header.Name, header.Namelen = (*byte)(unsafe.Pointer(&slot.peer)), unix.SizeofSockaddrInet6
	header.Iov, header.Control = &slot.vector, &slot.control[0]
	header.SetIovlen(1)
	header.SetControllen(len(slot.control))
}

// transferMessages makes one recvmmsg or sendmmsg call. The socket is non-blocking, so the call
// need not release the processor.
func transferMessages(call, descriptor uintptr, headers []messageHeader) (int, syscall.Errno) {
	for {
		count, _, errno := unix.RawSyscall6(call, descriptor, uintptr(unsafe.Pointer(&headers[0])), uintptr(len(headers)), 0, 0, 0)
		if errno != unix.EINTR {
			return int(count), errno
		}
	}
}

// readBatch waits for at least one datagram. The batch is valid until writeBatch returns.
func (b *batchSocket) readBatch() ([]datagram, error) {
	var count int
	var errno syscall.Errno
	if err := b.raw.Read(func(descriptor uintptr) bool {
		count, errno = transferMessages(unix.SYS_RECVMMSG, descriptor, b.received[:])
		return errno != unix.EAGAIN
	}); err != nil {
		return nil, err
	}
	if errno != 0 {
		return nil, os.NewSyscallError("recvmmsg", errno)
	}
	for i := range count {
		b.datagrams[i].query = b.slots[i].query[:b.received[i].length]
		packetinfo.ClearInterfaceIndex(b.slots[i].control[:b.received[i].Controllen])
	}
	return b.datagrams[:count], nil
}

// writeBatch sends the responses of the last batch.
func (b *batchSocket) writeBatch(batch []datagram) error {
	unsent := b.responses[:0]
	for i, d := range batch {
		if len(d.response) > 0 {
			b.slots[i].vector.Base = &d.response[0]
			b.slots[i].vector.SetLen(len(d.response))
			unsent = append(unsent, b.received[i])
		}
	}
	err := b.sendMessages(unsent)
	for i := range batch {
		b.resetSlot(i)
	}
	return err
}

// sendMessages drops a datagram that the kernel rejects, such as one to an unreachable peer.
func (b *batchSocket) sendMessages(unsent []messageHeader) error {
	return b.raw.Write(func(descriptor uintptr) bool {
		for len(unsent) > 0 {
			count, errno := transferMessages(unix.SYS_SENDMMSG, descriptor, unsent)
			if errno == unix.EAGAIN {
				return false
			}
			unsent = unsent[max(count, 1):]
		}
		return true
	})
}

// getSender returns a function that sends a response to the peer of one datagram of the last batch.
// It may be called later and from any goroutine.
func (b *batchSocket) getSender(index int) func(response []byte) {
	header, peer := b.received[index], b.slots[index].peer
	control := bytes.Clone(b.slots[index].control[:])
	return func(response []byte) {
		vector := unix.Iovec{Base: unsafe.SliceData(response)}
		vector.SetLen(len(response))
		header.Name, header.Iov, header.Control = (*byte)(unsafe.Pointer(&peer)), &vector, &control[0]
		_ = b.sendMessages([]messageHeader{header}) // fails only once the socket is closed
	}
}
