package protocol

import (
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
)

func TestOversizedReplyBecomesARefusal(t *testing.T) {
	for _, length := range []int{MaxReplyLength, MaxReplyLength + 1} {
		var frame Frame
		err := wire.Unmarshal(EncodeReply(Frame{CallID: 7, Message: &Committed{Signed: make([]byte, length)}}), &frame)
		if _, isRefused := frame.Message.(*Refused); err != nil || !isRefused || frame.CallID != 7 {
			t.Errorf("a CRL of %d bytes gave a %T for call %d and error %v, expected a refusal for call 7", length, frame.Message, frame.CallID, err)
		}
	}
}
