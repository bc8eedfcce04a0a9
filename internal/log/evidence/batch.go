package evidence

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// KindInvalidEntry is a committed entry that the state machine would not have written, such as an
// unauthorized request or a wrong seal: more than f members are faulty.
const KindInvalidEntry Kind = "invalid-entry"

// An InvalidBatch is a committed batch that does not replay from the state before it.
type InvalidBatch struct {
	Head schema.Head
	// State is nil for the first batch of the log.
	State *state.Image
	// Entries ends with a seal, unless it has the maximum length of a batch.
	Entries [][]byte
	// Proofs holds the inclusion proof of the seal of State, if there is one, and then of each entry.
	Proofs []schema.Proof
}

// Wire implements wire.Message.
func (p *InvalidBatch) Wire(c *wire.Codec) {
	p.Head.Wire(c)
	wire.Optional(c, &p.State)
	wire.ByteStrings(c, &p.Entries, state.MaxBatchEntries, schema.MaxEntryLength)
	wire.List(c, &p.Proofs, state.MaxBatchEntries+1)
}

// Verify implements Proof.
func (p *InvalidBatch) Verify(chain *verify.Chain) (*Finding, error) {
	if err := chain.VerifyHead(&p.Head); err != nil {
		return nil, err
	}
	if err := p.checkInclusion(); err != nil {
		return nil, err
	}
	if end := slices.IndexFunc(p.Entries, schema.IsSeal) + 1; len(p.Entries) == 0 || end != len(p.Entries) && (end > 0 || len(p.Entries) < state.MaxBatchEntries) {
		return nil, fmt.Errorf("the %d entries are not one whole batch", len(p.Entries))
	}
	err := p.replay(chain.Genesis())
	if err == nil {
		return nil, errors.New("the batch is valid")
	}
	if _, isInvalid := errors.AsType[*state.ReplayError](err); !isInvalid {
		return nil, err
	}
	return &Finding{
		Kind: KindInvalidEntry, Epoch: p.Head.Seal.Epoch, Culprits: ListCosigners(chain, &p.Head),
		Summary: fmt.Sprintf("the committed head of size %d contains the invalid %v", p.Head.Size, err),
	}, nil
}

func (p *InvalidBatch) checkInclusion() error {
	firstIndex, leaves := int64(0), p.Entries
	if p.State != nil {
		firstIndex, leaves = p.State.LogSize-1, slices.Concat([][]byte{schema.MarshalEntry(&p.State.Seal)}, p.Entries)
	}
	if len(p.Proofs) != len(leaves) {
		return fmt.Errorf("%d inclusion proofs, expected %d", len(p.Proofs), len(leaves))
	}
	for i, leaf := range leaves {
		index := firstIndex + int64(i)
		if tlog.CheckRecord(tlog.RecordProof(p.Proofs[i]), p.Head.Size, p.Head.Root, index, tlog.RecordHash(leaf)) != nil {
			return fmt.Errorf("proof does not show the entry at index %d of the tree of size %d", index, p.Head.Size)
		}
	}
	return nil
}

func (p *InvalidBatch) replay(genesis *schema.Genesis) error {
	if p.State == nil {
		_, err := state.ReplayGenesis(genesis, p.Entries)
		return err
	}
	machine, err := p.State.Restore(genesis)
	if err == nil {
		_, err = machine.Replay(p.Entries, state.CheckSignatures)
	}
	return err
}
