package logclient_test

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/audittest"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

func openLatest(t *testing.T, h *audittest.History, sources ...http.Handler) *logclient.Tree {
	t.Helper()
	tree, _, err := h.Whole.NewClient(sources...).OpenLatest(t.Context(), nil, 0)
	testutil.RequireNoError(t, err)
	return tree
}

// editPaths returns a source of log that applies edit to the responses for paths with a prefix.
func editPaths(log *audittest.Log, prefix string, edit func(*httptest.ResponseRecorder)) http.Handler {
	return audittest.EditResponses(log.NewHandler(), func(request *http.Request, response *httptest.ResponseRecorder) {
		if strings.HasPrefix(request.URL.Path, prefix) {
			edit(response)
		}
	})
}

func TestNewChecksSources(t *testing.T) {
	for source, isValid := range map[string]bool{
		"http://r1.example/log/": true, "r1.example:7701": true, "[::1]:7701": true, t.TempDir(): true,
		"": false, "r1.example": false, "r1.example:70000": false, "ftp://r1.example": false, t.TempDir() + "/absent": false,
	} {
		_, err := logclient.New(schema.Hash{}, []string{source}, time.Second)
		if (err == nil) != isValid {
			t.Errorf("source %q gives %v, expected valid: %v", source, err, isValid)
		}
	}
}

func TestClient(t *testing.T) {
	history := audittest.NewHistory(t)
	for name, test := range map[string]func(*testing.T, *audittest.History){
		"OnlyGenuineTilesAreReturned":         testOnlyGenuineTilesAreReturned,
		"OutdatedSourceIsNotAwaited":          testOutdatedSourceIsNotAwaited,
		"SlowSourceIsAvoided":                 testSlowSourceIsAvoided,
		"LaggingSourceIsAwaited":              testLaggingSourceIsAwaited,
		"EachSourceSuppliesOneSnapshot":       testEachSourceSuppliesOneSnapshot,
		"CheckpointHasTheOriginSignature":     testCheckpointHasTheOriginSignature,
		"LogEndToleratesTwoFalseAttestations": testLogEndToleratesTwoFalseAttestations,
		"LogEndFollowsAKeyRotation":           testLogEndFollowsAKeyRotation,
	} {
		t.Run(name, func(t *testing.T) { synctest.Test(t, func(t *testing.T) { test(t, history) }) })
	}
	for name, test := range map[string]func(*testing.T, *audittest.History){
		"IntermediaryServesTheLog":        testIntermediaryServesTheLog,
		"IntermediaryServesASnapshot":     testIntermediaryServesASnapshot,
		"UnusableResponseIsExplained":     testUnusableResponseIsExplained,
		"CredentialsReachOnlyTheirServer": testCredentialsReachOnlyTheirServer,
	} {
		t.Run(name, func(t *testing.T) { test(t, history) })
	}
}

func getNoMinSize(*verify.Chain) int64 { return 0 }

func testOnlyGenuineTilesAreReturned(t *testing.T, h *audittest.History) {
	for name, edit := range map[string]func(*httptest.ResponseRecorder){
		"padded":    func(r *httptest.ResponseRecorder) { r.Body.WriteByte(0) },
		"truncated": func(r *httptest.ResponseRecorder) { r.Body.Truncate(r.Body.Len() - 1) },
		"empty":     func(r *httptest.ResponseRecorder) { r.Body.Reset() },
		"flipped":   func(r *httptest.ResponseRecorder) { r.Body.Bytes()[r.Body.Len()-1] ^= 1 },
		"absent":    func(r *httptest.ResponseRecorder) { r.Code = http.StatusNotFound },
	} {
		tree := openLatest(t, h, editPaths(h.Whole, "/tile/", edit), h.Whole.NewHandler())
		for level := logstore.BundleLevel; level <= 1; level++ {
			for tile := logclient.GetTile(level, 0, tree.Head.Size); tile.W > 0; tile = logclient.GetTile(level, tile.N+1, tree.Head.Size) {
				data, err := tree.ReadTile(t.Context(), tile)
				expected, _ := h.Whole.Store.ReadTile(tile)
				if err != nil || !bytes.Equal(data, expected) {
					t.Errorf("%s: %s has %d bytes and the error %v, expected the %d stored bytes", name, tile.Path(), len(data), err, len(expected))
				}
			}
		}
	}
}

func testSlowSourceIsAvoided(t *testing.T, h *audittest.History) {
	slow := editPaths(h.Whole, "/tile/entries/", func(*httptest.ResponseRecorder) { time.Sleep(audittest.Timeout * 9 / 10) })
	tree, startedAt := openLatest(t, h, slow, h.Whole.NewHandler()), time.Now()
	for number := range int64(5) {
		_, err := tree.ReadBundle(t.Context(), number)
		testutil.RequireNoError(t, err)
	}
	if elapsed := time.Since(startedAt); elapsed > audittest.Timeout {
		t.Errorf("five bundles take %v of simulated time, expected at most one slow response", elapsed)
	}
}

// The liar announces a head first, and then withholds its bundles.
func testLaggingSourceIsAwaited(t *testing.T, h *audittest.History) {
	startedAt := time.Now()
	withholdFor := func(duration time.Duration) http.Handler {
		return editPaths(h.Whole, "/tile/entries/", func(r *httptest.ResponseRecorder) {
			if time.Since(startedAt) < duration {
				r.Code = http.StatusNotFound
			}
		})
	}
	tree := openLatest(t, h, withholdFor(time.Hour), withholdFor(time.Second))
	receipt, err := tree.ReadReceipt(t.Context(), tree.Head.Size-2)
	testutil.RequireNoError(t, err)
	_, err = tree.Chain.VerifyReceipt(receipt)
	testutil.RequireNoError(t, err)
}

func testEachSourceSuppliesOneSnapshot(t *testing.T, h *audittest.History) {
	offered := h.Versions[0]
	liar := editPaths(h.Pruned, "/snapshot", func(r *httptest.ResponseRecorder) { r.Body = bytes.NewBuffer(offered.Snapshot) })
	tree, firstIndex := openLatest(t, h, h.Pruned.NewHandler(), liar), int64(1)
	for _, expected := range []int64{offered.Head.Size, h.SnapshotSize} {
		head, _, err := tree.ReadSnapshot(t.Context(), firstIndex)
		testutil.RequireNoError(t, err)
		if head.Size != expected {
			t.Errorf("the snapshot for first index %d has size %d, expected %d", firstIndex, head.Size, expected)
		}
		offered, firstIndex = h.Versions[1], head.Size+1
	}
}

func testCheckpointHasTheOriginSignature(t *testing.T, h *audittest.History) {
	stripped, older := h.Whole.GetVersion(), h.Versions[2]
	stripped.Head = new(*stripped.Head)
	stripped.Head.OriginSignature = nil
	client := h.Whole.NewClient(stripped.NewStaleSource(h.Whole.NewHandler()), older.NewStaleSource(h.Whole.NewHandler()))
	tree, err := client.OpenCheckpoint(t.Context(), nil, older.Head.Size)
	testutil.RequireNoError(t, err)
	receipt, err := tree.ReadReceipt(t.Context(), 1)
	testutil.RequireNoError(t, err)
	_, err = tree.Chain.VerifyReceipt(receipt)
	if err != nil || !tree.Chain.HasOriginSignature(&receipt.Head) {
		t.Errorf("receipt has the error %v and the origin signature %v, expected a valid one", err, receipt.Head.OriginSignature)
	}
	_, err = client.OpenCheckpoint(t.Context(), nil, older.Head.Size+1)
	if !errors.Is(err, logclient.ErrUnavailable) {
		t.Errorf("error is %v, expected %v", err, logclient.ErrUnavailable)
	}
}

func testLogEndToleratesTwoFalseAttestations(t *testing.T, h *audittest.History) {
	dial := h.Whole.NewMemberDialer(7)
	r7, err := dial(t.Context(), h.Whole.GetChain().Latest().Members[6])
	testutil.RequireNoError(t, err)
	for name, lie := range map[string]func(own logclient.Caller, call protocol.Message) (protocol.Message, error){
		"old nonce": func(own logclient.Caller, _ protocol.Message) (protocol.Message, error) {
			return own(&protocol.GetAttestation{})
		},
		"another member": func(_ logclient.Caller, call protocol.Message) (protocol.Message, error) { return r7(call) },
		"refusal":        func(logclient.Caller, protocol.Message) (protocol.Message, error) { return &protocol.Refused{}, nil },
	} {
		for liarCount, expected := range map[schema.MemberID]error{2: nil, 3: logclient.ErrNotCurrent} {
			client := h.Whole.NewClient(h.Whole.NewHandler())
			client.DialMember = func(ctx context.Context, member schema.Member) (logclient.Caller, error) {
				own, err := dial(ctx, member)
				return func(call protocol.Message) (protocol.Message, error) {
					if _, isAttestation := call.(*protocol.GetAttestation); isAttestation && member.ID <= liarCount {
						return lie(own, call)
					}
					return own(call)
				}, err
			}
			logEnd, err := client.FindLogEnd(t.Context(), logclient.LogEndOptions{GetMinSize: getNoMinSize})
			testutil.RequireNoError(t, err)
			if !errors.Is(logEnd.FreshnessErr, expected) {
				t.Errorf("%s by %d members: FreshnessErr is %v, expected %v", name, liarCount, logEnd.FreshnessErr, expected)
			}
		}
	}
}

// The log grows, and a member rotates its key, while the client waits for r6 and r7.
func testLogEndFollowsAKeyRotation(t *testing.T, _ *audittest.History) {
	for name, test := range map[string]struct {
		// refusalCounts has, for each faulty member, the number of connections that it refuses before it falls silent.
		refusalCounts map[schema.MemberID]int
		expected      error
		maxDuration   time.Duration
	}{
		"two silent members":     {map[schema.MemberID]int{6: 0, 7: 0}, nil, audittest.Timeout},
		"liar that stalls later": {map[schema.MemberID]int{6: 0, 7: 1}, nil, 2 * audittest.Timeout},
		"three silent members":   {map[schema.MemberID]int{5: 0, 6: 0, 7: 0}, logclient.ErrNotCurrent, audittest.Timeout},
	} {
		log := audittest.NewLog(disk.Directory(t.TempDir()), schema.DefaultParameters(time.Hour))
		t.Cleanup(func() { log.Store.Close() })
		log.Execute()
		log.Publish()
		client, dial, rotationCount := log.NewClient(log.NewHandler()), log.NewMemberDialer(7), 0
		var mutex sync.Mutex
		client.DialMember = func(ctx context.Context, member schema.Member) (logclient.Caller, error) {
			mutex.Lock()
			count, isFaulty := test.refusalCounts[member.ID]
			if isFaulty {
				test.refusalCounts[member.ID]--
			}
			mutex.Unlock()
			if count > 0 {
				return nil, errors.New("connection refused")
			}
			if isFaulty {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			own, err := dial(ctx, member)
			return func(call protocol.Message) (protocol.Message, error) {
				mutex.Lock()
				defer mutex.Unlock()
				return own(call)
			}, err
		}
		askedAt := time.Now()
		logEnd, err := client.FindLogEnd(t.Context(), logclient.LogEndOptions{GetMinSize: func(*verify.Chain) int64 {
			mutex.Lock()
			defer mutex.Unlock()
			if time.Since(askedAt) >= time.Duration(rotationCount+1)*audittest.Timeout {
				log.RotateKey(rotationCount)
				rotationCount++
			}
			return log.GetHead().Size
		}})
		testutil.RequireNoError(t, err)
		if elapsed := time.Since(askedAt); !errors.Is(logEnd.FreshnessErr, test.expected) || elapsed > test.maxDuration || rotationCount == 0 {
			t.Errorf("%s: FreshnessErr is %v after %v of simulated time and %d rotations, expected %v within %v", name, logEnd.FreshnessErr, elapsed, rotationCount, test.expected, test.maxDuration)
		}
		if len(logEnd.Claims) != 8 {
			t.Errorf("%s: the count of claims is %d, expected one for the source and each member", name, len(logEnd.Claims))
		}
	}
}

func testOutdatedSourceIsNotAwaited(t *testing.T, h *audittest.History) {
	older := h.Versions[0]
	shorter := older.NewStaleSource(audittest.EditResponses(h.Whole.NewHandler(), func(request *http.Request, response *httptest.ResponseRecorder) {
		if strings.HasPrefix(request.URL.Path, "/tile/entries/") && !strings.Contains(request.URL.Path, ".p/") {
			response.Code = http.StatusNotFound
		}
	}))
	tree := openLatest(t, h, h.Pruned.NewHandler(), shorter)
	if _, err := tree.ReadReceipt(t.Context(), older.Head.Size); !logclient.IsPrunedByAll(err) {
		t.Errorf("error is %v, expected a pruned entry without a temporary failure", err)
	}
	_, err := tree.ReadReceipt(t.Context(), older.Head.Size-1)
	testutil.RequireNoError(t, err)
}
