package peermsg

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

func TestBundleIsCompressedUpToItsMaximumExpansion(t *testing.T) {
	const requestCount, requestLength = 100, 300
	bundle, decoded := &Bundle{Leader: 3, Requests: slices.Repeat([][]byte{bytes.Repeat([]byte{7}, requestLength)}, requestCount)}, new(Bundle)
	encoded := wire.Marshal(bundle)
	if err := wire.Unmarshal(encoded, decoded); err != nil || !reflect.DeepEqual(decoded, bundle) {
		t.Fatalf("the bundle does not decode to itself, error %v", err)
	}
	if expected := requestCount * requestLength / maxBundleExpansion; len(encoded) < expected || len(encoded) > expected+100 {
		t.Errorf("the bundle has %d bytes, expected about %d", len(encoded), expected)
	}
	withoutPadding := bytes.TrimRight(encoded, "\x00")
	clear(withoutPadding[len(withoutPadding)-4:])
	if err := wire.Unmarshal(withoutPadding, decoded); err == nil || !strings.Contains(err.Error(), "decompresses") {
		t.Errorf("error without padding is %v, expected one about the decompressed length", err)
	}
}

func TestBundleDecompressesToAtMostOnePayload(t *testing.T) {
	requests := slices.Repeat([][]byte{make([]byte, schema.MaxRequestLength)}, maxPayloadLength/schema.MaxRequestLength)
	if err := wire.Unmarshal(wire.Marshal(&Bundle{Requests: requests[1:]}), new(Bundle)); err != nil {
		t.Errorf("a bundle below the limit gives the error %v", err)
	}
	if err := wire.Unmarshal(wire.Marshal(&Bundle{Requests: requests}), new(Bundle)); err == nil || !strings.Contains(err.Error(), "decompresses") {
		t.Errorf("error above the limit is %v, expected one about the decompressed length", err)
	}
}

func TestCompactProposalHoldsAFullBatchInEitherForm(t *testing.T) {
	for name, segments := range map[string][]Segment{
		"inline":     {{Inline: make([][]byte, state.MaxBatchRequests)}},
		"in bundles": make([]Segment, state.MaxBatchRequests+1),
	} {
		if _, err := Messages.Unmarshal(Messages.Marshal(&CompactProposal{Segments: segments})); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}
