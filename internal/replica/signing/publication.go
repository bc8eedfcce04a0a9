package signing

import (
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A signedPublication holds the parts of the replies to GetRevocationList.
type signedPublication struct {
	*ledger.SignedPublication
	// signedLists has the DER of each of Lists.
	signedLists [][]byte
	// receipt is that of the last entry, and firstReceipt that of the first.
	receipt, firstReceipt *schema.Receipt
	// patches holds the first CRL as a patch, by the hash of its base.
	patches map[schema.Hash][]byte
	parts   protocol.PublicationParts
}

// assemblePublication runs off the loop.
func assemblePublication(log *ledger.Ledger, publication *ledger.SignedPublication) (p *signedPublication, err error) {
	p = &signedPublication{SignedPublication: publication, patches: map[schema.Hash][]byte{}, parts: protocol.PublicationParts{Bundle: string(publication.Bundle)}}
	for i, list := range publication.Lists {
		p.signedLists = append(p.signedLists, pki.Assemble(list.TBS, p.Signatures[i]))
	}
	if len(p.Lists) > 1 {
		p.parts.SecondList = string(pki.DiffRevocationLists(p.Lists[0].TBS, p.signedLists[1]))
	}
	p.firstReceipt, err = log.ReadReceipt(p.Lists[0].Index, &p.Head)
	if err == nil {
		p.receipt, err = log.ReadReceipt(p.Index, &p.Head)
	}
	return p, err
}

func (p *signedPublication) buildReply(waiter *revocationWaiter, history *revocationHistory) (*protocol.Committed, *schema.Refusal) {
	if waiter.isForFirstRoot {
		if p.Lists[0].Entry.Issuer.Root != 0 {
			return nil, schema.Refuse(schema.NotFound, "root 0 is retired, and this program cannot verify the CRL of another: upgrade it")
		}
		return &protocol.Committed{Receipt: *p.firstReceipt, Signed: p.signedLists[0]}, nil
	}
	reply := &protocol.Committed{Receipt: *p.receipt, Signed: p.signedLists[0], Publication: p.parts}
	if waiter.BaseHash != (schema.Hash{}) {
		reply.Signed = p.getPatch(waiter.BaseHash, history)
	}
	if waiter.BundleHash == p.BundleHash {
		reply.Publication.Bundle = ""
	}
	return reply, nil
}

// getPatch computes each patch once. Unknown bases, and those below half of the list's length, share
// the patch from no base, so all patches together are at most about twice as long as the history.
func (p *signedPublication) getPatch(baseHash schema.Hash, history *revocationHistory) []byte {
	if patch := p.patches[baseHash]; patch != nil {
		return patch
	}
	base := history.findTBS(baseHash)
	if len(base) < len(p.signedLists[0])/2 {
		base, baseHash = nil, schema.Hash{}
	}
	if p.patches[baseHash] == nil {
		p.patches[baseHash] = pki.DiffRevocationLists(base, p.signedLists[0])
	}
	return p.patches[baseHash]
}
