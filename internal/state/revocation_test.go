package state

import (
	"crypto/sha256"
	"crypto/x509"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/schema"
)

// requireRevoked requires that the current CRL is valid now and lists exactly the expected indexes.
func (h *harness) requireRevoked(expected ...int64) {
	h.Helper()
	tbs := h.getView().Publication().Lists[0].JoinTBS()
	requireEqual(h, "TBSCertList after a restore", string(h.restoreMachine().View().Publication().Lists[0].JoinTBS()), string(tbs))
	requireEqual(h, "hash of the TBSCertList", sha256.Sum256(tbs), h.getView().Publication().Lists[0].Entry.TBSHash)
	list, err := x509.ParseRevocationList(pki.Assemble(tbs, h.signWithCAKey(0, tbs)))
	h.requireNoError(err)
	h.requireNoError(list.CheckSignatureFrom(h.parseRoot()))
	if now := h.now.Time(); now.Before(list.ThisUpdate) || now.After(list.NextUpdate) {
		h.Fatalf("CRL is valid from %v to %v, expected to include %v", list.ThisUpdate, list.NextUpdate, now)
	}
	var indexes []int64
	for _, entry := range list.RevokedCertificateEntries {
		indexes = append(indexes, entry.SerialNumber.Int64())
	}
	if !slices.Equal(indexes, expected) {
		h.Fatalf("CRL lists %v, expected %v", indexes, expected)
	}
}

func TestRevokeCertificate(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.requireRevoked()
	index := h.accept(h.sign("h1", makeIssue("a", "10.0.0.1:80")), h.sign("h1", makeIssue("b", "10.0.0.2:80")))
	h.refuse(schema.NotFound, "not an unexpired certificate", h.signAsAdmins(&schema.RevokeCertificate{Name: makeName("a"), Index: index + 1}))
	h.accept(h.signAsAdmins(&schema.RevokeCertificate{Name: makeName("a"), Index: index, KeepInstance: true}))
	h.requireRevoked(index)
	h.requireAddresses("web-shop", "10.0.0.1:80", "10.0.0.2:80")
	replacement := h.accept(h.sign("h1", makeIssue("a", "10.0.0.1:80")))

	delayed := h.sign("h1", &schema.Register{Name: makeName("a"), Address: "10.0.0.1:80"})
	h.accept(h.signAsAdmins(&schema.RevokeCertificate{Name: makeName("a"), Index: index}))
	h.requireRevoked(index)
	h.requireAddresses("web-shop", "10.0.0.2:80")
	h.refuse(schema.Unauthorized, "revoked", delayed)

	// The instance's other certificates can still be revoked, which does not lift the block.
	h.accept(h.signAsAdmins(&schema.RevokeCertificate{Name: makeName("a"), Index: replacement, KeepInstance: true}))
	h.refuse(schema.Unauthorized, "revoked", h.sign("h1", makeIssue("a", "")))
	h.advanceAge(testLifetime)
	h.requireRevoked(index, replacement)
	h.advanceAge(testLifetime)
	h.requireRevoked()
	h.advanceAge(2 * schema.MaxValidity)
	h.refuse(schema.Unauthorized, "revoked", h.sign("h2", makeIssue("a", "")))
}

func TestRevokeInstanceCoversEveryPageAndIsPermanent(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	revocation := h.signAsAdmins(&schema.RevokeInstance{Name: makeName("a")})
	h.refuse(schema.NotFound, "does not exist", revocation)
	var indexes []int64
	for range 2*certificatesPerPage + 1 { // with higher sequence numbers than the revocation
		indexes = append(indexes, h.accept(h.sign("h1", makeIssue("a", "10.0.0.1:80"))))
	}
	h.accept(revocation)
	h.requireRevoked(indexes...)
	h.requireAddresses("web-shop")
	h.advanceAge(2 * schema.MaxValidity)
	h.refuse(schema.Unauthorized, "revoked", h.sign("h2", makeIssue("a", "")))
	requireEqual(t, "page count", h.getView().records.Subtree(kindCertificatePage.prefix()).Len(), 0)
}

func TestRevokeHost(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	first := h.accept(h.sign("h1", makeIssue("a", "10.0.0.1:80")), h.sign("h2", makeIssue("b", "10.0.0.2:80")))
	h.follower = h.restoreMachine()
	delayed := h.signAsAdmins(&schema.RevokeHost{Host: "h1"})
	second := h.accept(h.sign("h1", makeIssue("c", "10.0.0.3:80")), h.signAsAdmins(&schema.RevokeHost{Host: "h1"}))
	h.requireRevoked(first, second)
	h.requireAddresses("web-shop", "10.0.0.2:80")
	h.refuse(schema.Unauthorized, "revoked", h.sign("h1", makeIssue("a", "")))
	h.refuse(schema.Conflict, "retired", h.signEnroll("token", "h1", "h1"))

	h.accept(h.signAsAdmins(h.makeToken("new-token", "web", 1)))
	h.accept(h.signEnroll("new-token", "h1", "replacement"), h.sign("replacement", makeIssue("a", "")))
	h.refuse(schema.Superseded, "host h1", delayed)
}

func TestRevocationListOutlastsTheRenewalOfEachCertificate(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, func(parameters *schema.Parameters) { parameters.MaxClockSkew = time.Second })
	listIndexes := map[int64]bool{}
	for range 20 {
		h.now += toMilliseconds(testLifetime / 20)
		h.execute()
		list := h.getView().Publication().Lists[0]
		latestRenewal := h.now + toMilliseconds(testLifetime*6/10-h.getView().Parameters().MaxClockSkew)
		if listIndexes[list.Index] = true; list.Entry.NotAfter <= latestRenewal || len(listIndexes) > 5 {
			t.Fatalf("CRL number %d expires at %d, expected at most 5 CRLs and an expiry after %d", len(listIndexes), list.Entry.NotAfter, latestRenewal)
		}
	}
}

func TestRevocationListIsRenewedAtHalfLifeBeforeVersion3(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion2)
	first := h.getView().Publication().Lists[0]
	h.now = first.Entry.NotBefore + toMilliseconds(testLifetime/2) - 1
	h.execute()
	requireEqual(t, "CRL index", h.getView().Publication().Lists[0].Index, first.Index)
	h.advanceAge(time.Millisecond)
	requireEqual(t, "CRL index", h.getView().Publication().Lists[0].Index, h.last.FirstIndex)
}

// The threshold applies to the next CRL's thisUpdate, which is MaxClockSkew before its batch.
func TestRevocationListIsRenewedAtAQuarterOfItsLifetime(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	first := h.getView().Publication().Lists[0]
	h.now = first.Entry.NotBefore + toMilliseconds(testLifetime/4+h.getView().Parameters().MaxClockSkew) - 1
	h.execute()
	requireEqual(t, "CRL index", h.getView().Publication().Lists[0].Index, first.Index)
	h.advanceAge(time.Millisecond)
	requireEqual(t, "CRL index", h.getView().Publication().Lists[0].Index, h.last.FirstIndex)
}

func TestClockJumpAndReturnLosesNothing(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	revoked := h.accept(h.sign("h1", makeIssue("a", "")), h.sign("h1", makeIssue("b", "10.0.0.2:80")))
	h.accept(h.signAsAdmins(&schema.RevokeInstance{Name: makeName("a")}))
	for _, now := range []schema.Timestamp{testStart + toMilliseconds(365*24*time.Hour), testStart + 1000} {
		h.now = now
		h.execute()
		h.requireRevoked(revoked)
		h.requireAddresses("web-shop", "10.0.0.2:80")
		h.renewMembers()
		h.accept(h.sign("h1", makeIssue("b", "")))
		h.requireValidCertificate(h.last.Outcomes[0].TBS, "web-shop.svc.example.test")
	}
	requireEqual(t, "age", h.getView().Seal().Age, h.getView().Parameters().MaxAgeStep())
	h.accept(h.signAsAdmins(&schema.RevokeCertificate{Name: makeName("b"), Index: revoked + 1}))
}

func TestRevocationListFollowsStateVersionAndLifetime(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion1)
	getAnnouncedIndex := func() int64 {
		return (&names.Record{Endpoints: nametrie.ListEndpoints(h.getView().Names(), nametrie.RevocationListService)}).GetRevocationListIndex()
	}
	requireEqual(t, "announced CRL under version 1", getAnnouncedIndex(), 0)
	parameters := *h.getView().Parameters()
	parameters.StateVersion = 2
	index := h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: parameters}))
	requireEqual(t, "announced CRL", getAnnouncedIndex(), index+1)

	parameters.CertificateLifetime /= 2
	parameters.MaxClockSkew /= 2
	index = h.accept(h.signAsAdmins(&schema.SetParameters{Parameters: parameters}))
	requireEqual(t, "announced CRL", getAnnouncedIndex(), index+1)
	list := h.getView().Publication().Lists[0].Entry
	requireEqual(t, "validity of the CRL", toDuration(list.NotAfter-list.NotBefore), parameters.CertificateLifetime)
}

func TestRevocationIsNotDatedAfterItsList(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.accept(h.sign("h1", makeIssue("a", "")), h.signAsAdmins(&schema.RevokeInstance{Name: makeName("a")}))
	requireEqual(t, "revocation time", listRevocations(newOverlay(h.getView().records))[0].Time, h.getView().Publication().Lists[0].Entry.NotBefore)
}

func listRevocations(records recordStore) (revocations []pki.Revocation) {
	for _, value := range records.Scan(kindRevocation.prefix()) {
		record := decodeRecord[revocation](value)
		revocations = append(revocations, pki.Revocation{Index: record.Index, Time: record.Time})
	}
	return revocations
}
