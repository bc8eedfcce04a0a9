// Package operations tests what operators use, on real processes: the doctor, rolling restarts,
// the status page, metrics, alert rules, logs, listeners and the release artifacts.
package operations

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/lomafreight/septet/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

var httpClient = &http.Client{Timeout: harness.Timeout, Transport: &http.Transport{DisableKeepAlives: true}}

// A response is an HTTP response that has been read.
type response struct {
	statusCode int
	header     http.Header
	body       string
}

func sendRequest(t *testing.T, method, url string) response {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), method, url, nil)
	harness.Check(t, err)
	reply, err := httpClient.Do(request)
	harness.Check(t, err)
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	harness.Check(t, err)
	return response{reply.StatusCode, reply.Header, string(body)}
}

func getBody(t *testing.T, url string) string {
	t.Helper()
	reply := sendRequest(t, http.MethodGet, url)
	if reply.statusCode != http.StatusOK {
		t.Fatalf("%s gave status %d: %s", url, reply.statusCode, reply.body)
	}
	return reply.body
}

func requireFragments(t *testing.T, text string, fragments ...string) {
	t.Helper()
	for _, fragment := range fragments {
		if !strings.Contains(text, fragment) {
			t.Fatalf("%q is missing from:\n%s", fragment, text)
		}
	}
}
