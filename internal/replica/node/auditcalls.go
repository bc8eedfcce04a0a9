package node

import (
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

func (s *Session) getAttestation(call *protocol.GetAttestation, reply func(protocol.Message)) *schema.Refusal {
	attestation := s.node.names.SignAttestation(call.Nonce)
	if attestation == nil {
		return protocol.RefuseFor(env.PollInterval, schema.Unavailable, "%s is starting or is a learner, so it cannot attest", s.node.config.Name)
	}
	reply(&protocol.AttestationReply{Attestation: *attestation})
	return nil
}

// getCheckpoint starts no threshold signature, since the caller may be anonymous.
func (s *Session) getCheckpoint(reply func(protocol.Message)) *schema.Refusal {
	if !s.node.failed { // a peer's head may cause a commit
		s.node.publisher.AdoptFromPeers()
	}
	head := s.node.publisher.GetHead()
	if head == nil {
		return protocol.RefuseFor(env.PollInterval, schema.Unavailable, "%s has no head with an origin signature yet", s.node.config.Name)
	}
	reply(&protocol.CheckpointReply{Head: *head})
	return nil
}

// getStateChunk serves no host, since a call of 50 bytes buys a reply of up to a megabyte.
func (s *Session) getStateChunk(call *protocol.GetStateChunk, reply func(protocol.Message)) *schema.Refusal {
	var cursor state.SnapshotCursor
	if err := wire.Unmarshal(call.Cursor, &cursor); err != nil {
		return schema.Refuse(schema.Malformed, "cursor: %v", err)
	}
	head, view, refusal := s.node.getCommittedState(call.MinSize)
	if refusal != nil {
		return refusal
	}
	if !view.IsOperatorOrAdmin(s.key) {
		return schema.Refuse(schema.Unauthorized, "key %s is not the key of an operator or admin", s.key)
	}
	return s.readLog(reply, func() protocol.Message {
		chunk, _, err := view.EncodeSnapshotChunk(cursor)
		if err != nil {
			return &protocol.Refused{Refusal: *schema.Refuse(schema.Malformed, "%v", err)}
		}
		return &protocol.StateChunkReply{Head: *head, Chunk: chunk}
	})
}

func (s *Session) getGrant(call *protocol.GetGrant, reply func(protocol.Message)) *schema.Refusal {
	if refusal := s.checkEnrolled(); refusal != nil {
		return refusal
	}
	head, view, refusal := s.node.getCommittedState(call.MinSize)
	if refusal != nil {
		return refusal
	}
	return s.readLog(reply, func() protocol.Message {
		proof, err := view.ProveGrant(s.key)
		if err != nil {
			return &protocol.Refused{Refusal: *schema.Refuse(schema.Unavailable, "prove the grant: %v", err)}
		}
		return &protocol.GrantReply{Head: *head, Proof: proof}
	})
}

// getCommittedState returns a head of at least minSize, and the state that it seals.
func (n *Node) getCommittedState(minSize int64) (*schema.Head, *state.View, *schema.Refusal) {
	head, view := n.committer.GetHead(), n.committer.GetView()
	if head == nil || head.Size < minSize || view.LogSize() != head.Size {
		return nil, nil, protocol.RefuseFor(env.PollInterval, schema.Unavailable, "%s has no committed state of size %d yet", n.config.Name, minSize)
	}
	return head, view, nil
}
