package peermsg

import (
	"bytes"
	"reflect"
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/log/logstore"
)

func reassemblePayloads(t *testing.T, payloads [][]byte) (replies []Message, err error) {
	t.Helper()
	var buffer Reassembly
	for _, payload := range payloads {
		message, err := Messages.Unmarshal(payload)
		fragment, isFragment := message.(*Fragment)
		if !isFragment || len(payload) > maxPayloadLength {
			t.Fatalf("payload of %d bytes is a %T (error %v), expected a fragment within the limit", len(payload), message, err)
		}
		reply, err := buffer.AddFragment(fragment)
		if err != nil {
			return nil, err
		}
		if reply != nil {
			replies = append(replies, reply)
		}
	}
	return replies, nil
}

func TestLargestRepliesAreReassembledAfterALostFragment(t *testing.T) {
	data := bytes.Repeat([]byte{1, 2, 3}, logstore.MaxEdgeLength/3+1)
	for _, expected := range []Message{
		&Tiles{Tiles: []Tile{{Index: 7, Data: data[:logstore.MaxBundleLength]}}},
		&SnapshotPart{Data: data[:logstore.MaxEdgeLength]},
	} {
		payloads := SplitReply(Messages.Marshal(expected), false)
		replies, err := reassemblePayloads(t, slices.Concat(payloads[:2], payloads[3:], payloads[:1], payloads))
		if err != nil || len(replies) != 1 || !reflect.DeepEqual(replies[0], expected) {
			t.Errorf("%T: %d replies and error %v, expected the original once", expected, len(replies), err)
		}
	}
}

func TestPacedReplyIsSplitBelowTheTransportLimit(t *testing.T) {
	encoded := Messages.Marshal(&Entries{Entries: slices.Repeat([][]byte{make([]byte, 1024)}, 1024)})
	payloads := SplitReply(encoded, true)
	replies, err := reassemblePayloads(t, payloads)
	if err != nil || len(payloads) != 9 || len(replies) != 1 || !bytes.Equal(Messages.Marshal(replies[0]), encoded) {
		t.Errorf("%d payloads give %d replies and error %v, expected 9 that give the original", len(payloads), len(replies), err)
	}
}

func TestInvalidFragmentsAreRefused(t *testing.T) {
	for name, fragment := range map[string]*Fragment{
		"count above the limit": {Count: maxFragmentCount + 1},
		"index at the count":    {Index: 1, Count: 1},
		"nested fragment":       {Count: 1, Data: Messages.Marshal(&Fragment{Count: 1})},
	} {
		if _, err := reassemblePayloads(t, [][]byte{Messages.Marshal(fragment)}); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}
