package state

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

func (h *harness) requireMemberIDs(expected ...schema.MemberID) {
	h.Helper()
	var ids []schema.MemberID
	for _, member := range h.getView().Membership().Members {
		ids = append(ids, member.ID)
	}
	if !slices.Equal(ids, expected) || !slices.Equal(h.getView().Sharing().Holders(), expected) {
		h.Fatalf("members are %v and share holders %v, expected %v", ids, h.getView().Sharing().Holders(), expected)
	}
}

func (h *harness) signReplacement(remove string, add ...string) *schema.Request {
	change := &schema.ChangeMembership{Remove: []string{remove}}
	for _, name := range add {
		change.Add = append(change.Add, h.makeMember(name))
	}
	return h.signAsAdmins(change)
}

func TestFirstBoot(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	requireEqual(t, "log size", h.getView().LogSize(), 2)
	requireEqual(t, "membership digest", h.getView().Seal().MembershipDigest, h.genesis.Membership().Digest(h.hash))
	h.requireAddresses("r2.replica", "r2.test:7000")
	h.refuse(schema.Unavailable, "not yet logged", h.sign("r1", &schema.PublishAuthority{}))
	h.refuse(schema.Conflict, "key ceremony 1", h.sign("r1", &schema.KeyCeremony{Payload: []byte("invalid")}))
	h.refuse(schema.Unauthorized, "not the key of a member", h.sign("admin1", &schema.KeyCeremony{}))
	h.runCeremony()
	h.refuse(schema.Unavailable, "not yet published", h.signRenewals(1)[0])
	h.refuse(schema.Unauthorized, "root signature", h.sign("r1", &schema.PublishAuthority{}))

	publication := h.makePublication()
	h.accept(h.sign("r1", publication))
	requireEqual(t, "end of epoch", h.getView().EndsEpoch(), true)
	requireEqual(t, "log key", h.getView().Membership().Authority.LogKey, h.getView().Sharing().Groups[1].PublicKey)
	requireEqual(t, "unpublished root", h.getView().UnpublishedRoot(), nil)
	h.refuse(schema.Superseded, "already published", h.sign("r2", publication))
	requireEqual(t, "epoch", h.getView().Seal().Epoch, 1)
}

func TestServiceOperationsNeedCertifiedQuorum(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.accept(h.sign("h1", makeIssue("a", "10.0.0.1:80")))
	h.now += toMilliseconds(24 * time.Hour)
	renewal := h.sign("h1", makeIssue("a", ""))
	renewals := h.signRenewals(1)
	h.accept(renewals[:2]...)
	h.refuse(schema.Unavailable, "2 members have a valid transport certificate", renewal)
	h.requireAddresses("web-shop", "10.0.0.1:80")
	h.accept(renewals[2], renewal)

	certificates := h.getView().TransportCertificates(3)
	requireEqual(t, "certificate count", len(certificates), 2)
	requireEqual(t, "index", certificates[0].Index, h.last.FirstIndex)
	tbs, err := h.getView().Profile().EncodeCertificateTBS(certificates[0].Index, &schema.CertificateEntry{
		Request: schema.Request{Operation: &schema.RenewTransport{Member: "r3", TransportKey: certificates[0].Key}}, Issuance: certificates[0].Issuance,
	})
	h.requireNoError(err)
	requireEqual(t, "TBSCertificate", string(tbs), string(h.last.Outcomes[0].TBS))
	h.requireValidCertificate(tbs, "r3.replica.example.test")
}

func TestTimeAndAge(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	skew, maxStep := toMilliseconds(h.genesis.Parameters.MaxClockSkew), h.genesis.Parameters.MaxAgeStep()
	for _, step := range []struct {
		proposer           schema.MemberID
		proposed, expected schema.Timestamp
		expectedAge        time.Duration
	}{
		{1, testStart + 1000, testStart + 1000, time.Second},
		{0, 0, testStart + 1000, time.Second},
		{9, testStart + 5000, testStart + 1000, time.Second},
		{2, testStart + 1000 - 2*skew, testStart + 1000, time.Second},
		{2, testStart + 999 - 2*skew, testStart + 999 - 2*skew, time.Second},
		{2, math.MaxInt64, maxBatchTime, time.Second + maxStep},
		{2, -5, 0, time.Second + maxStep},
	} {
		result := h.machine.Execute(step.proposer, step.proposed, nil)
		requireEqual(t, "entry count", len(result.Entries), 1)
		requireEqual(t, "time", result.View.Seal().Time, step.expected)
		requireEqual(t, "age", result.View.Seal().Age, step.expectedAge)
		_, err := h.follower.Replay(result.Entries, CheckSignatures)
		h.requireNoError(err)
	}
}

func TestRenewalsAreOrderedAndLimited(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.refuse(schema.Unauthorized, "cannot renew", h.sign("r1", &schema.RenewTransport{Member: "r2", TransportKey: h.deriveKey("transport")}))
	delayed := h.signRenewals(1)[0]
	for range renewalBurst - 1 {
		h.accept(h.signRenewals(1)[0])
	}
	h.refuse(schema.Superseded, "member r1", delayed)
	h.refuse(schema.Overloaded, "quota", h.signRenewals(1)[0])
	h.accept(h.signRenewals(1)[1])
}

func TestSigningKeyRotation(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	epoch := h.getView().Membership().Epoch
	h.accept(h.signRotation("r1", "key1"), h.signRotation("r2", "other"), h.signAsAdmins(&schema.SetMemberAddress{Member: "r3", Address: "10.9.9.9:1"}))
	requireEqual(t, "epoch after three edits", h.getView().Membership().Epoch, epoch+1)
	requireEqual(t, "epoch of the seal", h.getView().Seal().Epoch, epoch)
	h.requireAddresses("r3.replica", "10.9.9.9:1")
	h.refuse(schema.Unauthorized, "retired", h.signRotation("r1", "key2"))
	h.refuse(schema.Conflict, "retired", h.signRotation("key1", "r2"))
	h.refuse(schema.Conflict, "retired", h.signReplacement("r4", "r1"))
	h.refuse(schema.Conflict, "same address", h.signAsAdmins(&schema.SetMemberAddress{Member: "r4", Address: "10.9.9.9:1"}))

	for i := 1; i < rejoinBurst; i++ {
		h.accept(h.signRotation(fmt.Sprint("key", i), fmt.Sprint("key", i+1)))
	}
	limited := h.signRotation(fmt.Sprint("key", rejoinBurst), "last")
	h.refuse(schema.Overloaded, "rotations", limited)
	h.accept(h.signAsAdmins(&schema.RequireRotation{Member: "r1"}))
	requireEqual(t, "rotation due", h.getView().IsRotationDue(1), true)
	h.accept(limited)
	requireEqual(t, "rotation due after a request that predates the demand", h.getView().IsRotationDue(1), true)
	h.accept(h.signRotation("last", "fresh"))
	requireEqual(t, "rotation due", h.getView().IsRotationDue(1), false)
}

func TestScheduledRotationAndResharing(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	parameters, first := h.genesis.Parameters, h.getView().Sharing()
	parameters.KeyRotationInterval, parameters.ShareRefreshInterval = time.Minute, time.Minute
	h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: parameters}))
	h.advanceAge(time.Minute - time.Millisecond)
	requireEqual(t, "rotation or resharing due", h.getView().IsRotationDue(1) || h.getView().Ceremony() != nil, false)
	h.advanceAge(time.Millisecond)
	requireEqual(t, "rotation due", h.getView().IsRotationDue(1), true)

	h.runCeremony("r4")
	requireEqual(t, "sharing while a member is silent", h.getView().Sharing(), first)
	h.accept(h.signRotation("r1", "new"))
	h.follower = h.restoreMachine()
	h.runCeremony()
	requireEqual(t, "sharing ID", h.getView().Sharing().ID, first.ID+1)
	requireEqual(t, "CA key", h.getView().Sharing().Groups[0].PublicKey, first.Groups[0].PublicKey)
	h.accept(h.signAsAdmins(&schema.RefreshShares{}))
	requireEqual(t, "ceremony ID", h.getView().Ceremony().ID, first.ID+2)
}

func TestMembershipChangeActivatesWithItsSharing(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.refuse(schema.Conflict, "3 members", h.signReplacement("r4"))
	h.refuse(schema.NotFound, "r9", h.signReplacement("r9", "r5"))
	h.refuse(schema.Conflict, "at most 2", h.signReplacement("r4", "r5", "r6", "r7"))
	delayed := h.signReplacement("r1", "r9")
	h.accept(h.signReplacement("r4", "dead", "r6"))
	h.refuse(schema.Superseded, "membership", delayed)
	h.refuse(schema.Conflict, "pending member", h.signRotation("r1", "r6"))
	h.runCeremony("r4", "dead")
	h.requireMemberIDs(1, 2, 3, 4)
	requireEqual(t, "pending member may read names", h.getView().MayReadNames(h.deriveKey("r6")), true)

	h.accept(h.signReplacement("r4", "r7", "r6"), h.signRotation("r1", "rotated"))
	h.runCeremony("r4")
	h.requireMemberIDs(1, 2, 3, 6, 7)
	requireEqual(t, "end of epoch", h.getView().EndsEpoch(), true)
	requireEqual(t, "key of r1", h.getView().Membership().ByID(1).SigningKey, h.deriveKey("rotated"))
	h.requireAddresses("r4.replica")
	h.requireAddresses("r7.replica", "r7.test:7000")
	h.refuse(schema.Unauthorized, "retired", h.signRotation("r4", "other"))
	h.requireRevoked() // signed with the new shares under the old root

	h.accept(h.signReplacement("r7"))
	h.accept(h.signAsAdmins(&schema.ChangeMembership{}))
	requireEqual(t, "pending member count", len(h.getView().PendingMembers()), 0)
}

func TestMemberIsReplacedUnderItsNameBeforeFirstSharing(t *testing.T) {
	t.Parallel()
	h := newHarness(t)
	h.runCeremony("r4")
	replacement := h.makeMember("r4")
	replacement.SigningKey = h.deriveKey("replacement")
	h.accept(h.signAsAdmins(&schema.ChangeMembership{Remove: []string{"r4"}, Add: []schema.Member{replacement}}))
	h.runCeremony()
	h.requireMemberIDs(1, 2, 3, 5)
	h.requireAddresses("r4.replica", "r4.test:7000")
	h.accept(h.sign("replacement", h.makePublication()))
}

func TestAdminThreshold(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.refuse(schema.Unauthorized, "1 admins have signed", h.sign("admin1", &schema.RefreshShares{}))
	h.refuse(schema.Unauthorized, "1 admins have signed", h.sign("admin1", &schema.RevokeHost{Host: "h1"}))
	h.refuse(schema.Unauthorized, "signed twice", h.sign("admin1", &schema.RefreshShares{}, "admin1"))
	h.refuse(schema.Unauthorized, "not the key of an admin", h.sign("admin1", &schema.RefreshShares{}, "r1"))

	offline := h.signWithKey(h.deriveKey("admin1"), schema.MaxAdminValidity,
		&schema.SetAdmins{Admins: schema.Admins{Threshold: 1, Keys: []schema.PublicKey{h.deriveKey("admin3"), h.deriveKey("admin4")}}})
	offline.Approve(h.hash, h.keys[h.deriveKey("admin3")])
	h.accept(offline)
	h.refuse(schema.Unauthorized, "not the key of an admin", h.signAsAdmins(&schema.RefreshShares{}))
	requireEqual(t, "former admin may read names", h.getView().MayReadNames(h.deriveKey("admin1")), false)
	h.accept(h.sign("admin4", &schema.RefreshShares{}))
}

func TestStateVersionRisesOnlyWhenAllMembersSupportIt(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	parameters := h.genesis.Parameters
	parameters.StateVersion = MaxStateVersion + 1
	renewals := h.signRenewals(parameters.StateVersion)
	h.accept(renewals[:3]...)
	h.refuse(schema.Conflict, "member r4 supports", h.signAsAdmins(&schema.SetParameters{Parameters: parameters}))
	h.accept(renewals[3], h.signAsAdmins(&schema.SetParameters{Parameters: parameters}))
	requireEqual(t, "state version", h.getView().Seal().StateVersion, parameters.StateVersion)
	if _, err := h.follower.Replay(h.machine.Execute(0, 0, nil).Entries, CheckSignatures); err == nil {
		t.Error("replay under an unknown state version succeeded")
	}
}
