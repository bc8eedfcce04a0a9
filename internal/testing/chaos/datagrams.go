package chaos

import (
	"bytes"
	"errors"
	"net"
	"time"
)

// datagramTimeout bounds the wait for the answer to a heartbeat or a probe.
const datagramTimeout = 3 * time.Second

// forwardDatagrams forwards each datagram of listener to address, and its answer back, until listener is closed. No partition affects them.
func forwardDatagrams(listener net.PacketConn, address string) {
	buffer := make([]byte, 1500)
	for {
		length, source, err := listener.ReadFrom(buffer)
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err == nil {
			go forwardDatagram(listener, source, bytes.Clone(buffer[:length]), address)
		}
	}
}

// forwardDatagram treats each error as the loss of a datagram.
func forwardDatagram(listener net.PacketConn, source net.Addr, datagram []byte, address string) {
	outbound, err := net.Dial("udp", address)
	if err != nil {
		return
	}
	defer outbound.Close()
	_ = outbound.SetDeadline(time.Now().Add(datagramTimeout))
	_, _ = outbound.Write(datagram)
	answer := make([]byte, 1500)
	if length, err := outbound.Read(answer); err == nil {
		_, _ = listener.WriteTo(answer[:length], source)
	}
}
