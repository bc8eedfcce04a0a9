package state

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// A View is the state after one seal. It is immutable and safe for concurrent use. Callers must
// not modify anything that its methods return.
type View struct {
	origin         *origin
	seal           schema.Seal
	logSize        int64
	records, names trie.Trie
	// endpointCount is that of the instances.
	endpointCount int
	// cluster and ceremony are the decoded records of those kinds.
	cluster  *cluster
	ceremony *ceremony
	// publication is derived once, and shared by the Views that have it.
	publication *Publication
	// revokedIndexes, hasUnloggedControl and hasLapseBacklog describe the batch, and are no part of the state.
	revokedIndexes                      []int64
	hasUnloggedControl, hasLapseBacklog bool
	// unrequestedChangeCount is no part of the state. See CountUnrequestedChanges.
	unrequestedChangeCount int64
	// recentRequests is no part of the state either, and is empty in a restored View.
	recentRequests recentRequests
}

// HasUnloggedControl reports whether the batch has begun a lossless recovery with another control record than that of the kept log.
func (v *View) HasUnloggedControl() bool { return v.hasUnloggedControl }

// ListRevokedIndexes returns the indexes of the certificates that the batch has revoked. It returns nil for a restored View.
func (v *View) ListRevokedIndexes() []int64 { return v.revokedIndexes }

// CountUnrequestedChanges returns the number of records and name leaves that batches have visited after their requests, for
// queued endpoints and expiries. That work adds no entry, and a replay repeats it. The count starts at 0 in a restored View.
func (v *View) CountUnrequestedChanges() int64 { return v.unrequestedChangeCount }

// Seal returns the last entry of the log.
func (v *View) Seal() schema.Seal { return v.seal }

// LogSize returns the number of entries, the seal included.
func (v *View) LogSize() int64 { return v.logSize }

// Profile returns the certificate profile of the genesis.
func (v *View) Profile() *pki.Profile { return v.origin.profile }

// Membership returns the membership in force after the batch.
func (v *View) Membership() *schema.Membership { return &v.cluster.Membership }

// EndsEpoch reports whether the batch was the last of its epoch.
func (v *View) EndsEpoch() bool { return v.cluster.Membership.Epoch != v.seal.Epoch }

// GetNextSlot returns the slot that follows the batch, and its epoch.
func (v *View) GetNextSlot() (slot, epoch uint64) { return v.seal.Slot + 1, v.cluster.Membership.Epoch }

// Parameters returns the parameters in force after the batch.
func (v *View) Parameters() *schema.Parameters { return &v.cluster.Parameters }

// Admins returns the admin keys in force after the batch.
func (v *View) Admins() *schema.Admins { return &v.cluster.Admins }

// Names returns the name trie.
func (v *View) Names() trie.Trie { return v.names }

// Check returns the refusal that request would get as the next entry at the seal's time and age.
// It returns nil for a request that would be accepted or that FindRequest finds. Only execution
// checks that an operator's scope covers each lease of a host that it revokes.
func (v *View) Check(request *VerifiedRequest) *schema.Refusal {
	return v.newDryRun().checkRequest(request).Refusal
}

// CheckRequests returns the result of Check for each request as its Refusal, and that of FindRequest as Duplicate.
// It decodes each host and group once, and overlaps its cache misses.
func (v *View) CheckRequests(requests []VerifiedRequest) []Outcome {
	t, outcomes := v.newDryRun(), make([]Outcome, 0, len(requests))
	keys := make([]trie.Key, maxKeysPerRequest*min(len(requests), prefetchCount))
	for group := range slices.Chunk(requests, prefetchCount) {
		prefetchStoredRecords(&v.records, t.cache, v.logSize, group, keys)
		for i := range group {
			outcomes = append(outcomes, t.checkRequest(&group[i]))
		}
	}
	return outcomes
}

func (v *View) newDryRun() *transaction {
	return newTransaction(v, nil, newRecordCache(), newOverlay(v.records))
}

// checkRequest is for a dry run.
func (t *transaction) checkRequest(request *VerifiedRequest) Outcome {
	t.costlyRefusalCounts = nil // a plan changes nothing else
	_, outcome := t.planRequest(request)
	return outcome
}

// FindRequest returns the index of the entry that has the ID of request. An entry is found at
// least until the log's age passes the request's expiry.
func (v *View) FindRequest(request *VerifiedRequest) (index int64, found bool) {
	if request.Request == nil || !v.recentRequests.mayBeLogged(request) {
		return 0, false
	}
	var target instance
	if name := getTargetName(request); name != nil {
		encoded := v.readInstance(make([]byte, 0, typicalInstanceLength), request.getTargetKey(name))
		target.LatestRequest, target.LatestIndex = encoded.latestRequest, encoded.latestIndex
	}
	return findRequest(&v.records, request, &target)
}

// MayReadNames reports whether key is that of a host, operator, admin, member or pending member.
func (v *View) MayReadNames(key schema.PublicKey) bool {
	return loadPrincipal(v.records, key).Role > roleRetired || v.cluster.findPendingMember(key) != nil
}

// FindHost returns the name of the enrolled host whose current key is key.
func (v *View) FindHost(key schema.PublicKey) (name string, found bool) {
	if record := loadPrincipal(v.records, key); record.Role == roleHost {
		return record.Name, true
	}
	return "", false
}

// GetKeyOwner returns the name of the host, operator or member that has or had key, or "".
func (v *View) GetKeyOwner(key schema.PublicKey) string { return loadPrincipal(v.records, key).Name }

// IsMemberKey reports whether key is the identity key of a member.
func (v *View) IsMemberKey(key schema.PublicKey) bool {
	return loadPrincipal(v.records, key).Role == roleMember
}

// An InstanceStatus describes an instance that a host holds.
type InstanceStatus struct {
	Host string
	// CertificateExpiry is the NotAfter of the latest certificate, or zero without one.
	CertificateExpiry schema.Timestamp
	// LeaseEnd is in log age.
	LeaseEnd time.Duration
	// CertificateIndex is the log index of the latest certificate, or zero without one.
	CertificateIndex int64
}

// FindInstance returns the status of an instance, if a host holds its lease.
func (v *View) FindInstance(name schema.InstanceName) (status InstanceStatus, found bool) {
	encoded := v.readInstance(make([]byte, 0, typicalInstanceLength), makeInstanceKey(name))
	latest := encoded.latestCertificate
	return InstanceStatus{string(encoded.host), latest.NotAfter, encoded.leaseEnd, latest.Index}, len(encoded.host) > 0
}

// TransportCertificates returns a member's latest certificate and the one before it, as far as
// they exist, expired or not.
func (v *View) TransportCertificates(id schema.MemberID) []TransportCertificate {
	if position := v.cluster.findMember(id); position >= 0 {
		return v.cluster.Replicas[position].Certificates
	}
	return nil
}

// HasCertifiedQuorum reports whether a quorum of members have a logged certificate that is valid
// at now. A batch without one refuses all but control operations.
func (v *View) HasCertifiedQuorum(now schema.Timestamp) bool {
	return v.cluster.countCertifiedMembers(now) >= v.cluster.Membership.Quorum()
}

// GetMaxCertificateLead returns how far the NotBefore of a new certificate may be ahead of a correct member's clock.
// After the clocks step back, the log's time continues up to four times max_clock_skew ahead, and NotBefore is one behind it.
func (v *View) GetMaxCertificateLead() time.Duration { return 3 * v.cluster.Parameters.MaxClockSkew }

// AdvanceToLogTime returns the time of the last batch, clamped to the range from now to GetMaxCertificateLead after it.
func (v *View) AdvanceToLogTime(now schema.Timestamp) schema.Timestamp {
	return max(now, min(v.Seal().Time, now+toMilliseconds(v.GetMaxCertificateLead())))
}

// IsRotationDue reports whether the schedule or the admins ask a member to rotate its signing key.
func (v *View) IsRotationDue(id schema.MemberID) bool {
	position := v.cluster.findMember(id)
	return position >= 0 && (v.cluster.Replicas[position].RotationRequired ||
		v.cluster.isRotationScheduled(position, v.seal.Age) && !v.cluster.isRotationDeferred(position, v.seal.Age))
}

// IsRotationRequired reports whether the admins have demanded a rotation that the member has yet to make.
func (v *View) IsRotationRequired(id schema.MemberID) bool {
	position := v.cluster.findMember(id)
	return position >= 0 && v.cluster.Replicas[position].RotationRequired
}

// GetRotationSequence returns a number that changes with each demand for a rotation of the member, from state version 3 on.
func (v *View) GetRotationSequence(id schema.MemberID) uint64 {
	if position := v.cluster.findMember(id); position >= 0 {
		return v.cluster.Replicas[position].RotationSequence
	}
	return 0
}

// PendingMembers returns the members that a pending change would put in force, or nil.
func (v *View) PendingMembers() []schema.Member {
	if v.cluster.Pending.isEmpty() {
		return nil
	}
	return v.cluster.Pending.applyTo(v.cluster.Membership.Members)
}

// UnpublishedRoot returns the root entry from when it is logged until PublishAuthority commits,
// and otherwise nil. Profile().EncodeRootTBS gives the bytes to sign.
func (v *View) UnpublishedRoot() *LoggedRoot { return v.cluster.findUnpublishedRoot() }

// CountLeaves returns the number of leaves in both tries, which a snapshot holds.
func (v *View) CountLeaves() int { return v.records.Len() + v.names.Len() }

// CountHosts returns the number of host records.
func (v *View) CountHosts() int { return v.records.Subtree(kindHost.prefix()).Len() }

// CountEndpoints returns the number of endpoints of instances and replicas.
func (v *View) CountEndpoints() int { return v.endpointCount + len(v.cluster.Membership.Members) }
