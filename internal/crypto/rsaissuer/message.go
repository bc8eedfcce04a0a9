package rsaissuer

import (
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/thresholdrsa"
	"github.com/lomafreight/septet/schema"
)

type message interface{ Wire(*wire.Codec) }

var messages = wire.NewUnion(map[uint8]message{1: &shareRequest{}, 2: &shareReply{}, 3: &proofRequest{}, 4: &proofReply{}})

// An urgent shareRequest overtakes the others of its sender.
type shareRequest struct {
	Target   Target
	IsUrgent bool
}

func (m *shareRequest) Wire(c *wire.Codec) {
	m.Target.Wire(c)
	c.Bool(&m.IsUrgent)
}

type shareReply struct {
	Target Target
	Share  []byte
}

func (m *shareReply) Wire(c *wire.Codec) {
	m.Target.Wire(c)
	c.Bytes(&m.Share, schema.MaxModulusLength)
}

// A proofRequest asks its recipient to prove a share that it has sent. It needs no log entry, so it outlasts any.
type proofRequest struct {
	Root    schema.RSARootID
	Message thresholdrsa.Message
	Share   []byte
}

func (m *proofRequest) Wire(c *wire.Codec) {
	m.Root.Wire(c)
	c.Fixed(m.Message.Digest[:])
	c.String(&m.Message.Blinding, schema.MaxModulusLength)
	c.Bytes(&m.Share, schema.MaxModulusLength)
}

type proofReply struct {
	Digest thresholdrsa.Digest
	Proof  []byte
}

func (m *proofReply) Wire(c *wire.Codec) {
	c.Fixed(m.Digest[:])
	c.Bytes(&m.Proof, thresholdrsa.MaxProofLength)
}

// CorruptShare returns payload with a wrong signature share, if it has one. It is for package liar.
func CorruptShare(payload []byte) []byte {
	decoded, _ := messages.Unmarshal(payload)
	if reply, isShare := decoded.(*shareReply); isShare && len(reply.Share) > 0 {
		reply.Share = append(reply.Share[:len(reply.Share)-1:len(reply.Share)-1], reply.Share[len(reply.Share)-1]^1)
		return messages.Marshal(reply)
	}
	return payload
}
