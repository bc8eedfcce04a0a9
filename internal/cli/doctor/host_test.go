package doctor

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/lomafreight/septet/internal/config"
)

func TestServiceThatTheAgentHasNotLoadedIsReported(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, `{"ready": true, "instances": [{"service": "shop", "instance": "s1"}]}`)
	}))
	defer server.Close()
	host := &config.Host{Services: []config.Service{{Name: "shop", Instance: "s1"}}}
	host.Agent.StatusListen = server.Listener.Addr().String()
	check := func(r *Report) { r.checkAgent(t.Context(), host) }
	requireFindings(t, check, "ok")
	host.Services = append(host.Services, config.Service{Name: "shop", Instance: "s2"})
	requireFindings(t, check, "failure shop/s2 is configured")
}
