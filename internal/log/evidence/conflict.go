package evidence

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A Conflict is a committed head and another cosigned head such that neither tree is a prefix of
// the other. It proves a fork if Other ExceedsFaultBound, and otherwise that Other's cosigners lied.
type Conflict struct {
	Committed, Other schema.Head
	// If the sizes differ, PrefixRoot is the root that the larger tree has at the size of the smaller,
	// and PrefixProof is the consistency proof from that prefix to the larger tree. If the sizes are
	// equal, both are ignored.
	PrefixRoot  tlog.Hash
	PrefixProof schema.Proof
}

// Wire implements wire.Message.
func (p *Conflict) Wire(c *wire.Codec) {
	p.Committed.Wire(c)
	p.Other.Wire(c)
	c.Fixed(p.PrefixRoot[:])
	p.PrefixProof.Wire(c)
}

// Verify implements Proof.
func (p *Conflict) Verify(chain *verify.Chain) (*Finding, error) {
	if err := p.checkTrees(); err != nil {
		return nil, err
	}
	if err := chain.VerifyHead(&p.Committed); err != nil {
		return nil, err
	}
	if recovery := FindExplainingRecovery(chain, &p.Other); recovery != nil {
		return nil, fmt.Errorf("the head of size %d may precede recovery %d, which keeps only %d entries", p.Other.Size, recovery.Plan.Generation, recovery.Plan.Kept.Size)
	}
	if HasProvenSeal(&p.Other) && p.Other.Seal.Generation > chain.Generation() {
		return nil, fmt.Errorf("the head of size %d follows recovery %d, which the epoch chain lacks", p.Other.Size, p.Other.Seal.Generation)
	}
	finding := &Finding{Kind: KindFalseCosignature, Epoch: p.Other.Seal.Epoch, Culprits: ListCosigners(chain, &p.Other)}
	subject := "a cosigned tree"
	if ExceedsFaultBound(chain, &p.Other) {
		// Either head may be the false one, so only a key that signed both is certainly faulty.
		finding.Kind, subject = KindFork, "a tree that more members have signed than may be faulty"
		first := schema.Membership{Members: ListCosigners(chain, &p.Committed)}
		finding.Culprits = slices.DeleteFunc(finding.Culprits, func(m schema.Member) bool { return first.ByKey(m.SigningKey) == nil })
	} else if len(finding.Culprits) == 0 {
		return nil, fmt.Errorf("the head of size %d has no valid cosignature of epoch %d", p.Other.Size, finding.Epoch)
	}
	finding.Summary = fmt.Sprintf("%s, of size %d, contradicts the committed head of size %d", subject, p.Other.Size, p.Committed.Size)
	return finding, nil
}

func (p *Conflict) checkTrees() error {
	smaller, larger := p.Other.Tree, p.Committed.Tree
	if smaller.Size > larger.Size {
		smaller, larger = larger, smaller
	}
	prefix := larger
	if smaller.Size != larger.Size {
		prefix = schema.Tree{Size: smaller.Size, Root: p.PrefixRoot}
		if err := verify.CheckConsistency(prefix, larger, p.PrefixProof); err != nil {
			return err
		}
	}
	if prefix == smaller || smaller.Size == 0 {
		return errors.New("the two heads do not conflict")
	}
	return nil
}

// ExceedsFaultBound reports whether f members cannot have signed head alone: it has more cosigners
// than that, or the origin signature, which takes the shares of a quorum and outlasts key rotations.
func ExceedsFaultBound(chain *verify.Chain, head *schema.Head) bool {
	membership, err := chain.Membership(head.Seal.Epoch)
	return chain.HasOriginSignature(head) || err == nil && len(ListCosigners(chain, head)) > membership.MaxFaulty()
}

// ListCosigners returns the distinct members with a valid cosignature on head.
func ListCosigners(chain *verify.Chain, head *schema.Head) (cosigners []schema.Member) {
	membership, err := chain.Membership(head.Seal.Epoch)
	if err != nil {
		return nil
	}
	for _, member := range membership.Members {
		if slices.ContainsFunc(head.Cosignatures, func(c schema.Cosignature) bool {
			return c.Member == member.ID && chain.VerifyCosignature(head.Tree, &head.Seal, c) == nil
		}) {
			cosigners = append(cosigners, member)
		}
	}
	return cosigners
}
