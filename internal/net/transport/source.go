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
