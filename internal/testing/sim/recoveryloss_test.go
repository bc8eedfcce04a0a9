package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/consensus/pbft"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/planner"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/schema"
)

func issueCertificate(t *testing.T, w *Workload) (serial int64) {
	t.Helper()
	w.Issue()
	require(t, w.Drain(10*time.Second))
	return w.Issued[len(w.Issued)-1].Receipt.Index
}

// No receipt and no head of the dropped branch remains, so only the key directories know its size.
func TestRestoreUsesNoDroppedIndexAndRevokesTheLostCertificates(t *testing.T) {
	for version := uint16(1); version <= schema.LatestStateVersion; version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			cluster, workload := bootClusterWithLookups(t, version)
			members, keptSerial := cluster.Replicas, issueCertificate(t, workload)
			require(t, cluster.RunFor(1500*time.Millisecond))
			restoreBackup := createLogBackup(t, members[0])
			lostSerial := issueCertificate(t, workload)
			require(t, cluster.RunFor(100*time.Millisecond))
			droppedSize := int64(len(cluster.Entries()))

			restoreBackup(members...)
			restoreBackup(members...) // the size outlives a second loss
			requireNoPlan(t, cluster, planner.Options{}, planner.LossNotAccepted)
			request := planRecovery(t, cluster, acceptLoss())
			for _, lostSize := range []int64{0, droppedSize - 1} {
				requireRefusal(t, editAndApprove(cluster, request, func(r *protocol.SignRecovery) { r.Plan.LostSize = lostSize }), "has had", members...)
			}
			submitRecovery(t, cluster, request)
			requireRecovered(t, workload, 2)
			if isRevoked(t, members[0], keptSerial) || !isRevoked(t, members[0], lostSerial) {
				t.Errorf("expected the CRL to list serial number %d and not %d", lostSerial, keptSerial)
			}
			if number := members[0].Node.CommittedView().Publication().Index; number < droppedSize {
				t.Errorf("the CRL has number %d, expected at least %d", number, droppedSize)
			}
			for _, member := range members {
				killProcess(member)
				requireLearnerAtStart(t, member, false)
			}
		})
	}
}

func TestLossThatNoCRLCanListReplacesTheRoot(t *testing.T) {
	f := newLossFixture(t, nil)
	f.startParticipants(t)
	cluster, participants := f.cluster, f.listParticipants()
	request := planRecovery(t, cluster, acceptLoss(f.abandoned...))
	request = editAndApprove(cluster, request, func(r *protocol.SignRecovery) { r.Plan.LostSize = f.keptSize + schema.MaxListedLoss + 1 })
	requireRefusal(t, request, "keeps the root", participants...)
	submitRecovery(t, cluster, editAndApprove(cluster, request, func(r *protocol.SignRecovery) { r.Plan.ReplacesRoot = true }))
	requireRecovered(t, f.Workload, 0)
	if bundleCount := countBundlesWithFirstRoot(t, cluster); bundleCount > 0 {
		t.Errorf("%d members serve a bundle with the root of the lost certificates, expected none", bundleCount)
	}
}

// The key directories of earlier releases may record no size, so nothing shows whether the restored log is complete.
func TestMembersWithoutARecordedSizeSignOnlyALoss(t *testing.T) {
	cluster, workload := bootForRecovery(t)
	members, restoreBackup := cluster.Replicas, createLogBackup(t, cluster.Replicas[0])
	issueCertificate(t, workload)
	crashAll(members...)
	for _, member := range members {
		require(t, errors.Join(member.Keys.Remove(keystore.LogSizeFileName), disk.RemoveIfExists(member.Keys, keystore.PeakLogSizeFileName), member.Keys.Sync()))
	}
	restoreBackup(members...)
	crashAll(members...) // a start must not take the restored log for the executed one
	startAll(members...)
	requireRefusal(t, buildRequest(t, members[0], nil), "loss", members...)
	requireNoPlan(t, cluster, planner.Options{}, planner.LossNotAccepted)
	requireNoPlan(t, cluster, acceptLoss(), planner.RootNotReplaced)
}

func TestLostCertificateStaysRevokedUntilItExpires(t *testing.T) {
	const keptLifetime = 20 * time.Second
	for name, test := range map[string]struct{ lifetime, clockOffset time.Duration }{
		"longer lifetime": {10 * keptLifetime, 0},
		"dated ahead":     {keptLifetime, 3 * keptLifetime},
	} {
		t.Run(name, func(t *testing.T) {
			cluster := newCluster(t)
			parameters := schema.DefaultParameters(keptLifetime)
			parameters.KeyRotationInterval, parameters.ShareRefreshInterval, parameters.Retention = time.Hour, time.Hour, time.Hour
			cluster.Genesis.Parameters = parameters
			workload, err := cluster.Boot(0)
			require(t, err)
			require(t, cluster.RunFor(2*time.Second))
			restoreBackup := createLogBackup(t, cluster.Replicas[0])
			parameters.CertificateLifetime, cluster.ClockOffset = test.lifetime, test.clockOffset
			require(t, workload.Administer(&schema.SetParameters{Parameters: parameters}))
			lostSerial := issueCertificate(t, workload)

			restoreBackup(cluster.Replicas...)
			cluster.ClockOffset = 0
			recoverCluster(t, cluster, acceptLoss())
			waitForMargin(t, cluster, 2)
			require(t, cluster.RunFor(2*keptLifetime))
			if !isRevoked(t, cluster.Replicas[0], lostSerial) {
				t.Errorf("serial number %d is not revoked after %v, and its certificate is valid", lostSerial, 2*keptLifetime)
			}
		})
	}
}

// The survivors have learned a head from the only holders of its entries, which then fail permanently.
func TestRecoveryDiscardsAHeadWhoseEntriesAreLost(t *testing.T) {
	for _, location := range []string{"memory", "WAL", "epoch chain"} {
		t.Run(location, func(t *testing.T) {
			cluster, workload := bootForRecovery(t)
			lost, abandoned, survivors := cluster.Replicas[:3], cluster.Replicas[3:5], cluster.Replicas[5:]
			dropMessages(cluster, func(to *Replica, outer peermsg.Message, _ pbft.Message) bool {
				return slices.Contains(survivors, to) && !isType[*peermsg.HeadUpdate](outer)
			})
			workload.Avoid(survivors...)
			workload.FloodRegistrations(lost[0], 20)
			if location == "epoch chain" {
				rotate(t, workload, abandoned[0])
			}
			require(t, cluster.RunFor(3*time.Second))
			crashAll(lost...)
			if location == "WAL" { // a view change writes the checkpoint
				dropMessages(cluster, func(_ *Replica, outer peermsg.Message, _ pbft.Message) bool {
					return isType[*peermsg.FetchEntries](outer)
				})
				require(t, cluster.RunFor(5*time.Second))
			}
			crashAll(abandoned...)
			cluster.Network.Intercept = nil
			restartAsLearners(t, cluster, lost)
			requireNoPlan(t, cluster, planner.Options{Abandoned: listNames(abandoned)}, planner.LossNotAccepted)
			recoverCluster(t, cluster, acceptLoss(abandoned...))
			crashAll(survivors...)
			startAll(survivors...)
			requireRecovered(t, workload, 0)
		})
	}
}

// The admins sign a loss while five volumes are absent. Two return before the submission.
func TestSignedLossIsRefusedOnceAVolumeHasReturned(t *testing.T) {
	cluster, workload := bootForRecovery(t)
	lost, holders, survivors := cluster.Replicas[:3], cluster.Replicas[3:5], cluster.Replicas[5:]
	crashAll(survivors...)
	serial := issueCertificate(t, workload)
	unmountVolumes(lost...)
	mountVolumes := unmountVolumes(holders...)
	startAll(cluster.Replicas...)
	request := planRecovery(t, cluster, acceptLoss())

	mountVolumes()
	requireSubmissionError(t, cluster, request, planner.Unreachable)
	startAll(holders...)
	requireRefusal(t, request, "has changed", holders...)
	requireSubmissionError(t, cluster, request, planner.Rejected)
	requireKeptSize(t, cluster, serial+1)
	requireRecovered(t, workload, 2)
}

func requireSubmissionError(t *testing.T, cluster *Cluster, request *protocol.SignRecovery, expected planner.Cause) {
	t.Helper()
	_, err := cluster.NewPlanner().Submit(request)
	if failure, isPlannerError := errors.AsType[*planner.Error](err); !isPlannerError || failure.Cause != expected {
		t.Fatalf("the submission returns %v, expected cause %d", err, expected)
	}
}

// The abandoned members return with the lost certificate, and in one case a key rotation, before a quorum has signed its loss.
func TestReturnedEntriesReplaceAnIncompleteLoss(t *testing.T) {
	for name, test := range map[string]struct {
		signerCount           int
		restarts, hasRotation bool
	}{
		"unsigned":                   {},
		"four signatures":            {signerCount: 4},
		"four signatures, restart":   {signerCount: 4, restarts: true},
		"four signatures, new epoch": {signerCount: 4, hasRotation: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newLossFixture(t, func(f *lossFixture) {
				if test.hasRotation {
					rotate(t, f.Workload, f.abandoned[0])
				}
			})
			f.startParticipants(t)
			cluster, participants := f.cluster, f.listParticipants()
			first := planRecovery(t, cluster, acceptLoss(f.abandoned...))
			if test.signerCount > 0 {
				collectSignatures(t, first, participants[:test.signerCount]...)
			}
			startAll(f.abandoned...)
			require(t, cluster.RunFor(3*time.Second))
			if test.restarts {
				crashAll(cluster.Replicas...)
				startAll(cluster.Replicas...)
			}
			requireSubmissionError(t, cluster, first, planner.Rejected)
			requireKeptSize(t, cluster, f.droppedChain.Head.Size)
			requireRefusal(t, first, "ends epoch", participants...)
			requireRecovered(t, f.Workload, 2)
		})
	}
}

// Each restore drops the earlier recoveries from the log, and the chain keeps them. The last member misses all of them.
func TestRepeatedRestoresKeepEveryRecovery(t *testing.T) {
	const recoveryCount = 18
	cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
	participants, absent := cluster.Replicas[:6], cluster.Replicas[6]
	restoreBackup, firstSerial := createLogBackup(t, participants[0]), issueCertificate(t, workload)
	require(t, cluster.RunFor(1500*time.Millisecond))
	for range recoveryCount {
		restoreBackup(participants...)
		recoverCluster(t, cluster, acceptLoss(absent))
	}
	crashAll(participants...)
	startAll(participants...)
	requireRecovered(t, workload, 1)
	if count := len(participants[0].Node.Chain().ListRecoveries()); count != recoveryCount || !isRevoked(t, participants[0], firstSerial) {
		t.Errorf("the chain has %d recoveries, expected %d and a CRL with serial number %d", count, recoveryCount, firstSerial)
	}
	requireStopOnDroppedBranch(t, absent)
	absent.WipeData()
	requireRejoin(t, workload, absent)
}

// The backup's head has the cosignatures of a quorum, and its certificate is revoked.
func TestBackupOfADroppedBranchIsNotKept(t *testing.T) {
	cluster, workload := bootForRecovery(t)
	members, restoreEarlierBackup := cluster.Replicas, createLogBackup(t, cluster.Replicas[0])
	droppedSerial := issueCertificate(t, workload)
	require(t, cluster.RunFor(1500*time.Millisecond))
	restoreDroppedBackup, droppedHead := createLogBackup(t, members[0]), getCommittedHead(members[0])
	restoreEarlierBackup(members...)
	first := recoverCluster(t, cluster, acceptLoss())
	requireRecovered(t, workload, 2)

	restoreDroppedBackup(members...)
	request := planRecovery(t, cluster, acceptLoss())
	requireRefusal(t, editAndApprove(cluster, request, func(r *protocol.SignRecovery) {
		r.Plan.Kept, r.Kept = droppedHead.Tree, *schema.NewHeadProof(droppedHead)
	}), "dropped", members...)
	requireRefusal(t, editAndApprove(cluster, request, func(r *protocol.SignRecovery) { r.Plan.Kept, r.Plan.LostSize = first.Kept, 0 }), "with which epoch", members...)
	submitRecovery(t, cluster, request)
	requireRecovered(t, workload, 2)
	if !isRevoked(t, members[0], droppedSerial) {
		t.Errorf("serial number %d is not revoked", droppedSerial)
	}
}

// The restored replica truncates its log to what the first recovery has kept, and has no head of that size.
func TestOneBackupOfADroppedBranchRestoresTheKeptEntries(t *testing.T) {
	cluster, workload := bootForRecovery(t)
	members, restoreShorterBackup := cluster.Replicas, createLogBackup(t, cluster.Replicas[0])
	issueCertificate(t, workload)
	require(t, cluster.RunFor(1500*time.Millisecond))
	restoreLongerBackup := createLogBackup(t, members[0])
	restoreShorterBackup(members...)
	first := recoverCluster(t, cluster, acceptLoss())
	requireRecovered(t, workload, 2)
	restartAsLearners(t, cluster, members[:3])
	recoverCluster(t, cluster, planner.Options{})
	requireRecovered(t, workload, 2)

	crashAll(members...)
	restoreLongerBackup(members[0])
	restartAsLearners(t, cluster, members[1:])
	if plan := recoverCluster(t, cluster, acceptLoss()); plan.Kept != first.Kept {
		t.Errorf("the last recovery keeps %d entries, expected the %d of the first", plan.Kept.Size, first.Kept.Size)
	}
	requireRecovered(t, workload, 2)
}
