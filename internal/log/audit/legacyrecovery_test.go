package audit

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/log/evidence"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/log/mirror"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/audittest"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// newLegacyFixture returns a log of state version 3, whose recoveries are records beside the epoch chain.
func newLegacyFixture(t *testing.T) *fixture { return newFixtureOfVersion(t, 3) }

// runAuditWithMembers is runAudit with the answers of the first memberCount members of f.
func (f *fixture) runAuditWithMembers(memberCount int, config Config, sources ...string) outcome {
	f.t.Helper()
	config.Client = testutil.Must(logclient.New(f.GenesisHash(), append(sources, f.url)[:max(1, len(sources))], time.Second))
	defer config.Client.Close()
	config.Client.DialMember = f.NewMemberDialer(memberCount)
	return runPass(f.t, config)
}

// recoverAfter continues the log with a recovery that follows every batch of dropped.
func (f *fixture) recoverAfter(dropped *fixture, admin string) {
	f.Time = dropped.Time + 1000
	f.RecoverByRecord(admin)
	f.issue("web", 30)
}

func TestLegacySignedLossAccusesNobody(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(f, dropped *fixture, config Config) outcome{
		"SavedHead": func(f, dropped *fixture, config Config) outcome {
			dropped.expectSuccess(dropped.runAudit(config), 0)
			f.recoverAfter(dropped, "second")
			return f.runAudit(config)
		},
		"NewAuditor": func(f, dropped *fixture, config Config) outcome {
			f.recoverAfter(dropped, "second")
			f.replaceAdmin("second", "third")
			return f.runAudit(config, f.url, dropped.url)
		},
		"LongerDroppedBranch": func(f, dropped *fixture, config Config) outcome {
			dropped.RotateKey(5)
			dropped.issue("web", 100)
			f.recoverAfter(dropped, "second")
			return f.runAudit(config, f.url, dropped.url)
		},
		"ReceiptOfADroppedEpoch": func(f, dropped *fixture, config Config) outcome {
			dropped.RotateKey(4)
			dropped.issue("web", 1)
			config.HeadPaths = []string{dropped.writeCheckpoint(dropped.GetHead())}
			f.recoverAfter(dropped, "second")
			return f.runAudit(config)
		},
		"Mirror": func(f, dropped *fixture, config Config) outcome {
			f.recoverAfter(dropped, "second")
			source, err := logclient.New(f.GenesisHash(), []string{f.url}, time.Minute)
			testutil.RequireNoError(f.t, err)
			defer source.Close()
			options := mirror.Options{Directory: f.t.TempDir(), SkipMembers: true}
			_, err = mirror.Sync(f.t.Context(), source, options)
			testutil.RequireNoError(f.t, err)
			return f.runAudit(config, options.Directory, dropped.url)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, dropped := newLegacyFixture(t), newLegacyFixture(t)
			f.replaceAdmin("admin", "second")
			dropped.replaceAdmin("admin", "second")
			keptSize := f.GetHead().Size
			dropped.issue("payments", 1)
			o := test(f, dropped, Config{Directory: t.TempDir()})
			losses := selectEvents[*Loss](o)
			if !errors.Is(o.err, ErrMisbehaviour) || len(losses) != 1 || len(selectEvents[*Misbehaviour](o)) > 0 {
				t.Fatalf("error is %v with the events %v, expected only a loss", o.err, o.events)
			}
			if losses[0].KeptSize != keptSize || strings.Contains(losses[0].String(), "fork") {
				t.Errorf("loss is %q, expected a verified one after %d entries", losses[0], keptSize)
			}
		})
	}
}

func TestLegacyRecoveryByOtherKeysExcusesNoFork(t *testing.T) {
	t.Parallel()
	for _, signer := range []string{"stranger", "admin"} {
		f, fork := newLegacyFixture(t), newLegacyFixture(t)
		f.replaceAdmin("admin", "second")
		fork.replaceAdmin("admin", "second")
		fork.issue("payments", 1)
		f.recoverAfter(fork, signer)
		f.expectProof(f.runAuditWithMembers(7, Config{Directory: t.TempDir()}, f.url, fork.url), evidence.KindFork, "contradicts")
	}
}

func TestLegacyRecoveryExcusesNoLaterFork(t *testing.T) {
	t.Parallel()
	f, fork := newLegacyFixture(t), newLegacyFixture(t)
	f.RecoverByRecord("admin")
	fork.RecoverByRecord("admin")
	f.issue("web", 1)
	fork.issue("payments", 1)
	f.expectProof(f.runAuditWithMembers(7, Config{Directory: t.TempDir()}, f.url, fork.url), evidence.KindFork, "contradicts")
}

func TestLegacyLossUnderFormerAdminsIsReportedAsUnverified(t *testing.T) {
	t.Parallel()
	f, dropped, config := newLegacyFixture(t), newLegacyFixture(t), Config{Directory: t.TempDir()}
	dropped.issue("payments", 1)
	f.recoverAfter(dropped, "admin")
	f.replaceAdmin("admin", "second")
	f.expectSuccess(f.runAudit(config), 0)
	o := f.runAudit(config, f.url, dropped.url)
	if losses := selectEvents[*Loss](o); !errors.Is(o.err, ErrMisbehaviour) || len(losses) != 1 || !strings.Contains(losses[0].String(), "fork") {
		t.Fatalf("error is %v with the events %v, expected a loss that may be a fork", o.err, o.events)
	}
}

func TestLegacyDroppedHeadWithTwoCosignaturesAccusesNobody(t *testing.T) {
	t.Parallel()
	f, dropped := newLegacyFixture(t), newLegacyFixture(t)
	dropped.issue("payments", 1)
	head := *dropped.GetHead()
	head.Cosignatures, head.OriginSignature = head.Cosignatures[:2], nil
	f.recoverAfter(dropped, "admin")
	o := f.runAudit(Config{Directory: t.TempDir(), HeadPaths: []string{dropped.writeCheckpoint(&head)}})
	f.expectSuccess(o, 0)
	if len(selectEvents[*Misbehaviour](o)) > 0 || len(selectEvents[*Warning](o)) != 1 {
		t.Fatalf("events are %v, expected only a warning", o.events)
	}
}

func TestLegacyLossCoversTheSignedSizeAndEveryHeadAndIsReportedAgain(t *testing.T) {
	t.Parallel()
	for _, signedSize := range []int64{0, 5000} {
		f, dropped, config := newLegacyFixture(t), newLegacyFixture(t), Config{Directory: t.TempDir()}
		for range 2 {
			dropped.issue("payments", 1)
			config.HeadPaths = append(config.HeadPaths, dropped.writeCheckpoint(dropped.GetHead()))
		}
		f.Time = dropped.Time + 1000
		f.RecoverWithLostSize("admin", signedSize)
		f.issue("web", 30)
		for _, pass := range []string{"with the heads", "without them"} {
			o, expected := f.runAudit(config), max(signedSize, dropped.GetHead().Size)
			if losses := selectEvents[*Loss](o); !errors.Is(o.err, ErrMisbehaviour) || len(losses) != 1 || losses[0].DroppedSize != expected {
				t.Errorf("the pass %s has error %v and the events %v, expected a loss up to size %d", pass, o.err, o.events, expected)
			}
			config.HeadPaths = nil
		}
	}
}

func TestUnavailableRecoveriesProveNoFork(t *testing.T) {
	t.Parallel()
	f, dropped := newLegacyFixture(t), newLegacyFixture(t)
	dropped.issue("payments", 1)
	f.recoverAfter(dropped, "admin")
	var failureCount atomic.Int64
	f.intercept = func(w http.ResponseWriter, r *http.Request) bool {
		isFailing := r.URL.Path == "/recoveries" && failureCount.Add(-1) >= 0
		if isFailing {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		return isFailing
	}
	config := Config{Directory: t.TempDir(), SkipMembers: true, HeadPaths: []string{dropped.writeCheckpoint(dropped.GetHead())}}
	failureCount.Store(1 << 30)
	if o := f.runAuditWithTimeout(time.Second, config); !errors.Is(o.err, ErrIncomplete) || len(selectEvents[*Misbehaviour](o)) > 0 {
		t.Errorf("error is %v with the events %v, expected an incomplete pass", o.err, o.events)
	}
	failureCount.Store(1)
	if o := f.runAudit(config); len(selectEvents[*Loss](o)) != 1 || len(selectEvents[*Misbehaviour](o)) > 0 {
		t.Errorf("error is %v with the events %v, expected only a loss", o.err, o.events)
	}
}

func TestOnlyTheAdminsCanSkipEpochs(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		signer     string
		keepsChain bool
	}{{"admin", true}, {"stranger", true}, {"", true}, {"", false}} {
		f, lost := newLegacyFixture(t), newLegacyFixture(t)
		lost.issue("web", 5)
		lost.RotateKey(1)
		f.SkipEpochs(lost.Log, test.keepsChain)
		if test.signer != "" {
			f.recoverAfter(lost, test.signer)
		}
		f.issue("web", 5)
		if o := f.runAuditWithMembers(7, Config{Directory: t.TempDir()}); test.signer == "admin" && o.err != nil || test.signer != "admin" && !errors.Is(o.err, ErrMisbehaviour) {
			t.Errorf("%+v: error is %v, expected ErrMisbehaviour unless the admin has signed", test, o.err)
		}
	}
}

// A restore from a mirror loses a record that was pending. The admins then sign a tree that contains its padding.
func TestLaterRecoveryApprovesASkipThatHasNoRecord(t *testing.T) {
	t.Parallel()
	for _, signer := range []string{"admin", "stranger"} {
		f, lost := newLegacyFixture(t), newLegacyFixture(t)
		lost.RotateKey(1)
		lost.issue("web", 5)
		lost.RotateKey(2)
		f.SkipEpochs(lost.Log, true)
		f.issue("web", 1)
		f.recoverAfter(lost, signer)
		if o := f.runAuditWithMembers(7, Config{Directory: t.TempDir()}); signer == "admin" && o.err != nil || signer != "admin" && !errors.Is(o.err, ErrMisbehaviour) {
			t.Errorf("signer %s: error is %v, expected ErrMisbehaviour unless the admin has signed", signer, o.err)
		}
	}
}

// An abandoned member that was restored from a mirror serves a kept head, and the dropped link of its key directory.
func TestDroppedLinkOfASourceWithAKeptHeadIsAWarning(t *testing.T) {
	t.Parallel()
	for _, signer := range []string{"admin", "stranger"} {
		f := newLegacyFixture(t)
		restoredURL := f.recoverWithoutRotation(signer)
		o := f.runAuditWithMembers(7, Config{Directory: t.TempDir()}, f.url, restoredURL)
		isWarned := slices.ContainsFunc(selectEvents[*Warning](o), func(w *Warning) bool { return strings.Contains(w.String(), "dropped link") })
		if signer == "admin" && (o.err != nil || !isWarned) || signer != "admin" && !errors.Is(o.err, ErrMisbehaviour) {
			t.Errorf("signer %s: error is %v with the events %v, expected a warning if the admin has signed, and otherwise ErrMisbehaviour", signer, o.err, o.events)
		}
	}
}

// recoverWithoutRotation drops a key rotation, and returns the URL of a source that serves its link with a kept head.
func (f *fixture) recoverWithoutRotation(signer string) string {
	dropped, restored := newLegacyFixture(f.t), newLegacyFixture(f.t)
	dropped.RotateKey(6)
	restored.intercept = func(w http.ResponseWriter, r *http.Request) bool {
		isChain := strings.HasPrefix(r.URL.Path, "/chain/")
		if isChain {
			recorder, reply := httptest.NewRecorder(), new(protocol.ChainReply)
			dropped.NewHandler().ServeHTTP(recorder, r)
			if err := wire.Unmarshal(recorder.Body.Bytes(), reply); err != nil {
				f.t.Error(err)
			}
			reply.Head = restored.GetHead()
			_, _ = w.Write(wire.Marshal(reply))
		}
		return isChain
	}
	f.recoverAfter(dropped, signer)
	return restored.url
}

// pruneEntries prunes every entry that precedes the call, and returns the size of the replay start.
func (f *fixture) pruneEntries() int64 {
	f.issue("web", 300)
	f.SaveSnapshot()
	snapshotSize := f.GetHead().Size
	f.advanceAge(testRetention + time.Minute)
	testutil.RequireNoError(f.t, f.Store.Prune(snapshotSize))
	return snapshotSize
}

func TestLaterRecoveryApprovesPrunedPadding(t *testing.T) {
	t.Parallel()
	for _, lostCertificateCount := range []int{0, 5} { // with 0, only a LostEpochsEntry precedes the seal
		f, lost := newLegacyFixture(t), newLegacyFixture(t)
		for range lostCertificateCount {
			lost.issue("web", 1)
		}
		lost.RotateKey(1)
		f.SkipEpochs(lost.Log, true)
		f.issue("web", 1)
		f.recoverAfter(lost, "admin")
		snapshotSize := f.pruneEntries()
		f.expectSuccess(f.runAudit(Config{Directory: t.TempDir()}), snapshotSize)
	}
}

func TestLaterRecoveryExcusesNoPrunedFork(t *testing.T) {
	t.Parallel()
	f, fork := newLegacyFixture(t), newLegacyFixture(t)
	fork.issue("payments", 1)
	fork.RotateKey(1)
	f.issue("web", 1)
	f.RotateKey(1)
	f.ForgetEpochs(fork.GetChain())
	f.issue("web", 1)
	f.recoverAfter(fork, "admin")
	f.pruneEntries()
	if o := f.runAuditWithMembers(7, Config{Directory: t.TempDir()}); !errors.Is(o.err, ErrMisbehaviour) || len(selectEvents[*Misbehaviour](o)) != 1 {
		t.Errorf("error is %v with the events %v, expected a fork", o.err, o.events)
	}
}

// The first pass replays the padding, and stops before the tree of the later recovery.
func TestIncompletePassKeepsAnUnapprovedSkip(t *testing.T) {
	t.Parallel()
	for _, signer := range []string{"admin", "stranger"} {
		f, lost, config := newLegacyFixture(t), newLegacyFixture(t), Config{Directory: t.TempDir()}
		lost.RotateKey(1)
		f.SkipEpochs(lost.Log, true)
		f.issue("web", 600)
		f.recoverAfter(lost, signer)
		config.Client = f.NewClient(audittest.EditResponses(f.NewHandler(), func(request *http.Request, response *httptest.ResponseRecorder) {
			if request.URL.Path == "/tile/entries/004" {
				response.Code = http.StatusNotFound
			}
		}))
		for range 2 {
			f.expectIncomplete(runSimulatedAudit(t, config), "")
		}
		if o := f.runAuditWithMembers(7, config); signer == "admin" && o.err != nil || signer != "admin" && !errors.Is(o.err, ErrMisbehaviour) {
			t.Errorf("signer %s: error is %v, expected ErrMisbehaviour unless the admin has signed", signer, o.err)
		}
	}
}
