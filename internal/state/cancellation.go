package state

import (
	"cmp"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// A refusal leaves no entry, so whoever has kept the request could commit it in a later state. Two kinds of entry end
// that: the author's CancelRequest and, for an author that could not log one, the registration of its key. Each supersedes
// only requests whose author has not seen it. See journal/cancelled-requests.md.

// A key may cancel cancellationBurst requests, and one more in each cancellationInterval.
const cancellationBurst, cancellationInterval = 256, 10 * time.Second

// A keyActivity record exists while the registration of a key supersedes requests, or its quota of cancellations is not full.
type keyActivity struct {
	// The entry at RegistrationIndex supersedes the earlier requests that expire before ExpiryEnd. Any other was prepared
	// to be submitted later.
	RegistrationIndex int64
	ExpiryEnd         time.Duration
	Cancellations     rateBucket
}

func (a *keyActivity) Wire(c *wire.Codec) {
	wire.Int64(c, &a.RegistrationIndex)
	schema.WireDuration(c, &a.ExpiryEnd)
	a.Cancellations.Wire(c)
}

func (a *keyActivity) getDeadline() time.Duration {
	return max(a.ExpiryEnd, time.Duration(a.Cancellations))
}

func loadKeyActivity(records recordSource, key schema.PublicKey) (*keyActivity, bool) {
	return loadRecord[keyActivity](records, kindKeyActivity.hashKey(key[:]))
}

// storeKeyActivity belongs to the effect of an entry that may supersede requests.
func (t *transaction) storeKeyActivity(key schema.PublicKey, record *keyActivity) {
	recordKey := kindKeyActivity.hashKey(key[:])
	if _, found := t.records.Get(recordKey); !found {
		t.indexes.addTimer(record.getDeadline(), recordKey)
	}
	t.storeRecord(recordKey, record)
	t.indexes.supersedingEnd = max(t.indexes.supersedingEnd, t.getNextIndex()+1)
}

// recordRegistration supersedes the requests that key has signed before the next entry, which registers it.
func (t *transaction) recordRegistration(key schema.PublicKey) {
	if t.rules.CancelsRequests {
		t.storeKeyActivity(key, &keyActivity{RegistrationIndex: t.getNextIndex(), ExpiryEnd: t.seal.Age + schema.MaxValidity})
	}
}

// makeCancellationKey returns the key of a committedRequest with the index of a CancelRequest. It expires with the request, and has
// 96 bits of the author's key, so that nobody else can cancel that.
func makeCancellationKey(author schema.PublicKey, id schema.Hash, expiry time.Duration) trie.Key {
	key := kindRequest.orderedKey(expiry.Milliseconds())
	copy(key[9:21], author[:])
	copy(key[21:], id[:])
	return key
}

// checkNotCancelled refuses a request that precedes its cancellation, or the registration of a key that authorizes it.
func (t *transaction) checkNotCancelled(request *VerifiedRequest) *schema.Refusal {
	seenSize := schema.SequenceLogSize(request.Sequence)
	if !t.rules.CancelsRequests || t.hasSeenSupersedingEntries(seenSize) {
		return nil
	}
	cancellation, found := loadRecord[committedRequest](t.records, makeCancellationKey(request.Author, request.ID, request.Expiry))
	if found && seenSize <= cancellation.Index {
		return schema.Refuse(schema.Superseded, "the author has cancelled the request in entry %d", cancellation.Index)
	}
	refusal := t.checkRegisteredBefore(request, request.Author)
	if o, isEnroll := request.Operation.(*schema.Enroll); isEnroll && refusal == nil {
		return t.checkRegisteredBefore(request, o.HostKey) // An ended token repeats the enrolment of a registered key.
	}
	return refusal
}

// hasSeenSupersedingEntries may report false for any seenSize. It saves most requests the lookups of checkNotCancelled.
func (t *transaction) hasSeenSupersedingEntries(seenSize int64) bool {
	if t.indexes == nil {
		return seenSize >= t.base.logSize
	}
	t.indexes.supersedingEnd = cmp.Or(t.indexes.supersedingEnd, t.base.logSize)
	return seenSize >= t.indexes.supersedingEnd
}

func (t *transaction) checkRegisteredBefore(request *VerifiedRequest, key schema.PublicKey) *schema.Refusal {
	record, found := loadKeyActivity(t.records, key)
	if found && schema.SequenceLogSize(request.Sequence) <= record.RegistrationIndex && request.Expiry < record.ExpiryEnd {
		return schema.Refuse(schema.Superseded, "the request was made before entry %d registered key %s", record.RegistrationIndex, key)
	}
	return nil
}

// planCancelRequest looks for the request first, so that Unauthorized also says that it has not committed.
func (t *transaction) planCancelRequest(request *VerifiedRequest, o *schema.CancelRequest) (effect, *schema.Refusal) {
	if !t.rules.CancelsRequests {
		return nil, schema.Refuse(schema.Conflict, "a cancellation needs state version 5, and the cluster has version %d", t.base.seal.StateVersion)
	}
	if refusal := t.checkUncommitted(o); refusal != nil {
		return nil, refusal
	}
	if len(request.Approvals) > 0 {
		return nil, schema.Refuse(schema.Malformed, "request has %d approvals, expected none", len(request.Approvals))
	}
	if refusal := t.checkCancellingAuthor(request, o); refusal != nil {
		return nil, refusal
	}
	if validity := o.Expiry - t.seal.Age; validity > schema.MaxValidity {
		return nil, schema.Refuse(schema.Conflict, "the cancelled request expires %v after the log's age, expected at most %v", validity, schema.MaxValidity)
	}
	activity, _ := loadKeyActivity(t.records, request.Author)
	if wait := activity.Cancellations.takeToken(t.seal.Age, cancellationInterval, cancellationBurst); wait > 0 {
		return nil, refuseQuota(wait, "key %s exceeds its quota of %d cancellations and one more per %v", request.Author, cancellationBurst, cancellationInterval)
	}
	return func() {
		t.storeKeyActivity(request.Author, activity)
		t.storeRecord(makeCancellationKey(request.Author, o.ID, o.Expiry), &committedRequest{t.getNextIndex()})
	}, nil
}

// checkCancellingAuthor refuses an author whose request no later state accepts, unless that has registered its key.
func (t *transaction) checkCancellingAuthor(request *VerifiedRequest, o *schema.CancelRequest) *schema.Refusal {
	switch author := loadPrincipal(t.records, request.Author); {
	case o.IsControl && author.Role != roleAdmin && author.Role != roleMember:
		return refuseAuthor(request, author, "an admin or a member")
	case author.Role <= roleRetired && !t.mayTokenEnrol(request.Author):
		return refuseAuthor(request, author, "a host, an operator, an admin or a usable join token")
	default:
		return nil
	}
}

// mayTokenEnrol reports whether the token with key may enrol a host in this state or a later one. The admins can restore
// the scope of its author, but neither a retired author nor a deleted group.
func (t *transaction) mayTokenEnrol(key schema.PublicKey) bool {
	record, found := loadToken(t.records, key)
	if !found || record.checkUsable(t.seal.Age) != nil || t.loadGrant(record.Group).selectGeneration(record.GroupGeneration).Deleted {
		return false
	}
	return loadPrincipal(t.records, record.Author).isOperatorOrAdmin()
}

// checkUncommitted refuses o unless the state shows that its request has no entry.
func (t *transaction) checkUncommitted(o *schema.CancelRequest) *schema.Refusal {
	if o.Expiry < t.seal.Age {
		return schema.Refuse(schema.Conflict, "the cancelled request expired at log age %v, and may have committed", o.Expiry)
	}
	var target *instance
	if o.Name != (schema.InstanceName{}) {
		target, _ = loadInstance(t.records, o.Name)
	}
	if index, found := findRequest(t.records, &VerifiedRequest{Request: &schema.Request{Expiry: o.Expiry}, ID: o.ID}, target); found {
		return schema.Refuse(schema.Conflict, "the cancelled request has committed in entry %d", index)
	}
	return nil
}
