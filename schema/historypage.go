package schema

import (
	"crypto/sha256"

	"github.com/lomafreight/septet/internal/base/wire"
)

const (
	// MaxHistoryPageLength admits the revocation of the longest request.
	MaxHistoryPageLength = MaxRequestLength + 1024
	// MaxHistoryPages of the longest pages fit in one batch.
	MaxHistoryPages = 384
)

// A HistoryPage holds revocations that the control record has evicted. As a log entry it follows the first RecoveryEntry
// of a recovery that repeats them. It needs state version 5.
type HistoryPage struct {
	Previous HistoryPageID `json:"previous"`
	// FirstIndex is the log index from which Revocations, and the later pages and the control record, lack no revocation.
	FirstIndex int64 `json:"first_index"`
	// Revocations has the encoding of package state.
	Revocations []byte `json:"revocations"`
}

// Wire implements the canonical encoding.
func (p *HistoryPage) Wire(c *Codec) {
	p.Previous.Wire(c)
	wire.Int64(c, &p.FirstIndex)
	c.Bytes(&p.Revocations, MaxHistoryPageLength)
}

// ComputeID returns the ID by which the next page, or the control record, refers to p.
func (p *HistoryPage) ComputeID() HistoryPageID {
	return HistoryPageID{Number: p.Previous.Number + 1, Hash: sha256.Sum256(wire.Marshal(p))}
}

// A HistoryPageID with a zero Hash refers to no page.
type HistoryPageID struct {
	Number uint64 `json:"number"`
	Hash   Hash   `json:"hash"`
}

// Wire implements the canonical encoding.
func (id *HistoryPageID) Wire(c *Codec) {
	wire.Uint64(c, &id.Number)
	id.Hash.Wire(c)
}
