package pbft

import (
	"testing"

	"github.com/lomafreight/septet/internal/base/wal"
	"github.com/lomafreight/septet/internal/testing/wiretest"
)

func TestEveryRecordFitsInTheWAL(t *testing.T) {
	wiretest.RequireFits(t, wal.MaxRecordLength, new(record))
}
