package state

import "github.com/lomafreight/septet/schema"

// Three limits start anew with each batch: MaxRSARequestsPerBatch, MaxMarksPerBatch and MaxCostlyRefusals. They refuse a
// valid request because of its position, which the leader chooses. So a correct leader fills a batch through a BatchBudget,
// and an Outcome with ExceedsBatchLimit is a fault of its leader. A further limit needs both. See journal/batch-limits.md.

// MaxRSARequestsPerBatch bounds the length of a batch's entries, since each RSA certificate and JWT names its root.
const MaxRSARequestsPerBatch = 128

// UsesRSA reports whether operation counts toward MaxRSARequestsPerBatch.
func UsesRSA(operation schema.Operation) bool {
	issue, isIssue := operation.(*schema.Issue)
	_, isJWT := operation.(*schema.IssueJWT)
	return isIssue && issue.UsesRSA || isJWT
}

// CountsTowardBatchLimit reports whether a limit of a batch can refuse request, or count it.
func CountsTowardBatchLimit(request *schema.Request) bool {
	_, isMark := request.Operation.(*schema.MarkIncarnationsDown)
	return isMark || UsesRSA(request.Operation) || MayBeCostly(request)
}

// A BatchBudget selects requests of which none exceeds a limit of their batch, in any order and in any state.
// The zero value is that of an empty batch.
type BatchBudget struct {
	rsaCount, markCount int
	costlyCounts        map[schema.PublicKey]int
}

// CountRSARequests returns the number of reserved requests for which UsesRSA holds.
func (b *BatchBudget) CountRSARequests() int { return b.rsaCount }

// Reserve counts request if the batch has room for it, and reports whether it has.
func (b *BatchBudget) Reserve(request *schema.Request) bool {
	rsaCount, markCount, isCostly := b.rsaCount, b.markCount, MayBeCostly(request)
	if UsesRSA(request.Operation) {
		rsaCount++
	}
	if mark, isMark := request.Operation.(*schema.MarkIncarnationsDown); isMark {
		markCount += mark.Poll.Indexes.Len()
	}
	if rsaCount > MaxRSARequestsPerBatch || markCount > MaxMarksPerBatch || isCostly && b.costlyCounts[request.Author] == MaxCostlyRefusals {
		return false
	}
	b.rsaCount, b.markCount = rsaCount, markCount
	if isCostly {
		if b.costlyCounts == nil {
			b.costlyCounts = map[schema.PublicKey]int{}
		}
		b.costlyCounts[request.Author]++
	}
	return true
}

// refuseForBatchLimit returns a refusal whose Outcome has ExceedsBatchLimit.
func (t *transaction) refuseForBatchLimit(format string, arguments ...any) *schema.Refusal {
	t.scratch.batchLimitRefusal = schema.Refuse(schema.Overloaded, format, arguments...)
	return t.scratch.batchLimitRefusal
}
