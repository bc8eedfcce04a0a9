package evidence

import (
	"io"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/testing/testutil"
)

// An endlessReader leaves the buffer unchanged, and never ends.
type endlessReader struct{}

func (endlessReader) Read(buffer []byte) (int, error) { return len(buffer), nil }

func TestReadStopsAtAnotherFormat(t *testing.T) {
	data, err := Read(endlessReader{})
	if err != nil || len(data) != len(magic) {
		t.Errorf("Read gives %d bytes and %v, expected %d bytes", len(data), err, len(magic))
	}
}

func TestReadTakesALargeState(t *testing.T) {
	testutil.SkipIfShort(t, "needs 2 GB of memory")
	const length = 1 << 30
	data, err := Read(io.MultiReader(strings.NewReader(magic), io.LimitReader(endlessReader{}, length)))
	if err != nil || len(data) != len(magic)+length {
		t.Errorf("Read gives %d bytes and %v, expected %d bytes", len(data), err, len(magic)+length)
	}
}
