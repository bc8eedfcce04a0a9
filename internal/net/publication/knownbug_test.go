package publication

import (
	"bytes"
	"testing"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A caller without an earlier list needs the whole CRL in one reply, and nothing limits the number of revocations.
func TestKnownBugCRLLongerThanAReplyCannotBeFetched(t *testing.T) {
	signed := New(nil, &schema.Receipt{Index: 1}, [][]byte{make([]byte, protocol.MaxReplyLength+1)}, nil)
	encoded := protocol.EncodeReply(protocol.Frame{Message: signed.BuildReply(protocol.RevocationListQuery{})})
	if !bytes.Contains(encoded, []byte("cannot encode the reply: length")) {
		t.Error("the reply is not refused for its length, so the bug is fixed: invert this test, and remove the known issue")
	}
}
