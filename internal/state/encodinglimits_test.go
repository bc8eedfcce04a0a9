package state

import (
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/internal/testing/wiretest"
	"github.com/lomafreight/septet/schema"
)

func TestEveryRecordFitsInASnapshotChunk(t *testing.T) {
	t.Parallel()
	wiretest.RequireFits(t, MaxSnapshotChunkLength, new(snapshotChunk))
	// The maxima of labels multiply, and Labels.Validate bounds their sum.
	excessOfLabels := wiretest.Measure(new(schema.Labels)).Length - 2*schema.MaxLabelsLength
	for kind := range 256 {
		maxLength := maxChunkProofLength - minChunkContent
		switch record := newRecord(recordKind(kind)); record.(type) {
		case nil:
		case *instance, *registry.Registration:
			wiretest.RequireFits(t, maxLength+excessOfLabels, record)
		default:
			wiretest.RequireFits(t, maxLength, record)
		}
	}
}

func TestEveryGrantProofFitsInAReply(t *testing.T) {
	wiretest.RequireFits(t, protocol.MaxReplyLength/2, new(grantProof))
}

// Like a result of buildKeyState, the value has neither extra roots nor RSA roots.
func TestEveryKeyStateFitsWithoutItsRetiredRoots(t *testing.T) {
	keys := new(keyState)
	wire.Generate(keys, wire.GenerateOptions{MaxLength: wiretest.MaxMeasuredLength})
	keys.Roots.RSAKeys, keys.Roots.Bundle = nil, schema.Bundle{Roots: keys.Roots.Bundle.Roots[:schema.MaxSigningRoots]}
	keys.Revocations = new(revocationHistory)                                     // encode can evict each element
	keys.ExtraRoots = nil                                                         // encode can replace each with one of ExtraRootHashes
	if encoded, _ := wire.Encode(keys); len(encoded) > schema.MaxKeyStateLength { // The generated value is invalid.
		t.Errorf("the largest key state has %d bytes, expected at most %d", len(encoded), schema.MaxKeyStateLength)
	}
}
