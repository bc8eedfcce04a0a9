package state

import (
	"encoding/base64"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

const testIssuerURL = "https://oidc.example.com/prod"

func (h *harness) addJWTKey(label byte) schema.RSARootID {
	h.Helper()
	id := schema.RSARootID(h.accept(h.signDealing(label)))
	h.accept(h.signAsAdmins(&schema.EnableJWTKey{Key: id, IssuerURL: testIssuerURL, Lifetime: time.Minute}))
	for _, member := range h.getView().Membership().Members {
		h.accept(h.sign(member.Name, &schema.AcknowledgeRSAShare{Root: id}))
	}
	return id
}

func makeIssueJWT(key schema.RSARootID, instance string, audiences ...string) *schema.IssueJWT {
	return &schema.IssueJWT{Name: makeIssue(instance, "").Name, Audiences: audiences, Key: key, Blinding: make([]byte, 256)}
}

func newJWTHarness(t *testing.T) *harness {
	h, grant := newRSAHarness(t), makeGrant("web-*")
	grant.Issuers = []string{"frost", "jwt", "rsa"}
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
	h.accept(h.sign("h1", makeIssue("a", "")))
	return h
}

func TestJWTHasTheLoggedClaims(t *testing.T) {
	t.Parallel()
	h := newJWTHarness(t)
	h.accept(h.signParameters(useSmallSkew))
	operation := makeIssueJWT(h.addJWTKey(1), "a", "reports", "https://sts.example.com")
	outcome := h.execute(h.sign("h1", operation))[0]
	if outcome.Refusal != nil {
		t.Fatal(outcome.Refusal)
	}
	_, encodedClaims, _ := strings.Cut(string(outcome.TBS), ".")
	claims, _ := base64.RawURLEncoding.DecodeString(encodedClaims)
	issuedAt := h.getView().Seal().Time.Time().Add(-h.getView().Parameters().MaxClockSkew).Unix()
	requireEqual(h, "the claims", string(claims), fmt.Sprintf(`{"aud":["reports","https://sts.example.com"],"exp":%d,"iat":%d,"iss":%q,"jti":%q,"sub":"spiffe://%s/svc/%s"}`,
		issuedAt+60, issuedAt, testIssuerURL, operation.FormatJWTID(), h.getView().origin.genesis.Domain, operation.Name.Service))
	h.requireModelAgrees()
}

func TestJWTNeedsTheGrantTheLeaseAndAJWTKey(t *testing.T) {
	t.Parallel()
	h := newJWTHarness(t)
	root := h.addRSARoot(1, 4, time.Hour)
	h.refuse(schema.Conflict, "not the active JWT key", h.sign("h1", makeIssueJWT(root, "a", "reports")))
	h.refuse(schema.Conflict, "already has a certificate", h.signAsAdmins(&schema.EnableJWTKey{Key: root, IssuerURL: testIssuerURL, Lifetime: time.Minute}))
	key := h.addJWTKey(2)
	h.requireRSAStatuses("active active")
	requireEqual(h, "the root of a certificate", h.execute(h.signRSAIssue("b"))[0].RSARoot, root)
	h.accept(h.sign("h1", makeIssueJWT(key, "a", "reports")))
	h.refuse(schema.Conflict, "does not hold", h.sign("h2", makeIssueJWT(key, "a", "reports")))
	h.refuse(schema.Conflict, "does not hold", h.sign("h1", makeIssueJWT(key, "unknown", "reports")))
	for _, audiences := range [][]string{nil, {""}, {`a","sub":"b`}, {`a\`}, {"é"}, {"a\n"}} {
		h.refuse(schema.Malformed, "audience", h.sign("h1", makeIssueJWT(key, "a", audiences...)))
	}
	unblinded := makeIssueJWT(key, "a", "reports")
	unblinded.Blinding = nil
	h.refuse(schema.Malformed, "blinding", h.sign("h1", unblinded))
	h.refuse(schema.Malformed, "issuer URL", h.signAsAdmins(&schema.EnableJWTKey{Key: key, IssuerURL: `https://a"`, Lifetime: time.Minute}))

	h.accept(h.signAsAdmins(&schema.RevokeInstance{Name: unblinded.Name}))
	h.refuse(schema.Unauthorized, "is revoked", h.sign("h1", makeIssueJWT(key, "a", "reports")))
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("web-*")}))
	h.refuse(schema.Unauthorized, "not granted the issuer jwt", h.sign("h1", makeIssueJWT(key, "b", "reports")))
	h.requireModelAgrees()
	old := newServingHarness(t, useVersion3)
	old.refuse(schema.Conflict, "state version 4", old.sign("h1", makeIssueJWT(key, "a", "reports")))
}

func TestRetiringJWTKeySignsOnlyWhatItOutlasts(t *testing.T) {
	t.Parallel()
	h := newJWTHarness(t)
	first, second := h.addJWTKey(1), h.addJWTKey(2)
	h.refuse(schema.Conflict, "not the active JWT key", h.sign("h1", makeIssueJWT(second, "a", "reports")))
	h.accept(h.signAsAdmins(&schema.ActivateRSARoot{Root: second}))
	h.accept(h.sign("h1", makeIssueJWT(first, "a", "reports")), h.sign("h1", makeIssueJWT(second, "a", "reports")))
	h.advanceWithRenewals(70 * time.Second)
	h.follower = h.restoreMachine()
	h.accept(h.sign("h1", makeIssue("a", "")))
	h.requireRSAStatuses("retiring active")
	h.refuse(schema.Conflict, "not the active JWT key", h.sign("h1", makeIssueJWT(first, "a", "reports")))
	h.advanceWithRenewals(time.Minute)
	h.requireRSAStatuses("active")
	h.replaceRoot()
	requireEqual(h, "the number of JWT keys", len(h.getView().cluster.getRoots().Bundle.JWTKeys), 0)
	h.requireModelAgrees()
}

func TestRecoveryKeepsOnlyTheJWTKeysOfBothBranches(t *testing.T) {
	t.Parallel()
	for expected, isRetired := range map[string]bool{"active": false, "": true} {
		h, dropped := newBranches(t)
		h.addJWTKey(1)
		if id := dropped.addJWTKey(1); isRetired {
			dropped.accept(dropped.signAsAdmins(&schema.RetireRSARoot{Root: id}))
		} else {
			dropped.addJWTKey(2)
		}
		h.applyRecovery(h.planRecovery(dropped))
		h.execute()
		h.requireRSAStatuses(expected)
		requireEqual(h, "the number of JWT keys", len(h.getView().cluster.getRoots().Bundle.JWTKeys), len(h.getView().ListRSAKeys()))
	}
}

func TestJWTOverTheRateOfItsHostExceedsAQuota(t *testing.T) {
	t.Parallel()
	h := newJWTHarness(t)
	key := h.addJWTKey(1)
	grant := makeGrant("web-*")
	grant.Issuers, grant.OperationsPerMinute = []string{"frost", "jwt"}, 1
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: grant}))
	h.execute(h.sign("h1", makeIssueJWT(key, "a", "first")))
	h.refuse(schema.QuotaExceeded, "operations per minute", h.sign("h1", makeIssueJWT(key, "a", "second")))
}
