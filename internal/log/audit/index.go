package audit

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
)

// The search index has one file per segmentLength entries of the log. A file holds each Record
// twice, in the bucket of its service and in that of its host, so a search reads one bucket a file.
//
// A file is a header with its CRC-32, then each bucket as a zstd frame of records with 2-byte lengths.
//
// The last segment may have a tail, a file of the same format with the records since its own file was written.
const (
	tailSuffix    = ".tail"
	indexName     = "index"
	segmentLength = 1 << 20
	// contiguousName is a file in an index whose files cover every entry.
	contiguousName = "contiguous"
	// The buckets of services come first, then those of hosts.
	bucketsPerField = 256
	bucketCount     = 2 * bucketsPerField
	headerLength    = 1 + 8 + 4*bucketCount
	maxBucketLength = 1 << 30
)

var (
	getEncoder = sync.OnceValues(func() (*zstd.Encoder, error) { return zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest)) })
	getDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
		return zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxBucketLength))
	})
)

func getServiceBucket(service string) int {
	return int(crc32.ChecksumIEEE([]byte(service)) % bucketsPerField)
}
func getHostBucket(host string) int { return bucketsPerField + getServiceBucket(host) }

func formatSegmentName(number int64) string { return fmt.Sprintf("%06d", number) }

type segmentHeader struct {
	// logSize is the number of entries that had been audited or skipped when the file was written. The segments
	// between this one and that of index logSize have no record and need no file.
	logSize int64
	// ends holds the end of each bucket, counted from the first.
	ends [bucketCount]uint32
}

func (h *segmentHeader) Wire(c *wire.Codec) {
	c.Version(formatVersion)
	wire.Int64(c, &h.logSize)
	for i := range h.ends {
		wire.Uint32(c, &h.ends[i])
	}
}

// An indexWriter holds the last segment in memory, and replaces its file at each flush.
type indexWriter struct {
	directory disk.FS
	number    int64
	// records holds each encoded record once, and buckets their offsets in it.
	records recordArena
	buckets [bucketCount][]int
	// hasFile is set once the segment's file exists. That has the first storedCounts records of each bucket.
	hasFile      bool
	storedCounts [bucketCount]int
	// searchableSize is the logSize of the last file or tail that was written.
	searchableSize int64
}

// openIndexWriter returns a writer for the entries from index logSize on.
func openIndexWriter(stateDirectory disk.Directory, logSize int64) (*indexWriter, error) {
	directory, err := stateDirectory.Sub(indexName)
	if err != nil {
		return nil, err
	}
	w := &indexWriter{directory: directory, number: logSize / segmentLength}
	numbers, err := listSegments(string(stateDirectory))
	for _, number := range numbers {
		if number >= w.number {
			err = errors.Join(err, w.removeTail(number))
		}
		if number > w.number { // it was written after the last saved state
			err = errors.Join(err, directory.Remove(formatSegmentName(number)))
		}
	}
	if err != nil {
		return nil, err
	}
	if logSize > 0 {
		err = checkSegments(string(stateDirectory), logSize)
	}
	if err == nil {
		err = w.makeContiguous(numbers)
	}
	if err != nil {
		return nil, err
	}
	if logSize == 0 {
		return w, nil
	}
	file, err := openSegment(string(stateDirectory), w.number)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for bucket := range w.buckets {
		err := file.scanBucket(bucket, nil, func(record *Record) {
			if record.Index < logSize {
				w.buckets[bucket] = append(w.buckets[bucket], w.records.add(record))
			}
		})
		if err != nil {
			return nil, err
		}
		w.storedCounts[bucket] = len(w.buckets[bucket])
	}
	w.hasFile = file.logSize == logSize // surplus records must be replaced
	return w, nil
}

// makeContiguous covers each run of earlier segments that are not among numbers with an empty file, and marks the index.
func (w *indexWriter) makeContiguous(numbers []int64) error {
	if _, err := w.directory.ReadFile(contiguousName); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var expected int64
	for _, number := range numbers {
		if expected < number && number <= w.number {
			if err := (&indexWriter{directory: w.directory, number: expected}).writeSegment(number * segmentLength); err != nil {
				return err
			}
		}
		expected = number + 1
	}
	return disk.WriteFile(w.directory, contiguousName, nil, 0o600)
}

// add takes records in the order of their indexes.
func (w *indexWriter) add(record *Record) error {
	if err := w.seekSegment(record.Index); err != nil {
		return err
	}
	offset := w.records.add(record)
	bucket := &w.buckets[getServiceBucket(record.Service)] // the empty name has a bucket too
	*bucket = append(*bucket, offset)
	if record.Host != "" {
		bucket = &w.buckets[getHostBucket(record.Host)]
		*bucket = append(*bucket, offset)
	}
	return nil
}

// seekSegment moves to the segment of index, once all earlier entries have been added.
func (w *indexWriter) seekSegment(index int64) error {
	if number := index / segmentLength; w.number < number {
		if err := w.writeSegment(number * segmentLength); err != nil {
			return err
		}
		w.number, w.records, w.hasFile = number, recordArena{}, false
		for i := range w.buckets {
			w.buckets[i] = w.buckets[i][:0]
		}
	}
	return nil
}

// flush makes the records of the first logSize entries durable.
func (w *indexWriter) flush(logSize int64) error {
	if err := w.seekSegment(logSize); err != nil {
		return err
	}
	return w.writeSegment(logSize)
}

// flushTail makes the records of the first logSize entries searchable, and writes only those that the segment's file lacks.
func (w *indexWriter) flushTail(logSize int64) error {
	if err := w.seekSegment(logSize); err != nil {
		return err
	}
	switch {
	case !w.hasFile:
		return w.writeSegment(logSize)
	case logSize == w.searchableSize:
		return nil
	default:
		return w.writeFile(formatSegmentName(w.number)+tailSuffix, logSize, &w.storedCounts)
	}
}

func (w *indexWriter) writeSegment(logSize int64) error {
	if err := w.writeFile(formatSegmentName(w.number), logSize, new([bucketCount]int)); err != nil {
		return err
	}
	w.hasFile = true
	for i, offsets := range w.buckets {
		w.storedCounts[i] = len(offsets)
	}
	return w.removeTail(w.number)
}

func (w *indexWriter) removeTail(number int64) error {
	if err := w.directory.Remove(formatSegmentName(number) + tailSuffix); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// writeFile omits the first skippedCounts records of each bucket.
func (w *indexWriter) writeFile(name string, logSize int64, skippedCounts *[bucketCount]int) error {
	encoder, err := getEncoder()
	if err != nil {
		return err
	}
	var frames [bucketCount][]byte
	var workers sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for worker := range workerCount {
		workers.Go(func() {
			var data []byte
			for i := worker; i < bucketCount; i += workerCount {
				data = w.records.appendRecords(data[:0], w.buckets[i][skippedCounts[i]:])
				if len(data) > 0 {
					frames[i] = encoder.EncodeAll(data, nil)
				}
			}
		})
	}
	workers.Wait()
	header, length := segmentHeader{logSize: logSize}, 0
	for i, frame := range frames {
		length += len(frame)
		header.ends[i] = uint32(length)
	}
	encoded := wire.Marshal(&header)
	encoded = binary.BigEndian.AppendUint32(encoded, crc32.ChecksumIEEE(encoded))
	if err := disk.WriteFile(w.directory, name, slices.Concat(append([][]byte{encoded}, frames[:]...)...), 0o600); err != nil {
		return err
	}
	w.searchableSize = logSize
	return nil
}

// A segment is an open file of the index. Its methods are safe for concurrent use.
type segment struct {
	*os.File
	segmentHeader
}

// listSegments returns the numbers of the index's files in ascending order.
func listSegments(stateDirectory string) (numbers []int64, err error) {
	files, err := os.ReadDir(filepath.Join(stateDirectory, indexName))
	for _, file := range files {
		if number, err := strconv.ParseInt(file.Name(), 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// checkSegments returns an error unless the files cover the first logSize entries. Earlier releases wrote no
// file for a segment within a gap.
func checkSegments(stateDirectory string, logSize int64) error {
	getFirstIndex := sync.OnceValue(func() int64 {
		if _, err := os.Stat(filepath.Join(stateDirectory, indexName, contiguousName)); err == nil {
			return 0
		}
		return readFirstIndex(stateDirectory)
	})
	for number := int64(0); number <= logSize/segmentLength; number++ {
		end := (number + 1) * segmentLength
		file, err := openSegment(stateDirectory, number)
		if errors.Is(err, fs.ErrNotExist) && end <= getFirstIndex() {
			continue
		}
		if errors.Is(err, fs.ErrNotExist) { // not wrapped, since that error means that there is no index
			return fmt.Errorf("search index %s is missing; audit into a new directory to rebuild it", filepath.Join(stateDirectory, indexName, formatSegmentName(number)))
		}
		if err != nil {
			return err
		}
		if expected := min(logSize, end); file.logSize < expected {
			err = file.describeDamage(fmt.Errorf("it ends at index %d, expected %d", file.logSize, expected))
		}
		if err := errors.Join(err, file.Close()); err != nil {
			return err
		}
		number = max(number, min(file.logSize, logSize)/segmentLength-1)
	}
	return nil
}

func openSegment(stateDirectory string, number int64) (*segment, error) {
	return openIndexFile(filepath.Join(stateDirectory, indexName, formatSegmentName(number)))
}

// openTail returns nil if the segment has no tail.
func openTail(stateDirectory string, number int64) (*segment, error) {
	tail, err := openIndexFile(filepath.Join(stateDirectory, indexName, formatSegmentName(number)+tailSuffix))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return tail, err
}

func openIndexFile(path string) (*segment, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	s, encoded := &segment{File: file}, make([]byte, headerLength+crc32.Size)
	_, err = io.ReadFull(file, encoded)
	if err == nil {
		err = wire.Unmarshal(encoded[:headerLength], &s.segmentHeader)
	}
	if err == nil && (crc32.ChecksumIEEE(encoded[:headerLength]) != binary.BigEndian.Uint32(encoded[headerLength:]) || !slices.IsSorted(s.ends[:])) {
		err = errors.New("checksum does not match")
	}
	if err != nil {
		return nil, errors.Join(s.describeDamage(err), file.Close())
	}
	return s, nil
}

func (s *segment) describeDamage(err error) error {
	return fmt.Errorf("search index %s is damaged; audit into a new directory to rebuild it: %w", s.Name(), err)
}

// scanBucket calls visit with each record of a bucket whose encoding contains substring, in order.
// It reuses the Record.
func (s *segment) scanBucket(bucket int, substring []byte, visit func(*Record)) error {
	data, err := s.readBucket(bucket)
	var record Record
	for err == nil && len(data) > 0 {
		if len(data) < 2 || len(data)-2 < int(binary.BigEndian.Uint16(data)) {
			return s.describeDamage(wire.ErrTruncated)
		}
		end := 2 + int(binary.BigEndian.Uint16(data))
		if bytes.Contains(data[2:end], substring) {
			err = wire.Unmarshal(data[2:end], &record)
			if err == nil {
				visit(&record)
			}
		}
		data = data[end:]
	}
	if err != nil {
		return s.describeDamage(err)
	}
	return nil
}

func (s *segment) readBucket(bucket int) ([]byte, error) {
	var start uint32
	if bucket > 0 {
		start = s.ends[bucket-1]
	}
	compressed, err := io.ReadAll(io.NewSectionReader(s, headerLength+crc32.Size+int64(start), int64(s.ends[bucket]-start)))
	if err != nil {
		return nil, err
	}
	if len(compressed) != int(s.ends[bucket]-start) {
		return nil, wire.ErrTruncated
	}
	decoder, err := getDecoder()
	if err != nil {
		return nil, err
	}
	return decoder.DecodeAll(compressed, nil)
}
