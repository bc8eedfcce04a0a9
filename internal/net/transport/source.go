package transport

import (
	"context"
	"net"
	"net/netip"
)

// FindSourceAddress returns the IP address from which this host reaches address. It sends no packet there.
func FindSourceAddress(ctx context.Context, address string) (netip.Addr, error) {
	socket, err := new(net.Dialer).DialContext(ctx, "udp", address)
	if err != nil {
		return netip.Addr{}, err
	}
	defer socket.Close()
	return netip.MustParseAddrPort(socket.LocalAddr().String()).Addr(), nil
}

// IsLocalAddress reports whether an interface of this host has ip. It uses no netlink socket, which the systemd units forbid,
// and also connects, since ip_nonlocal_bind lets a bind succeed. It sends no packet.
func IsLocalAddress(ip netip.Addr) bool {
	const discardPort = 9
	socket, err := net.DialUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, 0)), net.UDPAddrFromAddrPort(netip.AddrPortFrom(ip, discardPort)))
	if err == nil {
		socket.Close()
	}
	return err == nil
}
