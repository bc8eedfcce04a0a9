package blocking

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// statusTimeout bounds the wait for one replica in a call to all of them.
const statusTimeout = 2 * time.Second

// Status is what one replica says about itself. Only its sender is verified.
type Status = protocol.Status

// A MemberStatus holds either a member's Status or the reason why there is none.
type MemberStatus struct {
	Member schema.Member
	Status *Status
	// The member read its clock within RoundTrip after SentAt.
	SentAt    time.Time
	RoundTrip time.Duration
	Err       error
	// AddressErr is set beside Status if the member has answered at another address, and does not at Member.Address.
	AddressErr error
}

// GetStatus asks each member of the latest epoch for its status. It needs no quorum, and fails
// only if the client has no epoch chain and no replica supplies one.
func (c *Client) GetStatus(ctx context.Context) ([]MemberStatus, error) {
	if err := c.EnsureChain(ctx); err != nil {
		return nil, err
	}
	for {
		c.pollMembers(ctx)
		chain := c.Chain()
		statuses := c.collectStatuses(ctx, chain.Latest().Members)
		c.fetchReportedEpochs(ctx, statuses)
		if c.Chain().Epoch() == chain.Epoch() {
			return statuses, nil
		}
	}
}

// fetchReportedEpochs asks each member that reports a later epoch than the chain has for its chain.
// The poll may have ended before a slow member, or the only one that knows that epoch, has replied.
func (c *Client) fetchReportedEpochs(ctx context.Context, statuses []MemberStatus) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var group sync.WaitGroup
	for _, member := range statuses {
		if member.Status != nil && member.Status.Epoch > c.Chain().Epoch() {
			group.Go(func() {
				if connection, err := c.replicas.connectToMember(ctx, &member.Member); err == nil {
					_ = connection.syncChain(ctx) // After a failure, its Status.Epoch shows the caller that the chain is short.
				}
			})
		}
	}
	group.Wait()
}

func (c *Client) collectStatuses(ctx context.Context, members []schema.Member) []MemberStatus {
	statusCtx, cancel := context.WithTimeoutCause(ctx, statusTimeout, calling.ErrNoResponse)
	defer cancel()
	statuses := make([]MemberStatus, len(members))
	var group sync.WaitGroup
	for i, member := range members {
		group.Go(func() {
			start := time.Now()
			status, err := c.callForStatus(statusCtx, &member, &protocol.GetStatus{})
			statuses[i] = MemberStatus{Member: member, Status: status, SentAt: start, RoundTrip: time.Since(start), Err: err}
			if err == nil {
				statuses[i].AddressErr = c.replicas.checkLoggedAddress(ctx, &member)
			}
		})
	}
	group.Wait()
	return statuses
}

// Recover hands an admin-approved recovery to the named member and returns its status. It makes
// one attempt, and the *ReplicaError of a refusal wraps a *schema.Refusal.
func (c *Client) Recover(ctx context.Context, memberName string, recovery *schema.Recovery) (*Status, error) {
	chain, err := c.GetChain(ctx)
	if err != nil {
		return nil, err
	}
	member := chain.Latest().ByName(memberName)
	if member == nil {
		return nil, invalid.Errorf("epoch %d has no member named %q", chain.Epoch(), memberName)
	}
	status, err := c.callForStatus(ctx, member, &protocol.Recover{Recovery: *recovery})
	if err != nil {
		return nil, &ReplicaError{memberName, err}
	}
	return status, nil
}

func (c *Client) callForStatus(ctx context.Context, member *schema.Member, message protocol.Message) (*Status, error) {
	connection, err := c.replicas.connectToMember(ctx, member)
	if err != nil {
		return nil, err
	}
	reply, err := roundTrip[*protocol.StatusReply](ctx, connection, message)
	if err != nil {
		return nil, err
	}
	status := new(Status)
	if err := json.Unmarshal(reply.JSON, status); err != nil {
		return nil, fmt.Errorf("decode status: %w", err)
	}
	return status, nil
}
