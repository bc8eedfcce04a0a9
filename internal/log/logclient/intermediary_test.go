package logclient_test

import (
	"bytes"
	"compress/gzip"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/testing/audittest"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func compress(content []byte) []byte {
	var compressed bytes.Buffer
	writer := gzip.NewWriter(&compressed)
	_, _ = writer.Write(content)
	_ = writer.Close()
	return compressed.Bytes()
}

// serveCompressed stores each object compressed, so that a range applies to the compressed bytes.
func serveCompressed(source http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		response := httptest.NewRecorder()
		source.ServeHTTP(response, httptest.NewRequest(http.MethodGet, request.URL.Path, nil))
		if response.Code != http.StatusOK {
			w.WriteHeader(response.Code)
			return
		}
		w.Header().Set("Content-Encoding", "gzip")
		http.ServeContent(w, request, "", time.Time{}, bytes.NewReader(compress(response.Body.Bytes())))
	}
}

func balanceInTurn(backends ...http.Handler) http.HandlerFunc {
	var count atomic.Int64
	return func(w http.ResponseWriter, request *http.Request) {
		backends[int(count.Add(1))%len(backends)].ServeHTTP(w, request)
	}
}

// limitRate answers with code unless 50 ms have passed since the last request that source has served.
func limitRate(source http.Handler, code int) http.HandlerFunc {
	limiter := rate.NewLimiter(rate.Every(50*time.Millisecond), 1)
	return func(w http.ResponseWriter, request *http.Request) {
		if limiter.Allow() {
			source.ServeHTTP(w, request)
		} else {
			w.WriteHeader(code)
		}
	}
}

// cacheTiles returns a cache that has applied edit to its copy of each tile.
func cacheTiles(log *audittest.Log, edit func(*httptest.ResponseRecorder)) http.Handler {
	return audittest.EditResponses(log.NewHandler(), func(request *http.Request, response *httptest.ResponseRecorder) {
		if strings.HasPrefix(request.URL.Path, "/tile/") && request.Header.Get("Cache-Control") != "no-cache" {
			edit(response)
		}
	})
}

func requireWholeLog(t *testing.T, client *logclient.Client, h *audittest.History) {
	t.Helper()
	if texts := client.FetchCheckpoints(t.Context()); len(texts[0]) == 0 {
		t.Error("the checkpoint is empty")
	}
	logEnd, err := client.FindLogEnd(t.Context(), logclient.LogEndOptions{GetMinSize: getNoMinSize})
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, logEnd.FreshnessErr)
	if expected := h.Whole.GetVersion().Head.Tree; logEnd.Tree.Head.Tree != expected {
		t.Errorf("the tree is %v, expected %v", logEnd.Tree.Head.Tree, expected)
	}
	for number := int64(0); number*logstore.TileWidth < logEnd.Tree.Head.Size; number++ {
		_, err := logEnd.Tree.ReadBundle(t.Context(), number)
		testutil.RequireNoError(t, err)
	}
	testutil.RequireNoError(t, client.WaitForRecoveries(t.Context(), logEnd.Tree.Chain, true).Err)
}

func testIntermediaryServesTheLog(t *testing.T, h *audittest.History) {
	whole := h.Whole.NewHandler()
	setCode := func(code int) func(*httptest.ResponseRecorder) {
		return func(r *httptest.ResponseRecorder) { r.Code = code }
	}
	lagging := h.Versions[0].NewStaleSource(editPaths(h.Whole, "/tile/", setCode(http.StatusNotFound)))
	for name, source := range map[string]http.Handler{
		"compression":               serveCompressed(whole),
		"lagging backend":           balanceInTurn(whole, whole, whole, whole, lagging, lagging, lagging),
		"dead backends":             balanceInTurn(whole, editPaths(h.Whole, "/", setCode(http.StatusBadGateway)), whole, whole, whole, whole, whole),
		"rate limit":                limitRate(whole, http.StatusTooManyRequests),
		"rate limit of nginx or S3": limitRate(whole, http.StatusServiceUnavailable),
		"cached absence":            cacheTiles(h.Whole, setCode(http.StatusNotFound)),
		"cached branch":             cacheTiles(h.Whole, func(r *httptest.ResponseRecorder) { r.Body.Bytes()[r.Body.Len()-1] ^= 1 }),
		"cached head": http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if request.Header.Get("Cache-Control") == "no-cache" {
				whole.ServeHTTP(w, request)
			} else {
				h.Versions[0].NewStaleSource(whole).ServeHTTP(w, request)
			}
		}),
		"object store without the right to list": audittest.EditResponses(whole, func(request *http.Request, r *httptest.ResponseRecorder) {
			if r.Code == http.StatusNotFound || request.URL.Path == "/"+logclient.RecoveriesPath {
				r.Code = http.StatusForbidden
			}
		}),
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) { requireWholeLog(t, h.Whole.NewClient(source), h) })
		})
	}
}

func testIntermediaryServesASnapshot(t *testing.T, h *audittest.History) {
	for name, test := range map[string]struct {
		source       http.Handler
		expectedSize int64
	}{
		"compression": {serveCompressed(h.Pruned.NewHandler()), h.SnapshotSize},
		"another backend for the download": {audittest.EditResponses(h.Pruned.NewHandler(), func(request *http.Request, r *httptest.ResponseRecorder) {
			if request.URL.Path == "/snapshot" && request.Header.Get("Range") == "" {
				r.Body = bytes.NewBuffer(h.Versions[0].Snapshot)
			}
		}), h.Versions[0].Head.Size},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				head, machine, err := openLatest(t, h, test.source).ReadSnapshot(t.Context(), 1)
				testutil.RequireNoError(t, err)
				if head.Size != test.expectedSize || machine.View().LogSize() != head.Size {
					t.Errorf("the head has size %d and the state %d, expected %d", head.Size, machine.View().LogSize(), test.expectedSize)
				}
			})
		})
	}
}

func testUnusableResponseIsExplained(t *testing.T, h *audittest.History) {
	for expected, source := range map[string]http.HandlerFunc{
		`Content-Encoding "br"`: func(w http.ResponseWriter, _ *http.Request) { w.Header().Set("Content-Encoding", "br") },
		"HTTP status 401":       func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) },
		"has more than": func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Encoding", "gzip")
			_, _ = w.Write(compress(make([]byte, 64<<20)))
		},
	} {
		synctest.Test(t, func(t *testing.T) {
			startedAt := time.Now()
			_, _, err := h.Whole.NewClient(source).OpenLatest(t.Context(), nil, 0)
			testutil.ExpectErrorText(t, err, expected)
			if elapsed := time.Since(startedAt); elapsed > 0 {
				t.Errorf("%s: the error came after retries for %v", expected, elapsed)
			}
		})
	}
}

func testCredentialsReachOnlyTheirServer(t *testing.T, h *audittest.History) {
	const secret = "hunter2"
	other := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if text := fmt.Sprint(request.URL, request.Header); strings.Contains(text, secret) || strings.Contains(text, "Basic") {
			t.Errorf("the target of a redirect has received %s", text)
		}
		h.Whole.NewHandler().ServeHTTP(w, request)
	}))
	defer other.Close()
	var isFailing atomic.Bool
	server := httptest.NewServer(http.StripPrefix("/log", http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		user, password, _ := request.BasicAuth()
		switch {
		case isFailing.Load() || user != secret && password != secret && request.URL.Query().Get("sig") != secret:
			http.Error(w, fmt.Sprint("refused ", user, password, request.URL.RawQuery), http.StatusBadRequest)
		default:
			http.Redirect(w, request, strings.Replace(other.URL, "127.0.0.1", "localhost", 1)+request.URL.Path, http.StatusFound)
		}
	})))
	defer server.Close()
	address := server.Listener.Addr().String()
	for _, source := range []string{"http://user:" + secret + "@" + address + "/log", "HTTP://" + secret + "@" + address + "/log/", server.URL + "/log?sig=" + secret} {
		client := testutil.Must(logclient.New(h.Whole.GetChain().GenesisHash(), []string{source}, audittest.Timeout))
		for _, expectsFailure := range []bool{false, true} {
			isFailing.Store(expectsFailure)
			claim := client.FetchClaims(t.Context(), nil)[0]
			if claim.Source != server.URL+"/log" || (claim.Err != nil) != expectsFailure || strings.Contains(fmt.Sprint(claim.Err), secret) {
				t.Errorf("%s has the name %q and the error %v, expected neither to have the secret", source, claim.Source, claim.Err)
			}
		}
		client.Close()
	}
	for _, format := range []string{
		"ftp://user:%s@host", "user:%s@host:7701", "%s@host:7701", "http://user:a/%s@host", "http://user:1/%s@host", "http://user:1?%s@host",
		"http://user:1#%s@host", "http://user:a %s@host", "http://user:%s@host:port", "http://user:%s@", "host/log?sig=%s",
	} {
		_, err := logclient.New(h.Whole.GetChain().GenesisHash(), []string{fmt.Sprintf(format, secret)}, audittest.Timeout)
		if err == nil || strings.Contains(err.Error(), secret) {
			t.Errorf("%s gives %v, expected an error without the secret", format, err)
		}
	}
}
