package replica

import (
	"crypto/rand"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/replica/node"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestNoErrorOfTheLogListenerIsCacheable(t *testing.T) {
	t.Parallel()
	p := &process{ctx: t.Context(), logger: slog.New(slog.DiscardHandler), loop: sched.NewLoop(), readerGate: make(gate, 1)}
	keys, data := memdisk.New(1), memdisk.New(2)
	testutil.Must(node.Init(keys, data, rand.Reader))
	p.node = testutil.Must(node.Open(node.Config{
		Genesis: verifytest.NewLog(7).Chain.Genesis(), KeyDirectory: keys, DataDirectory: data,
		Scheduler: p.loop, Network: new(network), Random: rand.Reader, Logger: p.logger,
	}))
	p.background.Go(func() { p.loop.Run(p.ctx) })
	t.Cleanup(p.background.Wait)
	for _, path := range []string{"/crl/1.crl", "/chain/x", "/snapshot", "/unknown"} {
		response := httptest.NewRecorder()
		p.newLogHandler().ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		if header := response.Header().Get("Cache-Control"); response.Code < http.StatusBadRequest || header != "no-store" {
			t.Errorf("%s has status %d and Cache-Control %q, expected an error with no-store", path, response.Code, header)
		}
	}
}
