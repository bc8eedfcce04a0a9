package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// Under state version 3 a recovery was outside the log. The members then logged its loss, and voted on what the dropped
// branch had changed. The files named legacy replay those requests, which no program submits any more.
// See journal/padding-after-a-loss.md.

// A loss revokes its last minLostSerials indexes, and earlier ones while the CRL has at most maxLostSerials entries.
// That CRL has about 3.7 MB, which every consumer accepts.
const (
	minLostSerials = 1 << 17
	maxLostSerials = 165_000
)

// A lossTally is the part of the cluster record about RecordLoss requests. It is zero in every other state version.
type lossTally struct {
	// Time is that of the latest recorded recovery.
	Time schema.Timestamp
	// IsOpen holds until the log is padded to LostSize, and the indexes from KeptSize to EndIndex-1 are revoked.
	IsOpen   bool
	EndIndex int64
	// RevokesAll is set if the recovery has continued a log of state version 3. A certificate that the log has at
	// a dropped index is then revoked too, since a lost one may have the same serial number.
	RevokesAll bool
	// UpgradeIndex is that of the entry that has set state version 3.
	UpgradeIndex int64
	// Votes are for the losses that have not been opened.
	Votes []lossVote
	// Lifetime is how long the indexes are revoked. LifetimeVotes, which descend, raise it.
	Lifetime      time.Duration
	LifetimeVotes []lifetimeVote
}

func (l *loss) wireWithTally(c *wire.Codec) {
	l.Time.Wire(c)
	wire.Int64(c, &l.LostSize)
	c.Bool(&l.IsOpen)
	wire.Int64(c, &l.KeptSize)
	wire.Int64(c, &l.EndIndex)
	c.Bool(&l.RevokesAll)
	wire.Int64(c, &l.UpgradeIndex)
	wire.List(c, &l.Votes, schema.MaxMembers*maxLossVotesPerMember)
	schema.WireDuration(c, &l.Lifetime)
	wire.List(c, &l.LifetimeVotes, schema.MaxMembers)
}

// addRecovery opens the loss of recovery, or merges it with the open one.
func (l *loss) addRecovery(recovery *schema.Recovery) {
	keptSize, terms := recovery.Tree.Size, recovery.Terms
	if !l.IsOpen {
		l.IsOpen, l.KeptSize, l.EndIndex, l.RevokesAll = true, keptSize, 0, false
	}
	l.Time, l.LostSize = max(l.Time, terms.Time), max(l.LostSize, terms.LostSize)
	l.KeptSize, l.EndIndex = min(l.KeptSize, keptSize), max(l.EndIndex, terms.LostSize)
	l.RevokesAll = l.RevokesAll || keptSize > l.UpgradeIndex
	l.Votes = slices.DeleteFunc(l.Votes, func(vote lossVote) bool { return vote.isFor(recovery) })
}

// isPaddingFor reports whether a RecordLoss for recovery only requests the next batch of padding.
func (l *loss) isPaddingFor(recovery *schema.Recovery) bool {
	return l.IsOpen && recovery.Terms.Time == l.Time && recovery.Tree.Size >= l.KeptSize && recovery.Terms.LostSize <= l.EndIndex
}

// planLegacyRequest plans the operations that exist only in state version 3.
func (t *transaction) planLegacyRequest(request *VerifiedRequest) (effect, *schema.Refusal) {
	if !t.rules.TalliesLosses {
		return nil, schema.Refuse(schema.Conflict, "operation %T exists only in state version 3, and the cluster has version %d", request.Operation, t.base.seal.StateVersion)
	}
	switch o := request.Operation.(type) {
	case *schema.RecordLoss:
		return t.planRecordLoss(request, o)
	case *schema.RestoreSharing:
		return t.planRestoreSharing(request, o)
	case *schema.ReportLostLifetime:
		return t.planReportLostLifetime(request, o)
	case *schema.ReportLostMemberID:
		return t.planReportLostMemberID(request, o)
	case *schema.ReportLostRetirement:
		return t.planReportLostRetirement(request, o)
	default:
		return nil, schema.Refuse(schema.Malformed, "operation %T reports no loss", o)
	}
}

func (s *cluster) clearLossTallies() {
	s.Loss.lossTally = lossTally{}
	s.clearMemberIDVotes()
	s.clearRetirementVotes()
}

// closeLegacyLoss revokes the serial numbers below maxSize of a loss whose padding a recovery has interrupted.
func (t *transaction) closeLegacyLoss(maxSize int64) {
	if t.cluster.Loss.IsOpen {
		recorded := &t.editCluster().Loss
		recorded.LostSize, recorded.EndIndex = min(recorded.LostSize, maxSize), min(recorded.EndIndex, maxSize)
		recorded.Lifetime = t.computeLastCertificateEnd() - t.seal.Age
		t.revokeLostSerials()
	}
}

// checkRecovery accepts a recovery that is not yet recorded, and the recorded one while its loss is open. It needs votes
// unless the current admins have signed it and the log of base lacks dropped indexes. A faulty member can log one that
// retired admins have signed, or one that was signed and never applied.
func (s *cluster) checkRecovery(base *View, records recordSource, recovery *schema.Recovery) (needsVotes bool, refusal *schema.Refusal) {
	switch terms := recovery.Terms; {
	case terms == nil || terms.LostSize <= recovery.Tree.Size || len(recovery.Marks) == 0:
		return false, schema.Refuse(schema.Conflict, "the recovery to size %d has lost no entry", recovery.Tree.Size)
	case (terms.Time < s.Loss.Time || terms.Time == s.Loss.Time && !s.Loss.IsOpen) && !s.hasLossVotes(recovery):
		return false, schema.Refuse(schema.Superseded, "the recovery to size %d, or a later one, is already recorded", recovery.Tree.Size)
	}
	var signers, currentAdmins []schema.PublicKey
	for _, approval := range recovery.Approvals {
		signers = append(signers, approval.Key)
		if slices.Contains(s.Admins.Keys, approval.Key) {
			currentAdmins = append(currentAdmins, approval.Key)
		}
	}
	if len(currentAdmins) >= int(s.Admins.Threshold) { // the other signers may have been removed since the recovery
		signers = currentAdmins
	}
	if refusal = s.checkAdminSigners(signers); refusal != nil && !s.mayHaveBeenAdmins(records, signers) {
		return false, refusal
	}
	return (refusal != nil || base.logSize >= recovery.Terms.LostSize) && !s.Loss.isPaddingFor(recovery), nil
}

func (t *transaction) planRecordLoss(request *VerifiedRequest, o *schema.RecordLoss) (effect, *schema.Refusal) {
	position, authorRefusal := t.findAuthorMember(request)
	needsVotes, refusal := t.cluster.checkRecovery(t.base, t.records, &o.Recovery)
	if refusal = cmp.Or(authorRefusal, checkNoApprovals(request), refusal); refusal != nil {
		return nil, refusal
	}
	if t.cluster.Loss.isPaddingFor(&o.Recovery) {
		return func() {}, nil
	}
	id := t.cluster.Membership.Members[position].ID
	return func() {
		cluster := t.editCluster()
		cluster.addLossVote(id, &o.Recovery, schema.SequenceLogSize(request.Sequence))
		t.hasLossVote = true
		if cluster.countLossVotes(&o.Recovery) > cluster.Membership.MaxFaulty() || !needsVotes && !t.revokesLoggedCertificate(&o.Recovery) {
			cluster.Loss.addRecovery(&o.Recovery)
		}
	}, t.cluster.checkLossVote(id, &o.Recovery)
}

// revokesLoggedCertificate reports whether the loss of recovery, whose LostSize the log has not reached, would revoke
// a certificate of this log. Such a loss needs votes too. It scans the instances, so only an accepted vote may call it.
func (t *transaction) revokesLoggedCertificate(recovery *schema.Recovery) bool {
	if keptSize := recovery.Tree.Size; keptSize > t.cluster.Loss.UpgradeIndex {
		for index := range t.findCertificatesFrom(keptSize) {
			if index >= keptSize {
				return true
			}
		}
	}
	return false
}

// advanceLoss pads the log while a loss is open. The batch that reaches its size revokes the lost serial numbers.
func (t *transaction) advanceLoss() {
	if !t.cluster.Loss.IsOpen {
		return
	}
	for t.getNextIndex() < t.cluster.Loss.LostSize && len(t.entries) < MaxBatchRequests {
		t.appendEntry(&schema.PaddingEntry{})
	}
	if t.getNextIndex() < t.cluster.Loss.LostSize {
		return
	}
	recorded := &t.editCluster().Loss
	recorded.Lifetime, recorded.LifetimeVotes = t.computeLastCertificateEnd()-t.seal.Age, nil
	t.cluster.clearMemberIDVotes()
	for i := range t.cluster.Replicas { // the recovery completes only with the learners' rotations
		t.cluster.Replicas[i].Rotations = 0
	}
	if !t.haveLostCertificatesExpired() {
		t.revokeLostSerials()
	}
	recorded.IsOpen, t.revocationsChanged = false, true
}

// haveLostCertificatesExpired reports whether the loss is an old one, which the upgrade to state version 3 records.
func (t *transaction) haveLostCertificatesExpired() bool {
	recorded, parameters := &t.cluster.Loss, &t.cluster.Parameters
	return t.base.logSize > recorded.LostSize && t.cluster.getRoots().LongerLifetimeEnd < t.seal.Age &&
		recorded.Time+toMilliseconds(parameters.CertificateLifetime) < t.makeIssuance().NotBefore
}

func (t *transaction) revokeLostSerials() {
	recorded := &t.cluster.Loss
	firstIndex, isKept := max(recorded.KeptSize, recorded.EndIndex-maxLostSerials, 1), map[int64]bool{}
	if !recorded.RevokesAll {
		isKept = t.findCertificatesFrom(firstIndex)
	}
	if t.cluster.Root != nil {
		isKept[t.cluster.Root.Index] = true
	}
	for _, index := range t.cluster.getRoots().listBundledSerials() {
		isKept[index] = true
	}
	// The last lost certificate was issued before the recovery, and the log's time may still precede that.
	lifetime := recorded.Lifetime
	lost := issuedCertificate{NotAfter: truncateToSecond(max(t.seal.Time, recorded.Time) + toMilliseconds(lifetime)), EndAge: t.seal.Age + lifetime}
	revokedCount := t.records.Count(kindRevocation.prefix())
	for lost.Index = recorded.EndIndex - 1; lost.Index >= firstIndex; lost.Index-- {
		if !isKept[lost.Index] && !t.extendRevocation(lost) && (revokedCount < maxLostSerials || lost.Index >= recorded.EndIndex-minLostSerials) {
			t.revokeCertificate(lost)
			revokedCount++
		}
	}
}

// findCertificatesFrom returns the indexes of the members' certificates and, from firstIndex on, of the instances' that may
// be valid. A log before state version 3 uses the dropped indexes again.
func (t *transaction) findCertificatesFrom(firstIndex int64) map[int64]bool {
	found := map[int64]bool{}
	for i := range t.cluster.Replicas {
		for _, certificate := range t.cluster.Replicas[i].Certificates {
			found[certificate.Index] = true
		}
	}
	addCertificates := func(certificates []issuedCertificate) {
		for _, certificate := range certificates {
			if certificate.Index >= firstIndex {
				found[certificate.Index] = true
			}
		}
	}
	for _, value := range t.records.Scan(kindCertificatePage.prefix()) {
		addCertificates(decodeRecord[certificatePage](value).Certificates)
	}
	for timer := range t.indexes.timers.all() {
		if recordKind(timer.key[0]) != kindInstance {
			continue
		}
		if record, _ := loadRecord[instance](t.records, timer.key); record.getDeadline() != noDeadline {
			addCertificates(record.Certificates)
		}
	}
	return found
}
