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

func TestOnlyADialProbeUsesAGrant(t *testing.T) {
	grantCount := 0
	grantOnce := func() bool {
		grantCount++
		return grantCount == 1
	}
	if answer := protocol.AnswerDialProbe(protocol.EncodeLoadProbe(7), grantOnce); answer != nil || grantCount > 0 {
		t.Errorf("a load probe gets %x after %d grants, expected neither", answer, grantCount)
	}
	for _, expected := range []protocol.Load{protocol.LoadLight, protocol.LoadHeavy} {
		if load, isValid := protocol.ParseLoadAnswer(protocol.AnswerDialProbe(protocol.EncodeDialProbe(7), grantOnce), 7); !isValid || load != expected {
			t.Errorf("answer has the load %d and validity %t, expected %d", load, isValid, expected)
		}
	}
}
