package agent

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// No layout can give this to a reader of the top-level names. See journal/bugs/agent/top-level-files-mismatch.md.
func TestReaderOfAResolvedGenerationGetsOnePairAcrossARenewal(t *testing.T) {
	store := newTestStore(t, config.Files{})
	testutil.RequireNoError(t, store.write(makeGeneration(1))) // both files of a generation have one content
	generation := credentials.ResolveGeneration(store.settings.Directory)
	certificate := testutil.Must(os.ReadFile(filepath.Join(generation, credentials.CertificateFile)))
	testutil.RequireNoError(t, store.write(makeGeneration(2)))
	if key := testutil.Must(os.ReadFile(filepath.Join(generation, credentials.KeyFile))); !bytes.Equal(certificate, key) {
		t.Errorf("read certificate %.10q with key %.10q", certificate, key)
	}
}
