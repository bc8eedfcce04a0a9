package liar

import (
	"math"

	"github.com/lomafreight/septet/internal/replica/node"
)

// forceSnapshot answers each fetch of entries with as many refusals as there are members. An
// announcement after each refusal prompts the next fetch. It then serves the snapshot slowly.
func (l *Liar) forceSnapshot(p *packet) bool {
	switch message := p.message.(type) {
	case *node.Announce:
		message.Size, message.FirstIndex = math.MaxInt64, math.MaxInt64
	case *node.Entries:
		for range l.getMembership().Members {
			l.send(p.peer, &node.Entries{FetchEntries: message.FetchEntries})
			l.send(p.peer, &node.Announce{Epoch: l.Node.Chain().Epoch(), Size: math.MaxInt64, FirstIndex: math.MaxInt64})
		}
		return p.drop()
	case *node.SnapshotPart:
		p.delay = stallDelay
		return true
	}
	return false
}
