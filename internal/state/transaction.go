package state

import (
	"crypto/sha256"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/base/workcount"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// maxBatchTime is 9000-01-01T00:00:00Z. It keeps every derived time within the range of X.509.
const maxBatchTime schema.Timestamp = 221845392000000

// A transaction builds the state after one batch. It never modifies the View that it starts from.
type transaction struct {
	// base may lack its tries and their roots.
	base *View
	// rules are those of base: a new version takes effect with the batch after the one that sets it.
	rules *Rules
	// indexes is nil in a dry run, which applies no effect.
	indexes *indexes
	cache   *recordCache
	// seal has the batch's epoch, slot, time and age from the start.
	seal     schema.Seal
	records  recordStore
	names    nameChangeList
	cluster  *cluster
	ceremony *ceremony
	entries  [][]byte
	outcomes []Outcome
	// pendingCertificates are those whose elements of entries are still nil.
	pendingCertificates []pendingCertificate

	revocationsChanged bool
	hasLossVote        bool
	publication        *Publication
	// revokedIndexes are those of the revocation records that the batch has added.
	revokedIndexes []int64
	// hasUnloggedControl is as in View.
	hasUnloggedControl bool
	// forgotten has the certificates that the batch has yet to add to the ring.
	forgotten []forgottenCertificate
	// terms are those of the next certificate entry. The effect of its request sets them.
	terms schema.CertificateTerms
	// issuance is the validity period of that certificate.
	issuance schema.Issuance
	// work is that of the current request or step of a queue.
	work endpointWork
	// addedLeafCount is the net number of leaves that the batch has added to the endpoints.
	addedLeafCount int
	// hasLapseBacklog is set if the expiries have used up their budget of leaves.
	hasLapseBacklog bool
	// revokedLeaseCost is the part of endpointBudget that the leases of revoked hosts have used.
	revokedLeaseCost int
	// revocationRefusals has, by request ID, those that have read the leases of a host. A further copy in the batch gets the same.
	revocationRefusals map[schema.Hash]*schema.Refusal
	// markCount counts the incarnations that the batch has marked down, and updatedEndpointCount the queued endpoints that it has visited.
	markCount, updatedEndpointCount int
	// unrequestedChangeCount is the batch's part of View.CountUnrequestedChanges.
	unrequestedChangeCount int
	// changedIncarnations is the input of settleIncarnations.
	changedIncarnations map[uint32]bool
	// replacedTokens has the earlier value of each token record that the batch has changed, which is nil for a new one.
	replacedTokens map[trie.Key][]byte
	// oldestUsableToken caches findOldestUsableToken.
	oldestUsableToken *int64
	// storedHostKey is that of the host that was stored last.
	storedHostKey schema.PublicKey
	scratch       requestScratch
	// costlyRefusalCounts is by author.
	rsaCertificateCount int
	costlyRefusalCounts map[schema.PublicKey]int
}

// A requestScratch has the memory that each request of a transaction reuses. Nothing may retain it after the request.
type requestScratch struct {
	target instance
	author host
	lease  leaseRequest
	// applyLease is the effect of lease.
	applyLease           effect
	oldLeaves, newLeaves []nametrie.Leaf
	// batchLimitRefusal is the last result of refuseForBatchLimit.
	batchLimitRefusal *schema.Refusal
}

// A recordStore holds the records: an *overlay, or the *replayRecords of a Replayer.
type recordStore interface {
	recordSource
	Store(key trie.Key, record wire.Message)
	Delete(key trie.Key)
	Scan(prefix trie.Prefix) iter.Seq2[trie.Key, []byte]
	ScanFrom(prefix trie.Prefix, start trie.Key) iter.Seq2[trie.Key, []byte]
	Count(prefix trie.Prefix) int
	PrefetchValues(keys []trie.Key)
}

func newTransaction(base *View, indexes *indexes, cache *recordCache, records recordStore) *transaction {
	return &transaction{
		base: base, rules: base.Rules(), indexes: indexes, cache: cache, seal: base.seal,
		records: records, cluster: base.cluster, ceremony: base.ceremony, publication: base.publication,
	}
}

// runSlot executes a slot up to its seal.
func (t *transaction) runSlot(proposer schema.MemberID, date schema.Timestamp, maxAge time.Duration, requests []VerifiedRequest) {
	t.entries, t.outcomes = make([][]byte, 0, len(requests)+1), make([]Outcome, len(requests))
	t.names = slices.Grow(t.names, len(requests))
	t.beginSlot(proposer, date)
	if maxAge > 0 && t.rules.LimitsAgePerBatch {
		t.seal.Age = max(t.base.seal.Age, min(t.seal.Age, maxAge))
	}
	t.indexes.age = t.seal.Age
	t.indexes.recentRequests.addRequests(t.base.logSize, requests, t.indexes.timers.length)
	for i := range requests {
		if i%prefetchCount == 0 && len(requests) >= prefetchCount/2 {
			prefetchRecords(t.records, t.indexes, requests[i:min(i+prefetchCount, len(requests))])
		}
		t.executeRequest(&requests[i], &t.outcomes[i])
	}
	requestedNameCount := len(t.names)
	t.advanceLoss()
	t.expireRecords()
	t.continueRevocations()
	t.advanceTransitions(t.updateQueuedEndpoints(endpointBudget))
	t.unrequestedChangeCount = len(t.names) - requestedNameCount + len(t.indexes.popped) + t.updatedEndpointCount
	t.settleIncarnations()
	t.advanceCeremony()
	t.appendRootIfDue()
	t.advanceRootRotation()
	t.advanceRSARoots()
	t.undoEarlyExpiries()
	if !t.cluster.Loss.IsOpen || t.revocationsChanged { // a scheduled CRL waits for an unused number
		t.publishRevocationList()
	}
	t.storeForgottenCertificates()
	t.storeSingletons()
}

// beginSlot advances the slot, the wall time and the age.
func (t *transaction) beginSlot(proposer schema.MemberID, proposed schema.Timestamp) {
	t.seal.Epoch = t.cluster.Membership.Epoch
	t.seal.Slot++
	t.seal.Proposer = 0
	if t.cluster.findMember(proposer) < 0 {
		return
	}
	t.seal.Proposer = proposer
	proposed = min(max(proposed, 0), maxBatchTime)
	parameters := &t.cluster.Parameters
	switch step := proposed - t.seal.Time; {
	case step > 0:
		t.seal.Time = proposed
		t.seal.Age += toDuration(min(step, toMilliseconds(parameters.MaxAgeStep())))
	case -step > 2*toMilliseconds(parameters.MaxClockSkew):
		// Two accepted times differ by at most twice the skew, so the clocks were corrected.
		t.seal.Time = proposed
	}
}

// enforces reports whether to apply a refusal that rule has added. The dry run of an earlier version applies it too.
// So a correct replica admits no request that it covers, and one that is logged all the same replays under its own rules.
func (t *transaction) enforces(rule bool) bool { return rule || t.indexes == nil }

// storeSingletons stores the cluster and ceremony records, if they have changed.
func (t *transaction) storeSingletons() {
	if t.cluster != t.base.cluster {
		t.storeRecord(clusterKey, t.cluster)
		t.seal.StateVersion = t.cluster.Parameters.StateVersion
		t.seal.MembershipDigest = t.cluster.Membership.Digest(t.base.origin.hash)
	}
	if t.ceremony != t.base.ceremony {
		t.storeRecord(ceremonyKey, t.ceremony)
	}
}

// buildView returns the state after the batch and its seal. The caller sets the tries and their roots.
func (t *transaction) buildView() *View {
	return &View{
		origin: t.base.origin, seal: t.seal, logSize: t.getNextIndex() + 1, endpointCount: t.indexes.services.endpointCount,
		cluster: t.cluster, ceremony: t.ceremony, publication: t.publication, revokedIndexes: t.revokedIndexes, recentRequests: t.indexes.recentRequests,
		unrequestedChangeCount: t.base.unrequestedChangeCount + int64(t.unrequestedChangeCount), hasUnloggedControl: t.hasUnloggedControl,
		hasLapseBacklog: t.hasLapseBacklog,
	}
}

// buildResult appends the seal of view, which is from buildView.
func (t *transaction) buildResult(view *View) *Result {
	t.appendEntry(&view.seal)
	return &Result{FirstIndex: t.base.logSize, Entries: t.entries, Outcomes: t.outcomes, View: view}
}

func (t *transaction) getNextIndex() int64 { return t.base.logSize + int64(len(t.entries)) }

func (t *transaction) appendEntry(entry schema.Entry) {
	workcount.Add(workcount.LogEntry, 1)
	t.entries = append(t.entries, schema.MarshalEntry(entry))
}

// editCluster returns the transaction's own copy of the cluster record.
func (t *transaction) editCluster() *cluster {
	if t.cluster == t.base.cluster {
		t.cluster = decodeRecord[cluster](wire.Marshal(t.cluster))
	}
	return t.cluster
}

// editMembership returns the membership of the next epoch, which all edits in one batch share.
func (t *transaction) editMembership() *schema.Membership {
	membership := &t.editCluster().Membership
	membership.Epoch = t.seal.Epoch + 1
	return membership
}

func (t *transaction) storeRecord(key trie.Key, record wire.Message) {
	if recordKind(key[0]) == kindToken {
		t.noteTokenChange(key)
	}
	if incarnation, isIncarnation := record.(*registry.Incarnation); isIncarnation {
		t.cache.removeIncarnation(incarnation.Index)
	}
	t.records.Store(key, record)
}

func (t *transaction) storePrincipal(key schema.PublicKey, role principalRole, name string) {
	if t.rules.CancelsRequests && role != roleRetired && loadPrincipal(t.records, key).Role != role {
		t.recordRegistration(key)
	}
	t.storeRecord(kindPrincipal.hashKey(key[:]), &principal{Role: role, Name: name})
	delete(t.cache.authors, key)
}

func (t *transaction) storeEndpoint(endpoint *schema.Endpoint) {
	t.names.setLeaf(&nametrie.Leaf{Endpoint: *endpoint})
}

// makeIssuance returns the validity period of a certificate or CRL of this batch. It starts one
// skew bound early, so that it is valid at once on every clock that could accept the batch.
func (t *transaction) makeIssuance() schema.Issuance {
	return t.makeShorterIssuance(t.cluster.Parameters.CertificateLifetime)
}

// makeShorterIssuance starts at most a fifth of lifetime early. From state version 5 on, that is always the whole skew bound.
func (t *transaction) makeShorterIssuance(lifetime time.Duration) schema.Issuance {
	notBefore := truncateToSecond(t.seal.Time - toMilliseconds(min(t.cluster.Parameters.MaxClockSkew, lifetime/5)))
	return schema.Issuance{NotBefore: notBefore, NotAfter: truncateToSecond(notBefore + toMilliseconds(lifetime))}
}

// hashTBS hashes the result of a pki encoder, which cannot fail on the times and indexes of a batch.
func hashTBS(tbs []byte, err error) schema.Hash {
	if err != nil {
		panic(fmt.Sprintf("state: encode a derived to-be-signed structure: %v", err))
	}
	return sha256.Sum256(tbs)
}

func truncateToSecond(t schema.Timestamp) schema.Timestamp { return max(0, t-t%1000) }

func toMilliseconds(d time.Duration) schema.Timestamp { return schema.Timestamp(d.Milliseconds()) }

func toDuration(t schema.Timestamp) time.Duration { return time.Duration(t) * time.Millisecond }
