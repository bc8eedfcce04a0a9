package node

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"syscall"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wal"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/log/logstore"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/ordering"
	"github.com/lomafreight/septet/schema"
)

const walName = "wal"

var errForeignData = errors.New("data directory belongs to another key directory")

// Init creates a replica's keys and an empty WAL that is bound to them, and returns its signing
// key. From then on a missing WAL means that data was lost.
func Init(keyDirectory, dataDirectory disk.FS, random io.Reader) (schema.PublicKey, error) {
	if _, err := dataDirectory.ReadFile(walName); err == nil {
		return schema.PublicKey{}, errors.New("data directory is already initialized")
	}
	keys, err := keystore.Create(keyDirectory, random)
	if err != nil {
		return schema.PublicKey{}, err
	}
	log, err := wal.Create(dataDirectory, walName, keys.Identity[:])
	if err != nil {
		return schema.PublicKey{}, fmt.Errorf("create WAL: %w", err)
	}
	return keys.Identity, log.Close()
}

func (n *Node) openStorage() (err error) {
	if err := ledger.CheckRestoreComplete(n.config.DataDirectory); err != nil {
		return err
	}
	// The previous process may have ended between a rename and its sync.
	if err := n.config.KeyDirectory.Sync(); err != nil {
		return fmt.Errorf("sync the key directory: %w", err)
	}
	n.keys, err = keystore.Open(n.config.KeyDirectory, n.config.Random)
	if err != nil {
		return err
	}
	if err := n.keys.LoadRecord(); err != nil {
		n.logger.Warn("continuing without the record of the key directory, which the executed state replaces", "error", err)
	}
	var votes ordering.StoredVotes
	dataMark, err := keystore.ReadDataMark(n.config.KeyDirectory)
	if err != nil {
		n.logger.Warn("continuing without the data mark, which the next probe of the key directory replaces", "error", err)
	}
	dataMark.LogSize = n.readVoterLogSize(dataMark)
	votes.WAL, votes.Records, err = n.openWAL(&dataMark)
	if err != nil {
		return fmt.Errorf("open WAL: %w", err)
	}
	stored, err := n.openLedger()
	if err != nil {
		return errors.Join(fmt.Errorf("open log: %w", err), votes.WAL.Close())
	}
	if cause := n.checkLogSize(getDirectoryID(votes.WAL.Header()), dataMark); cause != nil {
		_ = votes.WAL.Close() // it has no unwritten data
		votes.Records = nil
		votes.WAL, err = n.replaceWAL(cause, &dataMark)
		if err != nil {
			return errors.Join(err, n.ledger.Close())
		}
	}
	err = n.identifyDataDirectory(getDirectoryID(votes.WAL.Header()), stored, &dataMark)
	if err != nil {
		return errors.Join(err, votes.WAL.Close(), n.ledger.Close())
	}
	stored, err = n.adoptStoredChain(stored, &votes)
	if err != nil {
		return errors.Join(err, votes.WAL.Close())
	}
	n.chain = stored.Chain
	if err := n.settleLearner(); err != nil {
		return errors.Join(err, votes.WAL.Close(), n.ledger.Close())
	}
	n.ledger.AllocateServedHead()
	n.diskHealth.getDataMark = func() keystore.DataMark {
		if n.keys.Learner == nil {
			dataMark = keystore.DataMark{LogSize: uint64(n.ledger.Log.Size()), LastDirectory: dataMark.LastDirectory}
		}
		return dataMark
	}
	n.openFailure = cmp.Or(n.config.ReadOnlyCause, n.trackSizes(votes.WAL, stored))
	if err := n.wireComponents(stored, votes); err != nil {
		return errors.Join(err, votes.WAL.Close(), n.ledger.Close())
	}
	n.checkpointReads.saved.Store(n.getPublishedCheckpoint())
	return nil
}

func (n *Node) openWAL(dataMark *keystore.DataMark) (*wal.Log, [][]byte, error) {
	log, header, records, err := wal.Open(n.config.DataDirectory, walName)
	if err == nil {
		if !bytes.HasPrefix(header, n.keys.Identity[:]) {
			return nil, nil, errors.Join(errForeignData, log.Close())
		}
		if err = n.checkWALSize(log); err != nil {
			records, err = nil, errors.Join(err, log.Close())
		}
	}
	if errors.Is(err, wal.ErrNoHeader) || errors.Is(err, wal.ErrCorrupt) {
		if err := n.checkDevice(err); err != nil {
			return nil, nil, err
		}
		log, err = n.replaceWAL(err, dataMark)
	}
	return log, records, err
}

// replaceWAL gives a directory that lacks the replica's votes a new ID, so it is never taken for the one that holds
// them. The learner mark is durable first, so that a crash in between cannot hide the loss.
func (n *Node) replaceWAL(cause error, dataMark *keystore.DataMark) (*wal.Log, error) {
	if err := n.markDirectoryAbsent(cause.Error(), dataMark); err != nil {
		return nil, err
	}
	return wal.Create(n.config.DataDirectory, walName, slices.Concat(n.keys.Identity[:], n.keys.Learner.Mark[:]))
}

func (n *Node) openLedger() (stored *ledger.Stored, err error) {
	n.ledger, stored, err = ledger.Open(n.config.DataDirectory, n.config.Genesis, n.logger)
	if !errors.Is(err, logstore.ErrCorrupt) {
		return stored, err
	}
	if err := n.checkDevice(err); err != nil {
		return nil, err
	}
	// The discarded tail may hold entries that this replica has cosigned.
	if err := n.markLearner(err.Error()); err != nil {
		return nil, err
	}
	if err := ledger.DiscardDamagedTail(n.config.DataDirectory); err != nil {
		return nil, err
	}
	n.ledger, stored, err = ledger.Open(n.config.DataDirectory, n.config.Genesis, n.logger)
	return stored, err
}

// checkDevice fails if damage is a read error and the data directory refuses a write too. The whole device
// may then be offline, and return with the file intact.
func (n *Node) checkDevice(damage error) error {
	if errors.Is(damage, syscall.EIO) {
		if err := disk.ProbeWrite(n.config.DataDirectory, 1); err != nil {
			return errors.Join(damage, err)
		}
	}
	return nil
}

func (n *Node) markLearner(cause string) error {
	n.logger.Warn("data was lost; following as a learner until the signing key has rotated", "cause", cause)
	return n.keys.MarkLearner()
}
