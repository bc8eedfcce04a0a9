package state

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

const day = 24 * time.Hour

// skipAge is advanceAge without a replay of each batch. The follower continues from a snapshot.
func (h *harness) skipAge(duration time.Duration) {
	h.Helper()
	for end := h.getView().seal.Age + duration; h.getView().seal.Age < end; {
		h.now += toMilliseconds(h.getView().Parameters().MaxAgeStep())
		h.machine.Execute(1, h.now, nil)
	}
	h.follower = h.restoreMachine()
	h.renewMembers()
}

func (h *harness) signMaxAbsence(maxAbsence time.Duration) *schema.Request {
	grant := makeGrant("web-*")
	grant.MaxAbsence = maxAbsence
	return h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant})
}

func TestAbsenceEndsAnEnrolmentOnlyIfTheGroupLimitsIt(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.skipAge(ReportedAbsence + day)
	requireEqual(t, "reported groups", fmt.Sprint(h.getView().ListGroupsWithAbsentHosts()), "[web]")
	h.refuse(schema.Malformed, "max_absence", h.signMaxAbsence(time.Hour))
	h.accept(h.sign("h1", makeIssue("a", "")), h.sign("h2", &schema.RenewEnrolment{}), h.signMaxAbsence(day))
	requireEqual(t, "reported group count", len(h.getView().ListGroupsWithAbsentHosts()), 0)
	h.skipAge(day - time.Minute)
	h.accept(h.sign("h2", &schema.RenewEnrolment{}))
	h.advanceAge(2 * time.Minute)
	h.refuse(schema.Unauthorized, "retired", h.sign("h1", makeIssue("a", "")))
	h.accept(h.sign("h2", makeIssue("a", "")))
}

func TestEnrolmentCanBeRepeatedAfterItsTokenHasExpired(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.skipAge(2 * schema.MaxValidity)
	requireEqual(t, "token count", h.countRecords(kindToken), 0)
	h.accept(h.signEnroll("token", "h1", "h1"))
	h.refuse(schema.Unauthorized, "approval", h.sign("token", h.signEnroll("token", "h1", "h1").Operation))
	h.refuse(schema.Unauthorized, "join token", h.signEnroll("token", "h1", "other-key"))
	h.accept(h.signAsAdmins(&schema.RevokeHost{Host: "h1"}))
	h.refuse(schema.Unauthorized, "join token", h.signEnroll("token", "h1", "h1"))
}

func TestRevokedInstanceIsBlockedWhileItsHostIsEnrolled(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.accept(h.sign("h1", makeIssue("a", "")), h.signAsAdmins(&schema.RevokeInstance{Name: makeName("a")}))
	h.skipAge(3 * day)
	h.refuse(schema.Unauthorized, "revoked", h.sign("h1", makeIssue("a", "")))
	h.accept(h.signAsAdmins(&schema.RevokeHost{Host: "h1"}))
	h.skipAge(day + time.Minute)
	h.accept(h.sign("h2", makeIssue("a", "")))
}

func TestLaterEnrolmentOfTheNameDoesNotKeepAnInstanceBlocked(t *testing.T) {
	t.Parallel()
	for _, version := range []uint16{4, 5} {
		h := newServingHarness(t, func(parameters *schema.Parameters) { parameters.StateVersion = version })
		h.accept(h.sign("h1", makeIssue("a", "")), h.signAsAdmins(&schema.RevokeInstance{Name: makeName("a")}))
		h.accept(h.signAsAdmins(&schema.RevokeHost{Host: "h1"}))
		h.accept(h.signAsAdmins(h.makeToken("later-token", "web", 1)))
		h.accept(h.signEnroll("later-token", "h1", "later-h1"))
		h.accept(h.sign("later-h1", makeIssue("b", "")), h.signAsAdmins(&schema.RevokeInstance{Name: makeName("b")}))
		h.skipAge(day + time.Minute)
		h.refuse(schema.Unauthorized, "revoked", h.sign("h2", makeIssue("b", "")))
		if version == 5 {
			h.accept(h.sign("h2", makeIssue("a", "")))
		} else {
			h.refuse(schema.Unauthorized, "revoked", h.sign("h2", makeIssue("a", "")))
		}
	}
}

func TestHostRevokedUnderVersion1ExpiresAfterTheUpgrade(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion1)
	principalCount := h.countRecords(kindPrincipal)
	h.refuse(schema.Conflict, "state version 2", h.signMaxAbsence(day))
	h.refuse(schema.Conflict, "state version 2", h.sign("h1", &schema.RenewEnrolment{}))
	h.accept(h.signAsAdmins(&schema.RevokeHost{Host: "h1"}))
	h.skipAge(2 * schema.MaxValidity)
	h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: schema.DefaultParameters(testLifetime)}))
	h.advanceAge(schema.MaxValidity)
	requireEqual(t, "host count before the deadline", h.countRecords(kindHost), 2)
	h.advanceAge(time.Minute)
	requireEqual(t, "host count", h.countRecords(kindHost), 1)
	requireEqual(t, "principal count", h.countRecords(kindPrincipal), principalCount)
}

func TestStateSizeIsFlatUnderChurn(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.accept(h.signMaxAbsence(day))
	h.skipAge(retiredKeyRetention + 3*day)
	// The ring has a fixed capacity, at which TestStateLevelsOffUnderChurn measures it.
	countRecords := func() int {
		return h.getView().records.Len() - h.countRecordsOfKinds(kindForgottenHead, kindForgottenPage)
	}
	recordCount, endpointCount := countRecords(), h.getView().names.Len()
	for round := range 3 {
		makeLabel := func(prefix string) string { return fmt.Sprint(prefix, "-", round) }
		revoked, absent := makeLabel("revoked"), makeLabel("absent")
		usedToken, revokedToken := h.makeToken(makeLabel("used"), "web", 2), h.makeToken(makeLabel("unused"), "web", 1)
		usedToken.Lifetime, revokedToken.Lifetime = MaxTokenLifetime, MaxTokenLifetime
		h.accept(h.signAsAdmins(usedToken), h.signAsAdmins(revokedToken), h.signAsAdmins(h.makeToken(makeLabel("expired"), "web", 1)))
		h.accept(h.signEnroll(makeLabel("used"), revoked, revoked), h.signEnroll(makeLabel("used"), absent, absent))
		for range certificatesPerPage + 1 {
			h.accept(h.sign(revoked, makeIssue(makeLabel("a"), "10.0.0.1:80")))
		}
		index := h.accept(h.sign(absent, makeIssue(makeLabel("b"), "10.0.0.2:80")), h.sign(absent, makeIssue(makeLabel("c"), "10.0.0.3:80")),
			h.sign(absent, makeIssue(makeLabel("d"), "10.0.0.4:80")), h.sign(absent, &schema.Deregister{Name: makeName(makeLabel("e"))}))
		h.accept(h.sign(absent, &schema.Release{Name: makeName(makeLabel("d"))}), h.sign(absent, makeIssue(makeLabel("f"), "10.0.0.5:80")))
		h.accept(h.signHostRotation(absent, makeLabel("key")), h.signAsAdmins(&schema.RevokeHost{Host: revoked}),
			h.signAsAdmins(&schema.RevokeToken{TokenKey: revokedToken.TokenKey}),
			h.signAsAdmins(&schema.RevokeCertificate{Name: makeName(makeLabel("b")), Index: index}),
			h.signAsAdmins(&schema.RevokeInstance{Name: makeName(makeLabel("c"))}), h.signAsAdmins(&schema.RevokeInstance{Name: makeName(makeLabel("e"))}))
		h.skipAge(retiredKeyRetention + 3*day)
		requireEqual(t, "record count", countRecords(), recordCount)
		requireEqual(t, "endpoint count", h.getView().names.Len(), endpointCount)
	}
}

func TestRevokedHostIsRefusedWhileItsTokenIsUsable(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	token := h.makeToken("lasting", "web", 9)
	token.Lifetime = MaxTokenLifetime
	h.accept(h.signAsAdmins(token))
	h.advanceAge(2 * time.Minute)
	h.accept(h.signEnroll("lasting", "h3", "h3"), h.signEnroll("token", "h3", "h3"))
	h.accept(h.signAsAdmins(&schema.RevokeHost{Host: "h3"}))
	h.skipAge(retiredKeyRetention + day)
	h.refuse(schema.Conflict, "retired", h.signEnroll("lasting", "h3", "h3"))
	h.refuse(schema.Unauthorized, "create a new token", h.signEnroll("lasting", "h3", "new-key"))
	h.accept(h.signAsAdmins(&schema.RevokeToken{TokenKey: token.TokenKey}))
	h.skipAge(day + time.Minute)
	requireEqual(t, "host count", h.countRecords(kindHost), 2)
}

func TestKeyThatJoinedUnderVersion1StaysRetired(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion1)
	h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: schema.DefaultParameters(testLifetime)}))
	h.accept(h.signAsAdmins(&schema.RevokeHost{Host: "h1"}))
	h.skipAge(retiredKeyRetention + day)
	h.accept(h.signAsAdmins(h.makeToken("new-token", "web", 1)))
	h.refuse(schema.Conflict, "retired", h.signEnroll("new-token", "h1", "h1"))
}
