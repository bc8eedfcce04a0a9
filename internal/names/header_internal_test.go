package names

import (
	"reflect"
	"slices"
	"testing"

	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestCompactHeaderExpandsToTheOriginal(t *testing.T) {
	log := verifytest.NewLog(4)
	heads := []*schema.Head{log.Head}
	for log.Size() < 70 {
		heads = append(heads, log.Commit())
	}
	for index, head := range heads {
		for _, old := range heads[:index] {
			consistency := log.ProveConsistency(old.Size, head.Size)
			var reply SyncReply
			reply.Head, reply.Consistency = compactHeader(old.Size, head, consistency, log.Chain.Latest())
			err := reply.ExpandHeader(old)
			if err != nil || !reflect.DeepEqual(reply.Head, head) || !slices.Equal(reply.Consistency, consistency) {
				t.Fatalf("sizes %d and %d: expanded header differs from the original; error is %v", old.Size, head.Size, err)
			}
		}
	}
}
