package audit

import (
	"errors"
	"flag"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/log/evidence"
	"github.com/lomafreight/septet/internal/testing/audittest"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

var seedCount = flag.Uint64("seeds", 200, "number of scenarios with lying sources")

// runSimulatedAudit runs one pass with config.Client, which is in memory, on a simulated clock.
func runSimulatedAudit(t *testing.T, config Config) (o outcome) {
	t.Helper()
	// The channels of the shared codecs must not belong to a bubble.
	encoder, encoderErr := getEncoder()
	_, decoderErr := getDecoder()
	testutil.RequireNoError(t, errors.Join(encoderErr, decoderErr))
	encoder.EncodeAll([]byte{0}, nil)
	synctest.Test(t, func(t *testing.T) { o = runPass(t, config) })
	return o
}

func TestRandomlyLyingSources(t *testing.T) {
	t.Parallel()
	history := audittest.NewHistory(t)
	latest := history.Whole.GetHead()
	retained := slices.IndexFunc(history.Versions, func(v audittest.Version) bool { return latest.Seal.Age-v.Head.Seal.Age < testRetention })
	for seed := range *seedCount {
		if testing.Short() && seed%5 != 0 {
			continue
		}
		scenario := history.DrawScenario(seed)
		maxFirstIndex := map[*audittest.Log]int64{history.Whole: 0, history.Pruned: history.SnapshotSize, nil: history.Versions[retained-1].Head.Size}[scenario.Correct]
		o := runSimulatedAudit(t, Config{Client: scenario.Client, Directory: t.TempDir()})
		switch {
		case len(selectEvents[*Misbehaviour](o)) > 0 || o.err != nil && !errors.Is(o.err, ErrIncomplete):
			t.Errorf("seed %d: error is %v with the events %v, expected at most an incomplete audit", seed, o.err, o.events)
		case o.err != nil && scenario.Correct != nil && scenario.HasQuorum:
			t.Errorf("seed %d: the audit fails although one source is correct: %v", seed, o.err)
		case o.err == nil && (o.summary.Tree != latest.Tree || o.summary.FirstIndex > maxFirstIndex):
			t.Errorf("seed %d: summary is %v, expected at least the entries %d to %d", seed, o.summary, maxFirstIndex, latest.Size-1)
		}
	}
}

func TestSourceThatStopsAtAnEpochBoundaryIsIncomplete(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	ended := f.GetChain()
	f.RotateKey(0)
	boundary := f.GetVersion()
	f.issue("payments", 7)
	for fragment, version := range map[string]audittest.Version{"sources serve only": boundary, "lacks that link": {Chain: ended, Head: boundary.Head}} {
		config := Config{Client: f.NewClient(version.NewStaleSource(f.NewHandler())), Directory: t.TempDir()}
		for range 2 {
			f.expectIncomplete(runSimulatedAudit(t, config), fragment)
		}
	}
}

func TestAuditNeedsAQuorumOfMembers(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	config := Config{Client: f.NewClient(f.NewHandler()), Directory: t.TempDir()}
	for _, reachableCount := range []int{0, 4} {
		config.Client.DialMember = f.NewMemberDialer(reachableCount)
		f.expectIncomplete(runSimulatedAudit(t, config), fmt.Sprint(reachableCount, " attestations"))
	}
	config.Client.DialMember = f.NewMemberDialer(5)
	f.expectSuccess(runSimulatedAudit(t, config), 0)
}

// Members r1 to r5 cosign the served branch. On the other, colluders rotate their keys before a
// host gets the checkpoint that it hands to the auditor.
func TestForkWithRotatedKeysFailsTheAudit(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		rotationCount int
		// correctSigners replace r4 and r5 on the other branch, and sign nothing else.
		correctSigners     []schema.MemberID
		hasOriginSignature bool
		expected           error
	}{
		"OneRotates":                     {1, nil, false, ErrMisbehaviour},
		"FiveRotate":                     {5, nil, false, ErrIncomplete},
		"FiveRotateWithOriginSignature":  {5, nil, true, ErrMisbehaviour},
		"ThreeRotate":                    {3, []schema.MemberID{6, 7}, false, ErrIncomplete},
		"ThreeRotateWithOriginSignature": {3, []schema.MemberID{6, 7}, true, ErrMisbehaviour},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, fork := newFixture(t), newFixture(t)
			f.issue("web", 50)
			for index := range test.rotationCount {
				fork.RotateKey(index)
			}
			fork.issue("payments", 1)
			head := *fork.GetHead()
			for i, id := range test.correctSigners {
				message := head.CosignatureMessage(fork.GetChain().Origin(), head.Seal.CosignatureTime())
				head.Cosignatures[3+i] = schema.Cosignature{Member: id, Signature: schema.Sign(verifytest.DeriveKey(fmt.Sprint("r", id)), message)}
			}
			if !test.hasOriginSignature {
				head.OriginSignature = nil
			}
			testutil.RequireNoError(t, fork.GetChain().VerifyHead(&head))
			o := f.runAuditWithMembers(7, Config{Directory: t.TempDir(), HeadPaths: []string{fork.writeCheckpoint(&head)}})
			if !errors.Is(o.err, test.expected) {
				t.Errorf("error is %v, expected %v", o.err, test.expected)
			}
			for _, report := range selectEvents[*Misbehaviour](o) {
				if report.Kind != evidence.KindFork || slices.ContainsFunc(report.Culprits, func(m schema.Member) bool { return m.ID > 5 }) {
					t.Errorf("report is %v, expected a fork that names neither r6 nor r7", report)
				}
			}
		})
	}
}

func TestTruncatedHeadFileIsIncomplete(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	path := f.writeCheckpoint(f.GetHead())
	text, err := os.ReadFile(path)
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, os.WriteFile(path, []byte("\ufeff"+strings.ReplaceAll(string(text), "\n", "\r\n")), 0o600))
	testutil.RequireNoError(t, os.WriteFile(path+".txt", []byte("not a head"), 0o600))
	config := Config{Directory: t.TempDir(), HeadPaths: []string{filepath.Dir(path)}}
	f.expectSuccess(f.runAudit(config), 0)
	testutil.RequireNoError(t, os.Truncate(path, int64(len(f.GetChain().Origin())+20)))
	f.expectIncomplete(f.runAudit(config), "truncated")
}

// A colluding quorum commits a certificate and a retention of 10 s, both with invalid signatures,
// and 10 s later calls those entries pruned.
func TestForgedRetentionDoesNotHideAnInvalidEntry(t *testing.T) {
	t.Parallel()
	// The fixture forges with the real state machine, which refuses this retention from version 3 on.
	f, resumed := newFixtureOfVersion(t, 2), Config{Directory: t.TempDir()}
	f.expectSuccess(f.runAudit(resumed), 0)
	parameters := schema.DefaultParameters(10 * time.Second)
	parameters.Retention, parameters.StateVersion = 10*time.Second, 2
	forged := []*schema.Request{f.signIssue("payments"), f.Sign("admin", &schema.SetParameters{Parameters: parameters})}
	for _, request := range forged {
		request.Signature = schema.Signature{}
	}
	f.Execute(forged...)
	f.issue("web", 300) // completes the bundle of the forged entries
	f.SaveSnapshot()
	testutil.RequireNoError(t, f.Store.Prune(f.GetHead().Size))
	f.advanceAge(parameters.Retention)
	for _, config := range []Config{resumed, {Directory: t.TempDir()}} {
		for range 2 {
			f.expectIncomplete(f.runAudit(config), "--accept-gap")
		}
	}
}

func TestAlertOfAnIncompletePassReachesASummary(t *testing.T) {
	t.Parallel()
	f, config := newFixture(t), Config{Directory: t.TempDir(), WatchedServices: []string{"payments"}}
	f.issue("payments", 1)
	f.issue("web", 300)
	config.Client = f.NewClient(audittest.EditResponses(f.NewHandler(), func(request *http.Request, response *httptest.ResponseRecorder) {
		if strings.HasPrefix(request.URL.Path, fmt.Sprintf("/tile/entries/%03d", f.GetHead().Size/256)) {
			response.Code = http.StatusNotFound
		}
	}))
	f.expectIncomplete(runSimulatedAudit(t, config), "tile/entries")
	for _, expected := range []int64{1, 0} {
		o := f.runAudit(config)
		f.expectSuccess(o, 0)
		if o.summary.AlertCount != expected {
			t.Errorf("AlertCount is %d, expected %d", o.summary.AlertCount, expected)
		}
	}
}

func TestSourceThatIsAlwaysAheadAndWithholdsTilesDefeatsNoCorrectOne(t *testing.T) {
	t.Parallel()
	f, ahead := newFixture(t), newFixture(t)
	var mutex sync.Mutex
	var catchUpTime time.Time
	correctHandler, aheadHandler := f.NewHandler(), ahead.NewHandler()
	correct := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		mutex.Lock()
		for time.Now().After(catchUpTime) && f.GetHead().Size < ahead.GetHead().Size {
			f.issue("web", 1)
		}
		mutex.Unlock()
		correctHandler.ServeHTTP(w, r)
	})
	liar := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !strings.HasPrefix(r.URL.Path, "/chain/") {
			http.NotFound(w, r)
			return
		}
		mutex.Lock()
		ahead.issue("web", 1)
		catchUpTime = time.Now().Add(10 * time.Millisecond)
		mutex.Unlock()
		aheadHandler.ServeHTTP(w, r)
	})
	f.expectSuccess(runSimulatedAudit(t, Config{Client: f.NewClient(correct, liar), Directory: t.TempDir()}), 0)
}
