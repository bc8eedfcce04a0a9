package client

import (
	"context"
	"crypto/sha256"
	"slices"

	"github.com/lomafreight/septet/schema"
)

// The record of a recovery does not say which entries after its tree are lost. A view change may carry one over, even to
// another index, and requests commit until the epoch ends. This file searches the recovered log for a withdrawal,
// and for the later requests on its instance.

// A keptSearch reads the entries that a view change may have carried over a recovery, once for all withdrawals.
type keptSearch struct {
	record              *schema.RecoveryRecord
	nextIndex, endIndex int64
	// positions holds the entries before nextIndex by their SHA-256.
	positions map[schema.Hash]logPosition
}

// resolveWithdrawal clears entry.lostBy if the recovered log holds the withdrawal, and otherwise sets entry.isMissing.
// An entry that the replicas refuse to serve, such as a pruned one, counts as missing.
func (c *Client) resolveWithdrawal(ctx context.Context, search *keptSearch, entry *redoEntry) error {
	c.redo.mutex.Lock()
	record, index, entryHash := entry.lostBy, entry.position.size-1, entry.entryHash
	c.redo.mutex.Unlock()
	if search.record != record {
		*search = keptSearch{record, record.Tree.Size, record.Link.Boundary.Size, map[schema.Hash]logPosition{}}
	}
	position, isKept, err := c.findKeptEntry(ctx, search, index, entryHash)
	if err != nil && FindRejection(err) == nil {
		return err
	}
	c.redo.mutex.Lock()
	defer c.redo.mutex.Unlock()
	switch {
	case entry.lostBy != record: // A later recovery needs another search.
	case isKept:
		entry.position, entry.lostBy = position, nil
	default:
		entry.isMissing = true
	}
	return nil
}

// findKeptEntry looks for the entry with entryHash at index, and then among those that precede the recovery.
func (c *Client) findKeptEntry(ctx context.Context, search *keptSearch, index int64, entryHash schema.Hash) (_ logPosition, isKept bool, _ error) {
	if index < search.record.Link.Boundary.Size {
		receipt, _, err := c.GetReceipt(ctx, index)
		if err != nil {
			return logPosition{}, false, err
		}
		if sha256.Sum256(receipt.Entry) == entryHash {
			return getReceiptPosition(receipt), true, nil
		}
	}
	for ; ; search.nextIndex++ {
		if position, isFound := search.positions[entryHash]; isFound || search.nextIndex >= search.endIndex {
			return position, isFound, nil
		}
		receipt, logged, err := c.GetReceipt(ctx, search.nextIndex)
		if err != nil {
			return logPosition{}, false, err
		}
		search.positions[sha256.Sum256(receipt.Entry)] = getReceiptPosition(receipt)
		_, isPadding := logged.(*schema.PaddingEntry)
		if seal, isSeal := logged.(*schema.Seal); isPadding || isSeal && seal.Time > search.record.Terms.Time {
			search.endIndex = search.nextIndex
		}
	}
}

// A laterSearch reads the requests that have committed since a recovery, once for all withdrawals. A repetition has the
// lowest sequence number of log size nextIndex, so the state refuses it as superseded if its instance has an unread entry.
type laterSearch struct {
	record    *schema.RecoveryRecord
	nextIndex int64
	// instances summarizes the requests before nextIndex.
	instances map[schema.InstanceName]laterRequests
}

// laterRequests summarizes the requests on one instance since a recovery.
type laterRequests struct {
	hasIssueWithoutAddress bool
	// setsEndpoint is true if a request has registered or released the instance. position and entryHash identify the first.
	setsEndpoint bool
	position     logPosition
	entryHash    schema.Hash
}

func (s *laterSearch) recordRequest(name schema.InstanceName, operation schema.Operation, receipt *schema.Receipt) {
	requests := s.instances[name]
	if isIssueWithoutAddress(operation) {
		requests.hasIssueWithoutAddress = true
	} else if !requests.setsEndpoint {
		requests.setsEndpoint, requests.position, requests.entryHash = true, getReceiptPosition(receipt), sha256.Sum256(receipt.Entry)
	}
	s.instances[name] = requests
}

// getLaterSearchLocked returns the search for record. A new one starts after the padding of the recoveries of record's epoch.
func (c *Client) getLaterSearchLocked(record *schema.RecoveryRecord, head *schema.Head) *laterSearch {
	if search := c.redo.laterSearch; search != nil && search.record == record {
		return search
	}
	firstIndex := record.Tree.Size
	for _, other := range c.trust.listRecoveries() {
		if other.Terms.Epoch == record.Terms.Epoch && other.Terms.LostSize > other.Tree.Size && head.Seal.StateVersion >= 3 {
			firstIndex = max(firstIndex, other.Terms.LostSize+1)
		}
	}
	c.redo.laterSearch = &laterSearch{record, firstIndex, map[schema.InstanceName]laterRequests{}}
	return c.redo.laterSearch
}

// advanceLaterSearch reads up to the latest head, and at least one entry. After an error, search keeps its progress.
func (c *Client) advanceLaterSearch(ctx context.Context, search *laterSearch) error {
	head, err := c.getLargerHead(ctx, search.nextIndex)
	if err != nil {
		return err
	}
	for ; search.nextIndex < head.Size; search.nextIndex++ {
		receipt, logged, err := c.GetReceipt(ctx, search.nextIndex)
		if err != nil {
			return err
		}
		if _, isPadding := logged.(*schema.PaddingEntry); isPadding {
			search.nextIndex = c.findLastPaddingIndex(search.nextIndex)
		} else if request := schema.RequestOf(logged); request != nil {
			_, isDeregister := request.Operation.(*schema.Deregister) // It ends no lease, and no repetition undoes it.
			if name, _ := getInstanceName(request.Operation); name != nil && !isDeregister {
				search.recordRequest(*name, request.Operation, receipt)
			}
		}
	}
	return nil
}

// findLastPaddingIndex returns the last index of the padding that contains index, or index if no verified recovery covers it.
func (c *Client) findLastPaddingIndex(index int64) int64 {
	var lostSizes []int64
	for _, record := range c.trust.listRecoveries() {
		if record.Tree.Size <= index && index < record.Terms.LostSize {
			lostSizes = append(lostSizes, record.Terms.LostSize)
		}
	}
	if len(lostSizes) == 0 {
		return index
	}
	return slices.Min(lostSizes) - 1
}
