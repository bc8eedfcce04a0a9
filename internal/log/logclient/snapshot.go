package logclient

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// maxSnapshotHeadLength covers the first record of a snapshot.
const maxSnapshotHeadLength = 8 << 10

// A SnapshotOffer is the head of one source's snapshot. The state after it is not verified yet.
type SnapshotOffer struct {
	source string
	// Path is SnapshotPath, NextSnapshotPath or FirstSnapshotPath.
	Path string
	// Head is a committed prefix of the Tree that listed the offer.
	Head *schema.Head
}

// ListSnapshots returns the offers of the sources, oldest first, and the failures of the sources
// that made none. It downloads only the heads.
func (t *Tree) ListSnapshots(ctx context.Context) (offers []SnapshotOffer, failures error) {
	type result struct {
		offers []SnapshotOffer
		err    error
	}
	results := mapConcurrently(t.client.sources, func(source string) (r result) {
		// In this order, a concurrent rename cannot hide the next snapshot. Only the last path must exist.
		for _, path := range []string{FirstSnapshotPath, NextSnapshotPath, SnapshotPath} {
			var head *schema.Head
			if head, r.err = t.readSnapshotHead(ctx, source, path); r.err == nil {
				r.offers = append(r.offers, SnapshotOffer{source, path, head})
			} else if errors.Is(r.err, context.DeadlineExceeded) {
				break
			}
		}
		return r
	})
	for i, source := range t.client.sources {
		offers = append(offers, results[i].offers...)
		if err := results[i].err; err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", source, err))
		}
	}
	slices.SortStableFunc(offers, func(a, b SnapshotOffer) int { return cmp.Compare(a.Head.Size, b.Head.Size) })
	return offers, failures
}

func (t *Tree) readSnapshotHead(ctx context.Context, source, path string) (*schema.Head, error) {
	ctx, cancel := context.WithTimeout(ctx, t.client.timeout)
	defer cancel()
	body, err := t.client.open(ctx, source, path, maxSnapshotHeadLength)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	head, err := ledger.ReadSnapshotHead(body)
	if err != nil {
		return nil, err
	}
	if err := t.Chain.VerifyHead(head); err != nil {
		return nil, err
	}
	if err := t.CheckPrefix(ctx, head.Tree); err != nil {
		return nil, err
	}
	return head, nil
}

// LoadSnapshot downloads the snapshot at the path of an offer, if replay may start from it in a log that is
// pruned before firstIndex. Its head differs from the offer's if the source has replaced it or is several servers.
func (t *Tree) LoadSnapshot(ctx context.Context, offer SnapshotOffer, firstIndex int64) (head *schema.Head, machine *state.Machine, err error) {
	if head = offer.Head; head.Size >= firstIndex {
		head, machine, err = t.downloadSnapshot(ctx, offer)
	}
	if err == nil && head.Size < firstIndex {
		err = fmt.Errorf("it has size %d, expected at least %d", head.Size, firstIndex)
	}
	if err == nil && firstIndex > 0 {
		err = t.CheckRetention(ctx, machine.View())
	}
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", offer.source, err)
	}
	return head, machine, nil
}

func (t *Tree) downloadSnapshot(ctx context.Context, offer SnapshotOffer) (*schema.Head, *state.Machine, error) {
	ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
	defer cancel()
	// The usual timeout applies until the content starts.
	timer := time.AfterFunc(t.client.timeout, cancel)
	body, err := t.client.open(ctx, offer.source, offer.Path, 0)
	timer.Stop()
	if err != nil {
		return nil, nil, err
	}
	defer body.Close()
	head, machine, err := ledger.ReadSnapshot(bufio.NewReader(body), t.Chain)
	if err == nil && head.Tree != offer.Head.Tree && t.CheckPrefix(ctx, head.Tree) != nil {
		err = temporaryError{fmt.Errorf("it has replaced its snapshot of size %d", offer.Head.Size)}
	}
	return head, machine, err
}

// ReadSnapshot returns the oldest snapshot that LoadSnapshot accepts for firstIndex. A Tree takes
// one snapshot from each path of a source, so a caller that finds the next entries missing calls it again,
// and a lying source cannot lead it through every old head.
func (t *Tree) ReadSnapshot(ctx context.Context, firstIndex int64) (*schema.Head, *state.Machine, error) {
	return t.readSnapshot(ctx, firstIndex, func([]SnapshotOffer) {})
}

// ReadRecentSnapshot is ReadSnapshot, but tries those at FirstSnapshotPath last, since they can be years old.
func (t *Tree) ReadRecentSnapshot(ctx context.Context, firstIndex int64) (*schema.Head, *state.Machine, error) {
	getRank := func(offer SnapshotOffer) int { return strings.Count(offer.Path, FirstSnapshotPath) }
	return t.readSnapshot(ctx, firstIndex, func(offers []SnapshotOffer) {
		slices.SortStableFunc(offers, func(a, b SnapshotOffer) int { return getRank(a) - getRank(b) })
	})
}

func (t *Tree) readSnapshot(ctx context.Context, firstIndex int64, reorder func([]SnapshotOffer)) (head *schema.Head, machine *state.Machine, err error) {
	t.client.Retry(ctx, func() bool {
		offers, failures := t.ListSnapshots(ctx)
		reorder(offers)
		for _, offer := range offers {
			if size, isUsed := t.snapshotSizes.Load([2]string{offer.source, offer.Path}); isUsed && size != offer.Head.Size {
				failures = errors.Join(failures, fmt.Errorf("%s: it has replaced its snapshot of size %d", offer.source, size))
				continue
			}
			head, machine, err = t.LoadSnapshot(ctx, offer, firstIndex)
			if err == nil {
				size, _ := t.snapshotSizes.LoadOrStore([2]string{offer.source, offer.Path}, head.Size)
				if size == head.Size {
					return true
				}
				err = fmt.Errorf("%s: it has replaced its snapshot of size %d", offer.source, size)
			}
			failures = errors.Join(failures, err)
		}
		err = fmt.Errorf("%w %s: %w", ErrUnavailable, SnapshotPath, failures)
		return !isTemporary(err)
	})
	return head, machine, err
}

// CheckRetention returns an error unless the entries before a snapshot's view may have been pruned:
// it is older than its retention, or than one that the admins have set since. So a source cannot
// withhold younger entries by calling them pruned, unless a quorum helps it. A raised retention shows only
// in a replay, so the auditor checks that.
func (t *Tree) CheckRetention(ctx context.Context, view *state.View) error {
	age, retention := t.Head.Seal.Age-view.Seal().Age, view.Parameters().Retention
	if age >= retention {
		return nil
	}
	isShortened, err := t.findRetentionChange(ctx, view.LogSize(), func(_ int64, changed time.Duration) bool { return changed <= age })
	if isShortened || err != nil {
		return err
	}
	return fmt.Errorf("it skips to index %d, which is %v old, but the retention is %v", view.LogSize(), age, retention)
}

// FindRetention returns the retention that is in force at the Tree's head. It reads every entry after view.
func (t *Tree) FindRetention(ctx context.Context, view *state.View) (time.Duration, error) {
	lastIndex, lastRetention := int64(-1), view.Parameters().Retention
	_, err := t.findRetentionChange(ctx, view.LogSize(), func(index int64, retention time.Duration) bool {
		if index > lastIndex {
			lastIndex, lastRetention = index, retention
		}
		return false
	})
	return lastRetention, err
}

// findRetentionChange reports whether an entry from index start on sets a retention that isMatch accepts. It may read
// all of them, and calls isMatch in any order, one call at a time.
func (t *Tree) findRetentionChange(ctx context.Context, start int64, isMatch func(index int64, retention time.Duration) bool) (bool, error) {
	var isFound atomic.Bool
	var matchMutex sync.Mutex
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(Concurrency)
	for number := start / logstore.TileWidth; number*logstore.TileWidth < t.Head.Size && !isFound.Load() && groupContext.Err() == nil; number++ {
		group.Go(func() error {
			entries, err := t.ReadBundle(groupContext, number)
			if err != nil {
				return err
			}
			firstIndex := number * logstore.TileWidth
			for index := max(start, firstIndex); index < firstIndex+int64(len(entries)); index++ {
				entry, _ := schema.ParseEntry(entries[index-firstIndex]) // a replay reports an invalid one
				if parameters := state.FindNewParameters(entry); parameters != nil {
					matchMutex.Lock()
					isFound.CompareAndSwap(false, isMatch(index, parameters.Retention))
					matchMutex.Unlock()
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
