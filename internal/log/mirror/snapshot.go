package mirror

import (
	"bufio"
	"cmp"
	"context"
	"errors"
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
	ownSize := m.getUsableSnapshotSize(ctx, logclient.SnapshotPath)
	offers, _ := m.tree.ListSnapshots(ctx) // ReadSnapshot reports the failures if they matter
	if err := m.copyFirstSnapshot(ctx, offers, ownSize); err != nil {
		return false, err
	}
	for _, offer := range slices.Backward(offers) {
		if offer.Head.Size <= ownSize {
			break
		}
		machine, err := m.tree.LoadSnapshot(ctx, offer, m.firstIndex)
		if err == nil {
			return true, m.writeSnapshot(logclient.NextSnapshotPath, offer.Head, machine.View())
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

// copyFirstSnapshot keeps the earliest usable snapshot of offers and of the mirror's own, which has ownSize, so that an
// auditor can replay all entries from the first index on.
func (m *mirror) copyFirstSnapshot(ctx context.Context, offers []logclient.SnapshotOffer, ownSize int64) error {
	if m.firstIndex == 0 {
		return nil
	}
	keptSize := cmp.Or(m.getUsableSnapshotSize(ctx, logclient.FirstSnapshotPath), math.MaxInt64)
	for _, offer := range offers {
		if offer.Head.Size >= min(keptSize, cmp.Or(ownSize, keptSize)) {
			break
		}
		if machine, err := m.tree.LoadSnapshot(ctx, offer, m.firstIndex); err == nil {
			return m.writeSnapshot(logclient.FirstSnapshotPath, offer.Head, machine.View())
		}
	}
	if ownSize == 0 || ownSize >= keptSize {
		return nil
	}
	own, err := os.ReadFile(m.getPath(logclient.SnapshotPath))
	if err != nil {
		return err
	}
	return m.writeFile(logclient.FirstSnapshotPath, own)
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
		if _, err := tree.LoadSnapshot(ctx, offer, m.previousFirstIndex); err == nil {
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
func (m *mirror) getUsableSnapshotSize(ctx context.Context, path string) int64 {
	file, err := os.Open(m.getPath(path))
	if err != nil {
		return 0
	}
	defer file.Close()
	var head *schema.Head
	var machine *state.Machine
	if m.Repair || m.previous.Head == nil || m.firstIndex != m.previousFirstIndex {
		head, machine, err = ledger.ReadSnapshot(bufio.NewReader(file), m.tree.Chain)
	} else {
		head, err = ledger.ReadSnapshotHead(file)
	}
	if err != nil || head.Size < m.firstIndex || m.tree.CheckPrefix(ctx, head.Tree) != nil {
		return 0
	}
	if machine != nil && m.firstIndex > 0 && m.tree.CheckRetention(ctx, machine.View()) != nil {
		return 0
	}
	return head.Size
}

func (m *mirror) writeSnapshot(path string, head *schema.Head, view *state.View) error {
	m.writtenCount.Add(1)
	return disk.WriteStream(disk.Directory(m.Directory), path, 0o644, func(output io.Writer) error {
		return ledger.WriteSnapshot(output, head, view)
	})
}
