package state

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// createLastingTokens creates tokens of group web with the longest lifetime.
func (h *harness) createLastingTokens(labels ...string) {
	h.Helper()
	for _, label := range labels {
		token := h.makeToken(label, "web", 100)
		token.Lifetime = MaxTokenLifetime
		h.accept(h.signAsAdmins(token))
	}
}

func (h *harness) revokeHost(name string) { h.accept(h.signAsAdmins(&schema.RevokeHost{Host: name})) }

func TestRepeatedEnrolmentDoesNotUnbarTheAdmittingToken(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.createLastingTokens("first", "second", "third")
	for _, token := range []string{"first", "second", "first", "second", "third"} {
		h.accept(h.signEnroll(token, "h3", "h3"))
	}
	h.revokeHost("h3")
	h.refuse(schema.Unauthorized, "create a new token", h.signEnroll("third", "h3", "new-key"))
	h.accept(h.signAsAdmins(&schema.RevokeToken{TokenKey: h.deriveKey("third")}))
	h.skipAge(2 * day)
	h.refuse(schema.Unauthorized, "create a new token", h.signEnroll("first", "h3", "new-key"))
	h.refuse(schema.Unauthorized, "create a new token", h.signEnroll("second", "h3", "new-key"))
}

func TestTokenStaysBarredThroughLaterEnrolments(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.createLastingTokens("first")
	h.accept(h.signMaxAbsence(day), h.signEnroll("first", "h3", "key-1"))
	h.revokeHost("h3")
	h.createLastingTokens("second")
	h.accept(h.signEnroll("second", "h3", "key-2"))
	h.revokeHost("h3")
	h.refuse(schema.Unauthorized, "create a new token", h.signEnroll("first", "h3", "key-3"))
	h.createLastingTokens("third")
	h.accept(h.signEnroll("third", "h3", "key-3"))
	h.skipAge(3 * day)
	h.refuse(schema.Unauthorized, "create a new token", h.signEnroll("second", "h3", "key-4"))
	h.accept(h.signEnroll("third", "h3", "key-4"))
}

func TestTokensOfAnEnrolmentAreBounded(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	for i := range maxEarlierTokens + 1 {
		h.createLastingTokens(fmt.Sprint("token-", i))
		h.accept(h.signEnroll(fmt.Sprint("token-", i), "h3", "h3"))
	}
	h.refuse(schema.Conflict, "revoke token "+h.deriveKey("token-0").String(), h.signEnroll("token", "h3", "h3"))
	h.accept(h.signEnroll("token-1", "h3", "h3"))
	h.accept(h.signAsAdmins(&schema.RevokeToken{TokenKey: h.deriveKey("token-0")}), h.signEnroll("token", "h3", "h3"))
}

func TestNoTokenFromBeforeARevocationAdmitsTheName(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.createLastingTokens("unused")
	h.accept(h.signAsAdmins(&schema.RevokeHostAndTokens{RevokeHost: schema.RevokeHost{Host: "h1"}}))
	h.createLastingTokens("later")
	h.skipAge(3 * day)
	h.machine = h.restoreMachine()
	h.refuse(schema.Unauthorized, "create a new token", h.signEnroll("unused", "h1", "new-key"))
	h.accept(h.signEnroll("unused", "h4", "h4"), h.signEnroll("later", "h1", "new-key"))
}

func TestAbsentHostCanBeRevokedWhileItsReleasedCertificatesAreValid(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, func(p *schema.Parameters) { *p = schema.DefaultParameters(5 * day) })
	h.createLastingTokens("lasting")
	h.accept(h.signMaxAbsence(day), h.signEnroll("lasting", "h3", "h3"))
	index := h.accept(h.sign("h3", makeIssue("a", "")))
	h.accept(h.sign("h3", makeRelease("a")))
	h.skipAge(3 * day)
	h.refuse(schema.Unauthorized, "retired", h.sign("h3", makeIssue("a", "")))
	h.revokeHost("h3")
	h.requireRevoked(index)
	h.refuse(schema.Unauthorized, "create a new token", h.signEnroll("lasting", "h3", "new-key"))
}

func TestTokenOfVersion1EndsWithThatVersion(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion1)
	parameters := schema.DefaultParameters(testLifetime)
	useVersion2(&parameters)
	h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: parameters}))
	h.revokeHost("h1")
	requireEqual(t, "admission under version 2", h.getView().Check(&h.verify(h.signEnroll("token", "h1", "new-key"))[0]) == nil, false)
	h.accept(h.signEnroll("token", "h3", "h3")) // as the released rules execute it
	h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: schema.DefaultParameters(testLifetime)}))
	h.refuse(schema.Unauthorized, "created under state version 1", h.signEnroll("token", "h1", "new-key"))
	h.accept(h.signEnroll("token", "h2", "h2"))
}

func TestTokenKeyHasNoOtherRole(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	key := h.deriveKey("token")
	member := h.makeMember("r5")
	member.SigningKey = key
	requireRefusals := func(reason string) {
		h.createLastingTokens(reason)
		h.refuse(schema.Conflict, reason, h.signAsAdmins(&schema.SetOperator{Operator: "wiki", Key: key, Services: []string{"wiki"}}))
		h.refuse(schema.Conflict, reason, h.signAsAdmins(&schema.SetAdmins{Admins: schema.Admins{Threshold: 1, Keys: []schema.PublicKey{key}}}))
		h.refuse(schema.Conflict, reason, h.signAsAdmins(&schema.ChangeMembership{Add: []schema.Member{member}}))
		h.refuse(schema.Conflict, reason, h.signEnroll(reason, "h3", "token"))
		h.refuse(schema.Conflict, reason, h.signHostRotation("h1", "token"))
		h.refuse(schema.Conflict, reason, h.signRotation("r1", "token"))
	}
	requireRefusals("join token")
	h.skipAge(2 * schema.MaxValidity)
	requireRefusals("retired")
}

func TestRetiredHostKeyIsNeverEnrolledAgain(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.accept(h.signHostRotation("h1", "stolen"))
	h.revokeHost("h1")
	h.skipAge(retiredKeyRetention + time.Hour)
	h.createLastingTokens("new-token")
	h.refuse(schema.Conflict, "retired", h.signEnroll("new-token", "h1", "h1"))
	h.refuse(schema.Conflict, "retired", h.signEnroll("new-token", "h1", "stolen"))
}

func TestFingerprintsOverflowIntoChildPages(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	const count = 20 * fingerprintsPerPage
	h.machine.runTransaction(0, func(transaction *transaction) {
		for i := range count {
			transaction.expireKeyRecord(kindPrincipal.nameKey(fmt.Sprint(i)))
		}
		for i := range 2 * count {
			requireEqual(t, fmt.Sprint("presence of fingerprint ", i), transaction.hasFingerprint(kindToken.nameKey(fmt.Sprint(i))), i < count)
		}
	})
}

func TestRevokeHostKeepsReleasedCertificatesOutsideTheOperatorScope(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.setOperator("web", "web-*")
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("web-*", "payments")}))
	index := h.accept(h.sign("h1", makePaymentsIssue()))
	h.accept(h.sign("h1", &schema.Release{Name: makePaymentsIssue().Name}), h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("web-*")}))
	h.refuse(schema.Unauthorized, "service payments is outside", h.sign("web", &schema.RevokeHost{Host: "h1"}))
	h.revokeHost("h1")
	h.requireRevoked(index)
	h.createLastingTokens("new-token")
	h.accept(h.signEnroll("new-token", "h1", "new-key"))
	h.accept(h.sign("web", &schema.RevokeHost{Host: "h1"}))
}

func TestCertificateOfAnEarlierHostDoesNotBlockARevocation(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, func(p *schema.Parameters) { *p = schema.DefaultParameters(5 * day) })
	h.setOperator("web", "web-*")
	grant := makeGrant("payments")
	grant.MaxAbsence = day
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "payments", Grant: grant}), h.signAsAdmins(h.makeToken("payments-token", "payments", 1)))
	h.accept(h.signEnroll("payments-token", "h3", "earlier"), h.sign("earlier", makePaymentsIssue()))
	h.accept(h.sign("earlier", &schema.Release{Name: makePaymentsIssue().Name}))
	h.skipAge(2 * day)
	h.createLastingTokens("web-token")
	h.accept(h.signEnroll("web-token", "h3", "later"))
	h.accept(h.sign("web", &schema.RevokeHost{Host: "h3"}))
	h.requireRevoked()
}

func TestLongValidityDoesNotLiftTheLimitOnCostlyRefusals(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	badVotes := h.startProcess("h1", "agent").collectOwnVotes(3)
	badVotes.Votes[2].Signature[0]++
	h.refuse(schema.Unauthorized, "", h.sign("r2", badVotes))
	h.refuse(schema.Unavailable, "expires", h.signWithKey(h.deriveKey("r2"), day, badVotes)) // so the votes were not examined
}

func TestRevokedCertificateDoesNotBlockARevocation(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.setOperator("web", "web-*")
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("web-*", "payments")}), h.sign("h1", makePaymentsIssue()))
	h.accept(h.sign("h1", &schema.Release{Name: makePaymentsIssue().Name}), h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("web-*")}))
	h.accept(h.signAsAdmins(&schema.RevokeInstance{Name: makePaymentsIssue().Name}))
	h.accept(h.sign("web", &schema.RevokeHost{Host: "h1"}))
}

func TestRevokedHostLosesItsTokens(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.createLastingTokens("first", "second", "third", "unused")
	h.accept(h.signEnroll("first", "h3", "h3"))
	h.accept(h.signEnroll("second", "h3", "h3"))
	h.accept(h.signEnroll("third", "h3", "h3"))
	h.setOperator("other", "other-*")
	revocation := &schema.RevokeHostAndTokens{RevokeHost: schema.RevokeHost{Host: "h3"}}
	h.refuse(schema.Unauthorized, "outside", h.sign("other", revocation))
	h.accept(h.signAsAdmins(revocation))
	h.refuse(schema.Unauthorized, "", h.sign("h3", makeIssue("a", "")))
	for _, token := range []string{"first", "second", "third"} {
		h.refuse(schema.Unauthorized, "revoked", h.signEnroll(token, "h4", "h4"))
	}
	h.accept(h.signEnroll("unused", "h4", "h4"))

	h = newServingHarness(t, useVersion2)
	h.refuse(schema.Conflict, "needs state version 3", h.signAsAdmins(&schema.RevokeHostAndTokens{RevokeHost: schema.RevokeHost{Host: "h1"}}))
}

func TestUpgradeDoesNotBarATokenFromAfterARevocation(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion2)
	h.createLastingTokens("presented")
	h.accept(h.signEnroll("presented", "h3", "h3"), h.signEnroll("presented", "h4", "h4"))
	h.revokeHost("h3")
	h.revokeHost("h4")
	h.createLastingTokens("later")
	h.skipAge(2 * day)
	h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: schema.DefaultParameters(testLifetime)}))
	h.skipAge(2 * day)
	h.refuse(schema.Unauthorized, "create a new token", h.signEnroll("presented", "h3", "key-1"))
	h.accept(h.signEnroll("later", "h3", "key-1"))

	h.revokeHost("h4") // Under state version 3 this bars every earlier token.
	h.refuse(schema.Unauthorized, "create a new token", h.signEnroll("later", "h4", "key-2"))
}

func TestReplayerKeepsATombstoneThatBarsAnEarlierToken(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.createLastingTokens("unused")
	h.accept(h.signAsAdmins(&schema.RevokeHostAndTokens{RevokeHost: schema.RevokeHost{Host: "h1"}}))
	for end := h.getView().seal.Age + 2*schema.MaxValidity; h.getView().seal.Age < end; {
		h.now += toMilliseconds(h.getView().Parameters().MaxAgeStep())
		h.history = append(h.history, h.machine.Execute(1, h.now, nil).Entries)
	}
	h.replayHistoryInGroups(rand.New(rand.NewPCG(1, 0)))
}

func TestTombstoneSeesTheTokensFromBeforeItsBatch(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.createLastingTokens("unused")
	h.accept(h.signAsAdmins(&schema.RevokeHostAndTokens{RevokeHost: schema.RevokeHost{Host: "h1"}}))
	h.machine.runTransaction(0, func(transaction *transaction) {
		tombstone, _ := loadHost(transaction.records, "h1")
		transaction.storeToken(h.deriveKey("unused"), &token{Revoked: true})
		requireEqual(t, "whether the tombstone bars a token", transaction.barsUsableToken(tombstone), true)
	})
}
