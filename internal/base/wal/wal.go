// Package wal is a write-ahead log of opaque records in one file.
//
// Invariants: a group of records is durable when Append returns, and a crash keeps all of a group
// or none of it. Open drops a torn last group and reports any other damage. After an I/O error
// every call fails, because the state of the file is unknown until it is opened again.
package wal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"syscall"

	"github.com/lomafreight/septet/internal/base/disk"
)

// MaxRecordLength bounds a record and the header.
const MaxRecordLength = 2 << 20

// The file grows by its own size, within these bounds, and the new space is written with zeros.
// Most appends therefore overwrite allocated blocks, and their fdatasync writes no metadata.
const (
	minPreallocation = 4 << 10
	maxPreallocation = 256 << 10
)

var (
	// ErrNoHeader reports an absent or empty file: the log was never created, or it was lost.
	ErrNoHeader = errors.New("write-ahead log has no header")
	// ErrCorrupt reports damage to data that was durable, or a block that the device cannot read.
	ErrCorrupt = errors.New("write-ahead log is corrupt")
)

// A Log is an open write-ahead log. It is not safe for concurrent use.
type Log struct {
	// OnDurable, unless nil, is the last step of each Append and Rewrite. Its error counts as a failed write.
	OnDurable func() error

	directory disk.FS
	name      string
	header    []byte
	salt      salt
	file      disk.File
	// size is the offset of the next group, and allocatedSize is the length of the file.
	size, allocatedSize int64
	buffer              []byte
	err                 error
}

// Create atomically writes a log that holds header and no records. It replaces an existing file.
func Create(directory disk.FS, name string, header []byte) (*Log, error) {
	log := &Log{directory: directory, name: name, header: slices.Clone(header)}
	if err := log.Rewrite(nil); err != nil {
		return nil, err
	}
	return log, nil
}

// Open returns the log with its header and records, all of which are durable. It fails with
// ErrNoHeader or ErrCorrupt if data was lost. It rewrites a file of format version 1 with a salt.
//
// On a full disk it returns a log that has failed, as CheckWritable reports. The last group may then not be durable.
func Open(directory disk.FS, name string) (log *Log, header []byte, records [][]byte, err error) {
	data, err := directory.ReadFile(name)
	if errors.Is(err, syscall.EIO) {
		return nil, nil, nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, nil, err
	}
	content, err := parseFile(data)
	if err != nil {
		return nil, nil, nil, fmt.Errorf("open %s: %w", name, err)
	}
	file, err := directory.Open(name)
	if err != nil {
		return nil, nil, nil, err
	}
	log = &Log{directory: directory, name: name, header: slices.Clone(content.header), salt: content.salt, file: file}
	if content.salt == fixedSalt {
		err = log.Rewrite(content.records)
	} else {
		err = log.recoverTail(data[content.lastOffset:content.size], int64(content.lastOffset))
	}
	err = log.recordFailure(err)
	if err != nil && !disk.IsFull(err) {
		return nil, nil, nil, errors.Join(err, log.Close())
	}
	return log, content.header, content.records, nil
}

// ReadHeader returns the header that Open would return, and writes nothing.
func ReadHeader(directory disk.FS, name string) ([]byte, error) {
	data, err := directory.ReadFile(name)
	if err != nil {
		return nil, err
	}
	content, err := parseFile(data)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", name, err)
	}
	return content.header, nil
}

// Header returns the header that was passed to Create. It is read-only.
func (l *Log) Header() []byte { return l.header }

// recoverTail removes everything after the last frame and makes the file durable. It writes that
// frame again, since after a failed fsync it may exist only in the page cache.
func (l *Log) recoverTail(lastFrame []byte, offset int64) error {
	l.size = offset + int64(len(lastFrame))
	l.allocatedSize = l.size
	if err := l.file.Truncate(l.size); err != nil {
		return err
	}
	if err := l.directory.Sync(); err != nil {
		return err
	}
	return l.commit(lastFrame, offset)
}

// commit writes and syncs data, then writes the end marker at l.size.
func (l *Log) commit(data []byte, offset int64) error {
	if _, err := l.file.WriteAt(data, offset); err != nil {
		return err
	}
	if err := l.file.Sync(); err != nil {
		return err
	}
	_, err := l.file.WriteAt(l.salt.appendFrame(l.buffer[:0], l.size, nil), l.size)
	return err
}

// Append adds records as one atomic group, with one fdatasync. A record that is too long fails the
// call and leaves the log usable.
func (l *Log) Append(records ...[]byte) error {
	if l.err != nil || len(records) == 0 {
		return l.err
	}
	if err := checkLengths(records); err != nil {
		return err
	}
	offset := l.size
	l.buffer = l.salt.appendFrame(l.buffer[:0], offset, records)
	l.size += int64(len(l.buffer))
	if l.size+frameHeaderLength > l.allocatedSize {
		padding := min(max(l.size, minPreallocation), maxPreallocation)
		if len(l.buffer) > maxPreallocation/2 { // hardly another such group would fit, so every byte would be written twice
			padding = frameHeaderLength
		}
		l.buffer = append(l.buffer, make([]byte, padding)...)
		l.allocatedSize = l.size + padding
	}
	err := l.commit(l.buffer, offset)
	if cap(l.buffer) > 2*MaxRecordLength {
		l.buffer = nil
	}
	return l.finishWrite(err)
}

// Rewrite atomically and durably replaces all records. The header stays.
func (l *Log) Rewrite(records [][]byte) error {
	if l.err != nil {
		return l.err
	}
	if err := errors.Join(checkLengths([][]byte{l.header}), checkLengths(records)); err != nil {
		return err
	}
	l.salt = l.salt.generateNext()
	data := l.salt.encodeFile(l.header, records)
	if err := disk.WriteFile(l.directory, l.name, data, 0o600); err != nil {
		return l.recordFailure(err)
	}
	file, err := l.directory.Open(l.name)
	if err != nil {
		return l.recordFailure(err)
	}
	if l.file != nil {
		err = l.file.Close()
	}
	l.file, l.size, l.allocatedSize = file, int64(len(data))-frameHeaderLength, int64(len(data))
	return l.finishWrite(err)
}

func (l *Log) finishWrite(err error) error {
	if err == nil && l.OnDurable != nil {
		err = l.OnDurable()
	}
	return l.recordFailure(err)
}

// GetGeneration returns a number that Create chooses at random and each Rewrite increments. Within one generation, Size only grows.
func (l *Log) GetGeneration() uint64 { return binary.BigEndian.Uint64(l.salt[:]) }

// IsBefore reports whether l is an earlier state of the log that had generation and size. For a log from another
// Create it is true with a probability of 2^-32.
func (l *Log) IsBefore(generation uint64, size int64) bool {
	rewriteCount := generation - l.GetGeneration()
	return rewriteCount < 1<<32 && (rewriteCount > 0 || l.size < size)
}

// Size returns the number of bytes in use, by which a caller decides when to Rewrite.
func (l *Log) Size() int64 { return l.size }

// CheckWritable returns the error of the first failed write.
func (l *Log) CheckWritable() error { return l.err }

// Close closes the file.
func (l *Log) Close() error {
	l.err = fmt.Errorf("write-ahead log %s: %w", l.name, fs.ErrClosed)
	return l.file.Close()
}

func (l *Log) recordFailure(err error) error {
	if err != nil {
		l.err = fmt.Errorf("write-ahead log %s failed: %w", l.name, err)
	}
	return l.err
}
