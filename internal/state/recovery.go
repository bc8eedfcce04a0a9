package state

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// A recovery continues the log from a kept tree without consensus. Its first batch adopts the control record and
// undoes the authority of the lost entries. Serial numbers, CRL numbers, bundle versions and sequence numbers all derive
// from log indexes, so its batches then pad the log beyond the dropped branch. The last one ends the epoch.
// See journal/recovery-in-the-state-machine.md.

// A loss is the part of the cluster record about the entries that recoveries have dropped.
type loss struct {
	// The latest loss has dropped entries from KeptSize on. LostSize is the size of the largest dropped branch.
	KeptSize, LostSize int64
	// MinGeneration is that of the latest recovery that has replaced the root, and so may have dropped more than LostSize entries.
	MinGeneration uint64
	lossTally
}

// CheckRecovery returns an error unless the next batch may be one of plan. It does not check the root of plan.Kept.
// Pages is the result of LoadHistoryPages.
func (v *View) CheckRecovery(plan *schema.RecoveryPlan, pages ...*schema.HistoryPage) error {
	_, err := v.parseRecovery(plan, pages)
	return err
}

func (v *View) parseRecovery(plan *schema.RecoveryPlan, pages []*schema.HistoryPage) (*keyState, error) {
	if err := plan.Validate(); err != nil {
		return nil, err
	}
	isFirst := v.logSize == plan.Kept.Size && v.seal.Generation < plan.Generation
	isPadding := plan.Kept.Size < v.logSize && v.logSize <= plan.GetMaxSize() && v.seal.Generation == plan.Generation
	if !isFirst && !isPadding || v.seal.Epoch > plan.Epoch {
		return nil, fmt.Errorf("recovery %d pads from size %d to %d and ends epoch %d, but the log has size %d, epoch %d and generation %d",
			plan.Generation, plan.Kept.Size, plan.GetStartSize(), plan.Epoch, v.logSize, v.seal.Epoch, v.seal.Generation)
	}
	keys, err := parseControl(&plan.Control)
	if err == nil && isFirst {
		keys.pages, err = LoadHistoryPages(plan, FindPagesIn(pages))
	}
	return keys, err
}

// ExecuteRecovery runs the next batch of plan, which CheckRecovery must accept. The last one ends at plan.GetStartSize.
func (m *Machine) ExecuteRecovery(plan *schema.RecoveryPlan, pages ...*schema.HistoryPage) *Result {
	keys, err := m.view.parseRecovery(plan, pages)
	if err != nil {
		panic(fmt.Sprintf("state: execute an unchecked recovery: %v", err))
	}
	return m.executeTransaction(func(t *transaction) { t.runRecovery(plan, keys) })
}

// replayBatch executes a logged batch, whose last entry is seal, up to that seal. A batch with a
// first entry that the state does not accept is run as an ordinary one, and so fails to replay.
func (t *transaction) replayBatch(batch *SealedBatch, seal *schema.Seal) {
	switch entry := batch.entries[0].(type) {
	case *schema.RecoveryEntry:
		if keys, err := t.base.parseRecovery(&entry.Plan, batch.ListLoggedPages()); err == nil {
			t.runRecovery(&entry.Plan, keys)
			return
		}
	case *schema.LostEpochsEntry:
		if t.base.AcceptsLostEpochs(entry) {
			t.runLostEpochs(entry)
			return
		}
	}
	t.runSlot(seal.Proposer, seal.Time, seal.Age, batch.requests)
}

func (t *transaction) runRecovery(plan *schema.RecoveryPlan, keys *keyState) {
	t.beginSlot(0, 0)
	isLast := t.padLog(&schema.RecoveryEntry{Plan: *plan}, plan.GetStartSize(), keys.pages...)
	if t.seal.Generation != plan.Generation {
		t.seal.Generation = plan.Generation
		t.adoptPlan(plan, keys)
		// The kept tree may end with a boundary of plan.Epoch whose link no member has. The recovery's link replaces that.
		t.seal.Epoch = min(t.seal.Epoch, plan.Epoch)
		t.cluster.Membership.Epoch = t.seal.Epoch
	}
	if isLast {
		t.seal.Epoch, t.seal.Slot = plan.Epoch, uint64(plan.GetStartSize())
		t.editMembership()
	}
	t.storeSingletons()
}

// padLog appends first, pages and as much padding as fits in the batch. It reports whether the seal gives the log endSize entries.
func (t *transaction) padLog(first schema.Entry, endSize int64, pages ...*schema.HistoryPage) bool {
	batchEnd := min(endSize, t.base.logSize+MaxBatchEntries)
	if batchEnd == endSize-1 {
		batchEnd-- // the last batch needs two entries
	}
	t.appendEntry(first)
	for _, page := range pages {
		t.appendEntry(page)
	}
	for t.getNextIndex() < batchEnd-1 {
		t.appendEntry(&schema.PaddingEntry{})
	}
	return batchEnd == endSize
}

// adoptPlan makes every change of a recovery but that of the epoch. It appends no entry.
func (t *transaction) adoptPlan(plan *schema.RecoveryPlan, keys *keyState) {
	isUnchanged := !plan.AcceptsLoss() && plan.Control.Equal(t.base.buildControl(t.records))
	t.hasUnloggedControl = !plan.AcceptsLoss() && !isUnchanged
	// No branch has had a bundle or a CRL at this index.
	unusedIndex := plan.GetStartSize() - 1
	t.closeLegacyLoss(plan.GetMaxSize())
	t.adoptParameters(plan.Control.Parameters, keys)
	t.replaceAdmins(plan.Control.Admins)
	t.adoptMembers(&plan.Control, keys)
	if !isUnchanged {
		t.adoptRoots(keys)
		t.adoptRSAStatuses(keys)
		t.adoptSharing(keys)
		t.adoptRevocations(plan, keys.Revocations.prependPages(plan, keys.pages))
	}
	if plan.AcceptsLoss() {
		t.cluster.Loss.KeptSize, t.cluster.Loss.LostSize = plan.Kept.Size, max(t.cluster.Loss.LostSize, plan.LostSize)
	}
	if plan.ReplacesRoot {
		t.cluster.Loss.MinGeneration = plan.Generation
	}
	switch {
	case plan.Control.Authority == nil: // nothing has been issued
	case plan.ReplacesRoot:
		t.replaceRoot()
	default:
		t.revokeLostIndexes(plan)
	}
	if bundle := &t.editRoots().Bundle; len(bundle.Roots) > 0 && (!isUnchanged || plan.ReplacesRoot) {
		bundle.Version = unusedIndex
	}
	t.withdrawPublication(unusedIndex)
}

// adoptParameters also records when the certificates of any longer lifetime on the dropped branch have expired.
func (t *transaction) adoptParameters(parameters schema.Parameters, keys *keyState) {
	parameters.StateVersion = max(parameters.StateVersion, t.cluster.Parameters.StateVersion, recoveryStateVersion)
	t.setParameters(parameters)
	t.rules = t.cluster.getRules()
	extendAge(&t.editRoots().LongerLifetimeEnd, keys.Roots.LongerLifetimeEnd)
	if keys.LostLifetime > parameters.CertificateLifetime {
		extendAge(&t.editRoots().LongerLifetimeEnd, t.seal.Age+keys.LostLifetime)
	}
}

// adoptMembers keeps the replica record of each member that stays, and refills its quota so that a learner can rotate its key.
func (t *transaction) adoptMembers(control *schema.ControlRecord, keys *keyState) {
	cluster := t.editCluster()
	cluster.storeRotationPhases()
	kept := *cluster
	cluster.Membership.Members, cluster.Membership.Authority, cluster.Replicas = nil, control.Authority, nil
	for i := range kept.Membership.Members {
		t.retireMember(&kept.Membership.Members[i])
	}
	for i, member := range control.Members {
		t.addMember(member)
		if position := kept.findMember(member.ID); position >= 0 {
			cluster.Replicas[i] = kept.Replicas[position]
			cluster.Replicas[i].Rotations, cluster.Replicas[i].Resharings = 0, 0
			if kept.Membership.Members[position].SigningKey != member.SigningKey {
				cluster.Replicas[i].KeyAge, cluster.Replicas[i].Certificates = t.seal.Age, nil
			}
		}
		if slices.Contains(keys.RequiredRotations, member.ID) {
			cluster.Replicas[i].RotationRequired = true
		}
	}
	cluster.Pending, cluster.LastMemberID = keys.Pending, max(cluster.LastMemberID, control.LastMemberID)
	for _, member := range slices.Concat(control.Members, keys.Pending.Add) {
		cluster.LastMemberID = max(cluster.LastMemberID, member.ID)
	}
}

// adoptRoots restarts the current step of a rotation, since the log age of the dropped branch is unknown. It keeps
// only those RSA roots that both branches have, and leaves the bundle's version to the caller.
func (t *transaction) adoptRoots(keys *keyState) {
	roots, adopted := t.editRoots(), keys.Roots
	adopted.Sequence, adopted.LongerLifetimeEnd = roots.Sequence, roots.LongerLifetimeEnd
	adopted.Bundle.Version, adopted.Bundle.ExtraRoots = 0, nil
	isRSARootKept := func(id schema.RSARootID) bool {
		return slices.Contains(keys.RSARoots, id) && (roots.getRSAStatus(id) == 0 || len(adopted.Bundle.Roots) > 0) && !adopted.isReplacing()
	}
	if len(adopted.Bundle.Roots) > 0 {
		adopted.Bundle.ExtraRoots = keys.mergeExtraRoots(t.selectKeptExtraRoots(isRSARootKept))
	}
	if t.rules.SurvivesClockCorrections && adopted.Alias.Root > roots.LastRootID && !adopted.isReplacing() { // the lost entries have finished a replacement
		t.deleteRecords(kindForgottenHead, kindForgottenPage)
	}
	adopted.RSAKeys, adopted.Bundle.RSARoots, adopted.Bundle.JWTKeys = roots.RSAKeys, roots.Bundle.RSARoots, roots.Bundle.JWTKeys
	adopted.retainRSARoots(isRSARootKept)
	if *roots = adopted; roots.Rotation != nil && !roots.isGenerating() {
		roots.Rotation.Deadline = max(t.computeLastCertificateEnd(), t.seal.Age+roots.Rotation.Delay)
	}
}

// mergeExtraRoots returns the roots of kept that ExtraRootHashes identifies, and then ExtraRoots.
func (k *keyState) mergeExtraRoots(kept []schema.ExtraRoot) (merged []schema.ExtraRoot) {
	for _, root := range kept {
		isIdentified := slices.Contains(k.ExtraRootHashes, sha256.Sum256(root.Certificate))
		if isIdentified && !hasExtraRoot(k.ExtraRoots, root.Name) && len(merged)+len(k.ExtraRoots) < schema.MaxExtraRoots {
			merged = append(merged, root)
		}
	}
	return append(merged, k.ExtraRoots...)
}

// adoptRSAStatuses follows adoptRoots, and repeats the lost activations. A root whose successor is lost stays active, so that issuance continues.
func (t *transaction) adoptRSAStatuses(keys *keyState) {
	roots := t.editRoots()
	for _, id := range slices.Concat(keys.RetiringRSARoots, keys.ActiveRSARoots) {
		if roots.getRSAStatus(id) == schema.RootPending {
			t.activateRSARoot(id)
		}
	}
	if slices.ContainsFunc(keys.ActiveRSARoots, func(id schema.RSARootID) bool { return roots.getRSAStatus(id) == 0 }) {
		return
	}
	for _, id := range keys.RetiringRSARoots {
		if roots.getRSAStatus(id) == schema.RootActive { // the lost entries have activated its successor, and then retired that
			*roots.findRSAStatus(id) = schema.RootRetiring
			roots.findRSAKey(id).Deadline = t.computeLastCertificateEnd()
		}
	}
}

// adoptSharing follows adoptMembers and adoptRoots. It restarts a pending ceremony, whose steps on the dropped branch are lost.
func (t *transaction) adoptSharing(keys *keyState) {
	kept, roots := t.ceremony, t.cluster.getRoots()
	t.ceremony = &ceremony{Active: keys.Sharing, ActivationAge: kept.ActivationAge, LastID: max(kept.LastID, keys.LastCeremonyID)}
	t.ceremony.Activation.AcceptsLogLoss = keys.AcceptsLogLoss && !keys.Pending.isEmpty()
	if keys.Sharing == nil {
		t.editCluster().Root = nil
		t.startCeremony()
		return
	}
	if kept.Active == nil || kept.Active.ID != keys.Sharing.ID {
		t.ceremony.ActivationAge = t.seal.Age
	}
	if keys.LastCeremonyID > keys.Sharing.ID || !keys.Pending.isEmpty() || !slices.Equal(roots.listKeyedRoots(), keys.Sharing.Roots) {
		t.startCeremony()
	}
	newestID := roots.Issuers[len(roots.Issuers)-1].Root
	if roots.isGenerating() && keys.Sharing.FindRootGroup(roots.LastRootID) != nil {
		newestID = roots.LastRootID
	}
	newest := schema.RootEntry{Root: newestID, CAKey: keys.Sharing.FindRootGroup(roots.getKeyID(newestID)).PublicKey}
	if logged := t.cluster.Root; logged == nil || logged.Entry.Root != newest.Root || logged.Entry.CAKey != newest.CAKey {
		t.editCluster().Root = &LoggedRoot{Entry: newest}
	}
}

// revokeLostIndexes lists every lost index as a serial number, except those of the roots.
func (t *transaction) revokeLostIndexes(plan *schema.RecoveryPlan) {
	parameters := &t.cluster.Parameters
	// The margin covers what the log's time and age can gain on the clocks.
	remaining := t.computeLastCertificateEnd() - t.seal.Age + 4*parameters.MaxClockSkew + parameters.MaxAgeStep()
	lost := issuedCertificate{NotAfter: truncateToSecond(min(max(t.seal.Time, plan.LostTime), maxBatchTime) + toMilliseconds(remaining)), EndAge: t.seal.Age + remaining}
	rootSerials := t.cluster.listRootSerials()
	for lost.Index = plan.Kept.Size; lost.Index < plan.LostSize; lost.Index++ {
		if !slices.Contains(rootSerials, lost.Index) && !t.extendRevocation(lost) {
			t.revokeCertificate(lost)
		}
	}
}

// withdrawPublication leaves the state without a CRL until the next is due. It announces one at index, which has none,
// so that no client takes an earlier one for the latest.
func (t *transaction) withdrawPublication(index int64) {
	t.editCluster().RevocationList, t.publication = nil, nil
	if t.cluster.Membership.Authority != nil {
		t.storeEndpoint(nametrie.MakeRevocationListEndpoint(index))
	}
}

// checkLoss refuses a request that may have been made for a dropped branch.
func (t *transaction) checkLoss(request *VerifiedRequest) *schema.Refusal {
	recorded := &t.cluster.Loss
	switch _, isRecordLoss := request.Operation.(*schema.RecordLoss); {
	case request.Generation > t.seal.Generation: // the author may have seen a later head than this replica
		return schema.Refuse(schema.Unavailable, "the request has generation %d, and the log has generation %d", request.Generation, t.seal.Generation)
	case request.Generation < recorded.MinGeneration:
		return schema.Refuse(schema.Superseded, "the request was made in generation %d, and the admin recovery of generation %d has since dropped entries",
			request.Generation, recorded.MinGeneration)
	case isRecordLoss || recorded.LostSize == 0:
		return nil
	case recorded.IsOpen:
		return schema.Refuse(schema.Unavailable, "the log is being padded to the %d entries that it had before an admin recovery", recorded.LostSize)
	case schema.SequenceLogSize(request.Sequence) <= recorded.LostSize:
		return schema.Refuse(schema.Superseded, "the request was made at log size %d, and an admin recovery has since dropped the entries %d to %d",
			schema.SequenceLogSize(request.Sequence), recorded.KeptSize, recorded.LostSize-1)
	default:
		return nil
	}
}
