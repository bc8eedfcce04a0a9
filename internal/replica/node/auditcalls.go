package node

import (
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/schema"
)

func (s *Session) getAttestation(call *protocol.GetAttestation, reply func(protocol.Message)) *schema.Refusal {
	attestation := s.node.names.SignAttestation(call.NonceRoot)
	if attestation == nil {
		return protocol.RefuseFor(env.PollInterval, schema.Unavailable, "%s is starting or is a learner, so it cannot attest", s.node.config.Name)
	}
	reply(&protocol.AttestationReply{Attestation: *attestation})
	return nil
}

// getCheckpoint starts no threshold signature, since the caller may be anonymous.
func (s *Session) getCheckpoint(reply func(protocol.Message)) *schema.Refusal {
	s.node.publisher.AdoptFromPeers()
	head := s.node.publisher.GetHead()
	if head == nil {
		return protocol.RefuseFor(env.PollInterval, schema.Unavailable, "%s has no head with an origin signature yet", s.node.config.Name)
	}
	reply(&protocol.CheckpointReply{Head: *head})
	return nil
}
