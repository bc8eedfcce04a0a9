package logclient

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A Caller sends one call to a member and returns the reply.
type Caller = func(protocol.Message) (protocol.Message, error)

// dialMember connects until ctx ends. Every reply is signed, so the key that the other end
// presents does not matter.
func dialMember(ctx context.Context, member schema.Member) (Caller, error) {
	conn, err := transport.Dial(ctx, member.Address, nil)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, conn.Close)
	return conn.Call, nil
}

func callMember[Reply protocol.Message](caller Caller, call protocol.Message) (reply Reply, err error) {
	message, err := caller(call)
	if err != nil {
		return reply, err
	}
	switch message := message.(type) {
	case *protocol.Refused:
		return reply, fmt.Errorf("refused: %q", message.Reason)
	case Reply:
		return message, nil
	default:
		return reply, fmt.Errorf("reply is a %T, expected a %T", message, reply)
	}
}

// fetchMemberClaims asks each member of the latest epoch of known for its head and its attestation. A member that has
// timed out in earlier, which is a result for the same nonce or nil, keeps that claim and is not asked again.
func (c *Client) fetchMemberClaims(ctx context.Context, known *verify.Chain, nonce schema.Hash, earlier []Claim) []Claim {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	deadline, _ := ctx.Deadline()
	return mapConcurrently(known.Latest().Members, func(member schema.Member) Claim {
		if i := slices.IndexFunc(earlier, func(claim Claim) bool { return claim.hasTimedOut && claim.Source == member.Name }); i >= 0 {
			return earlier[i]
		}
		claim := c.fetchMemberClaim(ctx, known, nonce, member)
		claim.IsMember, claim.hasTimedOut = true, !time.Now().Before(deadline)
		return claim
	})
}

func (c *Client) fetchMemberClaim(ctx context.Context, known *verify.Chain, nonce schema.Hash, member schema.Member) Claim {
	caller, err := c.DialMember(ctx, member)
	if err != nil {
		return Claim{Source: member.Name, Err: err}
	}
	claim := c.fetchClaim(member.Name, known, func(epoch uint64) (*protocol.ChainReply, error) {
		return callMember[*protocol.ChainReply](caller, &protocol.GetChain{WithGenesis: true, Epoch: epoch})
	})
	reply, err := callMember[*protocol.AttestationReply](caller, &protocol.GetAttestation{Nonce: nonce})
	if err == nil && reply.Member == member.ID {
		claim.attestation = &reply.Attestation
	}
	return claim
}
