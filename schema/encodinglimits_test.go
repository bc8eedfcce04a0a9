package schema

import (
	"testing"

	"github.com/lomafreight/septet/internal/testing/wiretest"
)

func TestEveryEntryFitsInABundle(t *testing.T) {
	wiretest.RequireFits(t, MaxEntryLength, new(versionedEntry))
}
