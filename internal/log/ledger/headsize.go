package ledger

import (
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// GetHeadSize returns the size of head, or 0 if it is nil.
func GetHeadSize(head *schema.Head) int64 {
	if head == nil {
		return 0
	}
	return head.Size
}

// GetLastBoundary returns the head that started the latest epoch, or nil in epoch 0.
func GetLastBoundary(chain *verify.Chain) *schema.Head {
	if chain.Epoch() == 0 {
		return nil
	}
	return &chain.LinksFrom(chain.Epoch() - 1)[0].Boundary
}
