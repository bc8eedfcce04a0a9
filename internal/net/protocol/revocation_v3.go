package protocol

import (
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// GetRevocationListV3 is the GetRevocationList of the programs of state version 3. The patches in its reply are those of
// pki.DiffRevocationLists.
type GetRevocationListV3 struct {
	MinIndex int64
	// BaseHash, unless zero, is the SHA-256 of a TBSCertList, to which the reply must be a patch.
	BaseHash, BundleHash schema.Hash
}

// Wire implements wire.Message.
func (m *GetRevocationListV3) Wire(c *wire.Codec) {
	wire.Int64(c, &m.MinIndex)
	m.BaseHash.Wire(c)
	m.BundleHash.Wire(c)
}
