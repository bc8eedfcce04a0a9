package protocol_test

import (
	"bytes"
	"testing"

	"github.com/lomafreight/septet/internal/net/protocol"
)

func FuzzLoadAnswerIsShorterAndNamesItsProbe(f *testing.F) {
	f.Add(protocol.EncodeLoadProbe(7), uint64(7))
	f.Add(protocol.EncodeLoadProbe(7), uint64(8))
	f.Add([]byte("load"), uint64(0))
	f.Fuzz(func(t *testing.T, payload []byte, nonce uint64) {
		protocol.ParseLoadAnswer(payload, nonce)
		answer := protocol.AnswerLoadProbe(payload, protocol.LoadHeavy)
		load, isValid := protocol.ParseLoadAnswer(answer, nonce)
		if answer != nil && len(answer) >= len(payload) || isValid != bytes.Equal(payload, protocol.EncodeLoadProbe(nonce)) || isValid && load != protocol.LoadHeavy {
			t.Errorf("the answer to %x is %x, with load %d and validity %t for nonce %d", payload, answer, load, isValid, nonce)
		}
	})
}
