//go:build !linux

package dnsserver

import (
	"net"
	"net/netip"
)

// listenUDP returns one socket, because only Linux divides datagrams among several.
func listenUDP(address netip.AddrPort, _ int) ([]*net.UDPConn, error) {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, err
	}
	return []*net.UDPConn{socket}, nil
}

// A batchSocket moves batches of one datagram.
type batchSocket struct {
	socket    *net.UDPConn
	peer      netip.AddrPort
	query     [maxQueryLength]byte
	datagrams [1]datagram
}

func newBatchSocket(socket *net.UDPConn) (*batchSocket, error) {
	return &batchSocket{socket: socket}, nil
}

func (b *batchSocket) readBatch() ([]datagram, error) {
	length, peer, err := b.socket.ReadFromUDPAddrPort(b.query[:])
	b.peer, b.datagrams[0].query = peer, b.query[:length]
	return b.datagrams[:], err
}

func (b *batchSocket) writeBatch(batch []datagram) error {
	if len(batch[0].response) > 0 {
		b.getSender(0)(batch[0].response)
	}
	return nil
}

func (b *batchSocket) getSender(int) func(response []byte) {
	peer := b.peer
	return func(response []byte) { _, _ = b.socket.WriteToUDPAddrPort(response, peer) }
}
