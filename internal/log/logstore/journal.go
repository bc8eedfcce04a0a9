package logstore

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wal"
	"github.com/lomafreight/septet/internal/crypto/batchhash"
)

// The journal is a sequence of numbered write-ahead logs. A record is an entry's index and the entry.
const (
	journalPrefix = "journal-"
	indexLength   = 8

	// maxPendingBytes bounds memory and replay time when Maintain falls behind.
	maxPendingBytes = 128 << 20
	// maxRetainedRecordBytes keeps a rare long append from pinning its buffer.
	maxRetainedRecordBytes = 4 << 20
)

// Append adds entries and returns the new tree. The call is atomic across a crash, and costs one
// fdatasync unless Maintain has fallen behind by 128 MiB.
func (s *Store) Append(entries [][]byte) (tlog.Tree, error) {
	if s.isMaintenanceOverdue() {
		if err := s.Maintain(); err != nil {
			return tlog.Tree{}, err
		}
	}
	s.appendMutex.Lock()
	defer s.appendMutex.Unlock()
	next := *s.window.Load()
	if err := errors.Join(s.CheckWritable(), checkEntries(next.tree.N, entries)); err != nil {
		return tlog.Tree{}, err
	}
	s.records.Reset()
	for i, entry := range entries {
		s.records.Bytes = append(binary.BigEndian.AppendUint64(s.records.Bytes, uint64(next.tree.N)+uint64(i)), entry...)
		s.records.EndMessage()
	}
	records := s.records.ListMessages()
	if len(s.records.Bytes) > maxRetainedRecordBytes {
		s.records = batchhash.Buffer{}
	}
	if err := s.journal.Append(records...); err != nil {
		return tlog.Tree{}, s.recordFailure(err)
	}
	next.addRecords(records)
	next.updateRoot()
	s.window.Store(&next)
	return next.tree, nil
}

// isMaintenanceOverdue reports whether Append waits for Maintain.
func (s *Store) isMaintenanceOverdue() bool { return s.window.Load().pendingBytes > maxPendingBytes }

// addRecords adds the entries of records to an unpublished window. It overwrites records and their indexes.
func (w *window) addRecords(records [][]byte) {
	var hashes [64]tlog.Hash
	for group := range slices.Chunk(records, len(hashes)) {
		for i, record := range group {
			group[i] = record[indexLength-1:]
			group[i][0] = 0 // the prefix of a leaf in RFC 6962
		}
		batchhash.Sum256(hashes[:], group)
		for i, leaf := range group {
			w.addEntry(leaf[1:], hashes[i])
		}
	}
}

// PreviewAppend returns the tree that Append would return now, and changes nothing.
func (s *Store) PreviewAppend(entries [][]byte) (tlog.Tree, error) {
	s.appendMutex.Lock()
	forked := s.window.Load().fork()
	s.appendMutex.Unlock()
	if err := checkEntries(forked.tree.N, entries); err != nil {
		return tlog.Tree{}, err
	}
	for _, entry := range entries {
		forked.addHash(tlog.RecordHash(entry))
	}
	forked.updateRoot()
	return forked.tree, nil
}

func checkEntries(size int64, entries [][]byte) error {
	for i, entry := range entries {
		if len(entry) > MaxEntryLength {
			return fmt.Errorf("entry %d has %d bytes, expected at most %d", i, len(entry), MaxEntryLength)
		}
	}
	return checkRange("new size", size+int64(len(entries)), 0, MaxSize)
}

func formatJournalName(number uint64) string { return journalPrefix + strconv.FormatUint(number, 10) }

func createJournal(directory disk.FS, number uint64) (*wal.Log, error) {
	return wal.Create(directory, formatJournalName(number), nil)
}

// listNumbers returns the sorted numbers of the files whose names are prefix and a decimal number.
func listNumbers(directory disk.FS, prefix string) ([]uint64, error) {
	names, err := directory.List()
	var numbers []uint64
	for _, name := range names {
		digits, hasPrefix := strings.CutPrefix(name, prefix)
		if number, err := strconv.ParseUint(digits, 10, 64); hasPrefix && err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func removeJournals(directory disk.FS, shouldRemove func(number uint64) bool) error {
	numbers, err := listNumbers(directory, journalPrefix)
	for _, number := range numbers {
		if err == nil && shouldRemove(number) {
			err = directory.Remove(formatJournalName(number))
		}
	}
	return err
}

// replayJournals adds the entries of the journals from firstNumber on to current, and leaves the
// last journal open. There are several only after a crash during a checkpoint.
func (s *Store) replayJournals(firstNumber uint64, current *window) error {
	numbers, err := listNumbers(s.directory, journalPrefix)
	if err != nil {
		return err
	}
	defer current.updateRoot()
	if len(numbers) == 0 && firstNumber == 0 {
		s.journal, err = createJournal(s.directory, 0)
		return err
	}
	lastNumber := slices.Max(append(numbers, firstNumber))
	for s.journalNumber = firstNumber; ; s.journalNumber++ {
		s.journal, err = replayJournal(s.directory, s.journalNumber, current)
		if err != nil {
			return err
		}
		_ = s.recordFailure(s.journal.CheckWritable()) // a full disk leaves the log readable
		if s.journalNumber == lastNumber {
			return nil
		}
		if err := s.journal.Close(); err != nil {
			return err
		}
	}
}

func replayJournal(directory disk.FS, number uint64, current *window) (*wal.Log, error) {
	name := formatJournalName(number)
	journal, _, records, err := wal.Open(directory, name)
	if errors.Is(err, wal.ErrCorrupt) || errors.Is(err, wal.ErrNoHeader) {
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	for _, record := range records {
		if len(record) < indexLength || len(record) > indexLength+MaxEntryLength || binary.BigEndian.Uint64(record) != uint64(current.tree.N) {
			return nil, errors.Join(fmt.Errorf("%w: %s lacks entry %d", ErrCorrupt, name, current.tree.N), journal.Close())
		}
		current.addEntry(record[indexLength:], tlog.RecordHash(record[indexLength:]))
	}
	return journal, err
}
