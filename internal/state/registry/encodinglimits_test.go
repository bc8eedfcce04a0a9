package registry

import (
	"testing"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/wiretest"
)

func TestEveryPageFitsInAReply(t *testing.T) {
	wiretest.RequireFits(t, protocol.MaxReplyLength/2, new(pageProof))
}
