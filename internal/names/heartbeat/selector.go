package heartbeat

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/lomafreight/septet/schema"
)

// A Selector names the incarnation that a row keeps live. A process knows its Selectors before any call, so no late
// reply delays its heartbeats. Matching that of another host takes 2^96 hashes, divided by the number of processes.
type Selector [selectorLength]byte

// A Process is the author of rows. Label and Nonce are those of its schema.OpenIncarnation.
type Process struct {
	Label string
	Nonce uint64
	// IsSuccessor selects the incarnation with Label whatever its Nonce, which the process is about to adopt.
	IsSuccessor bool
}

// ComputeSelector returns the Selector of p on the host with hostKey.
func (p Process) ComputeSelector(hostKey schema.PublicKey) Selector {
	var buffer [1 + len(hostKey) + 8 + schema.MaxLabelLength]byte
	domain, nonce := byte('p'), p.Nonce
	if p.IsSuccessor {
		domain, nonce = 's', 0
	}
	input := binary.BigEndian.AppendUint64(append(append(buffer[:0], domain), hostKey[:]...), nonce)
	digest := sha256.Sum256(append(input, p.Label...))
	return Selector(digest[:])
}
