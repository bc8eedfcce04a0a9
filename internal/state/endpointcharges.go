package state

import (
	"time"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// An endpointWork counts what one request, or one step of a queue, has cost beyond a constant.
type endpointWork struct {
	// ownLeafCount counts the leaves of the changed endpoints, and rewrittenLeafCount those of other instances that a change of layout has rewritten.
	ownLeafCount, rewrittenLeafCount int
	// registrationReadCount is from chargeRegistrationReads.
	registrationReadCount int
	// reversalCount counts the transitions that have started or changed their direction.
	reversalCount int
}

const (
	// A request may rewrite unchargedLeafCount leaves of other instances, which covers a service that becomes large.
	// Each further one takes at most leafCharge from the minute that a bucket of its host holds.
	unchargedLeafCount, leafCharge = 4 * nametrie.SampleSize, time.Millisecond
	// leavesPerOperation gives leafCharge at the default rate.
	leavesPerOperation = 10
	// The constant cost of a change in a queue covers freeLeafCount of its own leaves.
	freeLeafCount = 8
)

// countLeafCost returns what one change of an endpoint takes from a budget beyond its constant cost.
func (t *transaction) countLeafCost() int {
	if !t.rules.BoundsEndpointWork {
		return t.work.rewrittenLeafCount
	}
	return t.work.rewrittenLeafCount + max(t.work.ownLeafCount-freeLeafCount, 0)
}

// chargeRequestWork follows the effect of request, since a dry run has no index to count the leaves.
func (t *transaction) chargeRequestWork(request *VerifiedRequest) {
	operationCost, rewriteCost := t.work.registrationReadCount+t.work.rewrittenLeafCount, 0
	if t.rules.BoundsEndpointWork {
		operationCost, rewriteCost = t.work.registrationReadCount, t.work.rewrittenLeafCount+min(t.work.reversalCount, 1)*endpointBudget
	}
	if max(operationCost, rewriteCost) <= unchargedLeafCount {
		return
	}
	author, grant, refusal := t.loadAuthorHost(request)
	if refusal != nil {
		return
	}
	t.chargeOperations(author, operationCost)
	if rewriteCost > unchargedLeafCount {
		chargePerLeaf := min(time.Minute/time.Duration(max(1, grant.OperationsPerMinute))/leavesPerOperation, leafCharge)
		author.Rewrites.addDebt(t.seal.Age, time.Duration(rewriteCost-unchargedLeafCount)*chargePerLeaf)
		author.Rewrites = min(author.Rewrites, rateBucket(t.seal.Age+time.Minute+maxRewriteDelay))
		t.storeHost(author)
	}
}

// chargeOperations takes leafCount leaves from the operations of record, and stores it.
func (t *transaction) chargeOperations(record *host, leafCount int) {
	if leafCount > unchargedLeafCount {
		record.Operations.addDebt(t.seal.Age, min(time.Duration(leafCount-unchargedLeafCount)*leafCharge, time.Minute))
		t.storeHost(record)
	}
}

// maxRewriteDelay bounds what the removals of a host, which checkRewriteRate never refuses, can add to its wait.
const maxRewriteDelay = 15 * time.Second

// checkRewriteRate refuses a new or changed healthy endpoint while the Rewrites of its host are exhausted. Every cycle
// of changes of a layout has one, so renewals and withdrawals need not wait.
func (t *transaction) checkRewriteRate(r *leaseRequest) *schema.Refusal {
	wait := time.Duration(r.host.Rewrites) - t.seal.Age - time.Minute
	if wait <= 0 || r.options.Get().IsUnhealthy || !t.changesEndpoint(r) {
		return nil
	}
	return refuseQuota(wait, "host %s has too often added or removed the first live or the 49th endpoint of a service, for the %d operations per minute of group %s",
		r.host.Name, r.grant.OperationsPerMinute, r.host.Group)
}
