package signing

import (
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/crypto/rsaissuer"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/schema"
)

// BuildReply reads the receipt and assembles what the signature, if any, is for. It runs off the loop.
func (s *Signer) BuildReply(index int64, head *schema.Head, signature *schema.Signature) protocol.Message {
	receipt, err := s.Ledger.ReadReceipt(index, head)
	if err != nil {
		return RefuseLogged(index, err)
	}
	reply := &protocol.Committed{Receipt: *receipt}
	if signature != nil {
		tbs, err := s.deriveTBS(index, receipt.Entry)
		if err != nil {
			return RefuseLogged(index, err)
		}
		reply.Signed = pki.Assemble(tbs.Bytes, *signature)
	}
	return reply
}

// BuildRSAReply is BuildReply for the certificate of an RSA root. For a JWT the reply has only the blinded signature.
func (s *Signer) BuildRSAReply(target rsaissuer.Target, head *schema.Head, signature []byte) protocol.Message {
	reply := s.BuildReply(target.Index, head, nil)
	if committed, isCommitted := reply.(*protocol.Committed); isCommitted {
		tbs, jwt, err := s.deriveRSATBS(target, committed.Receipt.Entry)
		if err != nil {
			return RefuseLogged(target.Index, err)
		}
		if committed.Signed = signature; jwt == nil {
			committed.Signed = pki.AssembleRSA(tbs, signature)
		}
	}
	return reply
}

// RefuseLogged returns the temporary refusal of a call whose entry at index is in the log.
func RefuseLogged(index int64, cause error) protocol.Message {
	return &protocol.Refused{Refusal: *protocol.RefuseFor(env.PollInterval, schema.Unavailable, "cannot answer for entry %d now: %v", index, cause)}
}
