package protocol_test

import (
	"bytes"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
)

func FuzzDialAnswerIsShorterAndNamesItsProbe(f *testing.F) {
	probe := wire.Marshal(&protocol.DialProbe{Purpose: protocol.DialForSyncs, Nonce: 7, Cookie: 8})
	request := wire.Marshal(&protocol.DialRequest{Purpose: protocol.DialForSyncs, Nonce: 7, Cookie: 8})
	for _, valid := range [][]byte{probe, request} {
		f.Add(valid)
		f.Add(valid[:len(valid)-1])
		f.Add(bytes.Replace(valid, []byte{1}, []byte{byte(protocol.DialPurposeCount)}, 1))
	}
	f.Add(wire.Marshal(new(protocol.DialAnswer)))
	f.Add(wire.Marshal(new(protocol.DialResponse)))
	f.Fuzz(func(t *testing.T, payload []byte) {
		var decided *protocol.DialRequest
		encoded := protocol.AnswerDialRequest(payload, func(parsed *protocol.DialRequest) protocol.DialResponse {
			decided = parsed
			return protocol.DialResponse{Decision: protocol.DialDeclined, Cookie: 9, RetryAfter: protocol.MaxDialRetryDelay}
		})
		if decided == nil {
			_ = wire.Unmarshal(payload, new(protocol.DialAnswer))
			_ = wire.Unmarshal(payload, new(protocol.DialResponse))
			if encoded != nil || bytes.Equal(payload, probe) || bytes.Equal(payload, request) {
				t.Errorf("the answer to %x is %x, without a decision", payload, encoded)
			}
			return
		}
		expected := wire.Marshal(&protocol.DialResponse{Decision: protocol.DialDeclined, Nonce: decided.Nonce, Cookie: 9, RetryAfter: protocol.MaxDialRetryDelay})
		maxPurpose := protocol.DialPurposeCount - 1
		if parsed := new(protocol.DialProbe); wire.Unmarshal(payload, parsed) == nil {
			expected = wire.Marshal(&protocol.DialAnswer{Decision: protocol.DialDeclined, Nonce: parsed.Nonce, Cookie: 9})
			maxPurpose = protocol.DialForSyncs
		}
		if !bytes.Equal(encoded, expected) || len(encoded) >= len(payload) || decided.Purpose > maxPurpose {
			t.Errorf("the answer to %x is %x, expected the shorter %x", payload, encoded, expected)
		}
	})
}
