package logclient

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// Before state version 4 a recovery was not in the epoch chain. Members and mirrors serve a record of each.

// MayHaveLegacyRecoveries reports whether the log of chain starts before state version 4.
func MayHaveLegacyRecoveries(chain *verify.Chain) bool {
	return !state.GetRules(chain.Genesis().Parameters.StateVersion).RecoversByLink
}

// ErrEvictedRecoveries reports a source that has served its latest records, but not the evicted ones.
var ErrEvictedRecoveries = errors.New(EvictedRecoveriesPath + " is unreadable")

// Recoveries is what the sources and members say about admin recoveries.
type Recoveries struct {
	// Records are verified, and may have duplicates.
	Records []schema.RecoveryRecord
	// IsComplete reports that more than f members have answered, and so a correct one.
	IsComplete bool
	// Err matches ErrUnavailable if a source has not answered or lacks evicted records, unless IsComplete is set.
	Err error

	isPending, hasSourceAnswered bool
}

// WaitForRecoveries is FetchRecoveries, and until the timeout retries after an Err, and waits for a record that is reported as pending.
func (c *Client) WaitForRecoveries(ctx context.Context, chain *verify.Chain, skipMembers bool) (recoveries Recoveries) {
	if !MayHaveLegacyRecoveries(chain) {
		return Recoveries{IsComplete: true}
	}
	c.Retry(ctx, func() bool {
		recoveries = c.FetchRecoveries(ctx, chain, skipMembers)
		return !recoveries.isPending && !isTemporary(recoveries.Err)
	})
	return recoveries
}

// CollectRecoveries returns the distinct records among known and those that a copy of the log needs. It fails
// if neither a source nor the members answer until the timeout.
func (c *Client) CollectRecoveries(ctx context.Context, chain *verify.Chain, skipMembers bool, known []schema.RecoveryRecord) (records []schema.RecoveryRecord, err error) {
	if !MayHaveLegacyRecoveries(chain) {
		return nil, nil
	}
	records = known
	c.Retry(ctx, func() bool {
		recoveries := c.FetchRecoveries(ctx, chain, true)
		if recoveries.Err != nil && !skipMembers {
			records = slices.Concat(records, recoveries.Records)
			recoveries = c.FetchRecoveries(ctx, chain, false)
		}
		records, err = slices.Concat(records, recoveries.Records), recoveries.Err
		if recoveries.hasSourceAnswered {
			err = nil
		}
		return !recoveries.isPending && !isTemporary(err)
	})
	compareRecords := func(a, b schema.RecoveryRecord) int {
		return cmp.Or(cmp.Compare(a.Terms.Time, b.Terms.Time), bytes.Compare(a.ApprovalMessage(c.genesisHash), b.ApprovalMessage(c.genesisHash)))
	}
	slices.SortStableFunc(records, compareRecords)
	records = slices.CompactFunc(records, func(a, b schema.RecoveryRecord) bool { return compareRecords(a, b) == 0 })
	return records, err
}

// FetchRecoveries asks each source once, and each member of the latest epoch of chain unless skipMembers is set.
func (c *Client) FetchRecoveries(ctx context.Context, chain *verify.Chain, skipMembers bool) (recoveries Recoveries) {
	var sourceResults, memberResults []recoveriesResult
	var replies []*protocol.RecoveriesReply
	var group sync.WaitGroup
	group.Go(func() {
		sourceResults = mapConcurrently(c.sources, func(source string) recoveriesResult { return c.readRecoveries(ctx, source) })
	})
	if !skipMembers {
		memberResults = mapConcurrently(chain.Latest().Members, func(member schema.Member) recoveriesResult { return c.callGetRecoveries(ctx, chain, member) })
	}
	group.Wait()
	completeCount := 0
	for _, result := range memberResults {
		if replies = append(replies, &result.reply); result.err == nil {
			completeCount++
		}
	}
	recoveries.IsComplete = completeCount > chain.Latest().MaxFaulty()
	for i, result := range sourceResults {
		if result.err == nil || errors.Is(result.err, ErrEvictedRecoveries) {
			replies = append(replies, &result.reply)
		}
		if result.err == nil {
			recoveries.hasSourceAnswered = true
		}
		if !recoveries.IsComplete {
			recoveries.Err = errors.Join(recoveries.Err, cmp.Or(result.err, result.checkEvicted(chain, c.sources[i])))
		}
	}
	for _, reply := range replies {
		recoveries.isPending = recoveries.isPending || reply.IsPending
		for _, record := range reply.Records {
			if err := chain.VerifyLegacyRecord(&record); err == nil {
				recoveries.Records = append(recoveries.Records, record)
			}
		}
	}
	return recoveries
}

type recoveriesResult struct {
	reply protocol.RecoveriesReply
	err   error
	// evicted is the prefix of the records that is from EvictedRecoveriesPath.
	evicted []schema.RecoveryRecord
	// isEvictedMissing reports that the source lacks EvictedRecoveriesPath, although RecoveriesPath is full.
	isEvictedMissing bool
}

// checkEvicted returns an error that matches ErrUnavailable if the evicted records of source are missing or do not verify under chain.
func (r *recoveriesResult) checkEvicted(chain *verify.Chain, source string) (err error) {
	if r.isEvictedMissing {
		err = fs.ErrNotExist
	}
	for i := 0; err == nil && i < len(r.evicted); i++ {
		err = chain.VerifyLegacyRecord(&r.evicted[i])
	}
	if err == nil {
		return nil
	}
	return newRecoveriesError(source, fmt.Errorf("%w: %v", ErrEvictedRecoveries, err)) //nolint:errorlint // the error must match no other class
}

func newRecoveriesError(source string, cause error) error {
	return fmt.Errorf("%w the records of admin recoveries: %s: %w", ErrUnavailable, source, cause)
}

// readRecoveries returns the unverified records of source, including the evicted ones. A missing file counts as empty.
func (c *Client) readRecoveries(ctx context.Context, source string) (result recoveriesResult) {
	readMessage := func(path string, message wire.Message) error {
		data, err := c.read(ctx, source, path, protocol.MaxReplyLength)
		if err != nil {
			return err
		}
		return wire.Unmarshal(data, message)
	}
	err := readMessage(RecoveriesPath, &result.reply)
	if err == nil && len(result.reply.Records) == protocol.MaxRecoveryRecords {
		var evicted protocol.EvictedRecoveries
		if err = readMessage(EvictedRecoveriesPath, &evicted); err == nil {
			result.evicted, result.reply.Records = evicted.Records, slices.Concat(evicted.Records, result.reply.Records)
		} else {
			result.isEvictedMissing = errors.Is(err, fs.ErrNotExist)
			err = fmt.Errorf("%w: %w", ErrEvictedRecoveries, err)
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		result.err = newRecoveriesError(source, err)
	}
	return result
}

// callGetRecoveries returns the unverified records of member, including the evicted ones. After an error it returns those received so far.
func (c *Client) callGetRecoveries(ctx context.Context, chain *verify.Chain, member schema.Member) recoveriesResult {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	caller, err := c.DialMember(ctx, member)
	if err != nil {
		return recoveriesResult{err: err}
	}
	var reply protocol.RecoveriesReply
	for endEpoch := uint64(0); ; {
		page, err := callMember[*protocol.RecoveriesReply](caller, &protocol.GetRecoveries{EndEpoch: endEpoch})
		if err != nil {
			return recoveriesResult{reply: reply, err: err}
		}
		reply.Records, reply.IsPending = slices.Concat(page.Records, reply.Records), reply.IsPending || page.IsPending
		isLatest := endEpoch == 0
		if endEpoch = min(page.GetNextEndEpoch(endEpoch), chain.Epoch()+1); endEpoch == 0 {
			return recoveriesResult{reply: reply}
		}
		// This bounds the page count of a faulty member. The latest records may have epochs that chain lacks.
		if err := chain.VerifyLegacyRecord(&page.Records[0]); err != nil && !isLatest {
			return recoveriesResult{reply: reply, err: err}
		}
	}
}

// isDroppedByLegacyRecovery asks for records only if the chain of one of claims ends an epoch elsewhere. A dropped head
// that passes that check is the smaller one.
func (c *Client) isDroppedByLegacyRecovery(ctx context.Context, claim *Claim, claims []Claim) bool {
	return slices.ContainsFunc(claims, func(other Claim) bool { return other.Err == nil && claim.contradictsChain(other.Chain) }) &&
		slices.ContainsFunc(c.WaitForRecoveries(ctx, claim.Chain, true).Records, func(record schema.RecoveryRecord) bool {
			return claim.Chain.IsDroppedBy(&record) || claim.exceedsBoundary(record.Link)
		})
}

func (c *Claim) contradictsChain(other *verify.Chain) bool {
	own := c.Chain.LinksFrom(0)
	for epoch, link := range other.LinksFrom(0) {
		if c.exceedsBoundary(&link) || epoch < len(own) && own[epoch].Boundary.Tree != link.Boundary.Tree {
			return true
		}
	}
	return false
}

// exceedsBoundary reports whether the head continues the epoch that link ends.
func (c *Claim) exceedsBoundary(link *schema.EpochLink) bool {
	return link.Recovery == nil && c.Head.Seal.Epoch == link.Boundary.Seal.Epoch && c.Head.Size >= link.Boundary.Size && c.Head.Tree != link.Boundary.Tree
}
