package peermsg

import (
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/log/logstore"
)

const (
	// fragmentLength occupies a link of 1 Gbit/s for 1 ms.
	fragmentLength = 128 << 10
	// maxFragmentCount covers the largest edge, and so the largest bundle, with a head.
	maxFragmentCount = logstore.MaxEdgeLength/fragmentLength + 2
)

// A Fragment is part of an encoded Entries, Tiles or SnapshotPart.
type Fragment struct {
	Index, Count uint16
	Data         []byte
}

// Wire implements wire.Message.
func (m *Fragment) Wire(c *wire.Codec) {
	wire.Uint16(c, &m.Index)
	wire.Uint16(c, &m.Count)
	c.Bytes(&m.Data, fragmentLength)
}

// SplitReply returns the payloads that carry an encoded reply. Unless isPaced, it splits only one that
// exceeds the transport's limit.
func SplitReply(reply []byte, isPaced bool) [][]byte {
	if len(reply) <= fragmentLength || len(reply) <= maxPayloadLength && !isPaced {
		return [][]byte{reply}
	}
	payloads := slices.Collect(slices.Chunk(reply, fragmentLength))
	for index, data := range payloads {
		payloads[index] = Messages.Marshal(&Fragment{Index: uint16(index), Count: uint16(len(payloads)), Data: data})
	}
	return payloads
}

// A Reassembly holds the fragments of one peer's current reply.
type Reassembly struct{ parts [][]byte }

// AddFragment returns the reply that fragment completes, or nil. A lost fragment discards the
// reply, whose fetch then times out.
func (r *Reassembly) AddFragment(fragment *Fragment) (Message, error) {
	if fragment.Index >= fragment.Count || fragment.Count > maxFragmentCount {
		return nil, fmt.Errorf("fragment has index %d and count %d, expected index < count <= %d", fragment.Index, fragment.Count, maxFragmentCount)
	}
	if int(fragment.Index) != len(r.parts) {
		r.parts = nil
		if fragment.Index != 0 {
			return nil, nil
		}
	}
	r.parts = append(r.parts, fragment.Data)
	if len(r.parts) < int(fragment.Count) {
		return nil, nil
	}
	reply, err := Messages.Unmarshal(slices.Concat(r.parts...))
	r.parts = nil
	if err != nil {
		return nil, err
	}
	switch reply.(type) {
	case *Entries, *Tiles, *SnapshotPart:
		return reply, nil
	default:
		return nil, fmt.Errorf("fragments hold a %T, expected entries, tiles or a snapshot part", reply)
	}
}
