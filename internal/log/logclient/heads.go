package logclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A Claim is what one party says the log is: a committed head and the epoch chain that verifies it.
// The Claims of two parties can contradict each other only after a recovery, or if more than f members are faulty.
type Claim struct {
	// Source is a source of the Client or the name of a member.
	Source   string
	IsMember bool
	// Chain and Head are nil if Err is not.
	Chain *verify.Chain
	Head  *schema.Head
	Err   error

	// attestation is unverified, and nil for a source.
	attestation *verify.Attestation
	// hasTimedOut reports that a member has not answered every call within the timeout.
	hasTimedOut bool
	// isDropped reports that an admin recovery has dropped Head.
	isDropped bool
}

// GetPageStart returns the first epoch of the page of the epoch chain that holds epoch's link.
func GetPageStart(epoch uint64) uint64 { return epoch - epoch%protocol.MaxLinksPerReply }

// FormatPagePath returns the path of the protocol.ChainReply whose links start at epoch.
func FormatPagePath(epoch uint64) string { return fmt.Sprint("chain/", epoch) }

// FetchClaims asks every source once. Known, which may be nil, saves fetching the older epochs.
func (c *Client) FetchClaims(ctx context.Context, known *verify.Chain) []Claim {
	return mapConcurrently(c.sources, func(source string) Claim {
		claim := c.fetchClaim(source, known, func(epoch uint64) (*protocol.ChainReply, error) {
			data, err := c.read(ctx, source, FormatPagePath(epoch), protocol.MaxReplyLength)
			if err != nil {
				return nil, err
			}
			reply := new(protocol.ChainReply)
			return reply, wire.Unmarshal(data, reply)
		})
		if claim.Err == nil {
			c.heads.Store(source, claim.Head)
		}
		return claim
	})
}

// findSourceHead returns the head that source last claimed, or nil.
func (c *Client) findSourceHead(source string) *schema.Head {
	value, _ := c.heads.Load(source)
	head, _ := value.(*schema.Head)
	return head
}

type pageFetcher func(epoch uint64) (*protocol.ChainReply, error)

// fetchClaim starts again from the genesis if known does not fit, since the party may be on a fork.
func (c *Client) fetchClaim(source string, known *verify.Chain, fetchPage pageFetcher) Claim {
	chain, head, err := c.followChain(known, fetchPage)
	if err != nil && !isTemporary(err) && known != nil {
		chain, head, err = c.followChain(nil, fetchPage)
	}
	if err != nil {
		return Claim{Source: source, Err: err}
	}
	if _, err := chain.MembershipAfter(head); err != nil {
		return Claim{Source: source, Err: temporaryError{fmt.Errorf("its head ends epoch %d, but its chain lacks that link", head.Seal.Epoch)}}
	}
	return Claim{Source: source, Chain: chain, Head: head}
}

func (c *Client) followChain(chain *verify.Chain, fetchPage pageFetcher) (*verify.Chain, *schema.Head, error) {
	var start uint64
	if chain != nil {
		start = GetPageStart(chain.Epoch())
	}
	for ; ; start += protocol.MaxLinksPerReply {
		page, err := fetchPage(start)
		if err != nil {
			return nil, nil, err
		}
		if page.Genesis == nil || page.Head == nil {
			return nil, nil, temporaryError{errors.New("it has no committed head yet")}
		}
		if chain == nil {
			chain, err = verify.NewChain(page.Genesis, c.genesisHash)
			if err != nil {
				return nil, nil, err
			}
		}
		chain, err = chain.Extend(page.Links)
		if err != nil {
			return nil, nil, err
		}
		// The second condition ends the loop for a party that repeats a page.
		if len(page.Links) < protocol.MaxLinksPerReply || chain.Epoch() < start+protocol.MaxLinksPerReply {
			return chain, page.Head, chain.VerifyHead(page.Head)
		}
	}
}

// openLargest returns the Tree of the largest of claims whose right edge a source serves, and that no admin recovery has dropped.
func (c *Client) openLargest(ctx context.Context, claims []Claim) (*Tree, error) {
	var failures []error
	c.markDroppedClaims(ctx, claims)
	for _, claim := range slices.SortedStableFunc(slices.Values(claims), func(a, b Claim) int { return cmp.Compare(b.getSize(), a.getSize()) }) {
		if claim.Err != nil {
			failures = append(failures, fmt.Errorf("%w a committed head: %s: %w", ErrUnavailable, claim.Source, claim.Err))
			continue
		}
		if claim.isDropped {
			failures = append(failures, fmt.Errorf("%w a committed head: %s: an admin recovery has dropped its head", ErrUnavailable, claim.Source))
			continue
		}
		tree, err := c.openTree(ctx, claim.Chain, claim.Head)
		if err == nil {
			return tree, nil
		}
		failures = append(failures, err)
	}
	return nil, errors.Join(failures...)
}

func (c *Claim) getSize() int64 {
	if c.Head == nil || c.isDropped {
		return 0
	}
	return c.Head.Size
}

// getProvenSize also counts the boundaries in the Claim's chain, which may be after its head.
func (c *Claim) getProvenSize() int64 {
	if c.Chain == nil || c.Chain.GetLastBoundary() == nil || c.isDropped {
		return c.getSize()
	}
	return max(c.Head.Size, c.Chain.GetLastBoundary().Size)
}

// OpenLatest returns the largest Tree that a source serves. Until the timeout it waits for one of
// at least minSize entries, and then it returns a smaller one.
func (c *Client) OpenLatest(ctx context.Context, known *verify.Chain, minSize int64) (tree *Tree, claims []Claim, err error) {
	c.Retry(ctx, func() bool {
		claims = c.FetchClaims(ctx, known)
		tree, err = c.openLargest(ctx, claims)
		return err == nil && tree.Head.Size >= minSize || err != nil && !isTemporary(err)
	})
	return tree, claims, err
}
