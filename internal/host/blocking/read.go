package blocking

import (
	"context"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// pollGracePeriod is how long a poll of all members waits for a quorum after the first reply.
const pollGracePeriod = 500 * time.Millisecond

var errNoHead = &schema.Refusal{Code: schema.Unavailable, Reason: "no batch has committed yet"}

// GetChain asks all members for their epoch chain and returns the longest. It needs no quorum.
func (c *Client) GetChain(ctx context.Context) (*verify.Chain, error) {
	if c.Chain() == nil { // The poll dials every member anyway, so early hedges add no dial.
		if err := c.runChainCalls(ctx, nil, true); err != nil {
			return nil, err
		}
	}
	if !c.pollMembers(ctx) {
		// No member has answered in time: retry until one does.
		if err := c.fetchChain(ctx, nil); err != nil {
			return nil, err
		}
	}
	return c.Chain(), nil
}

// GetHead asks all members for their latest head and returns the largest. It needs no quorum, so
// the head is committed but is not proved to be the latest.
func (c *Client) GetHead(ctx context.Context) (*schema.Head, error) {
	if _, err := c.GetChain(ctx); err != nil {
		return nil, err
	}
	return c.getLargerHead(ctx, 0)
}

// GetReceipt returns the entry at index with its verified receipt.
func (c *Client) GetReceipt(ctx context.Context, index int64) (receipt *schema.Receipt, entry schema.Entry, err error) {
	if index < 0 {
		return nil, nil, invalid.Errorf("index is %d, expected a non-negative value", index)
	}
	err = newCall(c, &protocol.GetReceipt{Index: index}, func(reply *protocol.Committed) (err error) {
		receipt = &reply.Receipt
		if receipt.Index != index {
			return invalid.Errorf("receipt has index %d, expected %d", receipt.Index, index)
		}
		entry, err = c.Chain().VerifyReceipt(receipt)
		if err != nil {
			return err
		}
		return c.checkReceiptIsKept(receipt)
	}).run(ctx)
	if err != nil {
		return nil, nil, err
	}
	c.trust.observeHead(&receipt.Head)
	return receipt, entry, nil
}

// GetConsistencyProof returns a verified proof that older is a prefix of newer. If the trees are
// inconsistent, no replica can supply one, and the error is a *RejectedError with code Conflict.
func (c *Client) GetConsistencyProof(ctx context.Context, older, newer schema.Tree) (proof schema.Proof, err error) {
	return c.fetchConsistencyProof(ctx, older, newer, nil)
}

// fetchConsistencyProof is GetConsistencyProof with the isDropped of its call.
func (c *Client) fetchConsistencyProof(ctx context.Context, older, newer schema.Tree, isDropped func() bool) (proof schema.Proof, err error) {
	if older.Size <= 0 || older.Size >= newer.Size {
		return nil, verify.CheckConsistency(older, newer, nil)
	}
	call := newCall(c, &protocol.GetConsistency{OldSize: older.Size, NewSize: newer.Size}, func(reply *protocol.ConsistencyReply) error {
		proof = reply.Proof
		if err := verify.CheckConsistency(older, newer, proof); err != nil {
			// The caller's trees may be at fault, so this counts as a refusal, not as a lie.
			return schema.Refuse(schema.Conflict, "%v", err)
		}
		return nil
	})
	call.isDropped = isDropped
	if err := call.run(ctx); err != nil {
		return nil, err
	}
	return proof, nil
}

// GetStateChunk calls accept with replies to message, whose heads it has verified, until accept returns nil.
func (c *Client) GetStateChunk(ctx context.Context, message *protocol.GetStateChunk, accept func(*schema.Seal, []byte) error) error {
	return newCall(c, message, func(reply *protocol.StateChunkReply) error {
		if err := c.Chain().VerifyHead(&reply.Head); err != nil {
			return err
		}
		if reply.Head.Size < message.MinSize {
			return invalid.Errorf("head has size %d, expected at least %d", reply.Head.Size, message.MinSize)
		}
		for _, recovery := range c.trust.listRecoveries() {
			if recovery.MayHaveDropped(reply.Head.Seal.Epoch, reply.Head.Tree) {
				return schema.Refuse(schema.Unavailable, "an admin recovery may have dropped the head of size %d", reply.Head.Size)
			}
		}
		return accept(&reply.Head.Seal, reply.Chunk)
	}).run(ctx)
}

// getRecentHead returns a head that is recent enough to date a request.
func (c *Client) getRecentHead(ctx context.Context) (*schema.Head, error) {
	if head, elapsed := c.trust.getHead(); head == nil || elapsed >= c.config.Validity/4 {
		err := c.fetchChain(ctx, func() error {
			if c.Head() == nil {
				return errNoHead
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
	}
	if err := c.replaceOldHead(ctx); err != nil {
		return nil, err
	}
	return c.Head(), nil
}

// getLargerHead returns a head of more than size entries. It polls all members, because one could
// supply a head that is larger and still old.
func (c *Client) getLargerHead(ctx context.Context, size int64) (*schema.Head, error) {
	checkSize := func() error {
		if head := c.Head(); head == nil {
			return errNoHead
		} else if head.Size <= size {
			return schema.Refuse(schema.Unavailable, "latest head has size %d, expected more than %d", head.Size, size)
		}
		return nil
	}
	if size > 0 {
		c.pollMembers(ctx)
	}
	if checkSize() != nil {
		if err := c.fetchChain(ctx, checkSize); err != nil {
			return nil, err
		}
	}
	return c.Head(), nil
}

// fetchChain extends the chain and the head from one replica after another, until check, if it is
// not nil, accepts the result.
func (c *Client) fetchChain(ctx context.Context, check func() error) error {
	return c.runChainCalls(ctx, check, false)
}

// runChainCalls is fetchChain. If hedgesEarly is set, it dials all replicas once f+1 handshakes are unanswered.
func (c *Client) runChainCalls(ctx context.Context, check func() error, hedgesEarly bool) error {
	for hasMore := true; hasMore; {
		message := c.trust.newChainCall()
		call := newCall(c, message, func(reply *protocol.ChainReply) (err error) {
			hasMore, err = c.trust.applyChainReply(message, reply)
			if err != nil || hasMore || check == nil {
				return err
			}
			return check()
		})
		if hedgesEarly {
			call.AwaitsHandshake = (*replica).awaitsHandshake
		}
		if err := call.run(ctx); err != nil {
			return err
		}
	}
	return nil
}

// pollMembers polls the members, and polls again if that has revealed other members or addresses. It
// reports whether any member replied to the last poll.
func (c *Client) pollMembers(ctx context.Context) bool {
	isSameDestination := func(a, b schema.Member) bool { return a.ID == b.ID && a.Address == b.Address }
	for {
		polled := c.Chain().Latest()
		hasReply := c.pollMembership(ctx, polled)
		if slices.EqualFunc(polled.Members, c.Chain().Latest().Members, isSameDestination) {
			return hasReply
		}
	}
}

// pollMembership extends the chain and the head from all members at once. It returns when a quorum
// has replied, or pollGracePeriod after the first reply, and reports whether any member did.
func (c *Client) pollMembership(ctx context.Context, membership *schema.Membership) bool {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	results := make(chan error, len(membership.Members))
	for _, member := range membership.Members {
		go func() {
			connection, err := c.replicas.connectToMember(ctx, &member)
			if err == nil {
				err = connection.syncChain(ctx)
			}
			results <- err
		}()
	}
	replyCount := 0
	for range membership.Members {
		if err := <-results; err != nil {
			continue
		}
		replyCount++
		if replyCount == 1 {
			defer time.AfterFunc(pollGracePeriod, cancel).Stop()
		}
		if replyCount == membership.Quorum() {
			cancel()
		}
	}
	return replyCount > 0
}

// EnsureChain fetches the epoch chain if the client has none.
func (c *Client) EnsureChain(ctx context.Context) error {
	if c.Chain() != nil {
		return nil
	}
	return c.fetchChain(ctx, nil)
}
