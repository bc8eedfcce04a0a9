package state

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// stepClocks moves every replica's clock, and renews the members' certificates at the new time.
func (h *harness) stepClocks(offset time.Duration) {
	h.now += toMilliseconds(offset)
	h.execute()
	h.renewMembers()
}

func TestCorrectionRevokesTheCertificatesThatTheWrongTimeHadPassed(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	h.accept(h.sign("h1", makeIssue("expired", "")), h.signAsAdmins(&schema.RevokeInstance{Name: makeName("expired")}))
	h.stepClocks(time.Hour)
	first := h.accept(h.sign("h1", makeIssue("revoked", "")), h.sign("h1", makeIssue("lapsed", "")), h.sign("h1", makeIssue("released", "")))
	h.accept(h.signAsAdmins(&schema.RevokeInstance{Name: makeName("revoked")}), h.sign("h1", makeRelease("released")))
	h.advanceWithRenewals(3 * testLifetime)
	h.requireRevoked()
	h.accept(h.sign("h1", makeIssue("tracked", "")))
	h.stepClocks(-time.Hour)
	h.requireRevoked(first, first+1, first+2)
	h.advanceWithRenewals(time.Hour - 3*testLifetime)
	h.requireRevoked(first, first+1, first+2)
	h.advanceWithRenewals(2 * testLifetime)
	h.requireRevoked()
	h.requireModelAgrees()
}

func (h *harness) signSkew(skew time.Duration) *schema.Request {
	return h.signParameters(func(parameters *schema.Parameters) { parameters.MaxClockSkew = skew })
}

// After a raise of the skew, the log's time does not step back when the clocks do.
func TestRaiseOfTheSkewBeforeACorrectionUndoesNoRevocation(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useSmallSkew, func(parameters *schema.Parameters) { parameters.CertificateLifetime = time.Hour })
	issue := makeIssue("a", "")
	issue.Lifetime = time.Minute
	index := h.accept(h.sign("h1", issue), h.signAsAdmins(&schema.RevokeInstance{Name: issue.Name}))
	h.advanceAge(2 * time.Minute)
	first := h.accept(h.sign("h1", makeIssue("c", "")), h.signAsAdmins(&schema.RevokeInstance{Name: makeName("c")})) // This CRL is the last with index.
	later := h.accept(h.sign("h1", makeIssue("b", "")), h.signAsAdmins(&schema.RevokeInstance{Name: makeName("b")}))
	h.requireRevoked(first, later)
	h.accept(h.signSkew(5 * time.Minute))
	h.stepClocks(-2 * time.Minute)
	h.requireRevoked(index, first, later)
	h.requireModelAgrees()
}

// The state cannot tell these batches from those of TestNoListOmitsWhatStateVersion4HasForgotten.
func TestCorrectionOfClocksThatFellBehindEndsTheWithholding(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion4)
	h.stepClocks(10 * time.Minute)
	h.accept(h.signParameters(useLatestVersion))
	h.stepClocks(-5 * time.Minute)
	requireEqual(t, "the explanation names slow clocks", strings.Contains(h.getView().ExplainMissingPublication(), "correct them if they are behind"), true)
	h.now += toMilliseconds(5 * time.Minute)
	h.execute()
	requireEqual(t, "the first batch with right clocks has a CRL", h.getView().Publication() != nil, true)
}

func TestNoListOmitsWhatStateVersion4HasForgotten(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion4)
	h.stepClocks(10 * time.Minute)
	h.accept(h.sign("h1", makeIssue("a", "")), h.signAsAdmins(&schema.RevokeInstance{Name: makeName("a")}))
	h.advanceWithRenewals(3 * testLifetime)
	h.accept(h.signParameters(useLatestVersion))
	h.requireRevoked()
	h.stepClocks(-3 * testLifetime)
	if h.getView().Publication() != nil || h.getView().FindWithholdingEnd() == 0 {
		t.Fatal("the state has a CRL that omits the revoked certificate, or does not report that it has none")
	}
	h.advanceWithRenewals(3 * testLifetime)
	h.requireRevoked()
}

func TestFutureCertificateStaysRevocable(t *testing.T) {
	t.Parallel()
	for _, end := range []string{"renewal", "lapse", "release"} {
		for _, target := range []string{"host", "instance", "certificate"} {
			t.Run(end+"/"+target, func(t *testing.T) {
				t.Parallel()
				h := newServingHarness(t)
				h.stepClocks(400 * 24 * time.Hour)
				index := h.accept(h.sign("h1", makeIssue("a", "")))
				h.stepClocks(-400 * 24 * time.Hour)
				if end == "release" {
					h.accept(h.sign("h1", makeRelease("a")))
				}
				for elapsed := time.Duration(0); elapsed < 2*schema.MaxValidity; elapsed += testLifetime / 2 {
					h.advanceWithRenewals(testLifetime / 2)
					if end == "renewal" {
						h.accept(h.sign("h1", makeIssue("a", "")))
					}
				}
				h.follower = h.restoreMachine()
				h.accept(h.signAsAdmins(map[string]schema.Operation{
					"host":        &schema.RevokeHost{Host: "h1"},
					"instance":    &schema.RevokeInstance{Name: makeName("a")},
					"certificate": &schema.RevokeCertificate{Name: makeName("a"), Index: index},
				}[target]))
				requireEqual(t, "the revocation of the future certificate", h.isRevoked(index), true)
			})
		}
	}
}

// Whatever the clocks do, the CRL lists each certificate of a revoked host or instance that has not ended before its thisUpdate.
func TestRandomClockStepsUndoNoRevocation(t *testing.T) {
	t.Parallel()
	type certificate struct {
		host, instance string
		notAfter       schema.Timestamp
		isRevoked      bool
	}
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			h, random := newServingHarness(t, useSmallSkew), rand.New(rand.NewPCG(seed, 7))
			certificates := map[int64]*certificate{}
			for step := range 250 {
				host, instance := fmt.Sprint("h", 1+random.IntN(2)), fmt.Sprint("i", step/40+random.IntN(3))
				isCovered := func(*certificate) bool { return false }
				switch choice := random.IntN(20); {
				case step == 170 || step == 230:
					h.execute(h.signAsAdmins(&schema.RevokeHost{Host: host}))
					isCovered = func(c *certificate) bool { return c.host == host }
				case step%25 == 24:
					h.execute(h.signSkew(time.Duration(1+random.IntN(12)) * time.Second))
				case choice == 0:
					h.execute(h.signAsAdmins(&schema.RevokeInstance{Name: makeName(instance)}))
					isCovered = func(c *certificate) bool { return c.instance == instance }
				case choice < 3:
					h.stepClocks(time.Duration(random.IntN(600)-330) * time.Second)
				case choice < 6:
					h.execute(h.sign(host, makeRelease(instance)))
				case choice < 11:
					h.advanceAge(time.Duration(random.IntN(90)) * time.Second)
				default:
					issue := makeIssue(instance, "")
					issue.Lifetime = time.Duration(10+random.IntN(90)) * time.Second
					for _, outcome := range h.execute(h.sign(host, issue), h.sign(host, issue), h.sign(host, issue)) {
						if outcome.Refusal == nil {
							entry := testutil.Must(schema.ParseEntry(outcome.Entry)).(*schema.CertificateEntry)
							certificates[outcome.Index] = &certificate{host: host, instance: instance, notAfter: entry.NotAfter}
						}
					}
				}
				// A refusal as NotFound also says that nothing is left to revoke.
				isAnswered := len(h.last.Outcomes) == 0 || h.last.Outcomes[0].Refusal == nil || h.last.Outcomes[0].Refusal.Code == schema.NotFound
				for index, c := range certificates {
					c.isRevoked = c.isRevoked || isAnswered && isCovered(c)
					if c.isRevoked && c.notAfter >= h.getView().Publication().Lists[0].Entry.NotBefore && !h.isRevoked(index) {
						t.Fatalf("step %d: the CRL omits certificate %d, %+v", step, index, *c)
					}
				}
			}
			h.requireModelAgrees()
		})
	}
}

// overflowRing leaves more forgotten certificates than the ring holds.
func (h *harness) overflowRing() {
	h.stepClocks(10 * time.Minute)
	for first := 0; first <= forgottenPerPage*(forgottenPageCount+1); first += MaxBatchRequests {
		h.machine.Execute(1, h.now, h.makeUnsignedIssues(first, MaxBatchRequests))
	}
	h.advanceUnreplayed(testLifetime + time.Second)
	for h.countRecords(kindForgottenPage) < forgottenPageCount || loadForgottenHead(h.getView().records).MinThisUpdate == 0 {
		h.machine.Execute(1, h.now, nil)
	}
	h.follower = h.restoreMachine()
}

// With three slow clocks, the batch that raises the skew may itself set the time back.
func TestRaiseOfTheSkewWithholdsNoListAfterTheRingHasOverflowed(t *testing.T) {
	t.Parallel()
	testutil.SkipIfShort(t, "it issues 73,000 certificates")
	h := newServingHarness(t)
	h.overflowRing()
	h.accept(h.signParameters(func(parameters *schema.Parameters) { parameters.CertificateLifetime = time.Hour }))
	rightTime := h.now
	h.now -= toMilliseconds(5 * time.Minute)
	h.accept(h.signSkew(10 * time.Minute))
	h.now = rightTime
	h.execute()
	if h.getView().Publication() == nil {
		t.Fatalf("the state has no CRL: %s", h.getView().ExplainMissingPublication())
	}
	list, minThisUpdate := h.getView().Publication().Lists[0].Entry, loadForgottenHead(h.getView().records).MinThisUpdate
	if list.NotBefore < minThisUpdate || list.NotBefore > h.now {
		t.Fatalf("thisUpdate is %d, expected %d to %d", list.NotBefore, minThisUpdate, h.now)
	}
	requireEqual(t, "the length of the CRL's validity", toDuration(list.NotAfter-list.NotBefore), time.Hour)
}

func TestNoIncompleteListIsPublishedAfterTheRingHasOverflowed(t *testing.T) {
	t.Parallel()
	testutil.SkipIfShort(t, "it issues 73,000 certificates")
	for _, remedy := range []string{"replacement", "time"} {
		t.Run(remedy, func(t *testing.T) {
			t.Parallel()
			h := newServingHarness(t)
			h.overflowRing()
			h.stepClocks(-10 * time.Minute)
			index := h.accept(h.sign("h2", makeIssue("a", "")), h.signAsAdmins(&schema.RevokeHost{Host: "h2"}))
			h.follower = h.restoreMachine()
			if h.getView().Publication() != nil || !strings.Contains(h.getView().ExplainMissingPublication(), "septet root replace") {
				t.Fatalf("the state has a CRL, or the explanation %q", h.getView().ExplainMissingPublication())
			}
			requireEqual(t, "the trust in the root", h.getView().IsRootTrusted(0), true)
			if remedy == "replacement" {
				h.replaceRoot()
				requireEqual(t, "the number of revocations", h.countRecords(kindRevocation), 0)
			} else {
				h.stepClocks(10 * time.Minute)
				requireEqual(t, "the revocation without a CRL", h.isRevoked(index), true)
			}
			if h.getView().Publication() == nil {
				t.Fatal("the state has no CRL, expected a complete one")
			}
		})
	}
}

// An expected failure: state version 4 forgets a certificate by age alone, and the raise cannot restore it. See journal/clock-corrections.md.
func TestKnownBugFutureCertificateThatVersion4HasForgottenIsUnrevocable(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion4)
	h.stepClocks(time.Hour)
	index := h.accept(h.sign("h1", makeIssue("a", "")))
	h.stepClocks(-time.Hour)
	h.advanceWithRenewals(2 * testLifetime)
	h.accept(h.signParameters(useLatestVersion))
	h.accept(h.signAsAdmins(&schema.RevokeHost{Host: "h1"}))
	if h.isRevoked(index) {
		t.Error("the certificate is revoked, so the bug is fixed: invert this test, and remove the known issue")
	}
}
