package audit

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/log/evidence"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/testing/audittest"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

const (
	testRetention = time.Hour
	// retryTimeout is for an audit that is expected to retry until its timeout.
	retryTimeout = 10 * time.Second
)

// A fixture is a served log with the host h1 and 600 of its certificates.
type fixture struct {
	*audittest.Log
	t              *testing.T
	url, directory string
	// intercept, if not nil, may answer a request in place of the log.
	intercept func(http.ResponseWriter, *http.Request) bool
	count     int
}

func newFixture(t *testing.T) *fixture { return newFixtureOfVersion(t, schema.LatestStateVersion) }

func newFixtureOfVersion(t *testing.T, stateVersion uint16) *fixture {
	parameters := schema.DefaultParameters(testRetention)
	parameters.Retention, parameters.StateVersion = testRetention, stateVersion
	directory := t.TempDir()
	f := &fixture{Log: audittest.NewLog(disk.Directory(directory), parameters), t: t, directory: directory}
	handler := f.NewHandler()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if f.intercept == nil || !f.intercept(w, r) {
			handler.ServeHTTP(w, r)
		}
	}))
	t.Cleanup(func() { server.Close(); f.Store.Close() })
	f.url = server.URL
	f.Execute(f.SignEnroll("h1"))
	f.issue("web", 600)
	return f
}

func (f *fixture) signIssue(service string) *schema.Request {
	f.count++
	return f.Sign("h1", audittest.NewIssue(service, fmt.Sprint("i", f.count), "10.0.0.1:443"))
}

// issue publishes count certificates, in batches of up to 7.
func (f *fixture) issue(service string, count int) {
	for ; count > 0; count -= 7 {
		var requests []*schema.Request
		for range min(count, 7) {
			requests = append(requests, f.signIssue(service))
		}
		f.Time += 10
		f.Execute(requests...)
	}
	f.Publish()
}

func (f *fixture) advanceAge(duration time.Duration) {
	for end := f.Machine.View().Seal().Age + duration; f.Machine.View().Seal().Age < end; f.Execute() {
		f.Time += 20_000
	}
	f.RenewMembers()
	f.Publish()
}

// writeCheckpoint returns a file with the checkpoint of head.
func (f *fixture) writeCheckpoint(head *schema.Head) string {
	text, err := f.GetChain().FormatCheckpoint(head)
	testutil.RequireNoError(f.t, err)
	path := filepath.Join(f.t.TempDir(), "checkpoint")
	testutil.RequireNoError(f.t, os.WriteFile(path, text, 0o600))
	return path
}

type outcome struct {
	summary *Summary
	events  []Event
	err     error
}

// runAudit runs one pass of a new Auditor, which reads from f unless other sources are given.
func (f *fixture) runAudit(config Config, sources ...string) outcome {
	f.t.Helper()
	return f.runAuditWithTimeout(time.Minute, config, sources...)
}

func (f *fixture) runAuditWithTimeout(timeout time.Duration, config Config, sources ...string) outcome {
	f.t.Helper()
	if len(sources) == 0 {
		sources = []string{f.url}
	}
	var err error
	config.Client, err = logclient.New(f.GenesisHash(), sources, timeout)
	testutil.RequireNoError(f.t, err)
	defer config.Client.Close()
	config.SkipMembers = true
	return runPass(f.t, config)
}

func runPass(t *testing.T, config Config) (o outcome) {
	t.Helper()
	config.OnEvent = func(event Event) { o.events = append(o.events, event) }
	auditor, err := Open(config)
	testutil.RequireNoError(t, err)
	o.summary, o.err = auditor.RunPass(t.Context())
	testutil.RequireNoError(t, auditor.Close())
	return o
}

func selectEvents[E Event](o outcome) (events []E) {
	for _, event := range o.events {
		if typed, matches := event.(E); matches {
			events = append(events, typed)
		}
	}
	return events
}

func (f *fixture) expectSuccess(o outcome, firstIndex int64) {
	f.t.Helper()
	testutil.RequireNoError(f.t, o.err)
	if o.summary.Tree != f.GetHead().Tree || o.summary.FirstIndex != firstIndex {
		f.t.Fatalf("summary is %v, expected entries %d to %d", o.summary, firstIndex, f.GetHead().Size-1)
	}
}

func (f *fixture) expectIncomplete(o outcome, fragment string) {
	f.t.Helper()
	if !errors.Is(o.err, ErrIncomplete) || errors.Is(o.err, ErrMisbehaviour) || !strings.Contains(o.err.Error(), fragment) {
		f.t.Fatalf("error is %v, expected an incomplete audit with %q", o.err, fragment)
	}
}

// expectProof requires evidence that convinces someone who has only the genesis hash.
func (f *fixture) expectProof(o outcome, kind evidence.Kind, fragment string) []byte {
	f.t.Helper()
	reports := selectEvents[*Misbehaviour](o)
	if !errors.Is(o.err, ErrMisbehaviour) || len(reports) != 1 {
		f.t.Fatalf("error is %v with the events %v, expected one misbehaviour", o.err, o.events)
	}
	data, err := os.ReadFile(reports[0].Path)
	testutil.RequireNoError(f.t, err)
	finding, err := evidence.Verify(data, f.GenesisHash())
	testutil.RequireNoError(f.t, err)
	if finding.Kind != kind || len(finding.Culprits) != 5 || !strings.Contains(finding.Summary, fragment) {
		f.t.Fatalf("finding is %+v, expected %s by 5 members with %q", finding, kind, fragment)
	}
	return data
}

func TestAuditResumesAndFollowsEpochs(t *testing.T) {
	t.Parallel()
	f, config := newFixture(t), Config{Directory: t.TempDir(), WatchedServices: []string{"pay*"}}
	config.HeadPaths = []string{f.writeCheckpoint(f.GetHead())}
	f.expectSuccess(f.runAudit(config), 0)
	previousSize := f.GetHead().Size
	for rotation := range 70 { // more than a page of the epoch chain
		if rotation%28 == 27 {
			f.advanceAge(40 * time.Minute)
		}
		f.RotateKey(rotation % 7)
	}
	f.issue("payments", 2)
	o := f.runAudit(config)
	f.expectSuccess(o, 0)
	alerts := selectEvents[*Alert](o)
	if o.summary.ReplayedCount != f.GetHead().Size-previousSize || o.summary.Epoch != 71 || len(o.summary.Consistent) != 2 || len(alerts) != 2 || alerts[0].Host != "h1" {
		t.Fatalf("summary is %v with the events %v, expected only the new entries and 2 alerts", o.summary, o.events)
	}
	o = f.runAudit(config)
	if o.summary.ReplayedCount != 0 || len(o.events) != 0 {
		t.Fatalf("summary is %v with the events %v, expected nothing new", o.summary, o.events)
	}
	f.expectSuccess(f.runAudit(Config{Directory: t.TempDir()}), 0)
}

func TestForkIsProven(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]func(f, fork *fixture, config Config) outcome{
		"SavedHead": func(f, fork *fixture, config Config) outcome {
			f.runAudit(config)
			fork.issue("web", 9)
			return fork.runAudit(config)
		},
		"SecondSource": func(f, fork *fixture, config Config) outcome { return f.runAudit(config, f.url, fork.url) },
		"CheckpointFile": func(f, fork *fixture, config Config) outcome {
			config.HeadPaths = []string{filepath.Dir(fork.writeCheckpoint(fork.GetHead()))}
			f.RotateKey(0)
			return f.runAuditWithMembers(7, config)
		},
		"ReceiptFileWithoutMembers": func(f, fork *fixture, config Config) outcome {
			head := fork.GetHead()
			text := testutil.Must(fork.GetChain().FormatReceipt(&schema.Receipt{Head: *head, Index: head.Size - 1, Entry: schema.MarshalEntry(&head.Seal), Proof: head.SealProof}))
			config.HeadPaths = []string{filepath.Join(f.t.TempDir(), "receipt")}
			testutil.RequireNoError(f.t, os.WriteFile(config.HeadPaths[0], text, 0o600))
			f.RotateKey(0)
			return f.runAudit(config)
		},
		"DifferentEpochChains": func(f, fork *fixture, config Config) outcome {
			f.RotateKey(0)
			f.runAudit(config)
			fork.RotateKey(6)
			fork.issue("web", 9)
			return fork.runAudit(config)
		},
		"LargerHeadIsKeptUntilTheLogGrows": func(f, fork *fixture, config Config) outcome {
			fork.issue("web", 9)
			f.expectIncomplete(f.runAuditWithTimeout(retryTimeout, Config{Directory: config.Directory, HeadPaths: []string{fork.writeCheckpoint(fork.GetHead())}}), "sources serve only")
			f.issue("web", 20)
			return f.runAuditWithMembers(7, config)
		},
		"ShorterForkIsKeptUntilTheLogReturns": func(f, fork *fixture, config Config) outcome {
			f.issue("web", 9)
			f.runAudit(config)
			f.expectIncomplete(fork.runAuditWithTimeout(retryTimeout, config), "the previous audit")
			return f.runAudit(config)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, fork, config := newFixture(t), newFixture(t), Config{Directory: t.TempDir()}
			f.issue("web", 1)
			fork.issue("payments", 1)
			f.expectProof(test(f, fork, config), evidence.KindFork, "contradicts")
			f.expectProof(f.runAudit(config), evidence.KindFork, "contradicts") // a restart does not clear it
		})
	}
}

func TestContinuationOfAnEndedEpochIsProven(t *testing.T) {
	t.Parallel()
	f, fork, config := newFixture(t), newFixture(t), Config{Directory: t.TempDir()}
	f.RotateKey(6)
	f.issue("web", 1)
	f.expectSuccess(f.runAudit(config), 0)

	// The fork contains the boundary too, but its later seals stay in the old epoch.
	ended, oldSeal := fork.GetChain(), fork.GetHead().Seal
	fork.RotateKey(6)
	fork.ForgetEpochs(ended)
	for range 5 {
		editEntry(t, &fork.Execute()[0], func(seal *schema.Seal) { *seal = oldSeal })
	}
	fork.Publish()
	f.expectProof(fork.runAudit(config), evidence.KindFork, "contradicts")
}

func TestHeadOfAMinorityDoesNotFailTheAudit(t *testing.T) {
	t.Parallel()
	f, fork := newFixture(t), newFixture(t)
	f.issue("web", 1)
	var paths []string
	for range 2 { // as large as the log, then larger
		fork.issue("payments", 1)
		head := *fork.GetHead()
		head.Cosignatures, head.OriginSignature = head.Cosignatures[:2], nil
		paths = append(paths, fork.writeCheckpoint(&head))
	}
	o := f.runAuditWithMembers(7, Config{Directory: t.TempDir(), HeadPaths: paths})
	f.expectSuccess(o, 0)
	if reports := selectEvents[*Misbehaviour](o); len(reports) != 1 || reports[0].Kind != evidence.KindFalseCosignature || len(selectEvents[*Warning](o)) != 1 {
		t.Fatalf("events are %v, expected a false cosignature and a warning", o.events)
	}
}

func editEntry[E schema.Entry](t *testing.T, encoded *[]byte, edit func(E)) {
	entry, err := schema.ParseEntry(*encoded)
	testutil.RequireNoError(t, err)
	edit(entry.(E))
	*encoded = schema.MarshalEntry(entry)
}

func TestInvalidEntryIsProven(t *testing.T) {
	t.Parallel()
	type certificate = *schema.CertificateEntry
	for fragment, tamper := range map[string]func(f *fixture, entries [][]byte){
		"is not the key of an enrolled host": func(f *fixture, entries [][]byte) {
			editEntry(f.t, &entries[0], func(e certificate) {
				request, err := schema.NewRequest(f.GenesisHash(), verifytest.DeriveKey("stranger"), e.Request.Sequence, e.Request.Expiry, e.Request.Operation)
				testutil.RequireNoError(f.t, err)
				e.Request = *request
			})
		},
		"signature by key": func(f *fixture, entries [][]byte) {
			editEntry(f.t, &entries[0], func(e certificate) { e.Request.Signature[40] ^= 1 })
		},
		"TBSHash": func(f *fixture, entries [][]byte) {
			editEntry(f.t, &entries[0], func(e certificate) { e.TBSHash[0] ^= 1 })
		},
		"NotAfter": func(f *fixture, entries [][]byte) {
			editEntry(f.t, &entries[0], func(e certificate) {
				e.NotAfter += 1000
				tbs, err := f.Machine.View().Profile().EncodeCertificateTBS(f.GetHead().Size, e)
				testutil.RequireNoError(f.t, err)
				e.TBSHash = sha256.Sum256(tbs)
			})
		},
		"StateRoot": func(f *fixture, entries [][]byte) {
			editEntry(f.t, &entries[1], func(s *schema.Seal) { s.StateRoot[0] ^= 1 })
		},
		"NameRoot": func(f *fixture, entries [][]byte) {
			editEntry(f.t, &entries[1], func(s *schema.Seal) { s.NameRoot[0] ^= 1 })
		},
		"Seal.Age": func(f *fixture, entries [][]byte) {
			editEntry(f.t, &entries[1], func(s *schema.Seal) { s.Age += time.Hour })
		},
		"truncated": func(_ *fixture, entries [][]byte) { entries[0] = entries[0][:50] },
	} {
		t.Run(fragment, func(t *testing.T) {
			t.Parallel()
			f, config := newFixture(t), Config{Directory: t.TempDir()}
			validSize := f.GetHead().Size
			tamper(f, f.Execute(f.signIssue("web")))
			f.issue("web", 700)
			f.expectProof(f.runAudit(config), evidence.KindInvalidEntry, fragment)
			if result, err := Search(t.Context(), config.Directory, Query{Limit: 1}); err != nil || result.LogSize != validSize {
				t.Fatalf("search gives %+v, %v, expected the %d valid entries only", result, err, validSize)
			}
		})
	}
}

// The pipeline has executed later groups by the time that it compares the root.
func TestWrongRootInALaterGroupIsProven(t *testing.T) {
	t.Parallel()
	f, config := newFixture(t), Config{Directory: t.TempDir()}
	f.issue("web", state.MinRunLength)
	validSize := f.GetHead().Size
	editEntry(t, &f.Execute(f.signIssue("web"))[1], func(s *schema.Seal) { s.StateRoot[0] ^= 1 })
	f.issue("web", state.MinRunLength)
	f.expectProof(f.runAudit(config), evidence.KindInvalidEntry, "StateRoot")
	if result, err := Search(t.Context(), config.Directory, Query{Limit: 1}); err != nil || result.LogSize != validSize {
		t.Fatalf("search gives %+v, %v, expected the %d valid entries only", result, err, validSize)
	}
}

func TestValidBatchIsNoEvidence(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	image, err := f.Machine.View().BuildImage()
	testutil.RequireNoError(t, err)
	entries := f.Execute(f.signIssue("web"), f.signIssue("web"))
	valid := evidence.InvalidBatch{Head: *f.Publish(), State: &image, Entries: entries}
	for index := image.LogSize - 1; index < valid.Head.Size; index++ {
		proof, err := f.Store.ProveInclusion(index, valid.Head.Size)
		testutil.RequireNoError(t, err)
		valid.Proofs = append(valid.Proofs, proof)
	}
	for name, edit := range map[string]func(*evidence.InvalidBatch){
		"unchanged":     func(*evidence.InvalidBatch) {},
		"truncated":     func(p *evidence.InvalidBatch) { p.Entries, p.Proofs = p.Entries[:2], p.Proofs[:3] },
		"empty":         func(p *evidence.InvalidBatch) { p.Entries, p.Proofs = nil, p.Proofs[:1] },
		"reordered":     func(p *evidence.InvalidBatch) { p.Entries[0], p.Entries[1] = p.Entries[1], p.Entries[0] },
		"without state": func(p *evidence.InvalidBatch) { p.State, p.Proofs = nil, p.Proofs[1:] },
		"other seal":    func(p *evidence.InvalidBatch) { p.State.Seal.Slot++ },
		"partial state": func(p *evidence.InvalidBatch) { p.State.Chunks = p.State.Chunks[:1] },
	} {
		proof := new(evidence.InvalidBatch)
		testutil.RequireNoError(t, wire.Unmarshal(wire.Marshal(&valid), proof))
		edit(proof)
		if finding, err := proof.Verify(f.GetChain()); err == nil {
			t.Errorf("%s: finding is %+v, expected an error", name, finding)
		}
	}
}

func TestWithheldTileIsNeverASuccess(t *testing.T) {
	t.Parallel()
	honest := newFixture(t)
	otherBundle, err := honest.Store.ReadTile(logclient.GetTile(-1, 0, 256))
	testutil.RequireNoError(t, err)
	for name, answer := range map[string]func(http.ResponseWriter){
		"Absent":      func(w http.ResponseWriter) { w.WriteHeader(http.StatusNotFound) },
		"Unavailable": func(w http.ResponseWriter) { w.WriteHeader(http.StatusServiceUnavailable) },
		"Replaced":    func(w http.ResponseWriter) { _, _ = w.Write(otherBundle) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, config := newFixture(t), Config{Directory: t.TempDir()}
			f.intercept = func(w http.ResponseWriter, r *http.Request) bool {
				if r.URL.Path == "/tile/entries/001" {
					answer(w)
				}
				return r.URL.Path == "/tile/entries/001"
			}
			f.expectIncomplete(f.runAuditWithTimeout(retryTimeout, config), "tile/entries/001")
			f.expectSuccess(f.runAudit(config, f.url, honest.url), 0)
			if result, err := Search(t.Context(), config.Directory, Query{Service: "web", Limit: 1000}); err != nil || len(result.Records) != 600 {
				t.Fatalf("search gives %d records and %v, expected each of 600 once", len(result.Records), err)
			}
		})
	}
}

func TestPruningMustRespectTheRetention(t *testing.T) {
	t.Parallel()
	f, late, current := newFixture(t), Config{Directory: t.TempDir()}, Config{Directory: t.TempDir()}
	f.expectSuccess(f.runAudit(late), 0)
	f.issue("web", 600)
	f.expectSuccess(f.runAudit(current), 0)
	f.SaveSnapshot()
	snapshotSize := f.GetHead().Size
	testutil.RequireNoError(t, f.Store.Prune(snapshotSize))
	f.issue("web", 1)
	f.expectIncomplete(f.runAuditWithTimeout(retryTimeout, late), "but the retention is 1h")

	f.advanceAge(testRetention)
	f.expectSuccess(f.runAudit(Config{Directory: t.TempDir()}), snapshotSize)
	f.expectSuccess(f.runAudit(current), 0)
	for _, late.AcceptedGapEnd = range []int64{0, 0, snapshotSize - 1} {
		f.expectIncomplete(f.runAudit(late), "were pruned before this auditor read them")
	}
	late.AcceptedGapEnd = snapshotSize
	f.expectSuccess(f.runAudit(late), snapshotSize)
	report, err := ReportHost(t.Context(), late.Directory, "h1", time.Time{}, time.Time{})
	if err != nil || len(report.Gaps) != 1 || report.Gaps[0].Index != snapshotSize-1 {
		t.Errorf("the host report is %+v with error %v, expected one gap up to index %d", report, err, snapshotSize-1)
	}
	for since, expected := range map[time.Time]int64{{}: snapshotSize, report.Gaps[0].Time.Add(time.Second): 0} {
		if result, err := Search(t.Context(), late.Directory, Query{Service: "web", Since: since, Limit: 1000}); err != nil || result.SkippedBefore != expected {
			t.Errorf("the search since %v gives %+v with error %v, expected entries to be skipped before index %d", since, result, err, expected)
		}
	}
}

func TestPruningUnderAShortenedRetentionNeedsTheOperator(t *testing.T) {
	t.Parallel()
	f := newFixtureOfVersion(t, 2) // which lowers the lifetime and the retention in one step
	f.issue("web", 600)
	f.SaveSnapshot()
	snapshotSize := f.GetHead().Size
	testutil.RequireNoError(t, f.Store.Prune(snapshotSize))
	f.issue("web", 300)
	parameters := *f.Machine.View().Parameters()
	parameters.Retention, parameters.CertificateLifetime = testRetention/2, testRetention/2
	f.Execute(f.Sign("admin", &schema.SetParameters{Parameters: parameters}))
	f.Publish()
	f.expectIncomplete(f.runAuditWithTimeout(retryTimeout, Config{Directory: t.TempDir()}), "but the retention is 1h")
	f.advanceAge(parameters.Retention)
	f.expectIncomplete(f.runAudit(Config{Directory: t.TempDir()}), fmt.Sprint("--accept-gap ", snapshotSize))
	f.expectSuccess(f.runAudit(Config{Directory: t.TempDir(), AcceptedGapEnd: snapshotSize}), snapshotSize)
}

func TestDamagedStateIsRefused(t *testing.T) {
	t.Parallel()
	f, config := newFixture(t), Config{Directory: t.TempDir()}
	f.expectSuccess(f.runAudit(config), 0)
	var err error
	config.Client, err = logclient.New(f.GenesisHash(), []string{f.url}, time.Second)
	testutil.RequireNoError(t, err)
	for _, name := range []string{stateName, filepath.Join(indexName, formatSegmentName(0))} {
		path := filepath.Join(config.Directory, name)
		original, err := os.ReadFile(path)
		testutil.RequireNoError(t, err)
		for _, offset := range []int{0, 5, len(original) / 2, len(original) - 1} {
			damaged := slices.Clone(original)
			damaged[offset] ^= 1
			testutil.RequireNoError(t, os.WriteFile(path, damaged, 0o600))
			if _, err := Open(config); err == nil {
				t.Fatalf("Open accepts %s with a flipped bit at offset %d", name, offset)
			}
		}
		testutil.RequireNoError(t, os.WriteFile(path, original, 0o600))
	}
}

// The batch that raises the state version may already have effects of the new rules.
func TestUnknownStateVersionAccusesNobody(t *testing.T) {
	t.Parallel()
	f, config := newFixture(t), Config{Directory: t.TempDir()}
	parameters := *f.Machine.View().Parameters()
	parameters.StateVersion, f.MaxStateVersion = state.MaxStateVersion+1, state.MaxStateVersion+1
	f.RenewMembers()
	entries := f.Execute(f.Sign("admin", &schema.SetParameters{Parameters: parameters}))
	editEntry(t, &entries[len(entries)-1], func(seal *schema.Seal) { seal.StateRoot[0] ^= 1 })
	f.Publish()
	for range 2 {
		o := f.runAudit(config)
		if o.err == nil || errors.Is(o.err, ErrMisbehaviour) || !strings.Contains(o.err.Error(), "upgrade this program") || len(selectEvents[*Misbehaviour](o)) > 0 {
			t.Fatalf("error is %v with the events %v, expected a request to upgrade", o.err, o.events)
		}
	}
}

func TestPruningMustRespectARetentionThatWasRaisedBeforeExpiry(t *testing.T) {
	t.Parallel()
	for _, ageAtRaise := range []time.Duration{0, testRetention} {
		f, config := newFixture(t), Config{Directory: t.TempDir()}
		f.SaveSnapshot()
		snapshotSize := f.GetHead().Size
		f.advanceAge(ageAtRaise)
		parameters := *f.Machine.View().Parameters()
		parameters.Retention = 3 * testRetention
		f.Execute(f.Sign("admin", &schema.SetParameters{Parameters: parameters}))
		f.advanceAge(testRetention)
		testutil.RequireNoError(t, f.Store.Prune(snapshotSize))
		if ageAtRaise < testRetention {
			for range 2 {
				f.expectIncomplete(f.runAudit(config), fmt.Sprint("--accept-gap ", snapshotSize))
			}
			f.expectSuccess(f.runAudit(Config{Directory: config.Directory, AcceptedGapEnd: snapshotSize}), snapshotSize)
		}
		f.expectSuccess(f.runAudit(config), snapshotSize)
	}
}

func (f *fixture) replaceAdmin(current, next string) {
	admins := schema.Admins{Threshold: 1, Keys: []schema.PublicKey{schema.PublicKeyOf(verifytest.DeriveKey(next))}}
	f.Execute(f.Sign(current, &schema.SetAdmins{Admins: admins}))
	f.Publish()
}
