package packetinfo

import (
	"net/netip"
	"unsafe"

	"golang.org/x/sys/unix"
)

// ClearInterfaceIndex turns the packet information of a request, if control has any, into that of its
// response. With the index, the response would leave by the request's interface whatever the route back is.
func ClearInterfaceIndex(control []byte) {
	if len(control) < unix.CmsgLen(unix.SizeofInet4Pktinfo) {
		return
	}
	header, data := (*unix.Cmsghdr)(unsafe.Pointer(&control[0])), unsafe.Pointer(&control[unix.CmsgLen(0)])
	switch header.Level {
	case unix.IPPROTO_IP:
		(*unix.Inet4Pktinfo)(data).Ifindex = 0
	case unix.IPPROTO_IPV6:
		// A link-local address has no meaning without its interface.
		if info := (*unix.Inet6Pktinfo)(data); !netip.AddrFrom16(info.Addr).IsLinkLocalUnicast() {
			info.Ifindex = 0
		}
	}
}
