package agent

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestFailedHealthCheckNamesNoSecret(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	url := "http://hunter2@" + server.Listener.Addr().String() + "/ready?key=hunter2"
	if err := probeURL(t.Context(), url, &http.Transport{DisableKeepAlives: true}); err == nil || !strings.Contains(err.Error(), "/ready") || strings.Contains(err.Error(), "hunter2") {
		t.Errorf("error is %v, expected one with the path and without the secret", err)
	}
}
