package agent

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/config"
)

func TestFailedHealthCheckNamesNoSecret(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	for _, query := range []string{"key=hunter2", `key="hunter2"`, "key=a hunter2"} {
		url := "http://hunter2@" + server.Listener.Addr().String() + "/ready?" + query
		if err := probeURL(t.Context(), url, &http.Transport{DisableKeepAlives: true}); err == nil || !strings.Contains(err.Error(), "/ready") || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("error is %v, expected one with the path and without the secret", err)
		}
	}
}

func TestFailedReloadCommandNamesNoSecret(t *testing.T) {
	command := []string{"sh", "-c", `echo "cannot reach $0"; exit 1`, "http://user:hunter2@localhost/reload", "--password=hunter2"}
	err := runReloadCommand(t.Context(), &config.Files{Directory: t.TempDir(), ReloadCommand: command})
	if err == nil || !strings.Contains(err.Error(), "cannot reach http://") || strings.Contains(err.Error(), "hunter2") {
		t.Errorf("error is %v, expected one with the output and without the secret", err)
	}
}
