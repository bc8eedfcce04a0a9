package ingress

import (
	"encoding/binary"
	"time"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// A backlog leaves in the order of the name trie, in sweeps. Each sync of a resolver then has changes in
// only a small part of the trie, and needs a fraction of the hashes. See journal/backlog-sweep.md.

// maxSweepAge is how long new requests may join a sweep, and so overtake older ones.
const maxSweepAge = newInstanceDeadline

// joinSweep returns the start of the sweep for requests that are admitted now.
func (f *Frontend) joinSweep(now time.Duration) time.Duration {
	if !f.hasBacklog() || now-f.sweepStart > maxSweepAge {
		f.sweepStart = now
	}
	return f.sweepStart
}

// computeSweepOffset returns up to a millisecond, in the order of the operation's service in the name trie.
func computeSweepOffset(operation schema.Operation) time.Duration {
	var service string
	switch operation := operation.(type) {
	case *schema.Issue:
		service = operation.Name.Service
	case *schema.Register:
		service = operation.Name.Service
	default:
		return 0
	}
	key := nametrie.ServicePrefix(service).First()
	return time.Duration(binary.BigEndian.Uint32(key[:])) * time.Millisecond >> 32
}
