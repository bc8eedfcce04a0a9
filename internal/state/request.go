package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// An effect applies an accepted request to the transaction that planned it, and cannot fail. A
// plan function only reads, which is what makes a refusal change nothing and a dry run possible.
type effect func()

// A committedRequest record maps a request to its entry, until the request expires.
type committedRequest struct{ Index int64 }

func (r *committedRequest) Wire(c *wire.Codec) { wire.Int64(c, &r.Index) }

// makeRequestKey returns a key that sorts by expiry and ends with 184 bits of the ID.
func makeRequestKey(request *VerifiedRequest) trie.Key {
	key := kindRequest.orderedKey(request.Expiry.Milliseconds())
	copy(key[9:], request.ID[:])
	return key
}

// findRequest looks for a committed request. Target is the result of loadTargetInstance.
func findRequest(records recordSource, request *VerifiedRequest, target *instance) (int64, bool) {
	key := makeRequestKey(request)
	if target != nil && target.LatestRequest == key {
		return target.LatestIndex, true
	}
	if value, found := records.Get(key); found {
		return decodeRecord[committedRequest](value).Index, true
	}
	return 0, false
}

func (t *transaction) executeRequest(request *VerifiedRequest, outcome *Outcome) {
	var apply effect
	apply, *outcome = t.planRequest(request)
	if apply == nil {
		return
	}
	t.work = endpointWork{}
	apply()
	t.chargeRequestWork(request)
	if getTargetName(request) == nil { // otherwise the instance record has it
		t.storeRecord(makeRequestKey(request), &committedRequest{outcome.Index})
	}
	switch request.Operation.(type) {
	case *schema.Issue, *schema.IssueJWT:
		t.appendCertificate(request, outcome)
	case *schema.RenewTransport:
		t.appendTransportCertificate(request, outcome)
	default:
		t.appendEntry(&schema.ChangeEntry{Request: *request.Request})
	}
}

// planRequest decides a request without changing anything. The effect is nil for a refusal and
// for a duplicate.
func (t *transaction) planRequest(request *VerifiedRequest) (effect, Outcome) {
	if request.Refusal != nil {
		return nil, Outcome{Refusal: request.Refusal}
	}
	target := loadTargetInstance(t.records, request, &t.scratch.target)
	if index, found := findRequest(t.records, request, target); found {
		return nil, Outcome{Index: index, Duplicate: true}
	}
	if refusal := t.checkEnvelope(request); refusal != nil {
		// The longer validity of an admin's request must not hide, behind a temporary refusal, that its author is no admin.
		if request.Expiry-t.seal.Age > schema.MaxValidity && !t.base.IsCostly(request) && schema.SequenceLogSize(request.Sequence) <= t.getNextIndex() {
			if _, cause := t.planOperation(request, target); cause != nil && cause.Code == schema.Unauthorized {
				refusal = cause
			}
		}
		return nil, Outcome{Refusal: refusal}
	}
	if refusal := t.checkNotCancelled(request); refusal != nil {
		return nil, Outcome{Refusal: refusal}
	}
	return t.planWithinCostLimit(request, target)
}

// checkEnvelope applies the rules that do not depend on the operation's fields.
func (t *transaction) checkEnvelope(request *VerifiedRequest) *schema.Refusal {
	if request.Path != nil && !t.rules.HasSharedSignatures {
		return schema.Refuse(schema.Conflict, "a shared signature needs state version 2, and the cluster has version 1")
	}
	// The state forgets a committed request at its expiry, and any other code would say that it has not committed.
	if request.Expiry < t.seal.Age {
		return schema.Refuse(schema.Expired, "request expired at log age %v, and the age is %v", request.Expiry, t.seal.Age)
	}
	if refusal := t.checkLoss(request); refusal != nil {
		return refusal
	}
	maxValidity := schema.MaxValidity
	if request.Expiry-t.seal.Age > maxValidity && t.isAdminRequest(request) {
		maxValidity = schema.MaxAdminValidity
	}
	// The next two are temporary, since the author may have seen a later head than this replica.
	if validity := request.Expiry - t.seal.Age; validity > maxValidity {
		return schema.Refuse(schema.Unavailable, "request expires %v after the log's age, expected at most %v", validity, maxValidity)
	}
	if claimed := schema.SequenceLogSize(request.Sequence); claimed > t.getNextIndex() {
		return schema.Refuse(schema.Unavailable, "sequence number claims a log of %d entries, but it has %d", claimed, t.getNextIndex())
	}
	if request.Operation.Priority() == schema.PriorityControl {
		return nil
	}
	if count, quorum := t.cluster.countCertifiedMembers(t.seal.Time), t.cluster.Membership.Quorum(); count < quorum {
		return schema.Refuse(schema.Unavailable, "%d members have a valid transport certificate, expected at least %d", count, quorum)
	}
	return nil
}

func (t *transaction) isAdminRequest(request *VerifiedRequest) bool {
	return slices.Contains(t.cluster.Admins.Keys, request.Author)
}

func (t *transaction) planOperation(request *VerifiedRequest, target *instance) (effect, *schema.Refusal) {
	if refusal := cmp.Or(t.checkIncarnationRules(request), t.checkWorkloadRules(request)); refusal != nil {
		return nil, refusal
	}
	switch o := request.Operation.(type) {
	case *schema.Issue:
		return t.planLease(request, target, o.Incarnation, o.Address, o.Options)
	case *schema.IssueJWT:
		return t.planIssueJWT(request, o)
	case *schema.Register:
		return t.planLease(request, target, o.Incarnation, o.Address, o.Options)
	case *schema.Deregister:
		return t.planDeregister(request, target, o)
	case *schema.Release:
		return t.planRelease(request, target, o.Incarnation)
	case *schema.OpenIncarnation:
		return t.planOpenIncarnation(request, o)
	case *schema.MarkIncarnationsDown:
		return t.planMarkIncarnationsDown(request, o)
	case *schema.Enroll:
		return t.planEnroll(request, o)
	case *schema.RotateHostKey:
		return t.planRotateHostKey(request, o)
	case *schema.MarkHostsDown:
		return t.planMarkHostsDown(request, o)
	case *schema.MarkHostUp:
		return t.planMarkHostUp(request)
	case *schema.MarkSenderUp:
		return t.planMarkSenderUp(request, o)
	case *schema.CancelRequest:
		return t.planCancelRequest(request, o)
	case *schema.RenewEnrolment:
		return t.planRenewEnrolment(request)
	case *schema.SetGroup, *schema.DeleteGroup, *schema.CreateToken, *schema.RevokeToken,
		*schema.RevokeCertificate, *schema.RevokeInstance, *schema.RevokeHost, *schema.RevokeHostAndTokens:
		apply, refusal := t.planOperatorRequest(request)
		return t.withRecording(o, apply), refusal
	case *schema.RenewTransport:
		return t.planRenewTransport(request, o)
	case *schema.RotateSigningKey:
		return t.planRotateSigningKey(request, o)
	case *schema.KeyCeremony:
		return t.planKeyCeremony(request, o)
	case *schema.RequestResharing:
		return t.planRequestResharing(request, o)
	case *schema.RecordLoss, *schema.RestoreSharing, *schema.ReportLostLifetime, *schema.ReportLostMemberID, *schema.ReportLostRetirement:
		return t.planLegacyRequest(request)
	case *schema.PublishAuthority:
		return t.planPublishAuthority(request, o)
	case *schema.AcknowledgeRSAShare:
		return t.planAcknowledgeRSAShare(request, o)
	default:
		return t.planAdminRequest(request)
	}
}

// checkSequence refuses a request that does not follow the last one on its object.
func checkSequence(request *VerifiedRequest, last uint64, kind string, name any) *schema.Refusal {
	if request.Sequence <= last {
		return schema.Refuse(schema.Superseded, "sequence number is %d, expected more than %d for %s %v: another change has committed since this request was made",
			request.Sequence, last, kind, name)
	}
	return nil
}

// computeLastSequence returns the sequence number to store in a record that request replaces. It is
// the highest of any author who has not seen the new entry, so that none overwrites it unknowingly.
func (t *transaction) computeLastSequence(request *VerifiedRequest) uint64 {
	if !t.rules.SequencesByLogSize {
		return request.Sequence
	}
	return computeMaxSequenceBefore(t.getNextIndex())
}

// computeMaxSequenceBefore returns the highest sequence number of an author whose head lacks the entry at index.
func computeMaxSequenceBefore(index int64) uint64 { return schema.NextSequence(0, index+1) - 1 }

// checkNoApprovals keeps a replica that relays a request from padding its entry.
func checkNoApprovals(request *VerifiedRequest) *schema.Refusal {
	if count := len(request.Approvals); count > 0 {
		return schema.Refuse(schema.Unauthorized, "request has %d approvals, expected none", count)
	}
	return nil
}

// checkKeyApproval requires proof of possession of a key that the request registers.
func checkKeyApproval(request *VerifiedRequest, key schema.PublicKey) *schema.Refusal {
	if len(request.Approvals) != 1 || request.Approvals[0].Key != key {
		return schema.Refuse(schema.Unauthorized, "request needs exactly one approval, by the new key %s", key)
	}
	return nil
}

// checkUnusedKey refuses a key that is registered or retired, or that a pending member has.
func (t *transaction) checkUnusedKey(key schema.PublicKey) *schema.Refusal {
	if member := t.cluster.findPendingMember(key); member != nil {
		return schema.Refuse(schema.Conflict, "key %s belongs to the pending member %s", key, member.Name)
	}
	return t.checkUnregisteredKey(key)
}

func (t *transaction) checkUnregisteredKey(key schema.PublicKey) *schema.Refusal {
	role, tokenKey := loadPrincipal(t.records, key).Role, makeTokenKey(key)
	_, isToken := t.records.Get(tokenKey)
	switch {
	case role == roleRetired || role == 0 && t.hasFingerprint(tokenKey):
		return schema.Refuse(schema.Conflict, "key %s is retired and cannot be registered again: generate a new key", key)
	case role != 0:
		return schema.Refuse(schema.Conflict, "key %s is already registered: generate a new key", key)
	case isToken && t.enforces(t.rules.ReservesTokenKeys):
		return schema.Refuse(schema.Conflict, "key %s is the key of a join token: generate a new key", key)
	default:
		return nil
	}
}

// refuseAuthor explains that the author is not what the operation needs.
func refuseAuthor(request *VerifiedRequest, author *principal, expected string) *schema.Refusal {
	if author.Role == roleRetired {
		return schema.Refuse(schema.Unauthorized, "key %s has been retired or revoked", request.Author)
	}
	return schema.Refuse(schema.Unauthorized, "key %s is not the key of %s", request.Author, expected)
}

// extendAge moves *deadline to age unless it is later already, as it can be after a change of parameters.
func extendAge(deadline *time.Duration, age time.Duration) { *deadline = max(*deadline, age) }
