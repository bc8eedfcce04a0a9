package dkg

import (
	"testing"

	"github.com/lomafreight/septet/internal/testing/wiretest"
	"github.com/lomafreight/septet/schema"
)

func TestEveryStepFitsInARequest(t *testing.T) {
	wiretest.RequireFits(t, schema.MaxCeremonyPayloadLength, new(payload))
}
