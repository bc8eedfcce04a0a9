package state

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

func (h *harness) signCancellation(author string, request *schema.Request) *schema.Request {
	return h.sign(author, schema.NewCancelRequest(h.hash, request))
}

func TestCancelledRequestNeverCommits(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	cancelled, other := h.sign("h1", makeIssue("a", "")), h.sign("h1", makeIssue("b", ""))
	h.accept(h.signCancellation("h2", other)) // Only its author cancels a request.
	outcomes := h.execute(h.signCancellation("h1", cancelled), cancelled)
	requireEqual(t, "code within the batch", outcomes[1].Refusal.Code, schema.Superseded)
	h.accept(other)
	h.refuse(schema.Superseded, "has cancelled", cancelled)
	h.machine = h.restoreMachine()
	h.refuse(schema.Superseded, "has cancelled", cancelled)
	h.accept(h.sign("h1", makeIssue("a", "")))
	h.requireModelAgrees()
}

func TestRequestThatMayHaveCommittedIsNotCancelled(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	earlier := h.sign("h1", makeIssue("a", ""))
	h.accept(earlier)
	latest, rotation := h.sign("h1", makeIssue("a", "")), h.sign("h2", &schema.RotateHostKey{NewKey: h.deriveKey("h2 new")}, "h2 new")
	h.accept(latest, rotation)
	h.refuse(schema.Conflict, "has committed", h.signCancellation("h1", earlier))
	h.refuse(schema.Conflict, "has committed", h.signCancellation("h1", latest))
	h.refuse(schema.Conflict, "has committed", h.signCancellation("h2", rotation))
	expiring := h.signWithKey(h.deriveKey("h1"), 0, makeIssue("b", ""))
	h.advanceAge(time.Second)
	h.refuse(schema.Conflict, "may have committed", h.signCancellation("h1", expiring))

	old := newServingHarness(t, func(p *schema.Parameters) { p.StateVersion = 4 })
	old.refuse(schema.Conflict, "state version 5", old.signCancellation("h1", old.sign("h1", makeIssue("a", ""))))
}

// Each of these authors is refused a cancellation as Unauthorized, which its client takes as final.
func TestRegistrationOfAKeySupersedesItsEarlierRequests(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.accept(h.signAsAdmins(h.makeToken("ended", "web", 1)))
	h.accept(h.signEnroll("ended", "h8", "h8"))
	enroll := func(host string) schema.Operation {
		return &schema.Enroll{Host: host, Datacenter: "west", HostKey: h.deriveKey(host)}
	}
	for _, test := range []struct {
		author, approver string
		operation        schema.Operation
		// registration is signed by registrants, the author first.
		registration schema.Operation
		registrants  []string
	}{
		{"new token", "h7", enroll("h7"), h.makeToken("new token", "web", 1), []string{"admin1", "admin2"}},
		{"h9", "", makeIssue("a", ""), enroll("h9"), []string{"token", "h9"}},
		{"h9 new", "", makeIssue("b", ""), &schema.RotateHostKey{NewKey: h.deriveKey("h9 new")}, []string{"h9", "h9 new"}},
		{"ended", "h6", enroll("h6"), enroll("h6"), []string{"token", "h6"}},
		{
			"team", "", &schema.SetGroup{Group: "team", Grant: makeGrant("team-*")},
			&schema.SetOperator{Operator: "team", Key: h.deriveKey("team"), Services: []string{"team-*"}}, []string{"admin1", "admin2"},
		},
	} {
		signRequest := func() *schema.Request {
			request := h.signWithKey(h.deriveKey(test.author), schema.MaxValidity-time.Millisecond, test.operation)
			if test.approver != "" {
				request.Approve(h.hash, h.keys[h.deriveKey(test.approver)])
			}
			return request
		}
		kept := signRequest()
		h.refuse(schema.Unauthorized, "", kept)
		h.refuse(schema.Unauthorized, "usable join token", h.signCancellation(test.author, kept))
		h.accept(h.sign(test.registrants[0], test.registration, test.registrants[1]))
		h.refuse(schema.Superseded, "registered key", kept)
		h.accept(signRequest())
	}
}

func TestCancellationsHaveAQuotaAndLeaveNoRecord(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	signCancellation := func() *schema.Request { return h.signCancellation("h1", h.sign("h1", makeIssue("a", ""))) }
	var requests []*schema.Request
	for range cancellationBurst {
		requests = append(requests, signCancellation())
	}
	h.accept(requests...)
	h.refuse(schema.QuotaExceeded, "cancellations", signCancellation())
	h.accept(h.sign("h1", makeIssue("a", "")))
	h.advanceAge(cancellationInterval)
	h.accept(signCancellation())
	h.follower = h.restoreMachine()
	h.advanceAge(schema.MaxValidity + time.Minute)
	requireEqual(t, "number of key activity records", h.getView().records.Subtree(kindKeyActivity.prefix()).Len(), 0)
	cancellation := requests[0].Operation.(*schema.CancelRequest)
	_, found := h.getView().records.Get(makeCancellationKey(requests[0].Author, cancellation.ID, cancellation.Expiry))
	requireEqual(t, "presence of the cancellation's record", found, false)
}

func TestAdminCancelsAControlRequestWithoutCertifiedMembers(t *testing.T) {
	t.Parallel()
	h := newHarness(t, useLatestVersion)
	rejected := h.sign("admin1", &schema.ChangeMembership{Remove: []string{"r7"}})
	h.refuse(schema.Unauthorized, "admins have signed", rejected)
	h.accept(h.signCancellation("admin1", rejected))
	rejected.Approve(h.hash, h.keys[h.deriveKey("admin2")])
	h.refuse(schema.Superseded, "has cancelled", rejected)
}

func TestHostCannotCancelWithControlPriority(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	rejected := h.sign("h1", &schema.ChangeMembership{Remove: []string{"r7"}})
	h.refuse(schema.Unauthorized, "an admin", rejected)
	h.refuse(schema.Unauthorized, "an admin", h.signCancellation("h1", rejected))
}

func TestTokenCancelsOnlyWhileItsSourcesCanAuthorizeIt(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	setOperator := func(services ...string) {
		h.accept(h.signAsAdmins(&schema.SetOperator{Operator: "team", Key: h.deriveKey("team"), Services: services}))
	}
	signCancellation := func(token string) *schema.Request { return h.signCancellation(token, h.signEnroll(token, "h9", "h9")) }
	setOperator("team-*")
	for _, group := range []string{"kept", "deleted"} {
		h.accept(h.sign("team", &schema.SetGroup{Group: group, Grant: makeGrant("team-*")}))
		h.accept(h.sign("team", h.makeToken(group, group, 1)))
	}
	h.accept(h.sign("team", &schema.DeleteGroup{Group: "deleted"}))
	h.refuse(schema.Unauthorized, "usable join token", signCancellation("deleted"))
	h.accept(h.sign("team", &schema.SetGroup{Group: "deleted", Grant: makeGrant("team-*")}))
	h.refuse(schema.Unauthorized, "usable join token", signCancellation("deleted"))

	setOperator("other-*") // The admins can restore the scope, which would admit a kept request.
	h.accept(signCancellation("kept"))
	h.accept(h.signAsAdmins(&schema.SetOperator{Operator: "team"}))
	h.refuse(schema.Unauthorized, "usable join token", signCancellation("kept"))
}
