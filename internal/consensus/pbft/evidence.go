package pbft

import (
	"errors"
	"fmt"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// An Equivocation is two votes by one member for different payloads in the same phase, epoch, view and slot.
type Equivocation struct {
	First, Second Vote
}

// Wire implements the canonical encoding.
func (e *Equivocation) Wire(c *wire.Codec) {
	e.First.Wire(c)
	e.Second.Wire(c)
}

// Verify checks offline that the holder of key equivocated. Key is the signing key of member
// First.Member in epoch First.Epoch.
func (e *Equivocation) Verify(genesis schema.Hash, key schema.PublicKey, verifier Verifier) error {
	if !isConflict(&e.First, &e.Second) {
		return errors.New("the two votes do not conflict")
	}
	if !e.First.Verify(genesis, key, verifier) || !e.Second.Verify(genesis, key, verifier) {
		return fmt.Errorf("a vote is not signed by key %v", key)
	}
	return nil
}

func isConflict(a, b *Vote) bool {
	return (a.Phase == PhasePrepare || a.Phase == PhaseCommit) && a.Phase == b.Phase && a.Member == b.Member &&
		a.Epoch == b.Epoch && a.View == b.View && a.Slot == b.Slot && a.Digest != b.Digest
}

// ProvesRollback reports whether encodedVote, a peer's NewestVote for this member, is signed by
// key and has a serial number above highWaterMark, the result of ReadHighWaterMark. A vote leaves
// its signer only after its serial number is durable, so an intact WAL is never below one.
func ProvesRollback(genesis schema.Hash, key schema.PublicKey, verifier Verifier, encodedVote []byte, highWaterMark uint64) bool {
	var vote Vote
	return wire.Unmarshal(encodedVote, &vote) == nil && vote.Serial > highWaterMark && vote.Verify(genesis, key, verifier)
}
