package replica

import (
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
)

func TestOversizedReplyBecomesARefusal(t *testing.T) {
	for _, length := range []int{protocol.MaxReplyLength, protocol.MaxReplyLength + 1} {
		var frame protocol.Frame
		err := wire.Unmarshal(encodeReply(protocol.Frame{CallID: 7, Message: &protocol.Committed{Signed: make([]byte, length)}}), &frame)
		if _, isRefused := frame.Message.(*protocol.Refused); err != nil || !isRefused || frame.CallID != 7 {
			t.Errorf("a CRL of %d bytes gave a %T for call %d and error %v, expected a refusal for call 7", length, frame.Message, frame.CallID, err)
		}
	}
}
