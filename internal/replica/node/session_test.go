package node

import (
	"testing"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestOnlyTheLastChainReplyIsShort(t *testing.T) {
	const epochCount = 2*protocol.MaxLinksPerReply + 5
	log := verifytest.NewLog(4)
	for log.Chain.Epoch() < epochCount {
		log.RotateKey(1)
	}
	n := &Node{chain: log.Chain}
	for epoch := uint64(0); epoch < epochCount; epoch += protocol.MaxLinksPerReply {
		linkCount := uint64(len(n.BuildChainReply(&protocol.GetChain{Epoch: epoch}).Links))
		if expected := min(epochCount-epoch, protocol.MaxLinksPerReply); linkCount != expected {
			t.Errorf("the reply from epoch %d has %d links, expected %d", epoch, linkCount, expected)
		}
	}
}
