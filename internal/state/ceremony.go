package state

import (
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/dkg"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

var ceremonyKey = trie.Key{byte(kindCeremony)}

// The ceremony record holds the public state of the threshold keys. Views share it, so a
// transaction replaces it and never modifies it.
type ceremony struct {
	// Active is nil until the first key generation completes.
	Active        *dkg.Sharing
	ActivationAge time.Duration
	// Pending has the members after the pending membership change as its recipients.
	Pending *dkg.Ceremony
	LastID  uint64
	// Activation is zero unless a membership change or a RestoreSharing has been submitted since Active activated.
	Activation activationTerms
}

const (
	// ActivationWindow bounds the time in which all members of a pending membership must acknowledge its sharing, from
	// state version 3 on. At every version it is also the validity that a correct member gives that request.
	ActivationWindow = 5 * time.Second
	// MaxActivationWindow bounds ExtendActivationWindow.
	MaxActivationWindow = ActivationWindow << maxWindowDoublings
	maxWindowDoublings  = 3
)

// ExtendActivationWindow returns the window that follows failureCount windows which were too short, as over slow links.
func ExtendActivationWindow(failureCount int) time.Duration {
	return ActivationWindow << min(failureCount, maxWindowDoublings)
}

// activationTerms are the conditions under which the pending membership activates.
type activationTerms struct {
	// RoundStart is the time of the last batch that left the ceremony without acknowledgements. Unlike the
	// log's age, it shows the whole length of an outage. It is zero before state version 3.
	RoundStart schema.Timestamp
	// DiscardedRoundCount counts the rounds of the pending change that were too slow, up to maxWindowDoublings.
	DiscardedRoundCount uint8
	// AcceptsLogLoss is that of the pending change. Only the members' own decisions depend on it.
	AcceptsLogLoss bool
	// Resharings is the quota that the members which the change adds share. Each could stall the ceremony anyway.
	Resharings rateBucket
	// SharingVotes is nil unless a member has voted to restore another sharing.
	SharingVotes *sharingVotes
}

func (a *activationTerms) Wire(c *wire.Codec) {
	a.RoundStart.Wire(c)
	wire.Uint8(c, &a.DiscardedRoundCount)
	c.Bool(&a.AcceptsLogLoss)
	a.Resharings.Wire(c)
	wire.Extension(c, &a.SharingVotes, wire.Optional)
}

func (s *ceremony) Wire(c *wire.Codec) {
	wire.Optional(c, &s.Active)
	schema.WireDuration(c, &s.ActivationAge)
	wire.Optional(c, &s.Pending)
	wire.Uint64(c, &s.LastID)
	wire.Extension(c, &s.Activation, func(c *wire.Codec, terms *activationTerms) { terms.Wire(c) })
}

// Sharing returns the active sharing of the threshold keys, or nil before the first.
func (v *View) Sharing() *dkg.Sharing { return v.ceremony.Active }

// SharingAge returns the log's age in the batch that activated the Sharing.
func (v *View) SharingAge() time.Duration { return v.ceremony.ActivationAge }

// Ceremony returns the pending key ceremony, or nil. The pointer changes only when the ceremony does.
func (v *View) Ceremony() *dkg.Ceremony { return v.ceremony.Pending }

// LastCeremonyID returns the ID of the pending key ceremony, or else of the active sharing.
func (v *View) LastCeremonyID() uint64 { return v.ceremony.LastID }

// IsConfirmingMembership reports whether acknowledgements are all that a pending membership lacks.
func (v *View) IsConfirmingMembership() bool {
	return !v.cluster.Pending.isEmpty() && v.ceremony.Pending.AcceptsAcknowledgements()
}

// RoundWindow returns the time in which all members must acknowledge in the current round.
func (v *View) RoundWindow() time.Duration { return v.ceremony.Activation.getRoundWindow() }

func (a *activationTerms) getRoundWindow() time.Duration {
	return ExtendActivationWindow(int(a.DiscardedRoundCount))
}

// MayActivateSoon reports whether every member of a pending membership has joined its key ceremony. Until then
// none can have acknowledged it, so the loss of any of them keeps the change pending.
func (v *View) MayActivateSoon() bool {
	return !v.cluster.Pending.isEmpty() && v.ceremony.Pending.HasEncryptionKeys()
}

// AcceptsLogLoss reports whether the admins let the pending change activate without entries that an absent member may hold.
func (v *View) AcceptsLogLoss() bool { return v.ceremony.Activation.AcceptsLogLoss }

// startCeremony starts a ceremony for the members after the pending change, and drops any other.
func (t *transaction) startCeremony() {
	var recipients []schema.MemberID
	for _, member := range t.cluster.Pending.applyTo(t.cluster.Membership.Members) {
		recipients = append(recipients, member.ID)
	}
	updated := *t.ceremony
	updated.LastID++
	pending, err := dkg.NewCeremony(updated.LastID, t.base.origin.hash, recipients, updated.Active, t.cluster.getRoots().listKeyedRoots())
	if err != nil {
		panic(fmt.Sprintf("state: start a key ceremony for a valid membership: %v", err))
	}
	updated.Pending = pending
	t.ceremony = &updated
}

// planKeyCeremony needs neither a sequence number nor a quota: a payload names its ceremony, which
// accepts each step of a member once.
func (t *transaction) planKeyCeremony(request *VerifiedRequest, o *schema.KeyCeremony) (effect, *schema.Refusal) {
	author := t.cluster.findPendingMember(request.Author)
	if author == nil {
		position, refusal := t.findAuthorMember(request)
		if refusal != nil {
			return nil, refusal
		}
		author = &t.cluster.Membership.Members[position]
	}
	if refusal := checkNoApprovals(request); refusal != nil {
		return nil, refusal
	}
	if t.ceremony.Pending == nil {
		return nil, schema.Refuse(schema.NotFound, "no key ceremony is pending")
	}
	updated := *t.ceremony
	updated.Pending = updated.Pending.Clone()
	if err := updated.Pending.Apply(author.ID, o.Payload); err != nil {
		return nil, schema.Refuse(schema.Conflict, "key ceremony %d refuses the payload of member %s: %v", updated.Pending.ID, author.Name, err)
	}
	return func() { t.ceremony = &updated }, nil
}

// AcceptsResharingRequest reports whether the state version lets a member, or else a pending member, request a resharing.
func (v *View) AcceptsResharingRequest(isMember bool) bool {
	return v.Rules().PendingMembersRequestResharing || v.Rules().MembersRequestResharing && isMember
}

// planRequestResharing lets only a recipient replace a pending ceremony, which it could stall
// anyway. A member therefore cannot delay its own removal.
func (t *transaction) planRequestResharing(request *VerifiedRequest, o *schema.RequestResharing) (effect, *schema.Refusal) {
	member, quota, position := t.cluster.findPendingMember(request.Author), t.ceremony.Activation.Resharings, -1
	if member == nil || !t.rules.PendingMembersRequestResharing {
		var refusal *schema.Refusal
		if position, refusal = t.findAuthorMember(request); refusal != nil {
			return nil, refusal
		}
		member, quota = &t.cluster.Membership.Members[position], t.cluster.Replicas[position].Resharings
	}
	if refusal := checkNoApprovals(request); refusal != nil {
		return nil, refusal
	}
	switch pending := t.ceremony.Pending; {
	case !t.rules.MembersRequestResharing:
		return nil, schema.Refuse(schema.Unauthorized, "at state version 1 only the admins start a resharing, with `septet shares refresh`")
	case o.LastCeremony != t.ceremony.LastID:
		return nil, schema.Refuse(schema.Superseded, "request follows key ceremony %d, and the last is %d", o.LastCeremony, t.ceremony.LastID)
	case pending != nil && !slices.Contains(pending.Recipients, member.ID):
		return nil, schema.Refuse(schema.Conflict, "member %s is not a recipient of the pending key ceremony %d", member.Name, pending.ID)
	}
	wait := quota.takeToken(t.seal.Age, resharingRefillInterval, rejoinBurst)
	if wait > 0 {
		return nil, refuseRate(wait, "member %s exceeds its quota of resharings; the admins can run `septet shares refresh`", member.Name)
	}
	return func() {
		t.startCeremony()
		if position < 0 {
			t.ceremony.Activation.Resharings = quota
		} else {
			t.editCluster().Replicas[position].Resharings = quota
		}
	}, nil
}

// advanceCeremony runs at the end of a batch. It activates a complete sharing together with the
// pending membership, or starts a scheduled resharing.
func (t *transaction) advanceCeremony() {
	if t.ceremony.Pending == nil {
		if t.seal.Age-t.ceremony.ActivationAge >= t.cluster.Parameters.ShareRefreshInterval {
			t.startCeremony()
		}
		return
	}
	if t.ceremony == t.base.ceremony {
		return
	}
	if t.rules.BoundsActivationRounds && !t.cluster.Pending.isEmpty() {
		t.advanceRound()
	}
	if sharing := t.ceremony.Pending.Complete(); sharing != nil {
		t.ceremony = &ceremony{Active: sharing, ActivationAge: t.seal.Age, LastID: t.ceremony.LastID}
		t.activatePendingChange()
		t.recordGeneratedRoot()
	}
}

// advanceRound makes the members of a pending membership acknowledge again if they have exceeded the round's window.
// A round ends only when all have acknowledged, so an absent member causes no entries and is the only one that is waited for.
func (t *transaction) advanceRound() {
	updated := *t.ceremony
	elapsed := t.seal.Time - updated.Activation.RoundStart // negative after a correction of the clocks
	if len(updated.Pending.WaitingFor()) == 0 && (elapsed < 0 || elapsed > toMilliseconds(updated.Activation.getRoundWindow())) {
		updated.Pending = updated.Pending.Clone()
		updated.Pending.ClearAcknowledgements()
		updated.Activation.DiscardedRoundCount = min(updated.Activation.DiscardedRoundCount+1, maxWindowDoublings)
	}
	if !updated.Pending.HasAcknowledgements() {
		updated.Activation.RoundStart = t.seal.Time
	}
	t.ceremony = &updated
}
