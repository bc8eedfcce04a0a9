package renewal

import (
	"crypto/ed25519"
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/crypto/dkg"
	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/internal/replica/signing"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

const (
	// ownRequestValidity is in log age, so it does not run out while there is no quorum.
	ownRequestValidity = 5 * time.Minute
	// ownRequestTimeout is how long one request may hold back those for other tasks.
	ownRequestTimeout = 2 * time.Second
	// minRenewalInterval bounds the renewals of a replica whose clock rejects every certificate.
	minRenewalInterval = time.Second
)

// The tasks, in order of urgency.
const (
	taskRenewal = iota
	taskAuthority
	taskCeremony
	taskRSAShare
	taskRotation
	taskResharing
	taskCount
)

// Config holds the inputs of a Renewer.
type Config struct {
	env.Env
	Keys  *keystore.Store
	Peers interface {
		GetSelf() schema.MemberID
		IsMember() bool
	}
	Frontend interface {
		SubmitOwn(encoded []byte, reply func(protocol.Message))
	}
	Committer interface {
		GetView() *state.View
		GetTarget() *schema.Head
	}
	Signer interface {
		GetMemberID() schema.MemberID
		Reconcile()
		Sign(targets []issuer.Target, lane issuer.Lane, timeout time.Duration, done func(issuer.Target, schema.Signature, error))
	}
	// IsStarted reports whether the replica has heard from a quorum and caught up.
	IsStarted func() bool
	// MayAdvanceCeremony is false while this member must delay a membership change.
	MayAdvanceCeremony func() bool
	// HasPassedRecovery reports whether the committed state follows an admin recovery, and is the latest that a quorum has shown.
	HasPassedRecovery func() bool
	// OnRenewed is called when the result of GetCredentials has changed.
	OnRenewed func()
}

// The Renewer closes the self-hosting loop: it makes the replica's own requests. Each run derives
// what is due from the committed state and the keys alone, so the first boot, a cold restart and
// steady operation are one path, and a crash loses nothing.
type Renewer struct {
	Config
	running sched.DeferredCall

	// The transport key is never stored: every start begins on the recovery channel.
	transportKey     ed25519.PrivateKey
	certificate      []byte
	validity         schema.Issuance
	certificateIndex int64
	certificateRoot  schema.RootID
	renewalCount     uint64

	// rootSignature is that of the TBSCertificate with signedRootHash.
	rootSignature  schema.Signature
	signedRootHash schema.Hash
	signingRoot    bool

	// ceremonyPayload and needsNewCeremony hold for this sharing and ceremony.
	sharing          *dkg.Sharing
	ceremony         *dkg.Ceremony
	ceremonyPayload  []byte
	needsNewCeremony bool
	// expiryCount counts this member's acknowledgements of the pending ceremony that have expired.
	expiryCount int

	// isNextKeyFresh reports that this process generated Keys.Next after the admins required the rotation with rotationSequence.
	isNextKeyFresh   bool
	rotationSequence uint64

	sequence uint64
	// Requests go one at a time, since a later one would supersede an earlier. A task has at most
	// one unanswered, and is not tried again before its notBefore.
	busyUntil  time.Duration
	unanswered [taskCount]bool
	notBefore  [taskCount]time.Duration
	// refusals holds the reason for each task that waits for a quota.
	refusals [taskCount]string
}

// Init must precede all other calls.
func (r *Renewer) Init(config Config) { r.Config = config }

// CountRenewals returns the number of transport certificates that this process has obtained.
func (r *Renewer) CountRenewals() uint64 { return r.renewalCount }

// NeedsNewCeremony reports whether only a new ceremony can give this member shares.
func (r *Renewer) NeedsNewCeremony() bool { return r.needsNewCeremony }

// RequestRun schedules RunDueTasks.
func (r *Renewer) RequestRun() { r.running.Request(r.Scheduler, r.RunDueTasks) }

// RunDueTasks follows the key ceremony, and submits the most urgent request that is due.
func (r *Renewer) RunDueTasks() {
	if !r.Peers.IsMember() && r.HasPassedRecovery() {
		r.discardDroppedCeremony()
	}
	r.advanceCeremony()
	r.Signer.Reconcile()
	now := r.Scheduler.Now()
	if r.Peers.GetSelf() == 0 || !r.IsStarted() || r.Committer.GetView().Membership().Epoch != r.GetChain().Epoch() {
		return
	}
	if r.StopOnError(r.markSuspectKey()) || now < r.busyUntil {
		return
	}
	tasks := [taskCount]func() bool{r.renewTransport, r.publishAuthority, r.postCeremonyStep, r.acknowledgeRSAShare, r.rotateSigningKey, r.requestResharing}
	for task, submitIfDue := range tasks {
		if r.unanswered[task] || now < r.notBefore[task] {
			continue
		}
		if submitIfDue() {
			return
		}
		r.refusals[task] = ""
	}
}

// HasCertificate reports whether the transport certificate is valid by the local clock. It suffices that the log's
// time has reached NotBefore, since a renewal would not yield an earlier one.
func (r *Renewer) HasCertificate() bool {
	now := schema.TimestampOf(r.Scheduler.WallTime())
	return r.certificate != nil && r.validity.NotBefore <= r.Committer.GetView().AdvanceToLogTime(now) && now < r.validity.NotAfter
}

// isRenewalDue is true from about half-life, with members staggered over a tenth of the lifetime, and
// once the signing key has changed or the root is retired.
func (r *Renewer) isRenewalDue() bool {
	members := r.GetChain().Latest().Members
	position := slices.IndexFunc(members, func(m schema.Member) bool { return m.ID == r.Peers.GetSelf() })
	lifetime := min(r.Committer.GetView().Parameters().CertificateLifetime, r.validity.NotAfter.Time().Sub(r.validity.NotBefore.Time()))
	remaining := lifetime/2 + lifetime/10*time.Duration(position)/time.Duration(len(members))
	return !r.HasCertificate() || r.validity.NotAfter.Time().Sub(r.Scheduler.WallTime()) < remaining ||
		peers.IsRequestedByRetiredKey(r.GetChain(), r.Peers.GetSelf(), r.certificateIndex) || !r.Committer.GetView().IsRootTrusted(r.certificateRoot)
}

func (r *Renewer) renewTransport() bool {
	if r.GetChain().Latest().Authority == nil || !r.Peers.IsMember() || !r.isRenewalDue() {
		return false
	}
	key, err := keystore.GenerateKey(r.Random)
	if r.StopOnError(err) {
		return false
	}
	operation := &schema.RenewTransport{Member: r.Name, TransportKey: schema.PublicKeyOf(key), MaxStateVersion: state.MaxStateVersion}
	start := r.Scheduler.Now()
	return r.submitOperation(taskRenewal, operation, nil, func(committed *protocol.Committed) {
		entry, err := schema.ParseEntry(committed.Receipt.Entry)
		if logged, isCertificate := entry.(*schema.CertificateEntry); !r.StopOnError(err) && isCertificate {
			r.transportKey, r.certificate, r.validity, r.certificateIndex = key, committed.Signed, logged.Issuance, committed.Receipt.Index
			r.certificateRoot = logged.Terms.Issuer.Root
			r.notBefore[taskRenewal] = r.Scheduler.Now() + minRenewalInterval
			r.renewalCount++
			r.Logger.Info("renewed transport certificate", "index", committed.Receipt.Index, "not_after", logged.NotAfter.Time(), "latency", r.Scheduler.Now()-start)
			r.OnRenewed()
			r.discardDroppedCeremony()
		}
	})
}

// publishAuthority has the logged root signed, on the first boot and in a rotation.
func (r *Renewer) publishAuthority() bool {
	root := r.Committer.GetView().UnpublishedRoot()
	if root == nil || !r.Peers.IsMember() {
		return false
	}
	if r.signedRootHash == root.Entry.TBSHash {
		return r.submitOperation(taskAuthority, &schema.PublishAuthority{RootSignature: r.rootSignature}, nil, nil)
	}
	if !r.signingRoot {
		r.signingRoot = true
		r.Signer.Sign([]issuer.Target{{Kind: issuer.Certificate, Index: root.Index}}, issuer.UrgentLane, signing.Timeout, func(_ issuer.Target, signature schema.Signature, err error) {
			r.signingRoot = false
			if err == nil {
				r.rootSignature, r.signedRootHash = signature, root.Entry.TBSHash
				r.RequestRun()
			}
		})
	}
	return false
}

// advanceCeremony stores new shares, erases old ones and derives the next ceremony step.
func (r *Renewer) advanceCeremony() {
	sharing, ceremony := r.Committer.GetView().Sharing(), r.Committer.GetView().Ceremony()
	if r.Signer.GetMemberID() == 0 || !r.IsStarted() && r.Peers.IsMember() || sharing == r.sharing && ceremony == r.ceremony || r.awaitsFirstHead() {
		return
	}
	step, err := dkg.ComputeStep(r.Signer.GetMemberID(), &r.Keys.Threshold, sharing, ceremony, r.Random)
	if err != nil {
		r.Logger.Warn("cannot take part in the key ceremony", "error", err)
	}
	if step.Persist == nil || !r.StopOnError(r.Keys.SetThreshold(step.Persist)) {
		if ceremony == nil || !ceremony.AcceptsAcknowledgements() {
			r.expiryCount = 0
		}
		r.sharing, r.ceremony, r.ceremonyPayload = sharing, ceremony, step.Payload
		r.needsNewCeremony = r.Keys.Threshold.NeedsNewCeremony(r.Signer.GetMemberID(), sharing, ceremony)
	}
}

// awaitsFirstHead reports whether a sharing has just activated with a membership that has signed no head yet. Until then
// the new sharing may lack a quorum of running holders, so the old one must not be erased.
func (r *Renewer) awaitsFirstHead() bool {
	view := r.Committer.GetView()
	return view.EndsEpoch() && view.SharingAge() == view.Seal().Age && r.Committer.GetTarget().Seal.Epoch == view.Seal().Epoch
}

// discardDroppedCeremony may run only after a renewal by this process has committed or, since a pending member
// makes none, with HasPassedRecovery. Until then, secrets that are ahead of the committed state
// may belong to entries that it has yet to fetch.
func (r *Renewer) discardDroppedCeremony() {
	view := r.Committer.GetView()
	kept := r.Keys.Threshold.DiscardDroppedCeremony(view.LastCeremonyID(), view.Ceremony())
	if kept != nil && !r.StopOnError(r.Keys.SetThreshold(kept)) {
		r.Logger.Warn("discarded the secrets of a key ceremony that an admin recovery has dropped")
		r.sharing, r.ceremony = nil, nil
	}
}

func (r *Renewer) postCeremonyStep() bool {
	return r.ceremonyPayload != nil && r.MayAdvanceCeremony() && r.submitOperation(taskCeremony, &schema.KeyCeremony{Payload: r.ceremonyPayload}, nil, nil)
}

func (r *Renewer) acknowledgeRSAShare() bool {
	for _, key := range r.Committer.GetView().ListRSAKeys() {
		if self := r.Peers.GetSelf(); r.Peers.IsMember() && key.FindHolder(self) >= 0 && !slices.Contains(key.Acknowledged, self) && r.Keys.FindRSAShare(key.Issuer.Root) != nil {
			return r.submitOperation(taskRSAShare, &schema.AcknowledgeRSAShare{Root: key.Issuer.Root}, nil, nil)
		}
	}
	return false
}

// requestResharing has the cluster replace shares that this member has lost.
func (r *Renewer) requestResharing() bool {
	view := r.Committer.GetView()
	return r.needsNewCeremony && view.AcceptsResharingRequest(r.Peers.IsMember()) &&
		r.submitOperation(taskResharing, &schema.RequestResharing{LastCeremony: view.LastCeremonyID()}, nil, nil)
}

// markSuspectKey marks Keys.Next if it predates a required rotation. It must run even while a request is
// unanswered, since that request may put the key in force and so clear the requirement.
func (r *Renewer) markSuspectKey() error {
	view, self := r.Committer.GetView(), r.Peers.GetSelf()
	isRequired, rotationSequence := view.IsRotationRequired(self), view.GetRotationSequence(self)
	if r.Keys.Next == nil {
		r.isNextKeyFresh, r.rotationSequence = isRequired, rotationSequence
	} else if isRequired && (!r.isNextKeyFresh || rotationSequence != r.rotationSequence) {
		return r.Keys.MarkNextSuspect()
	}
	return nil
}

// rotateSigningKey rotates on schedule, on command, and to end the life of a learner's key.
func (r *Renewer) rotateSigningKey() bool {
	isDue := r.Keys.Next != nil || r.Keys.IsSigningSuspect() || r.Keys.Learner != nil || r.Committer.GetView().IsRotationDue(r.Peers.GetSelf())
	return isDue && r.Peers.IsMember() && !r.StopOnError(r.Keys.PrepareRotation()) &&
		r.submitOperation(taskRotation, &schema.RotateSigningKey{NewKey: schema.PublicKeyOf(r.Keys.Next)}, r.Keys.Next, nil)
}

// submitOperation signs and submits operation, and reports whether it did. Approver and done may be nil.
func (r *Renewer) submitOperation(task int, operation schema.Operation, approver ed25519.PrivateKey, done func(*protocol.Committed)) bool {
	genesis, view := r.GetChain().GenesisHash(), r.Committer.GetView()
	r.sequence = schema.NextSequence(r.sequence, view.LogSize())
	validity, isAcknowledgement := ownRequestValidity, task == taskCeremony && view.IsConfirmingMembership()
	if isAcknowledgement {
		validity = state.ExtendActivationWindow(r.expiryCount) // it says that this member runs now
	}
	request, err := schema.NewRequestInGeneration(genesis, view.Seal().Generation, r.Keys.Signing, r.sequence, view.Seal().Age+validity, operation)
	if r.StopOnError(err) {
		return false
	}
	if approver != nil {
		request.Approve(genesis, approver)
	}
	r.unanswered[task], r.busyUntil = true, r.Scheduler.Now()+ownRequestTimeout
	r.Frontend.SubmitOwn(request.Marshal(), func(reply protocol.Message) {
		r.unanswered[task], r.busyUntil = false, 0
		switch reply := reply.(type) {
		case *protocol.Refused:
			r.notBefore[task] = r.Scheduler.Now() + min(max(reply.RetryAfter, env.PollInterval), 10*time.Second)
			if isAcknowledgement && reply.Code == schema.Expired {
				r.expiryCount++
			}
			if reply.RetryAfter > time.Second {
				r.refusals[task] = reply.Reason
			}
			r.Logger.Debug("own request was refused", "operation", fmt.Sprintf("%T", operation), "error", &reply.Refusal)
		case *protocol.Committed:
			if done != nil {
				done(reply)
			}
		}
		r.RequestRun()
	})
	return true
}

// GetCredentials returns the transport certificate and its key, which are nil until the first renewal.
func (r *Renewer) GetCredentials() ([]byte, ed25519.PrivateKey) { return r.certificate, r.transportKey }

// GetCertificateExpiry returns the zero time until the first renewal.
func (r *Renewer) GetCertificateExpiry() time.Time {
	if r.certificate == nil {
		return time.Time{}
	}
	return r.validity.NotAfter.Time()
}

// ListRefusals returns the reason for each task that waits for a quota.
func (r *Renewer) ListRefusals() []string {
	return slices.DeleteFunc(slices.Clone(r.refusals[:]), func(reason string) bool { return reason == "" })
}
