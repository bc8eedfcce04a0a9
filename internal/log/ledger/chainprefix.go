package ledger

import (
	"math"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A damagedChain is the encoding of verify.Chain.Marshal, with the format version and the genesis left undecoded.
type damagedChain struct {
	header []byte
	links  []schema.EpochLink
}

func (d *damagedChain) Wire(c *wire.Codec) {
	c.Fixed(d.header)
	wire.List(c, &d.links, math.MaxInt32)
}

// recoverChainPrefix extends initial by the links of data that precede its damage. No peer may have a better copy.
func recoverChainPrefix(initial *verify.Chain, data []byte) *verify.Chain {
	damaged := damagedChain{header: make([]byte, 1+len(wire.Marshal(initial.Genesis())))}
	_ = wire.Unmarshal(data, &damaged) // it keeps the links before the error
	chain := initial
	for i := range damaged.links {
		extended, err := chain.Extend(damaged.links[i : i+1])
		if err != nil {
			break
		}
		chain = extended
	}
	return chain
}
