package dnsserver

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxSegmentCount keeps a merged message below the size limit of a UDP packet.
const maxSegmentCount = 32

// A segmentOption is a UDP_SEGMENT control message.
type segmentOption struct {
	unix.Cmsghdr
	segmentLength uint16
}

// A responseMerger joins the responses of a batch that have the same length and loopback peer into
// one message. The kernel routes that once, and splits it into the same datagrams on delivery.
type responseMerger struct {
	// isDisabled is set once the kernel has rejected a merged message. Those clients retry.
	isDisabled bool
	vectors    [batchSize]unix.Iovec
	options    [batchSize]segmentOption
}

// mergeResponses overwrites headers, each of which has one vector, and returns a prefix of it.
func (m *responseMerger) mergeResponses(headers []messageHeader) []messageHeader {
	if m.isDisabled {
		return headers
	}
	var peers [batchSize]uint64
	for i := range headers {
		peers[i] = getMergeKey(&headers[i])
	}
	merged, vectors := headers[:0], m.vectors[:0]
	for i, header := range headers {
		if header.Iov == nil {
			continue
		}
		start := len(vectors)
		vectors = append(vectors, *header.Iov)
		for j := i + 1; peers[i] != 0 && j < len(headers) && len(vectors)-start < maxSegmentCount; j++ {
			if peers[j] == peers[i] && headers[j].Iov != nil && headers[j].Iov.Len == header.Iov.Len {
				vectors, headers[j].Iov = append(vectors, *headers[j].Iov), nil
			}
		}
		if count := len(vectors) - start; count > 1 {
			option := &m.options[i]
			option.Level, option.Type, option.segmentLength = unix.SOL_UDP, unix.UDP_SEGMENT, uint16(header.Iov.Len)
			option.SetLen(unix.CmsgLen(int(unsafe.Sizeof(option.segmentLength))))
			header.Iov, header.Control = &vectors[start], (*byte)(unsafe.Pointer(option))
			header.SetIovlen(count)
			header.SetControllen(int(unsafe.Sizeof(*option)))
		}
		merged = append(merged, header)
	}
	return merged
}

// getMergeKey identifies an IPv4 loopback peer. It returns 0 for any other, and for a message that
// already has a control message.
func getMergeKey(header *messageHeader) uint64 {
	peer := (*unix.RawSockaddrInet4)(unsafe.Pointer(header.Name))
	if header.Controllen != 0 || peer.Family != unix.AF_INET || peer.Addr[0] != 127 {
		return 0
	}
	return uint64(*(*uint32)(unsafe.Pointer(&peer.Addr)))<<16 | uint64(peer.Port)
}
