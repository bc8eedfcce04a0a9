package liar

import (
	"math"

	"github.com/lomafreight/septet/internal/replica/peermsg"
)

// forceSnapshot answers each fetch of entries with as many refusals as there are members. An
// announcement after each refusal prompts the next fetch. It then serves the snapshot slowly.
func (l *Liar) forceSnapshot(p *packet) bool {
	switch message := p.message.(type) {
	case *peermsg.Announce:
		message.Size, message.FirstIndex = math.MaxInt64, math.MaxInt64
	case *peermsg.Entries:
		for range l.getMembership().Members {
			l.send(p.peer, &peermsg.Entries{FetchEntries: message.FetchEntries})
			l.send(p.peer, &peermsg.Announce{Epoch: l.Node.Chain().Epoch(), Size: math.MaxInt64, FirstIndex: math.MaxInt64})
		}
		return p.drop()
	case *peermsg.SnapshotPart:
		p.delay = stallDelay
		return true
	}
	return false
}
