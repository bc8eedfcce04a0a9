package protocol_test

import (
	"bytes"
	"reflect"
	"testing"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// buildReplies returns replies of every kind, with receipts under two heads.
func buildReplies() (replies []protocol.Frame) {
	log := verifytest.NewLog(7)
	for range 2 {
		var indexes []int64
		for range 40 {
			indexes = append(indexes, log.Append(&schema.PaddingEntry{}))
		}
		log.Commit()
		for _, index := range indexes {
			replies = append(replies, protocol.Frame{CallID: uint64(index), Message: &protocol.Committed{Receipt: *log.BuildReceipt(index), Signed: []byte{1}}})
		}
		for _, other := range []protocol.Message{&protocol.Accepted{}, &protocol.Refused{Refusal: *schema.Refuse(schema.Conflict, "text")}, &protocol.SignedRefusal{Member: 1}} {
			replies = append(replies, protocol.Frame{CallID: 1000, Message: other})
		}
	}
	return replies
}

func decodeFrame(t *testing.T, encoded []byte) (frame protocol.Frame) {
	t.Helper()
	if err := wire.Unmarshal(encoded, &frame); err != nil {
		t.Fatal(err)
	}
	return frame
}

func TestRunReplyDecodesToCompleteRepliesAndSharesHeadsAndProofs(t *testing.T) {
	replies, separateLength := buildReplies(), 0
	encoded := wire.Marshal(&protocol.Frame{Message: &protocol.RunReply{Replies: replies}})
	for index, decoded := range decodeFrame(t, encoded).Unpack() {
		expected := wire.Marshal(&replies[index])
		if separateLength += len(expected); !bytes.Equal(wire.Marshal(&decoded), expected) {
			t.Errorf("reply %d is %v, expected %v", index, decoded.Message, replies[index].Message)
		}
	}
	if len(encoded) > separateLength/6 {
		t.Errorf("run has %d bytes, expected at most a sixth of %d", len(encoded), separateLength)
	}
}

func TestPackerKeepsOrderAndFrameLimits(t *testing.T) {
	var calls, received []protocol.Frame
	for id := range uint64(1000) {
		request := make([]byte, 1+id*id%7/4*(schema.MaxRequestLength-1)*(id/900))
		kinds := []protocol.Message{&protocol.Submit{Request: request}, &protocol.Hedge{Request: request}, &protocol.Cancel{}, &protocol.RelayedSubmit{Request: request}}
		calls = append(calls, protocol.Frame{CallID: id, Message: kinds[id%4]})
	}
	calls[700].Message = &protocol.GetStatus{}
	clock, frameCount := new(sched.Virtual), 0
	packer := protocol.NewCallPacker(clock, func(frame protocol.Frame) {
		encoded := wire.Marshal(&frame)
		if frameCount++; len(encoded) > protocol.MaxCallLength {
			t.Errorf("frame has %d bytes, expected at most %d", len(encoded), protocol.MaxCallLength)
		}
		received = append(received, decodeFrame(t, encoded).Unpack()...)
	})
	for _, call := range calls {
		packer.Send(call)
	}
	clock.RunFor(0)
	if !reflect.DeepEqual(received, calls) || frameCount > 40 {
		t.Errorf("%d calls arrived in %d frames, expected the same %d in at most 40", len(received), frameCount, len(calls))
	}
}

func FuzzFrameHasOneEncoding(f *testing.F) {
	f.Add(wire.Marshal(&protocol.Frame{Message: &protocol.RunReply{Replies: buildReplies()[37:45]}}))
	f.Add(wire.Marshal(&protocol.Frame{Message: &protocol.Run{Calls: []protocol.Frame{{CallID: 1, Message: &protocol.Submit{Request: []byte{1}}}}}}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var frame protocol.Frame
		if wire.Unmarshal(data, &frame) != nil {
			return
		}
		// An Accepted has a field that is ignored, so only the length is comparable.
		if encoded := wire.Marshal(&frame); len(encoded) != len(data) || !reflect.DeepEqual(decodeFrame(t, encoded), frame) {
			t.Errorf("%x is encoded again as %x", data, encoded)
		}
	})
}

// A server charges each request by its own length, and a host keeps each receipt, so neither may keep the whole frame alive.
func TestMessagesOfARunShareNoMemoryWithItsFrame(t *testing.T) {
	request := []byte("request")
	calls := []protocol.Frame{{Message: &protocol.Submit{Request: request}}, {Message: &protocol.Hedge{Request: request}}, {Message: &protocol.RelayedSubmit{Request: request}}}
	for _, run := range []protocol.Message{&protocol.Run{Calls: calls}, &protocol.RunReply{Replies: buildReplies()}} {
		expected := wire.Marshal(&protocol.Frame{Message: run})
		encoded := bytes.Clone(expected)
		decoded := decodeFrame(t, encoded)
		if clear(encoded); !bytes.Equal(wire.Marshal(&decoded), expected) {
			t.Errorf("the decoded %T has changed with its frame, expected a copy", run)
		}
	}
}
