package ledger

import "github.com/lomafreight/septet/schema"

// GetHeadSize returns the size of head, or 0 if it is nil.
func GetHeadSize(head *schema.Head) int64 {
	if head == nil {
		return 0
	}
	return head.Size
}
