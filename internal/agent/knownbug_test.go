package agent

import (
	"bytes"
	"os"
	"testing"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// This is an expected failure: it passes only while the bug shows. See journal/bugs/agent/top-level-files-mismatch.md.
// A reader opens the top-level cert.pem before a renewal and key.pem after it. They should belong together.
func TestKnownBugTopLevelFilesMismatchDuringARenewal(t *testing.T) {
	store := newTestStore(t, config.Files{})
	testutil.RequireNoError(t, store.write(makeGeneration(1))) // both files of a generation have one content
	certificate := testutil.Must(os.ReadFile(store.getPath(credentials.CertificateFile)))
	testutil.RequireNoError(t, store.write(makeGeneration(2)))
	if bytes.Equal(certificate, testutil.Must(os.ReadFile(store.getPath(credentials.KeyFile)))) {
		t.Error("the key belongs to the certificate, so the bug is fixed: invert this test, and remove the known issue")
	}
}
