package audit

import (
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/test/harness"
)

func TestReadersWorkThroughABalancerAndPrintNoPassword(t *testing.T) {
	t.Parallel()
	const password = "hunter2"
	cluster := harness.StartCluster(t, devcluster.Options{})
	proxy := &httputil.ReverseProxy{
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(testutil.Must(url.Parse(cluster.LogURL(1 + rand.IntN(devcluster.ReplicaCount)))))
			request.Out.Header.Set("Accept-Encoding", "gzip")
		},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	}
	balancer := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if _, actual, _ := request.BasicAuth(); actual != password {
			w.WriteHeader(http.StatusUnauthorized)
			return
		}
		proxy.ServeHTTP(w, request)
	}))
	defer balancer.Close()
	source := strings.Replace(balancer.URL, "://", "://auditor:"+password+"@", 1)
	run := func(source string, exitCode int, arguments ...string) {
		t.Helper()
		if result := runReader(t, cluster, source, arguments...).Expect(exitCode); strings.Contains(result.Stdout+result.Stderr, password) {
			t.Errorf("%q prints the password:\n%s%s", arguments, result.Stdout, result.Stderr)
		}
	}
	cluster.KillReplicas(7)
	cluster.StartPacedLoad(0).WaitForProgress(300)
	timeoutFlag := "--timeout=" + (harness.Timeout / 2).String()
	for range 10 {
		run(source, 0, "audit", "--once", "--json", "--dir", t.TempDir(), timeoutFlag)
		run(source, 0, "log", "mirror", t.TempDir(), timeoutFlag)
	}
	run(strings.Replace(source, password, password+"x", 1), exitUnavailable, "audit", "--once", "--dir", t.TempDir())
	run(source, exitInvalidInput, "audit", source)
}
