package largefleet

import (
	"time"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
)

// receiptInterval is the period in which a shard sends its receipts, and in which the coordinator passes them on.
const receiptInterval = 40 * time.Millisecond

// A row is what the receipts have shown about one instance. Only the shard of its host changes it. Times are Unix nanoseconds, and 0 stands for not yet.
type row struct {
	// StartIndex is that of an entry from which on the endpoint resolves. StartedAt is the time of its receipt, in a phase with a Duration.
	StartIndex, StartedAt int64
	// StopIndex is that of the entry that has removed the endpoint.
	StopIndex int64
	// IsStopRepeated is set if an earlier request for that has had no result, and so may have an earlier entry.
	IsStopRepeated bool
	// RevokedSerial is set when the revocation of a certificate is sent, and RevokedAt at its receipt.
	RevokedSerial, RevokedAt int64
}

type rowUpdate struct {
	Instance int32
	Row      row
}

// A receiptBatch holds changed rows, oldest first, and the largest tree in a receipt.
type receiptBatch struct {
	Rows []rowUpdate
	Tree schema.Tree
}

func (b *receiptBatch) addTree(tree schema.Tree) {
	if tree.Size > b.Tree.Size {
		b.Tree = tree
	}
}

// take empties b and returns its contents, or nil if it has none.
func (b *receiptBatch) take() *receiptBatch {
	if len(b.Rows) == 0 && b.Tree.Size == 0 {
		return nil
	}
	taken := *b
	*b = receiptBatch{}
	return &taken
}

// A table is what one process knows of the receipts of all shards.
type table struct {
	rows   []row
	latest schema.Tree
	// recentSizes holds the growth of latest that getMinSize has not consumed, and minSize the last size that it has.
	recentSizes []timedSize
	minSize     int64
}

type timedSize struct {
	at   time.Time
	size int64
}

// recordTree notes that tree was committed by now, on this machine's clock.
func (t *table) recordTree(now time.Time, tree schema.Tree) {
	if tree.Size > t.latest.Size {
		t.getMinSize(now)
		t.latest, t.recentSizes = tree, append(t.recentSizes, timedSize{now, tree.Size})
	}
}

// getMinSize returns the size of the smallest head that is fresh at now, which must not decrease between calls.
func (t *table) getMinSize(now time.Time) int64 {
	for ; len(t.recentSizes) > 0 && now.Sub(t.recentSizes[0].at) > names.MaxStaleness; t.recentSizes = t.recentSizes[1:] {
		t.minSize = t.recentSizes[0].size
	}
	return t.minSize
}
