package logstore

import (
	"testing"

	"github.com/lomafreight/septet/internal/testing/wiretest"
)

func TestEveryEdgeFitsInMaxEdgeLength(t *testing.T) {
	wiretest.RequireFits(t, MaxEdgeLength, new(edge))
}
