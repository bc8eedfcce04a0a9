package logclient

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// FetchCheckpoints asks every source for its checkpoint, again while all fail temporarily, and returns
// the unverified texts. A Tree that is opened afterwards covers those of the correct sources.
func (c *Client) FetchCheckpoints(ctx context.Context) (texts [][]byte) {
	c.Retry(ctx, func() bool {
		var isAnswered atomic.Bool
		texts = mapConcurrently(c.sources, func(source string) []byte {
			text, err := c.read(ctx, source, CheckpointPath, verify.MaxTextLength) // SelectCheckpoint skips an empty text
			if !isTemporary(err) {
				isAnswered.Store(true)
			}
			return text
		})
		return isAnswered.Load()
	})
	return texts
}

// SelectCheckpoint returns the largest prefix of the tree among texts that is committed and has the
// origin signature, which stock clients require.
func (t *Tree) SelectCheckpoint(ctx context.Context, texts [][]byte) (*schema.Head, error) {
	var checkpoints []*verify.Checkpoint
	for _, text := range texts {
		if checkpoint, err := verify.ParseCheckpoint(text); err == nil {
			checkpoints = append(checkpoints, checkpoint)
		}
	}
	slices.SortStableFunc(checkpoints, func(a, b *verify.Checkpoint) int { return cmp.Compare(b.Size, a.Size) })
	for _, checkpoint := range checkpoints {
		head, err := t.assembleHead(ctx, checkpoint)
		if err == nil && head.OriginSignature != nil {
			return head, nil
		}
	}
	return nil, fmt.Errorf("%w a valid checkpoint with the log's signature", ErrUnavailable)
}

// OpenCheckpoint returns a Tree of at least minSize entries whose head has the origin signature.
// It waits for one until the timeout.
func (c *Client) OpenCheckpoint(ctx context.Context, known *verify.Chain, minSize int64) (tree *Tree, err error) {
	c.Retry(ctx, func() bool {
		tree, err = c.tryOpenCheckpoint(ctx, known, minSize)
		return err == nil
	})
	return tree, err
}

func (c *Client) tryOpenCheckpoint(ctx context.Context, known *verify.Chain, minSize int64) (*Tree, error) {
	texts := c.FetchCheckpoints(ctx)
	latest, err := c.openLargest(ctx, c.FetchClaims(ctx, known))
	if err != nil {
		return nil, err
	}
	head, err := latest.SelectCheckpoint(ctx, texts)
	if err != nil {
		return nil, err
	}
	if head.Size < minSize {
		return nil, fmt.Errorf("%w a checkpoint of at least %d entries with the log's signature: the largest has %d", ErrUnavailable, minSize, head.Size)
	}
	return latest.openPrefix(ctx, head)
}

// assembleHead returns the verified head of a checkpoint, if that is a prefix of the tree.
func (t *Tree) assembleHead(ctx context.Context, checkpoint *verify.Checkpoint) (*schema.Head, error) {
	if err := t.CheckPrefix(ctx, checkpoint.Tree); err != nil {
		return nil, err
	}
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
