package logclient

import (
	"bufio"
	"cmp"
	"context"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/tlog"
	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/internal/ledger"
	"github.com/lomafreight/septet/internal/logstore"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// ReadSnapshot returns a snapshot from which to replay a log that is pruned before firstIndex.
// Unless firstIndex is 0, the snapshot is older than the retention, or than one that the admins
// have set since, so that a source cannot withhold younger entries by calling them pruned.
func (t *Tree) ReadSnapshot(ctx context.Context, firstIndex int64) (head *schema.Head, machine *state.Machine, err error) {
	err = t.client.ReadFrom(ctx, SnapshotPath, func(input io.Reader) (err error) {
		if head, machine, err = ledger.ReadSnapshot(bufio.NewReader(input), t.Chain); err != nil {
			return err
		}
		if err := t.CheckPrefix(ctx, head.Tree); err != nil {
			return err
		}
		if head.Size < firstIndex {
			return fmt.Errorf("it has size %d, expected at least %d", head.Size, firstIndex)
		}
		age, retention := t.Head.Seal.Age-head.Seal.Age, machine.View().Parameters().Retention
		if firstIndex == 0 || age >= retention {
			return nil
		}
		if isShortened, err := t.findRetentionChange(ctx, head.Size, age); isShortened || err != nil {
			return err
		}
		return fmt.Errorf("it skips to index %d, which is %v old, but the retention is %v", head.Size, age, retention)
	})
	return head, machine, err
}

// findRetentionChange reports whether an entry from index start on sets a retention of at most
// maxRetention. It may read all of them, so it is for a snapshot that would otherwise be refused.
func (t *Tree) findRetentionChange(ctx context.Context, start int64, maxRetention time.Duration) (bool, error) {
	var isFound atomic.Bool
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(Concurrency)
	for number := start / logstore.TileWidth; number*logstore.TileWidth < t.Head.Size && !isFound.Load() && groupContext.Err() == nil; number++ {
		group.Go(func() error {
			entries, err := t.ReadBundle(groupContext, number)
			if err != nil {
				return err
			}
			for _, encoded := range entries[max(0, start-number*logstore.TileWidth):] {
				entry, _ := schema.ParseEntry(encoded) // a replay reports an invalid one
				if change, isChange := entry.(*schema.ChangeEntry); isChange {
					if set, isSet := change.Request.Operation.(*schema.SetParameters); isSet && set.Parameters.Retention <= maxRetention {
						isFound.Store(true)
					}
				}
			}
			return nil
		})
	}
	if err := cmp.Or(group.Wait(), ctx.Err()); !isFound.Load() {
		return false, err
	}
	return true, nil
}

// CheckPrefix returns an error unless prefix is a prefix of the tree.
func (t *Tree) CheckPrefix(ctx context.Context, prefix schema.Tree) error {
	if prefix.Size < 1 || prefix.Size > t.Head.Size {
		return fmt.Errorf("size %d is not within the log of %d entries", prefix.Size, t.Head.Size)
	}
	root, err := t.GetRoot(ctx, prefix.Size)
	if err == nil && root != prefix.Root {
		err = fmt.Errorf("the log has root %v at size %d, expected %v", root, prefix.Size, prefix.Root)
	}
	return err
}

// AssembleHead returns the verified head of a checkpoint that is a prefix of the tree.
func (t *Tree) AssembleHead(ctx context.Context, checkpoint *verify.Checkpoint) (*schema.Head, error) {
	index := checkpoint.Size - 1
	entries, err := t.ReadBundle(ctx, index/logstore.TileWidth)
	if err != nil {
		return nil, err
	}
	entry, _ := schema.ParseEntry(entries[index%logstore.TileWidth])
	seal, isSeal := entry.(*schema.Seal)
	if !isSeal {
		return nil, fmt.Errorf("entry %d is not a seal", index)
	}
	proof, err := tlog.ProveRecord(checkpoint.Size, index, t.newHashReader(ctx))
	if err != nil {
		return nil, err
	}
	head, err := t.Chain.AssembleHead(checkpoint, seal, schema.Proof(proof))
	if err != nil {
		return nil, err
	}
	return head, t.Chain.VerifyHead(head)
}
