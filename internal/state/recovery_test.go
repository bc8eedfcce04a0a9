package state

import (
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// newBranches returns two equal logs. A test continues the second, and then recovers the first.
func newBranches(t testing.TB, edits ...func(*schema.Parameters)) (kept, dropped *harness) {
	return newServingHarness(t, edits...), newServingHarness(t, edits...)
}

// planRecovery returns the plan that keeps the log of h and takes the control record of dropped. It is lossless if both are the same.
func (h *harness) planRecovery(dropped *harness) *schema.RecoveryPlan {
	seal, latest := h.getView().Seal(), dropped.getView()
	plan := &schema.RecoveryPlan{
		Generation: latest.Seal().Generation + 1, ParentGeneration: latest.Seal().Generation, Epoch: latest.Membership().Epoch,
		Kept: schema.Tree{Size: h.getView().LogSize()}, Control: *latest.BuildControl(), ControlSize: latest.LogSize(),
	}
	if dropped != h {
		plan.LostSize, plan.LostTime = latest.LogSize(), max(seal.Time, latest.Seal().Time)
		h.pages, _ = CollectHistoryPages(plan, plan.Kept.Size, FindPagesIn(slices.Collect(latest.ListHistoryPages())))
		if len(h.pages) > 0 {
			plan.FirstRepeatedIndex = max(h.pages[0].FirstIndex, plan.Kept.Size)
		}
		h.secrets, h.now = dropped.secrets, max(h.now, dropped.now)
		for publicKey, key := range dropped.keys {
			h.keys[publicKey] = key
		}
	}
	return plan
}

// executeRecoveryBatch requires that a follower, a Replayer and a snapshot agree with the next batch of plan.
func (h *harness) executeRecoveryBatch(plan *schema.RecoveryPlan) {
	h.Helper()
	before := h.getView()
	h.requireNoError(before.CheckRecovery(plan, h.pages...))
	h.last = h.machine.ExecuteRecovery(plan, h.pages...)
	h.history = append(h.history, h.last.Entries)
	requireEqual(h, "batch is within MaxBatchEntries", len(h.last.Entries) <= MaxBatchEntries, true)
	_, err := h.follower.Replay(h.last.Entries, CheckSignatures)
	h.requireNoError(err)
	h.replayInStages(before)
	h.checkConsumers(before)
	h.follower = h.restoreMachine()
	requireEqual(h, "publication after a restore", h.follower.View().Publication(), nil)
}

// applyRecovery pads the log, and checks the last seal against the link of plan.
func (h *harness) applyRecovery(plan *schema.RecoveryPlan) {
	h.Helper()
	previousVersion := max(h.getView().Seal().StateVersion, plan.Control.Parameters.StateVersion)
	for h.getView().LogSize() < plan.GetStartSize() {
		h.executeRecoveryBatch(plan)
	}
	view, seal := h.getView(), h.getView().Seal()
	requireEqual(h, "size, slot, epoch, generation and version", fmt.Sprint(view.LogSize(), seal.Slot, seal.Epoch, seal.Generation, seal.StateVersion),
		fmt.Sprint(plan.GetStartSize(), plan.GetStartSize(), plan.Epoch, plan.Generation, max(previousVersion, recoveryStateVersion)))
	requireEqual(h, "membership digest", seal.MembershipDigest, plan.BuildMembership().Digest(h.hash))
}

// resume runs the members' first requests after a recovery.
func (h *harness) resume() {
	h.Helper()
	h.execute()
	if h.getView().UnpublishedRoot() != nil {
		h.accept(h.signWithKey(h.getView().Membership().Members[0].SigningKey, time.Minute, h.makePublication()))
	}
	h.renewMembers()
}

func (h *harness) recoverFrom(dropped *harness) {
	h.Helper()
	h.applyRecovery(h.planRecovery(dropped))
	h.resume()
}

// requirePublishedRoots checks the bundle that clients get.
func (h *harness) requirePublishedRoots(expected string) *schema.Bundle {
	h.Helper()
	bundle := decodeRecord[schema.Bundle](h.getView().Publication().Bundle)
	var statuses []string
	for _, root := range bundle.Roots {
		statuses = append(statuses, fmt.Sprint(root.ID, " ", root.Status))
	}
	requireEqual(h, "roots", strings.Join(statuses, ", "), expected)
	requireEqual(h, "publication after a restore", formatPublication(h.restoreMachine().View().Publication()), formatPublication(h.getView().Publication()))
	return bundle
}

func (h *harness) setLifetime(lifetime time.Duration) {
	parameters := *h.getView().Parameters()
	parameters.CertificateLifetime = lifetime
	h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: parameters}))
}

func TestLosslessRecoveryChangesOnlyTheEpochAndTheVersion(t *testing.T) {
	t.Parallel()
	for _, edit := range []func(*schema.Parameters){useVersion1, useVersion2, useVersion3, func(*schema.Parameters) {}} {
		h := newServingHarness(t, edit)
		h.accept(h.sign("h1", makeIssue("a", "10.0.0.1:1")), h.signReplacement("r4", "r5"))
		pending, ceremony, expected := h.sign("h1", makeIssue("b", "10.0.0.2:1")), h.getView().Ceremony(), h.getView().BuildControl()
		h.recoverFrom(h)
		expected.Parameters.StateVersion = max(expected.Parameters.StateVersion, recoveryStateVersion)
		requireEqual(t, "control record is unchanged", h.getView().BuildControl().Equal(expected), true)
		requireEqual(t, "pending ceremony", h.getView().Ceremony(), ceremony)
		h.accept(pending)
		h.requireRevoked()
		h.requireAddresses("web-shop", "10.0.0.1:1", "10.0.0.2:1")
		h.runCeremony()
		h.requireMemberIDs(1, 2, 3, 5)
	}
}

func TestLossRevokesEveryLostIndexAndSupersedesEarlierRequests(t *testing.T) {
	t.Parallel()
	for _, lostCount := range []int64{0, 1, MaxBatchEntries - 2, MaxBatchEntries - 1, 2 * MaxBatchEntries, schema.MaxListedLoss} {
		h, dropped := newBranches(t)
		committed := h.sign("h1", makeIssue("kept", ""))
		keptIndex, plan := h.accept(committed), h.planRecovery(dropped)
		plan.LostSize = plan.Kept.Size + lostCount
		h.sequence = schema.NextSequence(0, plan.LostSize)
		lost := h.sign("h1", makeIssue("lost", ""))
		h.applyRecovery(plan)
		announced, _ := loadRecord[schema.Endpoint](h.getView().Names(), nametrie.Key(nametrie.MakeRevocationListEndpoint(0).InstanceName))
		requireEqual(t, "announced CRL", *announced, *nametrie.MakeRevocationListEndpoint(plan.GetStartSize() - 1))
		h.execute()
		requireEqual(t, "CRL number", h.getView().Publication().Index, plan.GetStartSize())
		revocations := listRevocations(newOverlay(h.getView().records))
		requireEqual(t, "revoked serial numbers", int64(len(revocations)), lostCount)
		requireEqual(t, "first lost index is revoked", h.isRevoked(plan.Kept.Size), lostCount > 0)
		requireEqual(t, "kept index is revoked", h.isRevoked(keptIndex), false)
		h.refuse(schema.Superseded, "admin recovery has since dropped", lost)
		requireEqual(t, "kept request is a duplicate", h.execute(committed)[0].Duplicate, true)
		requireEqual(t, "later index is revoked", h.isRevoked(h.accept(h.sign("h1", makeIssue("later", "")))), false)
	}
}

func TestLongLossEndsEveryLostCertificateByReplacingTheRoot(t *testing.T) {
	t.Parallel()
	h, dropped := newBranches(t)
	lost := dropped.issueUnsignedLeaf(makeIssueWithTerms("lost"))
	plan := h.planRecovery(dropped)
	plan.LostSize = plan.Kept.Size + 200_000
	if err := h.getView().CheckRecovery(plan); err == nil || !strings.Contains(err.Error(), "keeps the root") {
		t.Fatalf("error is %v, expected one about the root", err)
	}
	plan.ReplacesRoot = true
	h.applyRecovery(plan)
	h.execute()
	requireEqual(t, "publication before the new root", h.getView().Publication(), nil)
	h.refuse(schema.Unavailable, "every root is retired", h.sign("h1", makeIssueWithTerms("a")))
	h.resume()
	bundle := h.requirePublishedRoots("0 retired, 1 active")
	root, err := x509.ParseCertificate(bundle.Roots[1].Certificate)
	h.requireNoError(err)
	requireEqual(t, "the lost certificate names the new root", lost.Issuer.String() == root.Subject.String(), false)
	requireEqual(t, "bundle version exceeds the lost size", bundle.Version > plan.LostSize, true)
	h.requireRevoked()
}

func TestLostSerialsStayRevokedUntilTheirCertificatesExpire(t *testing.T) {
	t.Parallel()
	for name, lengthen := range map[string]func(h, dropped *harness) *schema.RecoveryPlan{
		"a raised lifetime": func(h, dropped *harness) *schema.RecoveryPlan {
			dropped.setLifetime(3 * testLifetime)
			return h.planRecovery(dropped)
		},
		"a lifetime that was lowered again": func(h, dropped *harness) *schema.RecoveryPlan {
			dropped.setLifetime(3 * testLifetime)
			dropped.setLifetime(testLifetime)
			return h.planRecovery(dropped)
		},
		"a lifetime in a key directory of version 3": func(h, dropped *harness) *schema.RecoveryPlan {
			dropped.execute()
			plan := h.planRecovery(dropped)
			plan.Control = *MergeLegacyControl(&plan.Control, LegacyControl{Lifetime: 3 * testLifetime})
			return plan
		},
		"a branch that is dated ahead": func(h, dropped *harness) *schema.RecoveryPlan {
			dropped.now += toMilliseconds(2 * testLifetime)
			dropped.execute()
			plan := h.planRecovery(dropped)
			h.now = testStart
			return plan
		},
	} {
		h, dropped := newBranches(t)
		plan := lengthen(h, dropped)
		h.applyRecovery(plan)
		h.advanceWithRenewals(3 * testLifetime)
		requireEqual(t, "revocation after 3 lifetimes with "+name, h.isRevoked(plan.Kept.Size), true)
		h.advanceWithRenewals(3 * testLifetime)
		requireEqual(t, "revocation after 6 lifetimes with "+name, h.isRevoked(plan.Kept.Size), false)
	}
}

func TestRecoveryAdoptsTheMembersAndAdminsOfTheDroppedBranch(t *testing.T) {
	t.Parallel()
	h, dropped := newBranches(t)
	dropped.accept(dropped.signReplacement("r4", "r5"))
	dropped.runCeremony()
	dropped.accept(dropped.signRotation("r2", "next"))
	dropped.accept(dropped.signReplacement("r3", "r6"))
	dropped.accept(dropped.signAsAdmins(&schema.ChangeMembership{}))
	dropped.accept(dropped.signAsAdmins(&schema.SetAdmins{Admins: schema.Admins{Threshold: 1, Keys: []schema.PublicKey{dropped.deriveKey("admin4")}}}))
	h.recoverFrom(dropped)
	h.requireMemberIDs(1, 2, 3, 5)
	h.requireAddresses("r4" + schema.ReplicaSuffix)
	h.requireAddresses("r5"+schema.ReplicaSuffix, "r5.test:7000")
	for _, retired := range []string{"r2", "r4", "admin1"} {
		requireEqual(t, retired+" may read names", h.getView().MayReadNames(h.deriveKey(retired)), false)
	}
	h.refuse(schema.Unauthorized, "no longer controls", h.signEnroll("token", "h3", "h3"))
	h.accept(h.sign("admin4", &schema.ChangeMembership{Remove: []string{"r3"}, Add: []schema.Member{h.makeMember("r7")}}))
	h.runCeremony()
	h.requireMemberIDs(1, 2, 5, 7)
}

// Each step continues the previous one. A recovery from any of them to any later one must end as the later does.
func TestRecoveryAdoptsTheRootsAtEveryStepOfARotation(t *testing.T) {
	t.Parallel()
	administer := func(operation schema.Operation) func(*harness) {
		return func(h *harness) { h.accept(h.signAsAdmins(operation)) }
	}
	runCeremony, publish := func(h *harness) { h.runCeremony() }, func(h *harness) { h.accept(h.sign("r1", h.makePublication())) }
	steps := []struct {
		run      func(*harness)
		expected string
	}{
		{administer(&schema.RotateRoot{}), "0 active, 1 pending"},
		{runCeremony, "0 active, 1 pending"},
		{publish, "0 active, 1 pending"},
		{administer(&schema.ActivateRoot{Root: 1}), "0 retiring, 1 active"},
		{administer(&schema.RetireRoot{Root: 0}), "0 retired, 1 active"},
		{administer(&schema.ReplaceRoot{}), "0 retired, 1 retired, 2 active"},
		{publish, "0 retired, 1 retired, 2 active"},
		{runCeremony, "0 retired, 1 retired, 2 active"},
	}
	for lastStep := range steps {
		for keptCount := range lastStep + 2 {
			h, dropped := newBranches(t)
			for i, step := range steps[:lastStep+1] {
				if step.run(dropped); i < keptCount {
					step.run(h)
				}
			}
			h.recoverFrom(dropped)
			h.runCeremony()
			h.resume()
			bundle := h.requirePublishedRoots(steps[lastStep].expected)
			requireEqual(t, "bundle version exceeds the lost size", bundle.Version > dropped.getView().LogSize(), true)
			for _, serial := range h.getView().cluster.listRootSerials() {
				requireEqual(t, "revocation of a root", h.isRevoked(serial), false)
			}
			h.issueUnsignedLeaf(makeIssueWithTerms("a"))
		}
	}
}

func TestFirstPublicationAfterARecoveryLacksARetiredOrRemovedRoot(t *testing.T) {
	t.Parallel()
	h, dropped := newBranches(t)
	setExtraRoot := func(branch *harness, name, certificate string) {
		branch.accept(branch.signAsAdmins(&schema.SetExtraRoot{ExtraRoot: schema.ExtraRoot{Name: name, Certificate: []byte(certificate)}}))
	}
	for _, branch := range []*harness{h, dropped} {
		branch.publishNextRoot(0)
		setExtraRoot(branch, "kept", "first")
		setExtraRoot(branch, "removed", "second")
	}
	setExtraRoot(dropped, "removed", "")
	dropped.accept(dropped.signAsAdmins(&schema.RetireRoot{Root: 1}))
	h.applyRecovery(h.planRecovery(dropped))
	h.execute()
	bundle := h.requirePublishedRoots("0 active, 1 retired")
	requireEqual(t, "extra roots", fmt.Sprintf("%s", bundle.ExtraRoots), "[{kept first }]")
}

func TestRecoveryBeforeTheFirstRootBootsTheCluster(t *testing.T) {
	t.Parallel()
	steps := []func(*harness){func(h *harness) { h.execute() }, func(h *harness) { h.runCeremony() }, func(h *harness) { h.accept(h.sign("r1", h.makePublication())) }}
	for stepCount := range steps {
		h, dropped := newHarness(t), newHarness(t)
		for _, step := range steps[:stepCount+1] {
			step(dropped)
		}
		h.applyRecovery(h.planRecovery(dropped))
		h.runCeremony()
		h.resume()
		requireEqual(t, "revocation of the root", h.isRevoked(h.parseRoot().SerialNumber.Int64()), false)
	}
}

func TestRecoveryWithinThePaddingOfAnotherKeepsItsRevocations(t *testing.T) {
	t.Parallel()
	h, dropped := newBranches(t)
	first := h.planRecovery(dropped)
	first.LostSize += 2 * MaxBatchEntries
	h.executeRecoveryBatch(first)
	second := *first
	second.Generation, second.ParentGeneration, second.Epoch = 2, 1, first.Epoch+1
	second.Kept.Size, second.LostSize = h.getView().LogSize(), first.GetStartSize()
	h.applyRecovery(&second)
	requireEqual(t, "revoked serial numbers", int64(len(listRevocations(newOverlay(h.getView().records)))), second.LostSize-first.Kept.Size)
}

func TestRecoveryClosesAnOpenLossOfVersion3(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion3)
	operation := h.signTruncation(h.getView().LogSize() + 3*MaxBatchRequests)
	h.accept(h.sign("r1", operation))
	plan := h.planRecovery(h)
	plan.LostSize = operation.Recovery.Terms.LostSize
	h.applyRecovery(plan)
	h.resume()
	requireEqual(t, "revoked serial numbers", len(listRevocations(newOverlay(h.getView().records))), 3*MaxBatchRequests)
}

func TestVersion4RefusesTheReportsOfVersion3(t *testing.T) {
	t.Parallel()
	h, dropped := newBranches(t)
	h.recoverFrom(dropped)
	for _, operation := range []schema.Operation{
		h.signTruncation(h.getView().LogSize() + 100), &schema.RestoreSharing{}, &schema.ReportLostLifetime{Lifetime: time.Hour},
		&schema.ReportLostMemberID{LastMemberID: 9}, &schema.ReportLostRetirement{},
	} {
		h.refuse(schema.Conflict, "only in state version 3", h.sign("r1", operation))
	}
}

func TestRecoveryEntryOutsideItsRangeDoesNotReplay(t *testing.T) {
	t.Parallel()
	for name, edit := range map[string]func(*schema.RecoveryPlan){
		"a smaller kept tree": func(p *schema.RecoveryPlan) { p.Kept.Size-- },
		"a larger kept tree":  func(p *schema.RecoveryPlan) { p.Kept.Size++ },
		"an ended epoch":      func(p *schema.RecoveryPlan) { p.Epoch-- },
		"the same generation": func(p *schema.RecoveryPlan) { p.Generation, p.ParentGeneration = 1, 0 },
		"a damaged key state": func(p *schema.RecoveryPlan) { p.Control.KeyState = p.Control.KeyState[1:] },
		"another member": func(p *schema.RecoveryPlan) {
			p.Control.Members = slices.Clone(p.Control.Members)
			p.Control.Members[3].ID++
		},
		"an unknown version":   func(p *schema.RecoveryPlan) { p.Control.Parameters.StateVersion++ },
		"a missing log key":    func(p *schema.RecoveryPlan) { p.Control.Authority = new(schema.Authority) },
		"admins without a key": func(p *schema.RecoveryPlan) { p.Control.Admins.Keys = nil },
	} {
		h := newServingHarness(t)
		h.recoverFrom(h)
		plan := h.planRecovery(h)
		plan.LostSize = plan.Kept.Size + 1
		entries := h.machine.ExecuteRecovery(plan).Entries
		edit(plan)
		entries[0] = schema.MarshalEntry(&schema.RecoveryEntry{Plan: *plan})
		if _, err := h.follower.Replay(entries, CheckSignatures); !errors.As(err, new(*ReplayError)) {
			t.Errorf("with %s the error is %v, expected a ReplayError", name, err)
		}
	}
}

func TestOrdinaryTrafficLeavesTheControlRecordUnchanged(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion1)
	h.raiseStateVersion()
	h.publishNextRoot(time.Hour)
	h.accept(h.signAsAdmins(&schema.RefreshShares{}))
	control := h.getView().BuildControl()
	h.runCeremony("r4")
	h.advanceWithRenewals(testLifetime)
	h.accept(h.sign("h1", makeIssue("outdated", "10.0.0.1:1")), h.signAsAdmins(&schema.RevokeHost{Host: "h2"}))
	requireEqual(t, "control record is unchanged", h.getView().BuildControl().Equal(control), true)
}

// A key directory of versions 1 to 3 has only the sharing, the last member ID and the end of the last rotation.
func TestLegacyControlKeepsDroppedRootsRetired(t *testing.T) {
	t.Parallel()
	endRotation := func(h *harness, isCancelled bool) *schema.ReportLostRetirement {
		newest := h.getView().cluster.Root.Entry
		retiredID := newest.Root
		if !isCancelled {
			retiredID = h.getView().cluster.Roots.Issuers[0].Root
			h.accept(h.signAsAdmins(&schema.ActivateRoot{Root: newest.Root}))
		}
		h.accept(h.signAsAdmins(&schema.RetireRoot{Root: retiredID}))
		return &schema.ReportLostRetirement{NewRootKey: newest.CAKey, IsCancelled: isCancelled}
	}
	for _, test := range []struct {
		keepsRotation, isCancelled bool
		expected                   string
	}{
		{true, false, "0 retired, 1 active"},
		{true, true, "0 active, 1 retired"},
		{false, false, "0 retired, 2 active"},
		{false, true, ""},
	} {
		for _, isErased := range []bool{false, true} {
			h, dropped := newBranches(t, useVersion2)
			if dropped.publishNextRoot(0); test.keepsRotation {
				h.publishNextRoot(0)
			}
			legacy := LegacyControl{LastMemberID: 9, Retirement: endRotation(dropped, test.isCancelled)}
			if isErased {
				dropped.runCeremony()
				legacy.Retirement = nil
			}
			legacy.Sharing = dropped.getView().Sharing()
			plan := h.planRecovery(dropped)
			plan.Control = *MergeLegacyControl(h.getView().BuildControl(), legacy)
			h.applyRecovery(plan)
			h.resume()
			h.runCeremony()
			if test.expected != "" {
				h.requirePublishedRoots(test.expected)
			}
			survivor := dropped.getView().cluster.Roots.Issuers[0].Root
			requireEqual(t, "shared keys", fmt.Sprint(h.getView().Sharing().Roots), fmt.Sprint([]schema.RootID{survivor}))
			requireEqual(t, "last member ID", h.getView().BuildControl().LastMemberID, 9)
		}
	}
}

// Whatever CheckControl accepts must execute, and so must the batches and the ceremony steps after it.
func FuzzRecoveryKeyState(f *testing.F) {
	h := newServingHarness(f)
	base, random := h.getView(), rand.New(rand.NewPCG(1, 0))
	for _, step := range []func(){
		func() { h.publishNextRoot(0) },
		func() { h.accept(h.signReplacement("r4", "r5")) },
		func() { h.accept(h.signAsAdmins(&schema.ReplaceRoot{})) },
	} {
		step()
		for i := range 100 {
			keyState := h.getView().BuildControl().KeyState
			keyState[len(keyState)-1-random.IntN(90)] ^= byte(min(i, 1) << random.IntN(3))
			f.Add(keyState, i%2 == 0)
		}
	}
	f.Fuzz(func(t *testing.T, keyState []byte, replacesRoot bool) {
		plan := &schema.RecoveryPlan{Generation: 1, Epoch: base.Membership().Epoch, Kept: schema.Tree{Size: base.LogSize()}, LostSize: base.LogSize() + 1, Control: *base.BuildControl()}
		plan.Control.KeyState, plan.ReplacesRoot = keyState, replacesRoot
		if len(keyState) > schema.MaxKeyStateLength || base.CheckRecovery(plan) != nil {
			return
		}
		machine := &Machine{view: base, indexes: newIndexes()}
		machine.ExecuteRecovery(plan)
		for step := range schema.Timestamp(30) {
			machine.Execute(1, h.now+step*toMilliseconds(testLifetime), nil)
		}
		image, err := machine.View().BuildImage()
		if err == nil {
			_, err = decodeRecord[Image](wire.Marshal(&image)).Restore(h.genesis)
		}
		if err != nil {
			t.Fatal(err)
		}
	})
}

// Consensus has decided the boundary, and no member has its link, so the recovery ends the same epoch.
func TestRecoveryKeepsABoundaryWithoutALink(t *testing.T) {
	t.Parallel()
	for _, lostCount := range []int64{0, 2 * MaxBatchEntries} {
		h := newServingHarness(t)
		h.accept(h.signRotation("r2", "next"))
		plan := h.planRecovery(h)
		plan.Epoch, plan.LostSize = h.getView().Seal().Epoch, plan.Kept.Size+lostCount
		h.applyRecovery(plan)
		h.resume()
		requireEqual(t, "epoch", h.getView().Seal().Epoch, plan.Epoch+1)
	}
}

func TestRequestOfABranchOfUnknownSizeIsSuperseded(t *testing.T) {
	t.Parallel()
	h, dropped := newBranches(t)
	plan := h.planRecovery(dropped)
	plan.ReplacesRoot = true
	for range 10 {
		dropped.execute()
	}
	request := dropped.signAsAdmins(&schema.SetParameters{Parameters: *dropped.getView().Parameters()})
	dropped.accept(request)
	h.applyRecovery(plan)
	h.resume()
	for h.getView().LogSize() < dropped.getView().LogSize() {
		h.execute()
	}
	h.refuse(schema.Superseded, "generation 0", request)
	current := h.signAsAdmins(request.Operation)
	dropped.refuse(schema.Unavailable, "the log has generation 0", current)
	h.recoverFrom(h) // a lossless recovery supersedes no further request
	h.refuse(schema.Superseded, "generation 0", request)
	h.accept(current)
}
