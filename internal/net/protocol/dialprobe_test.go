package protocol_test

import (
	"bytes"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
)

func FuzzDialAnswerIsShorterAndNamesItsProbe(f *testing.F) {
	valid := wire.Marshal(&protocol.DialProbe{Purpose: protocol.DialForSyncs, Nonce: 7, Cookie: 8})
	for _, payload := range [][]byte{valid, valid[:len(valid)-1], bytes.Replace(valid, []byte{1}, []byte{2}, 1), wire.Marshal(new(protocol.DialAnswer))} {
		f.Add(payload)
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		var probe *protocol.DialProbe
		encoded := protocol.AnswerDialProbe(payload, func(parsed protocol.DialProbe) (protocol.DialDecision, uint64) {
			probe = &parsed
			return protocol.DialDeclined, 9
		})
		var answer protocol.DialAnswer
		if probe == nil {
			if _ = wire.Unmarshal(payload, &answer); encoded != nil || bytes.Equal(payload, valid) {
				t.Errorf("the answer to %x is %x, without a decision", payload, encoded)
			}
			return
		}
		expected := protocol.DialAnswer{Decision: protocol.DialDeclined, Nonce: probe.Nonce, Cookie: 9}
		if err := wire.Unmarshal(encoded, &answer); err != nil || answer != expected || len(encoded) >= len(payload) || probe.Purpose > protocol.DialForSyncs {
			t.Errorf("the answer to %x is %x with error %v, expected the shorter %+v", payload, encoded, err, expected)
		}
	})
}
