// Package evidence defines the file format for provable misbehaviour, and checks it offline.
//
// Invariants: a file holds the genesis and the epoch chain, so its check needs only the genesis
// hash; and while at most f members of an epoch are faulty, no file names an honest member's key.
// A recovery in that chain is no misbehaviour. One that the chain lacks can explain a Conflict, unless ExcludesUnknownRecovery holds.
package evidence

import (
	"bytes"
	"fmt"
	"io"
	"math"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	magic          = "septet-evidence\n"
	formatVersion  = 1
	maxChainLength = math.MaxInt32
)

// A Kind classifies misbehaviour.
type Kind string

// The kinds.
const (
	// KindEquivocation is two votes by one key for different batches in one phase, view and slot.
	KindEquivocation Kind = "equivocation"
	// KindFalseCosignature is a cosignature of a tree that contradicts a committed head.
	KindFalseCosignature Kind = "false-cosignature"
	// KindFork is a contradiction of a committed head that f members cannot have signed alone.
	KindFork Kind = "fork"
)

// A Proof is an *Equivocation, a *Conflict or an *InvalidBatch.
type Proof interface {
	wire.Message
	// Verify returns what the proof shows, or an error if it shows no misbehaviour.
	Verify(chain *verify.Chain) (*Finding, error)
}

// The tags are part of the file format: never renumber them.
var proofs = wire.NewUnion(map[uint8]Proof{1: &Equivocation{}, 2: &Conflict{}, 3: &InvalidBatch{}})

// A Finding is what a valid Proof shows.
type Finding struct {
	Kind Kind `json:"kind"`
	// Epoch is the epoch in which Culprits held their signing keys. A fork across epochs may have none.
	Epoch    uint64          `json:"epoch"`
	Culprits []schema.Member `json:"culprits"`
	Summary  string          `json:"summary"`
}

type file struct {
	chain []byte
	proof Proof
}

func (f *file) Wire(c *wire.Codec) {
	header := []byte(magic)
	c.Fixed(header)
	if string(header) != magic {
		c.Fail(fmt.Errorf("file does not start with %q", magic))
	}
	c.Version(formatVersion)
	c.Bytes(&f.chain, maxChainLength)
	proofs.Code(c, &f.proof)
}

// Marshal returns the file for proof. Chain must hold every epoch that proof refers to.
func Marshal(chain *verify.Chain, proof Proof) []byte {
	return wire.Marshal(&file{chain.Marshal(), proof})
}

// Read returns the content of a file. An InvalidBatch holds a whole state, so there is no limit on
// its length, but Read stops early at input that Verify will refuse for its first bytes.
func Read(input io.Reader) ([]byte, error) {
	header, err := io.ReadAll(io.LimitReader(input, int64(len(magic))))
	if err != nil || string(header) != magic {
		return header, err
	}
	return io.ReadAll(io.MultiReader(bytes.NewReader(header), input))
}

// Verify checks an untrusted file against the genesis hash.
func Verify(data []byte, genesis schema.Hash) (*Finding, error) {
	chain, proof, err := Parse(data, genesis)
	if err != nil {
		return nil, err
	}
	return proof.Verify(chain)
}

// Parse returns the verified epoch chain and the unverified proof of an untrusted file.
func Parse(data []byte, genesis schema.Hash) (*verify.Chain, Proof, error) {
	var decoded file
	if err := wire.Unmarshal(data, &decoded); err != nil {
		return nil, nil, err
	}
	chain, err := verify.ParseChain(decoded.chain, genesis)
	if err != nil {
		return nil, nil, fmt.Errorf("epoch chain: %w", err)
	}
	return chain, decoded.proof, nil
}

// An Equivocation is two conflicting votes.
type Equivocation struct{ pbft.Equivocation }

// Verify implements Proof.
func (e *Equivocation) Verify(chain *verify.Chain) (*Finding, error) {
	vote := &e.First
	membership, err := chain.Membership(vote.Epoch)
	if err != nil {
		return nil, err
	}
	member := membership.ByID(vote.Member)
	if member == nil {
		return nil, fmt.Errorf("voter with ID %d is not a member of epoch %d", vote.Member, vote.Epoch)
	}
	if err := e.Equivocation.Verify(chain.GetSigningDomainAt(vote.Epoch), member.SigningKey, pbft.Ed25519{}); err != nil {
		return nil, err
	}
	return &Finding{
		Kind: KindEquivocation, Epoch: vote.Epoch, Culprits: []schema.Member{*member},
		Summary: fmt.Sprintf("%s signed two different %v votes for slot %d in view %d", member.Name, vote.Phase, vote.Slot, vote.View),
	}, nil
}
