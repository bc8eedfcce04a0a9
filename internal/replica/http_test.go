package replica

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/lomafreight/septet/internal/log/ledger"
)

func TestOneAddressCannotTakeEverySnapshotDownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		unblock := make(chan struct{})
		handler := newSnapshotHandler(func() (*ledger.SnapshotFile, error) {
			<-unblock
			return &ledger.SnapshotFile{SectionReader: io.NewSectionReader(strings.NewReader("state"), 0, 5), Closer: io.NopCloser(nil)}, nil
		})
		for _, download := range []struct {
			address        string
			expectedStatus int
		}{{"127.0.0.2:1", 200}, {"127.0.0.2:2", 200}, {"127.0.0.2:3", 503}, {"127.0.0.3:1", 200}} {
			go func() {
				request, response := httptest.NewRequest(http.MethodGet, "/snapshot", nil), httptest.NewRecorder()
				request.RemoteAddr = download.address
				handler(response, request)
				if response.Code != download.expectedStatus {
					t.Errorf("the download from %s has status %d, expected %d", download.address, response.Code, download.expectedStatus)
				}
			}()
			synctest.Wait()
		}
		close(unblock)
		synctest.Wait()
	})
}
