package liar

import (
	"sync"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

const (
	futureEpoch        = 1_000_000
	replyPaddingLength = 4 << 20
)

var getReplyPadding = sync.OnceValue(func() []byte { return make([]byte, replyPaddingLength) })

// newPaddedReceipts returns a behaviour that answers each request with replyPaddingLength bytes under an
// unsigned head of epoch, and answers no GetChain on that connection afterwards.
func newPaddedReceipts(summary string, epoch uint64) *behaviour {
	return &behaviour{summary: summary, onCall: func(s *Session, f *frame) bool {
		switch f.Message.(type) {
		case *protocol.Submit, *protocol.RelayedSubmit:
			reply := &protocol.Committed{Receipt: schema.Receipt{Head: schema.Head{Seal: schema.Seal{Epoch: epoch}}}, Signed: getReplyPadding()}
			s.send(protocol.Frame{CallID: f.CallID, Message: &protocol.Accepted{}})
			s.send(protocol.Frame{CallID: f.CallID, Message: reply})
			s.hasSentPaddedReceipt = true
			return f.drop()
		case *protocol.GetChain:
			return s.hasSentPaddedReceipt && f.drop()
		default:
			return false
		}
	}}
}
