package blocking

import (
	"context"
	"slices"

	"github.com/lomafreight/septet/internal/host/trust"
	"github.com/lomafreight/septet/schema"
)

// A redoSearch reads the log that follows one recovery, once for all withdrawals. After an error it keeps its progress.
type redoSearch struct {
	cluster redoCluster
	plan    *schema.RecoveryPlan

	// laterRequests holds the first request of each kind that has committed since the recovery, and before nextIndex. A repetition has
	// the lowest sequence number of log size nextIndex, so the state refuses it as superseded if its instance has an unread entry.
	laterRequests map[schema.InstanceName][]loggedRequest
	nextIndex     int64
}

// A loggedRequest has registered or released an instance if setsEndpoint is true, and otherwise has only taken its lease.
type loggedRequest struct {
	setsEndpoint bool
	position     trust.Position
}

// parseLoggedRequest ignores a Deregister, which ends no lease, and which no repetition undoes.
func parseLoggedRequest(entry schema.Entry, receipt *schema.Receipt) (_ schema.InstanceName, _ loggedRequest, isRelevant bool) {
	request := schema.RequestOf(entry)
	if request == nil {
		return schema.InstanceName{}, loggedRequest{}, false
	}
	change, isInstanceChange := getInstanceChange(request.Operation)
	logged := loggedRequest{change.isRelease || change.address != "", trust.GetReceiptPosition(receipt)}
	return change.name, logged, isInstanceChange && (change.isRelease || !change.isWithdrawal)
}

// newRedoSearch returns a search that starts after the padding of plan.
func newRedoSearch(cluster redoCluster, plan *schema.RecoveryPlan) *redoSearch {
	return &redoSearch{cluster: cluster, plan: plan, nextIndex: plan.GetStartSize(), laterRequests: map[schema.InstanceName][]loggedRequest{}}
}

// findMissingOperation returns the part of a lost withdrawal that no later request in the log has superseded.
// If that is nil, the log up to resolvedAt shows why.
func (s *redoSearch) findMissingOperation(ctx context.Context, withdrawal *redoEntry) (_ schema.Operation, resolvedAt trust.Position, _ error) {
	operation := withdrawal.operation
	change, _ := getInstanceChange(operation)
	for _, request := range s.laterRequests[change.name] {
		if request.setsEndpoint {
			return nil, request.position, nil
		}
		if change.isRelease {
			operation = &schema.Deregister{Name: change.name}
		}
	}
	if withdrawal.laterAddress != "" { // A lost registration is still in force if the log has its address.
		address, position, err := s.cluster.resolveAddress(ctx, change.name, s.plan.GetStartSize())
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
	for _, recovery := range s.cluster.listRecoveries() {
		if recovery.Plan.IsIndexLost(index) {
			lostSizes = append(lostSizes, recovery.Plan.LostSize)
		}
	}
	if len(lostSizes) == 0 {
		return index
	}
	return slices.Min(lostSizes) - 1
}
