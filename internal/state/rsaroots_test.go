package state

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// signDealing has numbers of the right length, which is all that the state checks.
func (h *harness) signDealing(label byte) *schema.Request {
	operation := &schema.AddRSARoot{RSADealing: schema.RSADealing{Modulus: bytes.Repeat([]byte{0x81 + 2*label}, 256), Base: make([]byte, 256)}}
	for _, member := range h.getView().Membership().Members {
		operation.Holders = append(operation.Holders, schema.RSAHolder{Member: member.ID, SigningKey: member.SigningKey, VerificationKey: make([]byte, 256)})
	}
	return h.signAsAdmins(operation)
}

// addRSARoot returns a certified root that the first acknowledgementCount members have acknowledged.
func (h *harness) addRSARoot(label byte, acknowledgementCount int, validity time.Duration) schema.RSARootID {
	h.Helper()
	id, name := schema.RSARootID(h.accept(h.signDealing(label))), []byte{0x30, 2, 0x31, 0}
	h.accept(h.signAsAdmins(&schema.CertifyRSARoot{
		Root: id, Chain: [][]byte{append(name, h.getView().FindRSAKey(id).Dealing.Modulus...)}, Name: name, KeyID: name, NotAfter: h.now + toMilliseconds(validity), Permitted: "10.0.0.0/8",
	}))
	for _, member := range h.getView().Membership().Members[:acknowledgementCount] {
		h.accept(h.sign(member.Name, &schema.AcknowledgeRSAShare{Root: id}))
	}
	return id
}

func (h *harness) requireRSAStatuses(expected string) {
	h.Helper()
	var statuses []string
	for _, root := range h.getView().ReportRSARoots() {
		statuses = append(statuses, root.Status.String())
	}
	requireEqual(h, "the statuses of the RSA roots", strings.Join(statuses, " "), expected)
}

func (h *harness) signRSAIssue(instance string, extraNames ...string) *schema.Request {
	issue := makeIssue(instance, "")
	issue.AcceptsTerms, issue.UsesRSA, issue.ExtraNames = true, true, extraNames
	return h.sign("h1", issue)
}

func newRSAHarness(t *testing.T) *harness {
	h, grant := newServingHarness(t, func(parameters *schema.Parameters) { parameters.CertificateLifetime = 2 * time.Minute }), makeGrant("web-*")
	grant.Issuers, grant.CertifiesAddresses, grant.DNSSuffixes = []string{"rsa"}, true, []string{"example.com", h.getView().origin.genesis.Domain}
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
	return h
}

func TestRSARootActivatesAfterEveryAcknowledgementAndRetiresItsPredecessor(t *testing.T) {
	t.Parallel()
	h := newRSAHarness(t)
	first := h.addRSARoot(1, 2, time.Hour)
	h.refuse(schema.Conflict, "2 members have acknowledged", h.signAsAdmins(&schema.ActivateRSARoot{Root: first}))
	h.refuse(schema.Superseded, "no unacknowledged share", h.sign("r1", &schema.AcknowledgeRSAShare{Root: first}))
	h.refuse(schema.Unauthorized, "a member", h.sign("h1", &schema.AcknowledgeRSAShare{Root: first}))
	h.refuse(schema.Conflict, "not yet active", h.signDealing(2))
	h.accept(h.sign("r3", &schema.AcknowledgeRSAShare{Root: first}))
	h.refuse(schema.Conflict, "no active RSA root", h.signRSAIssue("a"))
	h.accept(h.sign("r4", &schema.AcknowledgeRSAShare{Root: first}))
	h.accept(h.signRSAIssue("a"))
	h.refuse(schema.Conflict, "already been added", h.signDealing(1))

	h.addRSARoot(2, 4, 10*time.Minute)
	for _, expected := range []string{"active pending", "retiring active"} {
		h.advanceWithRenewals(110 * time.Second)
		h.requireRSAStatuses(expected)
		h.advanceWithRenewals(15 * time.Second)
		h.follower = h.restoreMachine()
	}
	h.requireRSAStatuses("active")
	h.advanceWithRenewals(5 * time.Minute)
	h.refuse(schema.Conflict, "must deal again", h.signRSAIssue("a"))
	h.requireModelAgrees()
}

func TestDealingForAnotherKeyOrStateVersionIsRefused(t *testing.T) {
	t.Parallel()
	h := newRSAHarness(t)
	outdated := h.signDealing(1).Operation.(*schema.AddRSARoot)
	outdated.Holders[3].SigningKey = h.deriveKey("other")
	h.refuse(schema.Conflict, "prepare and deal again", h.signAsAdmins(outdated))
	old := newServingHarness(t, useVersion3)
	old.refuse(schema.Conflict, "state version 4", old.signDealing(1))
	old.refuse(schema.Conflict, "state version 4", old.signRSAIssue("a"))
}

func TestIssuerAndExtraNamesStayWithinTheGrantAndTheRoot(t *testing.T) {
	t.Parallel()
	h := newRSAHarness(t)
	h.addRSARoot(1, 4, time.Hour)
	h.accept(h.signRSAIssue("a", "10.1.2.3"))
	h.refuse(schema.Unauthorized, "not granted the issuer frost", h.sign("h1", makeIssue("a", "")))
	h.refuse(schema.Conflict, "name constraints", h.signRSAIssue("a", "www.example.com"))
	for _, name := range []string{"11.0.0.1", "::1", "notexample.com", "com", "db.svc." + h.getView().origin.genesis.Domain} {
		h.refuse(schema.Unauthorized, "", h.signRSAIssue("a", "10.1.2.3", name))
	}
	for _, name := range []string{"*.example.com", "WWW.example.com", "::ffff:10.0.0.1", "010.0.0.1", "fe80::1%eth0", "a..example.com", ""} {
		h.refuse(schema.Malformed, "extra name", h.signRSAIssue("a", name))
	}

	var requests []*schema.Request
	for index := range MaxRSARequestsPerBatch + 1 {
		requests = append(requests, h.signRSAIssue(fmt.Sprint("i", index)))
	}
	outcomes := h.execute(requests...)
	if last := outcomes[MaxRSARequestsPerBatch].Refusal; outcomes[MaxRSARequestsPerBatch-1].Refusal != nil || last == nil || last.Code != schema.Overloaded {
		t.Errorf("the refusal of the last request is %v, expected only that one to be Overloaded", last)
	}
	requireBudgetPredicts(t, h.verify(requests...), outcomes)
	h.replaceRoot() // The new root's entry has Permitted.
	h.requireModelAgrees()
}

func TestOnlyTheAdminsExtendExtraNames(t *testing.T) {
	t.Parallel()
	h, grant := newServingHarness(t), makeGrant("web-*")
	h.accept(h.signAsAdmins(&schema.SetOperator{Operator: "team", Key: h.deriveKey("team"), Services: []string{"web-*"}}))
	signChange := func(edit func(*schema.Grant)) *schema.Request {
		changed := grant
		edit(&changed)
		return h.sign("team", &schema.SetGroup{Group: "web", Grant: changed})
	}
	h.refuse(schema.Unauthorized, "only the admins", signChange(func(g *schema.Grant) { g.CertifiesAddresses = true }))
	grant.CertifiesAddresses, grant.DNSSuffixes = true, []string{"example.com"}
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
	h.refuse(schema.Unauthorized, "only the admins", signChange(func(g *schema.Grant) { g.Networks = []string{"0.0.0.0/0"} }))
	h.refuse(schema.Unauthorized, "only the admins", signChange(func(g *schema.Grant) { g.DNSSuffixes = []string{"com"} }))
	h.accept(signChange(func(g *schema.Grant) { g.MaxInstances = 3 }))
	h.accept(h.sign("team", &schema.DeleteGroup{Group: "web"}))
	h.refuse(schema.Unauthorized, "only the admins", signChange(func(*schema.Grant) {}))
}

func TestRecoveryKeepsOnlyTheRSARootsOfBothBranches(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		diverge  func(dropped *harness, id schema.RSARootID)
		expected string
	}{
		"added": {func(dropped *harness, _ schema.RSARootID) { dropped.addRSARoot(2, 4, 100*time.Hour) }, "active"},
		"retired": {func(dropped *harness, id schema.RSARootID) {
			dropped.accept(dropped.signAsAdmins(&schema.RetireRSARoot{Root: id}))
		}, ""},
		"replaced": {func(dropped *harness, _ schema.RSARootID) {
			dropped.accept(dropped.signAsAdmins(&schema.ReplaceRoot{}))
		}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			h, dropped := newBranches(t)
			h.addRSARoot(1, 4, 100*time.Hour)
			test.diverge(dropped, dropped.addRSARoot(1, 4, 100*time.Hour))
			h.applyRecovery(h.planRecovery(dropped))
			h.execute()
			h.requireRSAStatuses(test.expected)
			h.requireModelAgrees()
		})
	}
}

func TestRetiredDealingCannotBeAddedAgain(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion4)
	beforeRaise := h.addRSARoot(1, 4, time.Hour)
	h.accept(h.signParameters(useLatestVersion))
	h.addJWTKey(2)
	h.accept(h.signAsAdmins(&schema.RetireRSARoot{Root: beforeRaise}))
	h.refuse(schema.Conflict, "is retired", h.signDealing(1))
	h.addRSARoot(3, 4, time.Hour)
	h.replaceRoot()
	for label := range byte(3) {
		h.refuse(schema.Conflict, "is retired", h.signDealing(1+label))
	}
	h.accept(h.signDealing(4))
}
