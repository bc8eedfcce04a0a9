// Package mirror keeps a verified copy of the log in a directory that any static web server can
// serve, and restores a replica's data directory from such a copy.
//
// Invariants: only verified bytes are written; a file appears atomically; and the epoch chain's
// page with the new head is written after everything that the head covers. A new snapshot replaces the old one only after that. So readers and a crash
// always see a complete mirror, and a later head is never one that contradicts an earlier.
package mirror

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// Options configure Sync.
type Options struct {
	Directory string
	// Repair also verifies the tiles of earlier runs, and replaces damaged ones.
	Repair bool
	// SkipMembers accepts the head of the sources without asking the members whether it is the latest.
	SkipMembers bool
	// OnProgress, if not nil, is told how many entries the mirror has, of how many.
	OnProgress func(done, total int64)
}

// A Result describes a mirror after Sync.
type Result struct {
	schema.Tree
	Epoch uint64 `json:"epoch"`
	// FirstIndex starts the entries that the mirror has without a gap.
	FirstIndex int64 `json:"first_index"`
	// PreviousSize is the size before Sync.
	PreviousSize int64 `json:"previous_size"`
	// WrittenCount counts the files that were added or replaced.
	WrittenCount int64 `json:"written_files"`
	// LostCount counts the damaged bundles that every source has pruned.
	LostCount int64 `json:"lost_bundles,omitempty"`
	// GapErr is not nil if a source that did not answer may have entries before FirstIndex. Later runs ask for them again.
	GapErr error `json:"-"`
}

type mirror struct {
	Options
	client *logclient.Client
	tree   *logclient.Tree
	// previous is the claim of the directory itself. Its Head is nil for a new mirror.
	previous                       logclient.Claim
	previousFirstIndex, firstIndex int64
	writtenCount, lostCount        atomic.Int64
	gapErr                         error
}

// Sync brings the mirror up to the largest head that the client's sources serve. After an
// error that matches logclient.ErrNotCurrent it has done so, but the log may have further entries.
func Sync(ctx context.Context, client *logclient.Client, options Options) (*Result, error) {
	if err := os.MkdirAll(options.Directory, 0o755); err != nil {
		return nil, err
	}
	lock, err := disk.Directory(options.Directory).Lock()
	if err != nil {
		return nil, err
	}
	defer lock.Close()
	m := &mirror{Options: options, client: client}
	if err := m.loadPrevious(ctx); err != nil {
		return nil, err
	}
	// The checkpoint is read first, so that the head covers it. It is optional for a backup.
	checkpoints := client.FetchCheckpoints(ctx)
	var logEnd *logclient.LogEnd
	// A source that prunes during the copy has a later head, which justifies that.
	client.Retry(ctx, func() bool {
		logEnd, err = client.FindLogEnd(ctx, logclient.LogEndOptions{
			Known: m.previous.Chain, SkipMembers: m.SkipMembers, GetMinSize: func(*verify.Chain) int64 { return m.getPreviousSize() },
		})
		if err == nil {
			err = m.copyTree(ctx, logEnd.Tree)
		}
		return !logclient.IsPruned(err)
	})
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(m.writeCheckpoint(ctx, checkpoints), logEnd.FreshnessErr); err != nil {
		return nil, fmt.Errorf("%s has entries %d to %d, but %w", m.Directory, m.firstIndex, m.tree.Head.Size-1, err)
	}
	return &Result{m.tree.Head.Tree, m.tree.Chain.Epoch(), m.firstIndex, m.getPreviousSize(), m.writtenCount.Load(), m.lostCount.Load(), m.gapErr}, nil
}

func (m *mirror) copyTree(ctx context.Context, tree *logclient.Tree) error {
	m.tree = tree
	if m.previous.Head != nil {
		if err := tree.Chain.VerifyHead(m.previous.Head); errors.Is(err, verify.ErrDropped) {
			return fmt.Errorf("the mirror has entries that the log has lost, and is unchanged; keep it, and mirror the recovered log into a new directory: %w", err)
		}
		if err := m.tree.CheckPrefix(ctx, m.previous.Head.Tree); err != nil {
			return fmt.Errorf("the source does not extend the mirror, which is unchanged; `septet audit` with both as --log checks for a fork: %w", err)
		}
	}
	if err := m.copyTiles(ctx); err != nil {
		return err
	}
	hasNextSnapshot, err := m.copySnapshot(ctx)
	if err != nil {
		return err
	}
	if err := m.copyRecoveries(ctx); err != nil {
		return err
	}
	if err := m.writeFile(logclient.FirstIndexPath, fmt.Appendln(nil, m.firstIndex)); err != nil {
		return err
	}
	if err := m.writeChain(); err != nil {
		return err
	}
	if m.gapErr == nil {
		if err := m.removeFile(gapMarkerPath); err != nil {
			return err
		}
	}
	if hasNextSnapshot {
		return m.promoteNextSnapshot()
	}
	return m.removeFile(logclient.NextSnapshotPath)
}

func (m *mirror) getPreviousSize() int64 {
	if m.previous.Head == nil {
		return 0
	}
	return m.previous.Head.Size
}

func (m *mirror) loadPrevious(ctx context.Context) error {
	local, err := openDirectory(m.client.GenesisHash(), m.Directory)
	if err != nil {
		return err
	}
	if _, err := os.Stat(m.getPath(logclient.FormatPagePath(0))); errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	m.previous = local.FetchClaims(ctx, nil)[0]
	if m.previous.Err != nil {
		return fmt.Errorf("%s is not a mirror of this log; if its chain directory is damaged, remove that: %w", m.Directory, m.previous.Err)
	}
	m.previousFirstIndex, err = logclient.ParseFirstIndex(m.readFile(logclient.FirstIndexPath))
	m.Repair = m.Repair || err != nil
	return m.finishSnapshot(ctx, local)
}

func openDirectory(genesisHash schema.Hash, directory string) (*logclient.Client, error) {
	return logclient.New(genesisHash, []string{directory}, time.Second)
}

// writeChain writes the pages in descending order, so that a reader reaches only finished ones.
func (m *mirror) writeChain() error {
	chain, first := m.tree.Chain, uint64(0)
	if m.previous.Chain != nil && !m.Repair {
		first = logclient.GetPageStart(min(m.previous.Chain.GetSyncEpoch(m.previous.Head), chain.Epoch())) // a recovery may replace any later link
	}
	for start := logclient.GetPageStart(chain.Epoch()); ; start -= protocol.MaxLinksPerReply {
		links := chain.LinksFrom(start)
		page := &protocol.ChainReply{Genesis: chain.Genesis(), Links: links[:min(len(links), protocol.MaxLinksPerReply)], Head: m.tree.Head}
		if err := m.writeFile(logclient.FormatPagePath(start), wire.Marshal(page)); err != nil || start == first {
			return err
		}
	}
}

// writeCheckpoint publishes the largest valid one of texts for stock clients, with its partial
// tiles. The mirror's own checkpoint competes too, so the size never decreases.
func (m *mirror) writeCheckpoint(ctx context.Context, texts [][]byte) error {
	head, _ := m.tree.SelectCheckpoint(ctx, append([][]byte{m.readFile(logclient.CheckpointPath)}, texts...))
	if head == nil {
		return ctx.Err()
	}
	text, err := m.tree.Chain.FormatCheckpoint(head)
	if err != nil {
		return err
	}
	if err := m.copyPartialTiles(ctx, head.Size); err != nil {
		return err
	}
	return m.writeFile(logclient.CheckpointPath, text)
}

func (m *mirror) getPath(path string) string { return filepath.Join(m.Directory, path) }

// readFile returns nil for a file that is absent or unreadable, which the caller then replaces.
func (m *mirror) readFile(path string) []byte {
	data, _ := os.ReadFile(m.getPath(path))
	return data
}

// writeFile durably replaces the file at path, unless it already holds data.
func (m *mirror) writeFile(path string, data []byte) error {
	if bytes.Equal(m.readFile(path), data) {
		return nil
	}
	if err := makeDirectory(filepath.Dir(m.getPath(path))); err != nil {
		return err
	}
	m.writtenCount.Add(1)
	return disk.WritePath(m.getPath(path), data, 0o644)
}

// removeFile accepts an absent file.
func (m *mirror) removeFile(path string) error {
	if err := os.Remove(m.getPath(path)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// makeDirectory is disk.MakeDirectory with a mode that lets a web server's account read.
func makeDirectory(path string) error {
	err := os.Mkdir(path, 0o755)
	if errors.Is(err, fs.ErrNotExist) {
		err = makeDirectory(filepath.Dir(path))
		if err == nil {
			err = os.Mkdir(path, 0o755)
		}
	}
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return disk.Directory(filepath.Dir(path)).Sync()
}
