package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

func makePaymentsIssue() *schema.Issue {
	return &schema.Issue{Name: schema.InstanceName{Service: "payments", Instance: "a"}, PublicKeyInfo: testLeafKey}
}

func (h *harness) setOperator(name string, services ...string) {
	h.Helper()
	h.accept(h.signAsAdmins(&schema.SetOperator{Operator: name, Key: h.deriveKey(name), Services: services}))
}

// newOperatorHarness adds the operator wiki with its group "payments", the token wiki-token and the host wiki-host.
func newOperatorHarness(t *testing.T) *harness {
	h := newServingHarness(t)
	h.setOperator("wiki", "wiki-*")
	h.accept(h.sign("wiki", &schema.SetGroup{Group: "payments", Grant: makeGrant("wiki-a")}), h.sign("wiki", h.makeToken("wiki-token", "payments", 10)))
	h.accept(h.signEnroll("wiki-token", "wiki-host", "wiki-host"))
	return h
}

func TestNewGroupDoesNotInheritHostsAndTokens(t *testing.T) {
	t.Parallel()
	h := newOperatorHarness(t)
	h.accept(h.signAsAdmins(h.makeToken("old-token", "payments", 1)), h.sign("wiki", &schema.DeleteGroup{Group: "payments"}))
	delayedToken := h.signAsAdmins(h.makeToken("delayed-token", "payments", 1))
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "payments", Grant: makeGrant("payments")}))
	h.refuse(schema.Unauthorized, "has been deleted", h.sign("wiki-host", makePaymentsIssue()))
	h.refuse(schema.Superseded, "group payments", delayedToken)
	for _, token := range []string{"wiki-token", "old-token"} {
		h.refuse(schema.Unauthorized, "has been deleted", h.signEnroll(token, "new-host", "new-host"))
	}

	h.accept(h.signAsAdmins(h.makeToken("new-token", "payments", 1)), h.signEnroll("new-token", "wiki-host", "wiki-host"))
	h.accept(h.sign("wiki-host", makePaymentsIssue()))
	h.refuse(schema.Unauthorized, "no uses left", h.signEnroll("new-token", "new-host", "new-host"))
}

func TestGroupOfAnOperatorIsWidenedOnlyAfterItsAdoption(t *testing.T) {
	t.Parallel()
	h := newOperatorHarness(t)
	widening := &schema.SetGroup{Group: "payments", Grant: makeGrant("payments")}
	h.refuse(schema.Conflict, "operator wiki has set group payments", h.signAsAdmins(widening))
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "payments", Grant: makeGrant("wiki-a")}))
	h.accept(h.signAsAdmins(widening))
	h.accept(h.sign("wiki-host", makePaymentsIssue()))
	h.refuse(schema.Unauthorized, "no longer controls", h.signEnroll("wiki-token", "new-host", "new-host"))
}

func TestTokenEndsWithTheKeyThatCreatedIt(t *testing.T) {
	t.Parallel()
	h := newOperatorHarness(t)
	h.setOperator("wiki")
	h.refuse(schema.Unauthorized, "no longer controls", h.signEnroll("wiki-token", "new-host", "new-host"))
	h.accept(h.signAsAdmins(&schema.SetAdmins{Admins: schema.Admins{Threshold: 2, Keys: h.genesis.Admins.Keys[1:]}}))
	h.refuse(schema.Unauthorized, "no longer controls", h.signEnroll("token", "new-host", "new-host"))
}

func TestRevokeHostStaysWithinTheOperatorScope(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.setOperator("web", "web-*")
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("web-*", "payments")}), h.sign("h1", makePaymentsIssue()))
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("web-*")}))
	if refusal := h.execute(h.sign("web", &schema.RevokeHost{Host: "h1"}))[0].Refusal; refusal == nil || refusal.Code != schema.Unauthorized {
		t.Errorf("refusal is %v, expected unauthorized", refusal)
	}
	h.requireRevoked()
	h.accept(h.sign("web", &schema.RevokeHost{Host: "h2"}))
}

func TestPendingRequestDoesNotOverwriteAChangeThatItsAuthorHasNotSeen(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	for _, operation := range []schema.Operation{
		&schema.SetParameters{Parameters: schema.DefaultParameters(time.Hour)},
		&schema.SetAdmins{Admins: h.genesis.Admins},
		&schema.SetOperator{Operator: "wiki", Key: h.deriveKey("wiki"), Services: []string{"wiki"}},
		&schema.SetGroup{Group: "web", Grant: makeGrant("web-*")},
		&schema.SetMemberAddress{Member: "r1", Address: "moved.test:7000"},
		h.signReplacement("r4", "r5").Operation,
	} {
		first := h.signAsAdmins(operation)
		h.execute()
		second := h.signAsAdmins(operation)
		h.accept(first)
		h.refuse(schema.Superseded, "another change has committed", second)
		h.accept(h.signAsAdmins(operation))
	}
}

// A replica withholds a request of one process, and shows the next process of that host the same head.
func TestRequestOfAnEarlierProcessDoesNotUndoALaterOne(t *testing.T) {
	t.Parallel()
	register := func(address string) schema.Operation { return &schema.Register{Name: makeName("a"), Address: address} }
	deregister := &schema.Deregister{Name: makeName("a")}
	for _, operations := range [][2]schema.Operation{
		{register("10.0.0.1:80"), deregister}, {makeIssue("a", "10.0.0.1:80"), register("10.0.0.2:80")}, {deregister, register("10.0.0.1:80")},
	} {
		h := newServingHarness(t)
		later := h.sign("h1", operations[1])
		withheld := h.sign("h1", operations[0]) // it has the higher sequence number
		h.accept(later)
		h.refuse(schema.Superseded, "instance web-shop/a", withheld)
	}
}

func TestGroupOfVersion1IsWidenedOnlyAfterItsAdoption(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion1)
	h.setOperator("wiki", "wiki-*")
	h.accept(h.sign("wiki", &schema.SetGroup{Group: "payments", Grant: makeGrant("wiki-a")}))
	h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: schema.DefaultParameters(testLifetime)}))
	widening := &schema.SetGroup{Group: "payments", Grant: makeGrant("payments")}
	h.refuse(schema.Conflict, "an operator may have set group payments", h.signAsAdmins(widening))
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "payments", Grant: makeGrant("wiki-a")}))
	h.accept(h.signAsAdmins(widening))
}

func TestLongValidityDoesNotHideThatTheAuthorIsUnauthorized(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.accept(h.signAsAdmins(&schema.SetAdmins{Admins: schema.Admins{Threshold: 2, Keys: h.genesis.Admins.Keys[1:]}}))
	for _, author := range []string{"admin1", "stranger"} {
		h.refuse(schema.Unauthorized, "key", h.signWithKey(h.deriveKey(author), day, &schema.RefreshShares{}))
	}
}

func TestTokenListFollowsTheAuthorityOfItsAuthors(t *testing.T) {
	t.Parallel()
	h := newOperatorHarness(t)
	describeTokens := func() string {
		tokens, err := h.newReader(h.getView).ListTokens()
		h.requireNoError(err)
		isSuspended := map[string]bool{}
		for _, token := range tokens {
			isSuspended[token.Group] = token.IsSuspended
		}
		return fmt.Sprint(isSuspended)
	}
	requireEqual(t, "tokens", describeTokens(), "map[payments:false web:false]")
	h.setOperator("wiki", "other")
	requireEqual(t, "tokens after a narrowed scope", describeTokens(), "map[payments:true web:false]")
	h.setOperator("wiki")
	h.accept(h.signAsAdmins(&schema.SetAdmins{Admins: schema.Admins{Threshold: 2, Keys: h.genesis.Admins.Keys[1:]}}))
	requireEqual(t, "tokens after the removal of their authors", describeTokens(), "map[]")
}
