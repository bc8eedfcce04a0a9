package ledger

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// The content of a data directory.
const (
	genesisName   = "genesis-hash"
	logName       = "log"
	chainName     = "chain"
	headsName     = "heads"
	snapshotsName = "snapshots"
)

// ListNames returns the files and subdirectories that a Ledger keeps in its directory.
func ListNames() []string {
	return []string{genesisName, logName, chainName, headsName, servedName, publicationName, snapshotsName}
}

// ListOptionalNames returns the files that SaveSnapshot and SavePublication write. A replica continues if they do not fit.
func ListOptionalNames() []string { return []string{pendingName, publicationName} }

// Stored is what Open found and verified.
type Stored struct {
	Chain *verify.Chain
	// Head is the largest stored head, and Published the largest with an origin signature.
	// Either may be nil.
	Head, Published *schema.Head
	// Cosigned is that of Heads.
	Cosigned []schema.Head
	// Publication is the argument of the last SavePublication, or nil.
	Publication *SignedPublication
	// Batches holds the batch of Head and the last ones after it, in order. It is never empty.
	Batches     []*Batch
	GenesisView *state.View
	// SnapshotSeal and SnapshotSize describe the state from which replay started.
	SnapshotSeal schema.Seal
	SnapshotSize int64
}

// Open verifies the stored chain, heads and snapshot, and replays the log from there. An empty
// directory gets the genesis. If the error matches logstore.ErrCorrupt, see DiscardDamagedTail.
func Open(directory disk.FS, genesis *schema.Genesis, logger *slog.Logger) (*Ledger, *Stored, error) {
	if err := bindToGenesis(directory, genesis.Hash()); err != nil {
		return nil, nil, err
	}
	logDirectory, err := directory.Sub(logName)
	if err != nil {
		return nil, nil, err
	}
	snapshots, err := directory.Sub(snapshotsName)
	if err != nil {
		return nil, nil, err
	}
	log, err := logstore.Open(logDirectory)
	if err != nil {
		return nil, nil, err
	}
	l := &Ledger{Log: log, directory: directory, snapshots: snapshots, logger: logger}
	stored, err := l.load(genesis)
	if err != nil {
		return nil, nil, errors.Join(err, log.Close())
	}
	return l, stored, nil
}

// DiscardDamagedTail shortens a corrupt log to a prefix that opens.
func DiscardDamagedTail(directory disk.FS) error {
	logDirectory, err := directory.Sub(logName)
	if err != nil {
		return err
	}
	return logstore.Reset(logDirectory)
}

// bindToGenesis refuses the data of another cluster, which would otherwise pass for damage and be
// overwritten. The file holds the hash twice, so that its own damage is not taken for that.
func bindToGenesis(directory disk.FS, hash schema.Hash) error {
	isBound, err := CheckGenesisBinding(directory, hash)
	if err != nil && !errors.Is(err, syscall.EIO) {
		return err
	}
	if content, _ := directory.ReadFile(genesisName); bytes.Equal(content, formatGenesisBinding(hash)) {
		return nil
	}
	if err := disk.WriteFile(directory, genesisName, formatGenesisBinding(hash), 0o600); !isBound || !disk.IsFull(err) {
		return err
	}
	return nil // the scrub adds bindingPrefix later
}

// bindingPrefix makes earlier releases refuse the directory. They would not keep its size marks.
const bindingPrefix = "format-3:"

func formatGenesisBinding(hash schema.Hash) []byte {
	return fmt.Appendf(nil, "%s\n%[1]s\n", bindingPrefix+hash.String())
}

// CheckGenesisBinding fails if directory holds the data of a genesis other than hash. It only reads.
func CheckGenesisBinding(directory disk.FS, hash schema.Hash) (isBound bool, err error) {
	content, err := directory.ReadFile(genesisName)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false, err
	}
	lines := strings.Fields(string(content))
	isBound = len(lines) == 2 && lines[0] == lines[1]
	if isBound && strings.TrimPrefix(lines[0], bindingPrefix) != hash.String() {
		return true, fmt.Errorf("the data directory belongs to genesis %q, expected the configured %s", strings.TrimPrefix(lines[0], bindingPrefix), hash)
	}
	return isBound, nil
}

func (l *Ledger) load(genesis *schema.Genesis) (*Stored, error) {
	machine, first, err := state.New(genesis)
	if err != nil {
		return nil, err
	}
	l.machine = machine
	if l.Log.Size() == 0 {
		if err := l.append(first.Entries, nil); err != nil {
			return nil, err
		}
	}
	stored := &Stored{GenesisView: first.View}
	stored.Chain, err = verify.NewChain(genesis, genesis.Hash())
	if err != nil {
		return nil, err
	}
	// The chain grows with age, so its signatures are checked while the snapshot is restored.
	waitForChain := l.startLoadingChain(stored.Chain)
	snapshotHead, err := l.loadNewestSnapshot(genesis, waitForChain)
	if err != nil {
		l.logger.Warn("ignoring an unusable snapshot", "error", err)
	}
	stored.Chain = waitForChain()
	l.reportLoadError(headsName, l.loadHeads(stored))
	l.loadServedHead(stored)
	l.reportLoadError(publicationName, l.loadPublication(stored))
	if GetHeadSize(stored.Head) < GetHeadSize(snapshotHead) {
		stored.Head = snapshotHead
	}
	stored.SnapshotSeal, stored.SnapshotSize = l.machine.View().Seal(), l.machine.View().LogSize()

	err = l.replayStored(stored)
	if tileErr := new(logstore.TileError); errors.As(err, &tileErr) || errors.Is(err, errUnsealed) {
		l.logger.Warn("the state cannot be rebuilt from the log; a peer's snapshot is needed", "error", err)
		l.needsSnapshot.Store(true)
		stored.Batches = []*Batch{{View: first.View, Tree: schema.Tree{Size: first.View.LogSize()}}}
		return stored, nil
	}
	if err != nil {
		return nil, err
	}
	view := l.machine.View()
	_, err = l.ListSnapshotNeeds(stored.Chain, view.Seal().Age, view.Parameters().Retention) // finds the replay start
	return stored, err
}

// SaveChain durably replaces the stored epoch chain.
func (l *Ledger) SaveChain(chain *verify.Chain) error {
	return disk.WriteFile(l.directory, chainName, chain.Marshal(), 0o600)
}

func (l *Ledger) reportLoadError(file string, err error) {
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, verify.ErrUnknownEpoch) && !errors.Is(err, verify.ErrDropped) {
		l.ReportDamage(file, err)
	}
}

// startLoadingChain returns a function that waits for the verified part of the stored chain, which is at least initial.
func (l *Ledger) startLoadingChain(initial *verify.Chain) func() *verify.Chain {
	var chain *verify.Chain
	var verification sync.WaitGroup
	data, err := l.directory.ReadFile(chainName)
	if err == nil {
		verification.Go(func() {
			chain, err = verify.ParseChain(data, initial.GenesisHash())
			if err != nil {
				chain = recoverChainPrefix(initial, data)
			}
		})
	}
	return sync.OnceValue(func() *verify.Chain {
		verification.Wait()
		l.reportLoadError(chainName, err)
		return cmp.Or(chain, initial)
	})
}

// Heads are what a replica keeps besides its log. Any of them may be missing.
type Heads struct {
	// Committed is the largest head, and Published the largest with an origin signature. The replica
	// serves them after a restart without a quorum.
	Committed, Published *schema.Head
	// Cosigned holds each peer's newest cosignature, unverified, in a head of its own. It proves that
	// peer's rollback after a restart of the whole cluster.
	Cosigned []schema.Head
}

// Wire implements the stored encoding.
func (h *Heads) Wire(c *wire.Codec) {
	c.Version(1)
	wire.Optional(c, &h.Committed)
	wire.Optional(c, &h.Published)
	wire.List(c, &h.Cosigned, 2*schema.MaxMembers)
}

// SaveHeads durably replaces the stored heads.
func (l *Ledger) SaveHeads(heads *Heads) error {
	return disk.WriteFile(l.directory, headsName, wire.Marshal(heads), 0o600)
}

func (l *Ledger) readHeads() (heads Heads, err error) {
	data, err := l.directory.ReadFile(headsName)
	if err == nil {
		err = wire.Unmarshal(data, &heads)
	}
	return heads, err
}

func (l *Ledger) loadHeads(stored *Stored) error {
	heads, err := l.readHeads()
	if err != nil {
		return err
	}
	for _, head := range []*schema.Head{heads.Committed, heads.Published} {
		if head != nil {
			if err := stored.Chain.VerifyHead(head); err != nil {
				return err
			}
		}
	}
	stored.Head, stored.Published = heads.Committed, heads.Published
	// An invalid cosignature is a peer's lie or damage, and proves nothing in either case.
	stored.Cosigned = slices.DeleteFunc(heads.Cosigned, func(head schema.Head) bool {
		return len(head.Cosignatures) != 1 || stored.Chain.VerifyCosignature(head.Tree, &head.Seal, head.Cosignatures[0]) != nil
	})
	return nil
}
