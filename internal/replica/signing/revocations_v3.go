package signing

import (
	"crypto/sha256"
	"slices"

	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/publication"
	"github.com/lomafreight/septet/schema"
)

// maxVersion3Bases of the lists that were last served to programs of state version 3 can be the base of a patch.
const maxVersion3Bases = 8

// version3Patches holds the patches that lead to one publication.
type version3Patches struct {
	target     *publication.Signed
	bases      []version3Base
	secondList string
	// byBase has the patch from no base under the zero hash.
	byBase map[schema.Hash][]byte
}

type version3Base struct {
	hash schema.Hash
	tbs  []byte
}

// ServeVersion3Query is ServeQuery for a program of state version 3.
func (r *RevocationCache) ServeVersion3Query(account string, call *protocol.GetRevocationListV3, reply func(protocol.Message)) *schema.Refusal {
	query := protocol.RevocationListQuery{MinIndex: call.MinIndex, BundleHash: call.BundleHash}
	return r.ServeQuery(account, query, func(message protocol.Message) {
		if committed, isList := message.(*protocol.Committed); isList {
			r.version3.setTarget(r.served)
			committed.Publication.SecondList = r.version3.secondList
			if call.BaseHash != (schema.Hash{}) {
				committed.Signed = r.version3.getPatch(call.BaseHash)
			}
		}
		reply(message)
	})
}

func (p *version3Patches) setTarget(target *publication.Signed) {
	if target == p.target {
		return
	}
	tbs, _, _ := pki.Split(target.Lists[0]) // pki.Assemble has built it
	*p = version3Patches{target: target, bases: append(p.bases, version3Base{sha256.Sum256(tbs), tbs}), byBase: map[schema.Hash][]byte{}}
	p.bases = slices.Delete(p.bases, 0, max(0, len(p.bases)-maxVersion3Bases))
	if len(target.Lists) > 1 {
		p.secondList = string(pki.DiffRevocationLists(tbs, target.Lists[1]))
	}
}

func (p *version3Patches) getPatch(baseHash schema.Hash) []byte {
	var base version3Base
	if position := slices.IndexFunc(p.bases, func(base version3Base) bool { return base.hash == baseHash }); position >= 0 {
		base = p.bases[position]
	}
	if p.byBase[base.hash] == nil {
		p.byBase[base.hash] = pki.DiffRevocationLists(base.tbs, p.target.Lists[0])
	}
	return p.byBase[base.hash]
}
