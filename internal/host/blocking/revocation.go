package blocking

import (
	"cmp"
	"context"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// revocationHedgeDelay separates the attempts to fetch a CRL. The whole fleet fetches at once, so an
// early hedge would dial from every host. Two silent replicas still leave time within 5 seconds.
const revocationHedgeDelay = 1500 * time.Millisecond

// A RevocationList is a CRL with the proof that it is in the log. It is that of the oldest trusted root,
// and lists the revoked certificates of every root.
type RevocationList struct {
	*x509.RevocationList
	// Receipt is nil only in a list that was given to RestoreRevocationList.
	Receipt *schema.Receipt
	// Bundle has the roots that were logged with the list.
	Bundle *verify.Bundle

	otherLists []*x509.RevocationList
}

// IsRevoked reports whether the list names certificate. A nil list names none.
func (l *RevocationList) IsRevoked(certificate *x509.Certificate) bool {
	return l.IsSerialRevoked(certificate.SerialNumber.Int64())
}

// IsSerialRevoked is IsRevoked for a serial number, which is the certificate's log index.
func (l *RevocationList) IsSerialRevoked(serial int64) (isRevoked bool) {
	if l != nil { // Every CRL of the cluster is in ascending order.
		_, isRevoked = slices.BinarySearchFunc(l.RevokedCertificateEntries, serial, func(entry x509.RevocationListEntry, serial int64) int {
			return cmp.Compare(entry.SerialNumber.Int64(), serial)
		})
	}
	return isRevoked
}

// getIndex returns the list's log index, or 0 for a nil list.
func (l *RevocationList) getIndex() int64 {
	if l == nil {
		return 0
	}
	return l.Number.Int64()
}

// GetRevocationList returns a verified CRL that is at most 5 seconds behind the latest committed
// revocation. Like a lookup, it fails without a quorum.
func (c *Client) GetRevocationList(ctx context.Context) (*RevocationList, error) {
	startedAt := time.Now()
	answer, err := c.resolveRevocationAnnouncement(ctx)
	if errors.Is(err, ErrNoHostKey) {
		_, err = c.GetChain(ctx)
	} else if errors.Is(err, ErrNotFresh) {
		err = c.addQuorumLoss(err, startedAt)
	}
	if err != nil {
		return nil, err
	}
	index := getAnnouncedIndex(answer)
	if index == 0 {
		index, err = c.pollRevocationListIndex(ctx)
	}
	if err != nil {
		return nil, err
	}
	return c.fetchRevocationList(ctx, index, 0)
}

// resolveRevocationAnnouncement retries ErrNotFresh for up to MaxStaleness, since the resolver
// reports it after one failed sync, which may be older than this call.
func (c *Client) resolveRevocationAnnouncement(ctx context.Context) (Answer, error) {
	retryContext, cancel := context.WithTimeout(ctx, names.MaxStaleness)
	defer cancel()
	go func() { // The resolver may ask too few members to show that a quorum is lost.
		select {
		case <-scheduleQuorumProbe(retryContext):
			c.quorumProbe.probeMembers(c, nil)
		case <-retryContext.Done():
		}
	}()
	return names.RetryUntilFresh(retryContext, lookupPollInterval, func() (Answer, error) {
		return c.Resolve(ctx, revocationListQuery)
	})
}

// GetStaleRevocationList returns a verified CRL without a quorum. Every certificate in it is
// revoked, but the replica that supplied it may have withheld any number of newer lists.
func (c *Client) GetStaleRevocationList(ctx context.Context) (*RevocationList, error) {
	for {
		list, err := c.runRevocationListCall(ctx, c.getMinListIndex(), &calling.Call[*replica]{AwaitsHandshake: (*replica).awaitsHandshake})
		if !errors.Is(err, errBranchDropped) {
			return list, err
		}
	}
}

// getAnnouncedIndex returns the index of the latest CRL, or 0 under state version 1.
func getAnnouncedIndex(answer Answer) int64 {
	return (&names.Record{Endpoints: answer.Endpoints}).GetRevocationListIndex()
}

// fetchRevocationList gets a CRL with an index of at least minIndex, as a patch to the one that the
// client holds, and returns the newer of the two.
func (c *Client) fetchRevocationList(ctx context.Context, minIndex int64, firstRank int) (*RevocationList, error) {
	return c.runRevocationListCall(ctx, minIndex, &calling.Call[*replica]{FirstRank: firstRank})
}

// runRevocationListCall is fetchRevocationList with the order and timing of the attempts in schedule.
func (c *Client) runRevocationListCall(ctx context.Context, minIndex int64, schedule *calling.Call[*replica]) (*RevocationList, error) {
	query, heldBundle := c.buildRevocationQuery(minIndex)
	base, _, _ := c.revocations.getState()
	if base != nil {
		query.BaseHash = sha256.Sum256(base.RawTBSRevocationList)
	}
	var list *RevocationList
	call := newCall(c, &protocol.GetRevocationList{Query: query}, func(reply *protocol.Committed) (err error) {
		der := reply.Signed
		if base != nil {
			der, err = pki.PatchRevocationList(base.RawTBSRevocationList, reply.Signed)
		}
		if err == nil {
			list, err = c.verifyRevocationList(der, reply, heldBundle)
		}
		if err == nil && list.getIndex() < minIndex {
			err = fmt.Errorf("revocation list has index %d, expected at least %d", list.getIndex(), minIndex)
		}
		return err
	})
	call.Call, schedule.MinTimeout = schedule, revocationHedgeDelay
	isBundleIndex := minIndex == c.getMinListIndex()
	call.isDropped = func() bool { return isBundleIndex && minIndex > c.getMinListIndex() }
	err := call.run(ctx)
	if err != nil {
		return nil, err
	}
	return c.revocations.observeFetch(list), nil
}

func (c *Client) verifyRevocationList(der []byte, reply *protocol.Committed, heldBundle []byte) (*RevocationList, error) {
	list, err := verifyPublication(c.Chain(), der, reply, heldBundle)
	if err != nil {
		return nil, err
	}
	// A CRL that follows the announced one must also follow the head of the announcement.
	if answer, _ := c.ResolveCached(revocationListQuery); getAnnouncedIndex(answer) > 0 && list.getIndex() > getAnnouncedIndex(answer) {
		if err := c.checkHeadEpoch(&list.Receipt.Head, answer.Head.Seal.Epoch); err != nil {
			return nil, err
		}
	}
	c.trust.observeHead(&list.Receipt.Head)
	return list, nil
}

// pollRevocationListIndex returns the largest index of the latest CRLs of a quorum of members. One of
// them is a correct cosigner of any committed CRL. It serves where no sync announces the index: under
// state version 1, and without a key.
func (c *Client) pollRevocationListIndex(ctx context.Context) (index int64, err error) {
	ctx, cancel := c.bindContext(ctx)
	defer cancel()
	type result struct {
		list *RevocationList
		err  error
	}
	membership := c.Chain().Latest()
	results := make(chan result, len(membership.Members))
	for _, member := range membership.Members {
		go func() {
			list, err := c.getMemberRevocationList(ctx, &member)
			results <- result{list, err}
		}()
	}
	replyCount := 0
	for range membership.Members {
		received := <-results
		if received.err != nil {
			err = received.err
			continue
		}
		if received.list.getIndex() >= c.getMinListIndex() { // One member's word must not replace the stored bundle.
			received.list = c.revocations.observeFetch(received.list)
		}
		index, replyCount = max(index, received.list.getIndex()), replyCount+1
		if replyCount == membership.Quorum() {
			return index, nil
		}
	}
	return 0, fmt.Errorf("%w: %d members supplied their latest revocation list, expected %d: %w", ErrNoQuorum, replyCount, membership.Quorum(), err)
}

// getMemberRevocationList asks member for its latest CRL until it replies or ctx ends.
func (c *Client) getMemberRevocationList(ctx context.Context, member *schema.Member) (*RevocationList, error) {
	query, heldBundle := c.buildRevocationQuery(0)
	for connection, err := c.replicas.connectToMember(ctx, member); ; {
		var reply *protocol.Committed
		if err == nil {
			reply, err = roundTrip[*protocol.Committed](ctx, connection, &protocol.GetRevocationList{Query: query})
		}
		if err == nil && connection.getPeer().ID != member.ID {
			err = errors.New("another member answers at its address")
		}
		if err == nil {
			return c.verifyRevocationList(reply.Signed, reply, heldBundle)
		}
		select {
		case <-time.After(addJitter(pollGracePeriod)):
		case <-ctx.Done():
			return nil, fmt.Errorf("%s: %w", member.Name, err)
		}
		connection, err = c.replicas.findMember(member).connectWithinBudget()
	}
}
