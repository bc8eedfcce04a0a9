package names

import (
	"math"
	"testing"

	"github.com/lomafreight/septet/schema"
)

// ExpandHeader runs before the head is verified, so a faulty server chooses the size.
func TestExpandHeaderTerminatesForAnyClaimedSize(t *testing.T) {
	for _, oldSize := range []int64{2, 3, 4, 5, 1023, 1024, 1025} {
		old := &schema.Head{Tree: schema.Tree{Size: oldSize}, SealProof: make(schema.Proof, len(listSubtrees(0, oldSize-1)))}
		for _, size := range []int64{math.MinInt64, -1, 0, oldSize, oldSize + 1, oldSize + 2, 1<<62 - 1, 1 << 62, 1<<62 + 1, math.MaxInt64} {
			reply := &SyncReply{Head: &schema.Head{Tree: schema.Tree{Size: size}}, Consistency: make(schema.Proof, len(listSubtrees(oldSize, size-1)))}
			err := reply.ExpandHeader(old)
			if expectsError := size <= oldSize; (err != nil) != expectsError {
				t.Errorf("ExpandHeader from size %d to %d returned %v, expected an error: %t", oldSize, size, err, expectsError)
			}
		}
	}
}
