package peers

import (
	"errors"
	"slices"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// TLS authenticates a refusal only as far as the relay. So a member signs its refusals of a relayed request, the
// relay collects f+1 as a host would, and the host verifies them.

// isPermanentRefusal reports whether the peer of e has answered with a permanent refusal, signed or not.
func isPermanentRefusal(e *exchange) bool {
	_, isSigned := e.reply.(*protocol.SignedRefusal)
	refusal := GetRefusal(e.err)
	return isSigned || refusal != nil && !refusal.Code.Temporary()
}

// verifySignedRefusal ends a relay's attempt at a replica. A refusal that the host would not accept is that replica's lie.
func (c *call) verifySignedRefusal(e *exchange, request *protocol.RelayedSubmit) {
	signed, isSigned := e.reply.(*protocol.SignedRefusal)
	member, genesis := e.connection.member, c.set.config.Trust.GetGenesisHash()
	env.Compute(c.set.env, sched.Bulk, func() (struct{}, error) {
		if !isSigned || !signed.IsSignedBy(member, genesis, request) {
			return struct{}{}, invalid.Errorf("refusal of a relayed request lacks the member's signature")
		}
		return struct{}{}, nil
	}, func(_ struct{}, err error) {
		if err != nil {
			c.finishAttempt(e, calling.ClassifyVerification(err), true)
			return
		}
		c.signedRefusals = append(c.signedRefusals, signed)
		c.finishAttempt(e, &signed.Refusal, protocol.IsForwarded(&signed.Refusal))
	})
}

// GetRejection returns a relay's reply for the error of a protocol.RelayedSubmit that f+1 members have refused, or nil.
func (s *Set) GetRejection(err error) *protocol.Rejection {
	rejected, _ := errors.AsType[*RejectedError](err)
	unconfirmed, isUnconfirmed := errors.AsType[*UnconfirmedRejectionError](err)
	if isUnconfirmed {
		rejected = unconfirmed.Rejection
	}
	if rejected == nil {
		return nil
	}
	return &protocol.Rejection{Epoch: s.config.Trust.GetChain().Epoch(), Refusals: rejected.signed, IsUnconfirmed: isUnconfirmed}
}

// verifyRejection ends a host's attempt at a relay. A valid rejection starts the confirmation, as f+1 direct refusals do.
func (c *call) verifyRejection(e *exchange, rejection *protocol.Rejection) {
	store, request := c.set.config.Trust, c.relayed.submit
	chain := store.GetChain()
	env.Compute(c.set.env, sched.Bulk, func() (*RejectedError, error) {
		return checkRejection(rejection, chain.Latest(), store.GetGenesisHash(), request)
	}, func(rejected *RejectedError, err error) {
		switch epoch := store.GetChain().Epoch(); {
		case epoch != chain.Epoch():
			c.verifyRejection(e, rejection)
		case err != nil && rejection.Epoch != epoch:
			c.finishAttempt(e, schema.Refuse(schema.Unavailable, "its rejection has epoch %d, expected %d", rejection.Epoch, epoch), true)
		case err != nil:
			c.finishAttempt(e, calling.ClassifyVerification(err), true)
		default:
			if c.state == attempting {
				c.startConfirmation(rejected)
			}
			c.finishAttempt(e, &rejected.Refusal, rejection.IsUnconfirmed)
		}
	})
}

// checkRejection requires the signatures of f+1 members of membership, under one permanent code.
func checkRejection(rejection *protocol.Rejection, membership *schema.Membership, genesis schema.Hash, request *protocol.RelayedSubmit) (*RejectedError, error) {
	if len(rejection.Refusals) <= membership.MaxFaulty() {
		return nil, invalid.Errorf("rejection has %d refusals, expected at least %d", len(rejection.Refusals), membership.MaxFaulty()+1)
	}
	var refusals []namedRefusal
	for index := range rejection.Refusals {
		signed := &rejection.Refusals[index]
		member := membership.ByID(signed.Member)
		switch code := rejection.Refusals[0].Refusal.Code; {
		case code.Temporary() || signed.Refusal.Code != code:
			return nil, invalid.Errorf("rejection has the codes %q and %q, expected one permanent code", code, signed.Refusal.Code)
		case slices.ContainsFunc(rejection.Refusals[:index], func(other protocol.SignedRefusal) bool { return other.Member == signed.Member }):
			return nil, invalid.Errorf("rejection has two refusals of member %d", signed.Member)
		case !signed.IsSignedBy(member, genesis, request):
			return nil, invalid.Errorf("refusal of member %d has an invalid signature", signed.Member)
		}
		refusals = append(refusals, namedRefusal{&signed.Refusal, member.Name})
	}
	return summarizeRefusals(refusals), nil
}
