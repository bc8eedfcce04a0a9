// Package ledger keeps a replica's log and its state machine in step, on disk.
//
// The log is the only record that matters. The epoch chain, the latest heads and the state
// snapshots beside it verify themselves and can be fetched or derived again, so damage to one of
// them costs time and nothing else.
//
// Invariants: a Batch is durable when the method that returns it does; the state of a Batch is the
// replay of a prefix of the log; and Open costs the size of the state plus the entries since the last snapshot.
//
// Run, Seal and Append each take the slots in order, one call at a time, and may overlap each other. Execute,
// ExecuteRecovery, Replay and Install must not overlap, and require that all which has run is appended. SaveSnapshot,
// Prune, AbandonBundles, ScrubSnapshot and ListSnapshotNeeds must not overlap either; all else is safe alongside them.
package ledger

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// MaxRecentBatches bounds the batches that Open and Replay return.
const MaxRecentBatches = 256

// ErrUnproven reports data from a peer that the committed head does not cover. Nothing has changed.
var ErrUnproven = errors.New("data does not match the committed head")

// A Ledger is an open data directory.
type Ledger struct {
	Log *logstore.Store
	// OnDurable, unless nil, takes the log's tree and its state after each append and Install, which fail with its error.
	OnDurable func(tree schema.Tree, view *state.View) error

	// SnapshotThrottle slows SaveSnapshot.
	SnapshotThrottle sched.Throttle

	directory, snapshots disk.FS
	logger               *slog.Logger
	machine              *state.Machine
	needsSnapshot        atomic.Bool
	// unusableSnapshotSize is the largest size from which Install could read the rest of the log and
	// not replay it.
	unusableSnapshotSize atomic.Int64

	// damagedSnapshots is the set of each snapshotName whose checksum failed. The file stays until it
	// is replaced, so a scrub after a restart finds it again.
	damagedSnapshots sync.Map
	damagedFileCount atomic.Uint64
	// replayStartSize is the size of the snapshot that was last found to be a replay start, or 0.
	replayStartSize atomic.Int64
	// scrubbedSize is the size of the snapshot that ScrubSnapshot verified last.
	scrubbedSize int64
	// snapshotRetentions caches the retention in the state of each snapshot that containsReplayStart examined last.
	snapshotRetentions map[snapshotName]time.Duration
	// expiredSnapshot last qualified the oldest snapshot as a replay start, so Prune keeps it even in the middle of a period.
	expiredSnapshot snapshotName
}

// A Decision is a batch that consensus has ordered.
type Decision struct {
	Proposer schema.MemberID
	Time     schema.Timestamp
	MaxAge   time.Duration
	Requests []state.VerifiedRequest
}

// A Batch is a slot that is executed and durable.
type Batch struct {
	View *state.View
	// Outcomes has one element per request of a Decision. It is nil for a replayed batch.
	Outcomes  []state.Outcome
	Tree      schema.Tree
	SealProof schema.Proof
}

// Close closes the log.
func (l *Ledger) Close() error { return l.Log.Close() }

// CheckStateInvariants calls state.Machine.CheckInvariants, and so must not overlap execution.
func (l *Ledger) CheckStateInvariants() error { return l.machine.CheckInvariants() }

// NeedsSnapshot reports whether the state could not be rebuilt from what is stored. Only Install
// can then advance the Ledger.
func (l *Ledger) NeedsSnapshot() bool { return l.needsSnapshot.Load() }

// HoldsRetainedLog reports whether the Ledger durably stores every hash, a replay start, and every
// entry after that. It does no I/O, so it knows only of damage that a read or a scrub has found.
func (l *Ledger) HoldsRetainedLog() bool {
	return !l.NeedsSnapshot() && l.Log.IsComplete() && l.HasReplayStart()
}

// HasReplayStart reports whether the stored entries start at the genesis, or at or before a snapshot
// that precedes every retained entry.
func (l *Ledger) HasReplayStart() bool { return l.Log.FirstIndex() <= l.replayStartSize.Load() }

// Execute is Run, Seal and Append.
func (l *Ledger) Execute(decisions []Decision) ([]*Batch, error) {
	unsealed, err := l.Run(decisions)
	if err != nil {
		return nil, err
	}
	return l.Append(l.Seal(unsealed))
}

// Run is the first stage of execution, and runs decisions as the next slots. It stops after one that ends the
// epoch, so it may return fewer batches. After an error the Ledger must be opened again.
func (l *Ledger) Run(decisions []Decision) (batches []*state.UnsealedBatch, err error) {
	for _, decision := range decisions {
		if version := l.machine.GetRunVersion(); version > state.MaxStateVersion {
			return nil, fmt.Errorf("the log is at state version %d and this program implements %d; upgrade it", version, state.MaxStateVersion)
		}
		batch := l.machine.Run(decision.Proposer, decision.Time, decision.MaxAge, decision.Requests)
		if batches = append(batches, batch); batch.EndsEpoch() {
			break
		}
	}
	return batches, nil
}

// Seal is the second stage, which derives the tries and the entries.
func (l *Ledger) Seal(batches []*state.UnsealedBatch) []*state.Result {
	results := make([]*state.Result, len(batches))
	for i, batch := range batches {
		results[i] = l.machine.Seal(batch)
	}
	return results
}

// Append is the last stage, which makes results durable with one fsync. After an error the Ledger must be opened again.
func (l *Ledger) Append(results []*state.Result) ([]*Batch, error) {
	var entries [][]byte
	batches := make([]*Batch, len(results))
	for i, result := range results {
		entries, batches[i] = append(entries, result.Entries...), &Batch{View: result.View, Outcomes: result.Outcomes}
	}
	return batches, l.append(entries, batches)
}

// Replay appends whole batches from an untrusted peer, if proof shows that they lead toward the
// committed tree goal. It returns the last of them. After any error but ErrUnproven the Ledger
// must be opened again.
func (l *Ledger) Replay(entries [][]byte, proof schema.Proof, goal schema.Tree) ([]*Batch, error) {
	tree, err := l.Log.PreviewAppend(entries)
	if err == nil {
		err = verify.CheckConsistency(fromTlog(tree), goal, proof)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnproven, err)
	}
	if len(entries) != len(trimToSeal(entries)) {
		return nil, fmt.Errorf("%w: the last entry is not a seal", ErrUnproven)
	}
	var batches []*Batch
	bundles := func(yield func([][]byte, error) bool) {
		for bundle := range slices.Chunk(entries, logstore.TileWidth) {
			if !yield(bundle, nil) {
				return
			}
		}
	}
	err = l.replayBundles(bundles, 0, func(view *state.View) { batches = appendRecent(batches, &Batch{View: view}) })
	if err != nil {
		return nil, err
	}
	return batches, l.append(entries, batches)
}

// GetMinSnapshotSize returns the smallest head that Install may succeed with. It can be below the
// log's size, because no peer may have the state after the last batches until this replica votes.
// It decreases as missing tiles are filled.
func (l *Ledger) GetMinSnapshotSize() int64 {
	return min(l.Log.Size(), max(l.unusableSnapshotSize.Load(), l.Log.FindReadableStart())+1)
}

// Install jumps to a committed head, given the state that was restored for it and a peer's
// untrusted export of the log's right edge. The skipped tiles are then missing from the log. Until
// the next SaveSnapshot a restart needs a snapshot from a peer again.
//
// It returns the batch of head and those that the log holds after it, or none if those do not replay.
func (l *Ledger) Install(head *schema.Head, edge []byte, machine *state.Machine) ([]*Batch, error) {
	if l.NeedsSnapshot() && head.Size < l.Log.Size() {
		return l.replayTail(head, machine), nil
	}
	err := l.Log.Install(tlog.Tree{N: head.Size, Hash: head.Root}, edge)
	if errors.Is(err, logstore.ErrMismatch) || errors.Is(err, logstore.ErrOutOfRange) {
		return nil, fmt.Errorf("%w: %w", ErrUnproven, err)
	}
	if err != nil {
		return nil, fmt.Errorf("install snapshot: %w", err)
	}
	if err := l.reportDurable(machine.View()); err != nil {
		return nil, err
	}
	l.machine = machine
	l.needsSnapshot.Store(false)
	return []*Batch{{View: machine.View(), Tree: head.Tree, SealProof: head.SealProof}}, nil
}

// replayTail rebuilds the state from machine, which is at head, and the entries after head.
func (l *Ledger) replayTail(head *schema.Head, machine *state.Machine) []*Batch {
	stored := &Stored{Head: head}
	tree, err := l.Log.TreeAt(head.Size)
	if err == nil && tree.Hash != head.Root {
		err = errors.New("the log contradicts the snapshot's head")
	}
	if err == nil {
		l.machine = machine
		err = l.replayStored(stored)
	}
	if err != nil {
		l.logger.Warn("the log does not replay from a peer's snapshot", "size", head.Size, "error", err)
		if _, isUnreadable := errors.AsType[*logstore.TileError](err); !isUnreadable {
			l.unusableSnapshotSize.Store(head.Size)
		}
		return nil
	}
	l.needsSnapshot.Store(false)
	return stored.Batches
}

// ReadBatches returns whole batches from index start on, and the proof that the tree which ends
// with them is a prefix of the tree of size goal.
func (l *Ledger) ReadBatches(start, goal int64, maxEntries, maxBytes int) ([][]byte, schema.Proof, error) {
	if start >= goal {
		return nil, nil, fmt.Errorf("start %d is not below goal %d", start, goal)
	}
	entries, err := l.Log.ReadEntries(start, start+min(goal-start, int64(maxEntries)), maxBytes)
	if err != nil {
		return nil, nil, err
	}
	entries = trimToSeal(entries)
	proof, err := l.Log.ProveConsistency(start+int64(len(entries)), goal)
	return entries, proof, err
}

// ReadReceipt returns the receipt for the entry at index under a committed head.
func (l *Ledger) ReadReceipt(index int64, head *schema.Head) (*schema.Receipt, error) {
	proof, err := l.Log.ProveInclusion(index, head.Size)
	if err != nil {
		return nil, err
	}
	entry, err := l.Log.ReadEntry(index)
	if err != nil {
		return nil, err
	}
	return &schema.Receipt{Index: index, Entry: entry, Proof: proof, Head: *head}, nil
}

func (l *Ledger) append(entries [][]byte, batches []*Batch) error {
	if _, err := l.Log.Append(entries); err != nil {
		return fmt.Errorf("append to the log: %w", err)
	}
	if len(batches) == 0 {
		return nil
	}
	if err := l.reportDurable(batches[len(batches)-1].View); err != nil {
		return err
	}
	return l.addTrees(batches)
}

func (l *Ledger) reportDurable(view *state.View) error {
	if l.OnDurable == nil {
		return nil
	}
	return l.OnDurable(fromTlog(l.Log.Tree()), view)
}

// addTrees fills in each batch's tree and seal proof from the log.
func (l *Ledger) addTrees(batches []*Batch) error {
	for _, batch := range batches {
		size := batch.View.LogSize()
		tree, err := l.Log.TreeAt(size)
		if err != nil {
			return err
		}
		batch.Tree = fromTlog(tree)
		batch.SealProof, err = l.Log.ProveInclusion(size-1, size)
		if err != nil {
			return err
		}
	}
	return nil
}

// appendRecent keeps room for one more batch below MaxRecentBatches.
func appendRecent(batches []*Batch, batch *Batch) []*Batch {
	if len(batches) == MaxRecentBatches-1 {
		batches[0], batches = nil, batches[1:]
	}
	return append(batches, batch)
}

// trimToSeal drops the entries of an incomplete last batch.
func trimToSeal(entries [][]byte) [][]byte {
	for len(entries) > 0 && !schema.IsSeal(entries[len(entries)-1]) {
		entries = entries[:len(entries)-1]
	}
	return entries
}

func fromTlog(tree tlog.Tree) schema.Tree { return schema.Tree{Size: tree.N, Root: tree.Hash} }
