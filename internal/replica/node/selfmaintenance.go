package node

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/crypto/dkg"
	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const (
	// ownRequestValidity is in log age, so it does not run out while there is no quorum.
	ownRequestValidity = 5 * time.Minute
	// ownRequestTimeout is how long one request may hold back those for other duties.
	ownRequestTimeout = 2 * time.Second
	// minRenewalInterval bounds the renewals of a replica whose clock rejects every certificate.
	minRenewalInterval = time.Second
)

// The duties, in order of urgency.
const (
	dutyRenewal = iota
	dutyAuthority
	dutyCeremony
	dutyRotation
	dutyResharing
	dutyCount
)

// The selfMaintenance closes the self-hosting loop: it makes the replica's own requests. Each run derives
// what is due from the committed state and the keys alone, so the first boot, a cold restart and
// steady operation are one path, and a crash loses nothing.
type selfMaintenance struct {
	*Node
	running deferredCall

	// The transport key is never stored: every start begins on the recovery channel.
	transportKey     ed25519.PrivateKey
	certificate      []byte
	validity         schema.Issuance
	certificateIndex int64

	rootSignature *schema.Signature
	signingRoot   bool

	// ceremonyPayload and needsNewCeremony hold for this sharing and ceremony.
	sharing          *dkg.Sharing
	ceremony         *dkg.Ceremony
	ceremonyPayload  []byte
	needsNewCeremony bool

	sequence uint64
	// Requests go one at a time, since a later one would supersede an earlier. A duty has at most
	// one unanswered, and is not tried again before its notBefore.
	busyUntil  time.Duration
	unanswered [dutyCount]bool
	notBefore  [dutyCount]time.Duration
	// refusals holds the reason for each duty that waits for a quota.
	refusals [dutyCount]string
}

func (u *selfMaintenance) requestRun() { u.running.request(u.scheduler, u.run) }

func (u *selfMaintenance) run() {
	u.advanceCeremony()
	u.signing.reconcile()
	now := u.scheduler.Now()
	if u.peers.self == 0 || !u.startup.isComplete() || u.committer.view.Membership().Epoch != u.chain.Epoch() || now < u.busyUntil {
		return
	}
	duties := [dutyCount]func() bool{u.renewTransport, u.publishAuthority, u.postCeremonyStep, u.rotateSigningKey, u.requestResharing}
	for duty, submitIfDue := range duties {
		if u.unanswered[duty] || now < u.notBefore[duty] {
			continue
		}
		if submitIfDue() {
			return
		}
		u.refusals[duty] = ""
	}
}

// hasCertificate reports whether the transport certificate is valid by the local clock.
func (u *selfMaintenance) hasCertificate() bool {
	now := schema.TimestampOf(u.scheduler.WallTime())
	return u.certificate != nil && u.validity.NotBefore <= now && now < u.validity.NotAfter
}

// isRenewalDue is true from about half-life, with members staggered over a tenth of the lifetime, and
// once the signing key has changed.
func (u *selfMaintenance) isRenewalDue() bool {
	members := u.chain.Latest().Members
	position := slices.IndexFunc(members, func(m schema.Member) bool { return m.ID == u.peers.self })
	lifetime := min(u.committer.view.Parameters().CertificateLifetime, u.validity.NotAfter.Time().Sub(u.validity.NotBefore.Time()))
	remaining := lifetime/2 + lifetime/10*time.Duration(position)/time.Duration(len(members))
	return !u.hasCertificate() || u.validity.NotAfter.Time().Sub(u.scheduler.WallTime()) < remaining ||
		isRequestedByRetiredKey(u.chain, u.peers.self, u.certificateIndex)
}

func (u *selfMaintenance) renewTransport() bool {
	if u.chain.Latest().Authority == nil || !u.peers.isMember || !u.isRenewalDue() {
		return false
	}
	key, err := keystore.GenerateKey(u.config.Random)
	if !u.succeeded(err) {
		return false
	}
	operation := &schema.RenewTransport{Member: u.config.Name, TransportKey: schema.PublicKeyOf(key), MaxStateVersion: state.MaxStateVersion}
	start := u.scheduler.Now()
	return u.submit(dutyRenewal, operation, nil, func(committed *protocol.Committed) {
		entry, err := schema.ParseEntry(committed.Receipt.Entry)
		if logged, isCertificate := entry.(*schema.CertificateEntry); u.succeeded(err) && isCertificate {
			u.transportKey, u.certificate, u.validity, u.certificateIndex = key, committed.Signed, logged.Issuance, committed.Receipt.Index
			u.notBefore[dutyRenewal] = u.scheduler.Now() + minRenewalInterval
			u.counters.Renewals++
			u.logger.Info("renewed transport certificate", "index", committed.Receipt.Index, "not_after", logged.NotAfter.Time(), "latency", u.scheduler.Now()-start)
			u.peers.update()
			u.discardDroppedCeremony()
		}
	})
}

// publishAuthority has the logged root signed, on the first boot.
func (u *selfMaintenance) publishAuthority() bool {
	root := u.committer.view.UnpublishedRoot()
	if root == nil || !u.peers.isMember {
		return false
	}
	if u.rootSignature != nil {
		return u.submit(dutyAuthority, &schema.PublishAuthority{RootSignature: *u.rootSignature}, nil, nil)
	}
	if !u.signingRoot {
		u.signingRoot = true
		u.signing.sign([]issuer.Target{{Kind: issuer.Certificate, Index: root.Index}}, true, signingTimeout, func(_ issuer.Target, signature schema.Signature, err error) {
			if u.signingRoot = false; err == nil {
				u.rootSignature = &signature
				u.requestRun()
			}
		})
	}
	return false
}

// advanceCeremony stores new shares, erases old ones and derives the next ceremony step.
func (u *selfMaintenance) advanceCeremony() {
	sharing, ceremony := u.committer.view.Sharing(), u.committer.view.Ceremony()
	if u.signing.self == 0 || !u.startup.isComplete() && u.peers.isMember || sharing == u.sharing && ceremony == u.ceremony {
		return
	}
	step, err := dkg.Advance(u.signing.self, &u.keys.Threshold, sharing, ceremony, u.config.Random)
	if err != nil {
		u.logger.Warn("cannot take part in the key ceremony", "error", err)
	}
	if step.Persist == nil || u.succeeded(u.keys.SetThreshold(step.Persist)) {
		u.sharing, u.ceremony, u.ceremonyPayload = sharing, ceremony, step.Payload
		u.needsNewCeremony = u.keys.Threshold.NeedsNewCeremony(u.signing.self, sharing, ceremony)
	}
}

// discardDroppedCeremony may run only after a renewal by this process has committed. Until then,
// secrets that are ahead of the committed state may belong to entries that it has yet to fetch.
func (u *selfMaintenance) discardDroppedCeremony() {
	view := u.committer.view
	kept := u.keys.Threshold.DiscardDroppedCeremony(view.LastCeremonyID(), view.Ceremony())
	if kept != nil && u.succeeded(u.keys.SetThreshold(kept)) {
		u.logger.Warn("discarded the secrets of a key ceremony that an admin recovery has dropped")
		u.sharing, u.ceremony = nil, nil
	}
}

func (u *selfMaintenance) postCeremonyStep() bool {
	return u.ceremonyPayload != nil && u.mayAdvanceCeremony() && u.submit(dutyCeremony, &schema.KeyCeremony{Payload: u.ceremonyPayload}, nil, nil)
}

// requestResharing has the cluster replace shares that this member has lost.
func (u *selfMaintenance) requestResharing() bool {
	view := u.committer.view
	return u.needsNewCeremony && u.peers.isMember && view.Parameters().StateVersion > 1 &&
		u.submit(dutyResharing, &schema.RequestResharing{LastCeremony: view.LastCeremonyID()}, nil, nil)
}

// rotateSigningKey rotates on schedule, on command, and to end the life of a learner's key. It does
// not rotate in a log whose shares this member has erased: the admins can restore a later log only
// while the old key exists.
func (u *selfMaintenance) rotateSigningKey() bool {
	if u.keys.Threshold.HasErasedShares(u.getExecutedSharingID()) {
		return false
	}
	isDue := u.keys.Next != nil || u.keys.Learner != nil || u.committer.view.IsRotationDue(u.peers.self)
	return isDue && u.peers.isMember && u.succeeded(u.keys.PrepareRotation()) &&
		u.submit(dutyRotation, &schema.RotateSigningKey{NewKey: schema.PublicKeyOf(u.keys.Next)}, u.keys.Next, nil)
}

// submit signs and submits operation, and reports whether it did. Approver and done may be nil.
func (u *selfMaintenance) submit(duty int, operation schema.Operation, approver ed25519.PrivateKey, done func(*protocol.Committed)) bool {
	genesis, view := u.chain.GenesisHash(), u.committer.view
	u.sequence = schema.NextSequence(u.sequence, view.LogSize())
	request, err := schema.NewRequest(genesis, u.keys.Signing, u.sequence, view.Seal().Age+ownRequestValidity, operation)
	if !u.succeeded(err) {
		return false
	}
	if approver != nil {
		request.Approve(genesis, approver)
	}
	u.unanswered[duty], u.busyUntil = true, u.scheduler.Now()+ownRequestTimeout
	u.intake.submitOwn(request.Marshal(), func(reply protocol.Message) {
		u.unanswered[duty], u.busyUntil = false, 0
		switch reply := reply.(type) {
		case *protocol.Refused:
			u.notBefore[duty] = u.scheduler.Now() + min(max(reply.RetryAfter, pollInterval), 10*time.Second)
			if reply.RetryAfter > time.Second {
				u.refusals[duty] = reply.Reason
			}
			u.logger.Debug("own request was refused", "operation", fmt.Sprintf("%T", operation), "error", &reply.Refusal)
		case *protocol.Committed:
			if done != nil {
				done(reply)
			}
		}
		u.requestRun()
	})
	return true
}
