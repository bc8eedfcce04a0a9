package protocol

import (
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// GetRSASignature asks for the signature of an RSA root on its form of the CRL with the number ListIndex. It needs no enrolment.
type GetRSASignature struct {
	Root      schema.RSARootID
	ListIndex int64
}

// Wire implements wire.Message.
func (m *GetRSASignature) Wire(c *wire.Codec) {
	m.Root.Wire(c)
	wire.Int64(c, &m.ListIndex)
}

// RSASignature answers GetRSASignature.
type RSASignature struct{ Signature []byte }

// Wire implements wire.Message.
func (m *RSASignature) Wire(c *wire.Codec) { c.Bytes(&m.Signature, schema.MaxModulusLength) }
