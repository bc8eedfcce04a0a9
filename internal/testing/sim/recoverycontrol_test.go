package sim

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/planner"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/schema"
)

// These tests restore a log from before a change of the control record, which no recovery may undo.

func TestRestoreKeepsTheControlRecord(t *testing.T) {
	for name, changeControl := range map[string]func(*testing.T, *Workload){
		"two share refreshes": func(t *testing.T, w *Workload) { refreshShares(t, w); refreshShares(t, w) },
		"every key, twice": func(t *testing.T, w *Workload) {
			rotate(t, w, w.cluster.Replicas...)
			refreshShares(t, w)
			rotate(t, w, w.cluster.Replicas...)
		},
		"two members": func(t *testing.T, w *Workload) { replace(t, w, w.cluster.Replicas[5:], 2) },
		"every member": func(t *testing.T, w *Workload) {
			for removed := range slices.Chunk(w.cluster.Replicas[:7], 2) {
				replace(t, w, removed, len(removed))
			}
		},
		"every address": func(t *testing.T, w *Workload) { moveMembers(t, w, w.cluster.Replicas...) },
		"addresses that others had": func(t *testing.T, w *Workload) {
			unusedAddress := "unused.test:7000"
			for _, replica := range w.cluster.Replicas[:4] {
				formerAddress := replica.Address
				moveMember(t, w, replica, unusedAddress)
				unusedAddress = formerAddress
			}
		},
		"parameters": func(t *testing.T, w *Workload) {
			parameters := w.cluster.Genesis.Parameters
			parameters.Retention *= 2
			require(t, w.Administer(&schema.SetParameters{Parameters: parameters}))
		},
		"root": rotateRoot,
	} {
		t.Run(name, func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
			restoreBackup, earlier := createLogBackup(t, cluster.Replicas[0]), getRecoveryStatus(t, cluster.Replicas[0])
			changeControl(t, workload)
			require(t, cluster.RunFor(time.Second))
			latest := getMembership(cluster)
			members := slices.DeleteFunc(slices.Clone(cluster.Replicas), func(r *Replica) bool { return latest.ByName(r.Name) == nil })
			expected := members[0].Node.CommittedView().BuildControl()

			restoreBackup(members...)
			crashAll(members...)
			for i, member := range members {
				if i >= 3 {
					member.WipeData()
				}
				startWithGenesisHints(member)
			}
			request := planRecovery(t, cluster, acceptLoss())
			requireRefusal(t, editAndApprove(cluster, request, func(r *protocol.SignRecovery) {
				r.Plan.Control, r.Plan.ControlSize = earlier.Control, earlier.ControlSize
			}), "control record", members...)
			submitRecovery(t, cluster, request)
			requireRecovered(t, workload, 2)
			if !request.Plan.Control.Equal(expected) {
				t.Errorf("the plan has the control record %+v, expected %+v", request.Plan.Control, expected)
			}

			crashAll(members...)
			startAll(members...)
			require(t, workload.Administer(&schema.RefreshShares{}))
			for _, member := range members {
				waitUntilHoldsShares(t, member)
			}
		})
	}
}

func rotateRoot(t *testing.T, w *Workload) {
	t.Helper()
	require(t, w.Administer(&schema.RotateRoot{Delay: time.Hour}))
	require(t, w.cluster.RunUntil(time.Minute, "root 1 is published", func() bool { return w.cluster.Replicas[0].Node.CommittedView().IsRootTrusted(1) }))
}

// Otherwise two liars could make the chain grow by a link for each resharing that they request.
func TestResharingEndsNoEpoch(t *testing.T) {
	cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
	epoch := getMembership(cluster).Epoch
	refreshShares(t, workload)
	require(t, cluster.RunFor(time.Second))
	if actual := getMembership(cluster).Epoch; actual != epoch {
		t.Errorf("the epoch is %d, expected %d", actual, epoch)
	}
}

// In the restored log, one more acknowledgement activates a ceremony that six members have left since.
func TestRecoveryToASupersededCeremonyKeepsTheCAKey(t *testing.T) {
	cluster, workload := bootIdleCluster(t, 1) // in version 2, a request for a resharing may overtake the acknowledgement
	stallCeremony(t, workload, &schema.RefreshShares{}, cluster.Replicas[6])
	restoreBackup := createLogBackup(t, cluster.Replicas[0])
	require(t, workload.Administer(&schema.RefreshShares{}))
	require(t, cluster.RunFor(time.Second))
	restoreBackup(cluster.Replicas...)
	recoverCluster(t, cluster, acceptLoss())
	for _, replica := range cluster.Replicas {
		waitUntilHoldsShares(t, replica)
	}
	requireRecovered(t, workload, 2)
}

// Five members crash before they see the refresh commit, and the other two have erased their earlier shares.
func TestRestoreAfterTwoMembersHaveActivatedAShareRefresh(t *testing.T) {
	cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
	restoreBackup, sharingID := createLogBackup(t, cluster.Replicas[0]), cluster.Replicas[0].Node.CommittedView().Sharing().ID
	lagging := cluster.Replicas[2:]
	keyDirectories := make([]*memdisk.Disk, len(lagging))
	cluster.Network.Intercept = func(_, _ *Replica, payload []byte) [][]byte {
		for index, replica := range lagging {
			keys, err := keystore.Open(replica.Keys, nil)
			require(t, err)
			if !keys.Threshold.HasErasedShares(sharingID) {
				keyDirectories[index] = replica.Keys.Clone()
			}
		}
		return [][]byte{payload}
	}
	refreshShares(t, workload)
	cluster.Network.Intercept = nil
	crashAll(cluster.Replicas...)
	for index, replica := range lagging {
		replica.Keys = keyDirectories[index]
	}
	restoreBackup(cluster.Replicas...)
	recoverCluster(t, cluster, acceptLoss())
	requireRecovered(t, workload, 2)
}

// A member that gets the link only after the others have resumed must not lose its shares.
func TestLateMemberResumesWithTheRecoveredSharing(t *testing.T) {
	cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
	restoreBackup, late := createLogBackup(t, cluster.Replicas[0]), cluster.Replicas[6]
	refreshShares(t, workload)
	restoreBackup(cluster.Replicas...)
	request := planRecovery(t, cluster, acceptLoss())
	link := collectSignatures(t, request, cluster.Replicas...)
	late.Crash()
	offerLinks([]schema.EpochLink{link}, cluster.Replicas[0])
	requireRecovered(t, workload, 1)
	crashAll(cluster.Replicas[:2]...)
	late.Start()
	requireRecovered(t, workload, 0)
}

// The dropped branch has two ceremonies that wait for the survivors. The second adds a replica, which keeps its seed.
func TestMembersAreReplacedAfterARecoveryDropsCeremonies(t *testing.T) {
	var added *Replica
	var change *schema.ChangeMembership
	f := newLossFixture(t, func(f *lossFixture) {
		added = f.cluster.AddReplica()
		added.Start()
		change = &schema.ChangeMembership{Remove: listNames(f.abandoned), Add: []schema.Member{added.Member}}
		for _, operation := range []schema.Operation{&schema.RefreshShares{}, change} {
			require(t, f.Administer(operation))
			require(t, f.cluster.RunFor(time.Second))
		}
	})
	f.startParticipants(t)
	recoverCluster(t, f.cluster, acceptLoss(f.abandoned...))
	requireRecovered(t, f.Workload, 0)
	added.WipeData()
	added.Start()
	require(t, f.Administer(change))
	require(t, f.cluster.RunUntil(20*time.Second, "the change is in force", func() bool { return getMembership(f.cluster).ByName(added.Name) != nil }))
}

// The addition follows the first head of the recovery at once, and four members have lost their record of the dropped ID.
func TestRestoreReusesNoMemberID(t *testing.T) {
	cluster, workload := bootIdleCluster(t, 3)
	members, restoreBackup := cluster.Replicas, createLogBackup(t, cluster.Replicas[0])
	added := replace(t, workload, nil, 1)[7]
	droppedID := getMembership(cluster).ByName(added.Name).ID
	replace(t, workload, []*Replica{added}, 0)
	crashAll(cluster.Replicas...)
	for _, member := range members[:4] {
		require(t, member.Keys.Remove(keystore.RecordFileName))
		require(t, member.Keys.Sync())
	}
	restoreBackup(members...)
	recoverCluster(t, cluster, acceptLoss())
	added = replace(t, workload, nil, 1)[7]
	if id := getMembership(cluster).ByName(added.Name).ID; id != droppedID+1 {
		t.Errorf("%s has ID %d, expected %d", added.Name, id, droppedID+1)
	}
}

// An absent member stalls the erasure of the retired key, so the members could still sign with it.
func TestRecoveryKeepsTheRetirementOfARoot(t *testing.T) {
	for _, test := range []struct {
		version   uint16
		retiredID schema.RootID
	}{{2, 0}, {2, 1}, {3, 0}, {schema.LatestStateVersion, 0}, {schema.LatestStateVersion, 1}} {
		t.Run(fmt.Sprintf("version %d, root %d", test.version, test.retiredID), func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, test.version)
			members := cluster.Replicas
			rotateRoot(t, workload)
			require(t, cluster.RunFor(2*time.Second))
			restoreBackup := createLogBackup(t, members[0])
			members[6].Crash()
			if test.retiredID == 0 {
				require(t, workload.Administer(&schema.ActivateRoot{Root: 1}))
			}
			require(t, workload.Administer(&schema.RetireRoot{Root: test.retiredID}))
			restoreBackup(members...)

			link := collectSignatures(t, planRecovery(t, cluster, acceptLoss()), members...)
			offerLinks([]schema.EpochLink{link}, members...)
			require(t, cluster.RunUntil(time.Minute, "the members serve without shares of the retired root", func() bool {
				for _, member := range listRunning(cluster) {
					if view := member.Node.CommittedView(); (member.IsServing() || view.Seal().Generation > 0) && view.IsRootTrusted(test.retiredID) {
						t.Fatalf("%s serves a state that trusts root %d", member.Name, test.retiredID)
					}
				}
				if test.retiredID == 0 && countBundlesWithFirstRoot(t, cluster) > 0 {
					t.Fatal("a member serves a bundle with root 0 in the new generation")
				}
				return !slices.ContainsFunc(members, func(r *Replica) bool {
					return !r.IsServing() || r.Node.CommittedView().Sharing().FindRootGroup(test.retiredID) != nil
				})
			}))
			requireRecovered(t, workload, 2)
			requireReplayFromGenesis(t, cluster)
		})
	}
}

// countBundlesWithFirstRoot asks each member for the latest bundle, as a new client does, and counts those that trust root 0
// and that the member's chain verifies after a recovery.
func countBundlesWithFirstRoot(t *testing.T, cluster *Cluster) (bundleCount int) {
	t.Helper()
	for _, replica := range listRunning(cluster) {
		chain := replica.Node.Chain()
		session := replica.Node.NewSession(schema.PublicKey{1}, func(frame protocol.Frame) {
			if reply, isList := frame.Message.(*protocol.Committed); isList && chain.Generation() > 0 {
				bundle, err := chain.VerifyBundle([]byte(reply.Publication.Bundle), &reply.Receipt)
				if err == nil && !bundle.IsRetired(0) {
					bundleCount++
				}
			}
		})
		defer session.Close()
		// A query without any field would get only the CRL of root 0.
		session.Handle(protocol.Frame{CallID: 1, Message: &protocol.GetRevocationList{Query: protocol.RevocationListQuery{BundleHash: schema.Hash{1}}}})
	}
	require(t, cluster.RunFor(30*time.Millisecond))
	return bundleCount
}

// The keys of retired admins may have leaked. The learners' logs do not show the change, and two liars sign anything.
func TestRetiredAdminsCannotRecover(t *testing.T) {
	for _, version := range []uint16{2, schema.LatestStateVersion} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, version)
			correct, restoreBackup := cluster.Replicas[:5], createLogBackup(t, cluster.Replicas[0])
			earlier := getRecoveryStatus(t, correct[0])
			replaceAdmins(t, workload)
			require(t, cluster.RunFor(100*time.Millisecond))
			restoreBackup(correct...)
			request := planRecovery(t, cluster, acceptLoss(cluster.Replicas[5:]...))
			requireRefusal(t, request, "approv", correct...)
			requireRefusal(t, editAndApprove(cluster, request, func(r *protocol.SignRecovery) {
				r.Plan.Control, r.Plan.ControlSize, r.Plan.LostSize = earlier.Control, 1000, 1000
			}), "approv", correct...)
			cluster.AdminKeys = []ed25519.PrivateKey{laterAdminKey}
			submitRecovery(t, cluster, editAndApprove(cluster, request, nil))
			requireRecovered(t, workload, 0)
		})
	}
}

// setLargestAdmins replaces the admins of signers by schema.MaxAdmins others, all of whom must sign, and returns their keys.
func setLargestAdmins(t *testing.T, workload *Workload, firstSeed byte, signers []ed25519.PrivateKey) (keys []ed25519.PrivateKey) {
	t.Helper()
	admins := schema.Admins{Threshold: schema.MaxAdmins}
	for index := range byte(schema.MaxAdmins) {
		key := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{firstSeed + index}, ed25519.SeedSize))
		keys, admins.Keys = append(keys, key), append(admins.Keys, schema.PublicKeyOf(key))
	}
	require(t, workload.Commit(&schema.SetAdmins{Admins: admins}, signers...))
	return keys
}

// The survivors have missed the second change, so they need the approvals of the former admins.
func TestRecoveryTakesTheApprovalsOfTheLargestFormerAndCurrentAdmins(t *testing.T) {
	cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
	lost, abandoned, survivors := cluster.Replicas[:3], cluster.Replicas[3:5], cluster.Replicas[5:]
	formerKeys := setLargestAdmins(t, workload, 100, cluster.AdminKeys)
	require(t, cluster.RunFor(2*time.Second))
	crashAll(survivors...)
	cluster.AdminKeys = setLargestAdmins(t, workload, 200, formerKeys)
	crashAll(cluster.Replicas...)
	startAll(survivors...)
	restartAsLearners(t, cluster, lost)
	requireRefusal(t, planRecovery(t, cluster, acceptLoss(abandoned...)), "approv", survivors...)
	cluster.AdminKeys = slices.Concat(formerKeys, cluster.AdminKeys)
	recoverCluster(t, cluster, acceptLoss(abandoned...))
	requireRecovered(t, workload, 0)
}

// r8 and r9 replace r6 and r7, and commit entries. r5 has cosigned the boundary and never got its link. With the
// liars r1 and r2 and the removed members, it is a quorum of the ended epoch.
func TestCosignerOfABoundaryProtectsTheNextEpoch(t *testing.T) {
	cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
	liars, cosigner, removed := cluster.Replicas[:2], cluster.Replicas[4], cluster.Replicas[5:7]
	epoch := getMembership(cluster).Epoch
	crashAll(removed...)
	var keys, data *memdisk.Disk
	cluster.Network.Intercept = func(from, to *Replica, payload []byte) [][]byte {
		message, _ := decodePayload(payload)
		if from == cosigner && isType[*peermsg.Cosign](message) && cosigner.Node.Chain().Epoch() == epoch {
			keys, data = cosigner.Keys.Clone(), cosigner.Data.Clone()
		}
		return [][]byte{payload}
	}
	liarKeys := []ed25519.PrivateKey{liars[0].process.directory.SigningKey, liars[1].process.directory.SigningKey}
	replace(t, workload, removed, 2)
	issueCertificate(t, workload)
	crashAll(cluster.Replicas...)
	cosigner.Keys, cosigner.Data = keys, data
	isolateReplicas(cluster)
	startAll(cosigner, removed[0], removed[1])

	status := getRecoveryStatus(t, cosigner)
	withOldMembers := buildRequest(t, removed[0], func(r *protocol.SignRecovery) { r.Plan.LostSize = status.ExecutedSize })
	requireRefusal(t, withOldMembers, "control record", cosigner)
	withNewMembers := editAndApprove(cluster, withOldMembers, func(r *protocol.SignRecovery) {
		r.Plan.Control, r.Plan.ControlSize = status.Control, status.ControlSize
		r.Plan.ControlSource, r.ControlReports = status.Report.Member, []schema.ControlReport{status.GetControlReport(status.Report.Member)}
	})
	link := collectSignatures(t, withNewMembers, cosigner, removed[0], removed[1])
	for i, key := range liarKeys {
		signature := schema.Sign(key, withNewMembers.Plan.SignatureMessage(cluster.Genesis.Hash()))
		link.Recovery.Signatures = slices.Insert(link.Recovery.Signatures, i, schema.Cosignature{Member: schema.MemberID(i + 1), Signature: signature})
	}
	expected := fmt.Sprintf("3 members of epoch %d have signed", epoch+1)
	if _, err := cosigner.Node.Chain().Extend([]schema.EpochLink{link}); !strings.Contains(fmt.Sprint(err), expected) {
		t.Errorf("the link has the error %v, expected %q", err, expected)
	}
}

func TestSignedLossKeepsARevocation(t *testing.T) {
	cluster, workload := bootIdleCluster(t, schema.LatestStateVersion)
	agent := startAgent(t, cluster, "h0")
	serial := agent.identities[agent.Name].GetCredential().Receipt.Index
	agent.Crash()
	require(t, cluster.RunFor(1500*time.Millisecond))
	restoreBackup := createLogBackup(t, cluster.Replicas[0])
	name := schema.InstanceName{Service: agent.Service, Instance: agent.Name}
	require(t, workload.Administer(&schema.RevokeCertificate{Name: name, Index: serial, KeepInstance: true}))
	require(t, cluster.RunFor(1500*time.Millisecond))
	if !isRevoked(t, cluster.Replicas[0], serial) {
		t.Fatalf("the CRL lacks serial number %d before the loss", serial)
	}
	restoreBackup(cluster.Replicas...)
	recoverCluster(t, cluster, acceptLoss())
	requireRecovered(t, workload, 2)
	if !isRevoked(t, cluster.Replicas[0], serial) {
		t.Errorf("the CRL lacks serial number %d after the loss", serial)
	}
}

// The author of the request replaces the distribution point, and the admins overlook that.
func TestMembersRefuseAControlRecordThatNoQuorumHasLogged(t *testing.T) {
	for _, version := range []uint16{4, schema.LatestStateVersion} {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			cluster, workload := bootIdleCluster(t, version)
			require(t, workload.Administer(&schema.SetDistributionPoint{URL: "http://crl.example.test"}))
			require(t, cluster.RunFor(time.Second))
			crashAll(cluster.Replicas...)
			startAll(cluster.Replicas[3:]...)
			restartAsLearners(t, cluster, cluster.Replicas[:3])
			request := planRecovery(t, cluster, planner.Options{})
			forge := func(editPlan func(*schema.RecoveryPlan)) *protocol.SignRecovery {
				return editAndApprove(cluster, request, func(r *protocol.SignRecovery) {
					r.Plan.Control.KeyState = bytes.Replace(r.Plan.Control.KeyState, []byte("crl.example"), []byte("bad.example"), 1)
					editPlan(&r.Plan)
				})
			}
			requireRefusal(t, forge(func(plan *schema.RecoveryPlan) { plan.ControlSize = plan.Kept.Size }), "another control record", cluster.Replicas...)
			if request.Plan.Control.HasReports() {
				for name, editPlan := range map[string]func(*schema.RecoveryPlan){
					"no source": func(*schema.RecoveryPlan) {},
					"source":    func(plan *schema.RecoveryPlan) { plan.ControlSource = 1 },
					"earlier version": func(plan *schema.RecoveryPlan) {
						const emptyHistoryLength = 1 + 8 + 2 + 40 // It follows the format version, and a record of version 4 must lack it.
						plan.Control.Parameters.StateVersion = 4
						plan.Control.KeyState = slices.Delete(plan.Control.KeyState, 1, 1+emptyHistoryLength)
					},
				} {
					t.Log(name)
					requireRefusal(t, forge(func(plan *schema.RecoveryPlan) {
						plan.LostSize, plan.ControlSize = plan.Kept.Size+1, plan.Kept.Size+1
						editPlan(plan)
					}), "0 members report the control record", cluster.Replicas...)
				}
			}
			submitRecovery(t, cluster, request)
			requireRecovered(t, workload, 2)
		})
	}
}
