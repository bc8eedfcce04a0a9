package mirror

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"os"
	"slices"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// copySnapshot stores the newest snapshot on offer that Restore accepts, if the mirror's own is
// older. It goes to NextSnapshotPath, since Restore may accept it only under the new head. A mirror that starts
// at entry 0 can do without one.
func (m *mirror) copySnapshot(ctx context.Context) (isStored bool, err error) {
	ownSize, err := m.getUsableSnapshotSize(ctx, logclient.SnapshotPath)
	if err != nil {
		return false, err
	}
	offers, _ := m.tree.ListSnapshots(ctx) // ReadSnapshot reports the failures if they matter
	if err := m.copyFirstSnapshot(ctx, offers); err != nil {
		return false, err
	}
	for _, offer := range slices.Backward(offers) {
		if offer.Head.Size <= ownSize {
			break
		}
		if head, machine, err := m.tree.LoadSnapshot(ctx, offer, m.firstIndex); err == nil && head.Size > ownSize {
			return true, m.writeSnapshot(logclient.NextSnapshotPath, head, machine.View())
		}
	}
	if ownSize > 0 || m.firstIndex == 0 {
		return false, nil
	}
	head, machine, err := m.tree.ReadRecentSnapshot(ctx, m.firstIndex)
	if err != nil {
		return false, err
	}
	return true, m.writeSnapshot(logclient.NextSnapshotPath, head, machine.View())
}

// copyFirstSnapshot keeps the earliest usable snapshot of offers and of the mirror's own, so that an auditor
// can replay all entries from the first index on.
func (m *mirror) copyFirstSnapshot(ctx context.Context, offers []logclient.SnapshotOffer) error {
	if m.firstIndex == 0 {
		return nil
	}
	archived, _ := fs.Glob(os.DirFS(m.Directory), logclient.FirstSnapshotPath+".[0-9]*") // the pattern is valid
	earliestPath, earliestSize := "", int64(math.MaxInt64)
	for _, path := range append([]string{logclient.FirstSnapshotPath, logclient.SnapshotPath}, archived...) {
		size, err := m.getUsableSnapshotSize(ctx, path)
		if err != nil {
			return err
		}
		if size > 0 && size < earliestSize {
			earliestPath, earliestSize = path, size
		}
	}
	for _, offer := range offers {
		if offer.Head.Size >= earliestSize {
			break
		}
		if head, machine, err := m.tree.LoadSnapshot(ctx, offer, m.firstIndex); err == nil && head.Size < earliestSize {
			if err := m.archiveFirstSnapshot(); err != nil {
				return err
			}
			return m.writeSnapshot(logclient.FirstSnapshotPath, head, machine.View())
		}
	}
	if earliestPath == "" || earliestPath == logclient.FirstSnapshotPath {
		return nil
	}
	earliest, err := os.ReadFile(m.getPath(earliestPath))
	if err == nil {
		err = m.archiveFirstSnapshot()
	}
	if err != nil {
		return err
	}
	return m.writeFile(logclient.FirstSnapshotPath, earliest)
}

// archiveFirstSnapshot copies a first snapshot that a gap has made unusable, since a later run may fill that gap.
func (m *mirror) archiveFirstSnapshot() error {
	data := m.readFile(logclient.FirstSnapshotPath)
	if head, _ := ledger.ReadSnapshotHead(bytes.NewReader(data)); head != nil && head.Size < m.firstIndex {
		return m.writeFile(fmt.Sprint(logclient.FirstSnapshotPath, ".", head.Size), data)
	}
	return nil
}

// finishSnapshot promotes the snapshot of a run that was interrupted after it had written its head.
func (m *mirror) finishSnapshot(ctx context.Context, local *logclient.Client) error {
	if _, err := os.Stat(m.getPath(logclient.NextSnapshotPath)); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	tree, _, err := local.OpenLatest(ctx, nil, 0)
	if err != nil {
		return ctx.Err() // a damaged mirror has no usable snapshot to preserve
	}
	offers, _ := tree.ListSnapshots(ctx)
	for _, offer := range offers {
		if offer.Path != logclient.NextSnapshotPath {
			continue
		}
		if _, _, err := tree.LoadSnapshot(ctx, offer, m.previousFirstIndex); err == nil {
			return m.promoteNextSnapshot()
		}
	}
	return ctx.Err()
}

func (m *mirror) promoteNextSnapshot() error {
	if err := os.Rename(m.getPath(logclient.NextSnapshotPath), m.getPath(logclient.SnapshotPath)); err != nil {
		return err
	}
	return disk.Directory(m.Directory).Sync()
}

// getUsableSnapshotSize returns 0 unless Restore accepts the mirror's snapshot at path. The run that stored
// it has verified it for the same first index, so otherwise only a repair reads beyond its head.
// It returns an error if it cannot tell.
func (m *mirror) getUsableSnapshotSize(ctx context.Context, path string) (int64, error) {
	file, err := os.Open(m.getPath(path))
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	defer file.Close()
	head, err := ledger.ReadSnapshotHead(file)
	var machine *state.Machine
	if err == nil && head.Size >= m.firstIndex && (m.Repair || m.previous.Head == nil || m.firstIndex != m.previousFirstIndex) {
		head, machine, err = ledger.ReadSnapshot(bufio.NewReader(io.NewSectionReader(file, 0, math.MaxInt64)), m.tree.Chain)
	}
	if err != nil || head.Size < m.firstIndex {
		return 0, ctx.Err()
	}
	err = m.tree.CheckPrefix(ctx, head.Tree)
	if err == nil && machine != nil && m.firstIndex > 0 {
		err = m.tree.CheckRetention(ctx, machine.View())
		// The sources have pruned the entries after it, among which the mirror may hold a change of the retention.
		if logclient.IsPruned(err) && path != logclient.SnapshotPath {
			return head.Size, nil
		}
	}
	switch {
	case err == nil:
		return head.Size, nil
	case errors.Is(err, logclient.ErrUnavailable) && !logclient.IsPruned(err):
		return 0, fmt.Errorf("check %s: %w", m.getPath(path), err)
	default:
		return 0, ctx.Err()
	}
}

func (m *mirror) writeSnapshot(path string, head *schema.Head, view *state.View) error {
	m.writtenCount.Add(1)
	return disk.WriteStream(disk.Directory(m.Directory), path, 0o644, func(output io.Writer) error {
		return ledger.WriteSnapshot(output, head, view)
	})
}
