package protocol

import (
	"fmt"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// EncodeReply returns at most MaxReplyLength bytes. It replaces a reply that exceeds the protocol's limits, as a CRL can,
// with a refusal.
func EncodeReply(frame Frame) []byte {
	encoded, err := wire.Encode(&frame)
	if err == nil && len(encoded) > MaxReplyLength {
		err = fmt.Errorf("it has %d bytes, expected at most %d", len(encoded), MaxReplyLength)
	}
	if err == nil {
		return encoded
	}
	frame.Message = &Refused{Refusal: *schema.Refuse(schema.Unavailable, "cannot encode the reply: %v", err)}
	return wire.Marshal(&frame)
}
