package blocking

import (
	"context"
	"crypto/sha256"
	"slices"

	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/schema"
)

// The record of a recovery does not say which entries after its tree are lost. A view change may carry one over, even to
// another index, and requests commit until the epoch ends. This file searches the recovered log for a withdrawal,
// and for the later requests on its instance.

// A redoSearch reads the log that follows one recovery, once for all withdrawals. After an error it keeps its progress.
type redoSearch struct {
	cluster redoCluster
	record  *schema.RecoveryRecord

	// A view change may have carried over the entries before carriedEnd. Those before carriedIndex have been read.
	carriedIndex, carriedEnd int64
	// carriedPositions holds them by their SHA-256.
	carriedPositions map[schema.Hash]trust.Position
	carriedRequests  map[schema.InstanceName][]loggedRequest

	// laterRequests holds the first request of each kind that has committed since the recovery, and before nextIndex. A repetition has
	// the lowest sequence number of log size nextIndex, so the state refuses it as superseded if its instance has an unread entry.
	laterRequests map[schema.InstanceName][]loggedRequest
	nextIndex     int64
}

// A loggedRequest has registered or released an instance if setsEndpoint is true, and otherwise has only taken its lease.
type loggedRequest struct {
	setsEndpoint bool
	sequence     uint64
	position     trust.Position
}

// parseLoggedRequest ignores a Deregister, which ends no lease, and which no repetition undoes.
func parseLoggedRequest(entry schema.Entry, receipt *schema.Receipt) (_ schema.InstanceName, _ loggedRequest, isRelevant bool) {
	request := schema.RequestOf(entry)
	if request == nil {
		return schema.InstanceName{}, loggedRequest{}, false
	}
	change, isInstanceChange := getInstanceChange(request.Operation)
	logged := loggedRequest{change.isRelease || change.address != "", request.Sequence, trust.GetReceiptPosition(receipt)}
	return change.name, logged, isInstanceChange && (change.isRelease || !change.isWithdrawal)
}

// newRedoSearch returns a search whose later requests start after the padding of record, and of any recovery that has replaced it.
func newRedoSearch(cluster redoCluster, record *schema.RecoveryRecord, head *schema.Head) *redoSearch {
	nextIndex := record.Tree.Size
	for _, other := range cluster.listRecoveries() {
		isAdjacent := other.Terms.Epoch == record.Terms.Epoch && other.Tree.Size <= nextIndex
		if isAdjacent && other.Terms.LostSize > other.Tree.Size && head.Seal.StateVersion >= 3 {
			nextIndex = max(nextIndex, other.Terms.LostSize+1)
		}
	}
	return &redoSearch{
		cluster: cluster, record: record, carriedIndex: record.Tree.Size, carriedEnd: record.Link.Boundary.Size, nextIndex: nextIndex,
		carriedPositions: map[schema.Hash]trust.Position{}, carriedRequests: map[schema.InstanceName][]loggedRequest{},
		laterRequests: map[schema.InstanceName][]loggedRequest{},
	}
}

// findKeptEntry looks for the entry with entryHash at index, and then among those that precede the recovery.
func (s *redoSearch) findKeptEntry(ctx context.Context, index int64, entryHash schema.Hash) (_ trust.Position, isKept bool, _ error) {
	if index < s.record.Link.Boundary.Size {
		receipt, _, err := s.cluster.GetReceipt(ctx, index)
		if err != nil {
			return trust.Position{}, false, err
		}
		if sha256.Sum256(receipt.Entry) == entryHash {
			return trust.GetReceiptPosition(receipt), true, nil
		}
	}
	for ; ; s.carriedIndex++ {
		if position, isFound := s.carriedPositions[entryHash]; isFound || s.carriedIndex >= s.carriedEnd {
			return position, isFound, nil
		}
		receipt, entry, err := s.cluster.GetReceipt(ctx, s.carriedIndex)
		if err != nil {
			return trust.Position{}, false, err
		}
		s.carriedPositions[sha256.Sum256(receipt.Entry)] = trust.GetReceiptPosition(receipt)
		if name, request, isRelevant := parseLoggedRequest(entry, receipt); isRelevant {
			s.carriedRequests[name] = append(s.carriedRequests[name], request)
		}
		_, isPadding := entry.(*schema.PaddingEntry)
		if seal, isSeal := entry.(*schema.Seal); isPadding || isSeal && seal.Time > s.record.Terms.Time {
			s.carriedEnd = s.carriedIndex
		}
	}
}

// findMissingOperation returns the part of a lost withdrawal that no later request in the log has superseded.
// If that is nil, the log up to resolvedAt shows why. findKeptEntry must have missed the withdrawal.
func (s *redoSearch) findMissingOperation(ctx context.Context, withdrawal *redoEntry) (_ schema.Operation, resolvedAt trust.Position, _ error) {
	operation := withdrawal.operation
	change, _ := getInstanceChange(operation)
	carried := slices.DeleteFunc(slices.Clone(s.carriedRequests[change.name]), func(r loggedRequest) bool { return r.sequence <= withdrawal.sequence })
	for _, request := range append(carried, s.laterRequests[change.name]...) {
		if request.setsEndpoint {
			return nil, request.position, nil
		}
		if change.isRelease {
			operation = &schema.Deregister{Name: change.name}
		}
	}
	if withdrawal.laterAddress != "" { // A lost registration is still in force if the log has its address.
		address, position, err := s.cluster.resolveAddress(ctx, change.name, s.record.Link.Boundary.Size)
		if err != nil || address == withdrawal.laterAddress {
			return nil, position, err
		}
	}
	return operation, trust.Position{}, nil
}

// readLaterRequests reads up to the latest head, and at least one entry.
func (s *redoSearch) readLaterRequests(ctx context.Context) error {
	head, err := s.cluster.getLargerHead(ctx, s.nextIndex)
	if err != nil {
		return err
	}
	for ; s.nextIndex < head.Size; s.nextIndex++ {
		receipt, entry, err := s.cluster.GetReceipt(ctx, s.nextIndex)
		if err != nil {
			return err
		}
		if _, isPadding := entry.(*schema.PaddingEntry); isPadding {
			s.nextIndex = s.findLastPaddingIndex(s.nextIndex)
		}
		name, request, isRelevant := parseLoggedRequest(entry, receipt)
		if isRelevant && !slices.ContainsFunc(s.laterRequests[name], func(r loggedRequest) bool { return r.setsEndpoint == request.setsEndpoint }) {
			s.laterRequests[name] = append(s.laterRequests[name], request)
		}
	}
	return nil
}

// findLastPaddingIndex returns the last index of the padding that contains index, or index if no verified recovery covers it.
func (s *redoSearch) findLastPaddingIndex(index int64) int64 {
	var lostSizes []int64
	for _, record := range s.cluster.listRecoveries() {
		if record.Tree.Size <= index && index < record.Terms.LostSize {
			lostSizes = append(lostSizes, record.Terms.LostSize)
		}
	}
	if len(lostSizes) == 0 {
		return index
	}
	return slices.Min(lostSizes) - 1
}
