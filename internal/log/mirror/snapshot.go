package mirror

import (
	"bufio"
	"context"
	"io"
	"os"
	"slices"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// copySnapshot stores the newest snapshot on offer that Restore accepts, if the mirror's own is
// older. A mirror that starts at entry 0 can do without one.
func (m *mirror) copySnapshot(ctx context.Context) error {
	ownSize := m.getUsableSnapshotSize(ctx)
	offers, _ := m.tree.ListSnapshots(ctx) // ReadSnapshot reports the failures if they matter
	for _, offer := range slices.Backward(offers) {
		if offer.Head.Size <= ownSize {
			break
		}
		machine, err := m.tree.LoadSnapshot(ctx, offer, m.firstIndex)
		if err == nil {
			return m.writeSnapshot(offer.Head, machine.View())
		}
	}
	if ownSize > 0 || m.firstIndex == 0 {
		return nil
	}
	head, machine, err := m.tree.ReadSnapshot(ctx, m.firstIndex)
	if err != nil {
		return err
	}
	return m.writeSnapshot(head, machine.View())
}

// getUsableSnapshotSize returns 0 unless Restore accepts the mirror's snapshot. The run that stored
// it has verified it for the same first index, so otherwise only a repair reads beyond its head.
func (m *mirror) getUsableSnapshotSize(ctx context.Context) int64 {
	file, err := os.Open(m.getPath(logclient.SnapshotPath))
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

func (m *mirror) writeSnapshot(head *schema.Head, view *state.View) error {
	m.writtenCount.Add(1)
	return disk.WriteStream(disk.Directory(m.Directory), logclient.SnapshotPath, 0o644, func(output io.Writer) error {
		return ledger.WriteSnapshot(output, head, view)
	})
}
