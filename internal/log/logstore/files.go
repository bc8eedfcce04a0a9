package logstore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"syscall"

	"github.com/klauspost/compress/zstd"

	"github.com/lomafreight/septet/internal/base/disk"
)

// The file entries/S is a segment of segmentWidth bundles. It begins with one slot per bundle,
// offset[8] length[4], which is zero for an absent bundle. The zstd frames follow in the order in
// which they were written.
const (
	segmentDirectoryName = "entries"
	segmentWidth         = 256
	slotLength           = 12
	maxFrameLength       = MaxBundleLength + MaxBundleLength/64
)

// The codecs are shared by all stores, and start no goroutine for whole-buffer calls.
var (
	// One Encoder with concurrency would rotate through its tables, and find each out of the cache.
	encoders   sync.Pool
	getDecoder = sync.OnceValues(func() (*zstd.Decoder, error) {
		return zstd.NewReader(nil, zstd.WithDecoderConcurrency(16), zstd.WithDecoderMaxMemory(MaxBundleLength))
	})
)

// tileFiles stores full tiles without verifying them. Reads may run at any time; the caller
// serializes all other calls.
type tileFiles struct {
	hashFiles
	segments disk.FS
	// segment is the only segment with unsynced writes, or nil.
	segment       disk.File
	segmentNumber int64
	// frame is the buffer of writeBundle.
	frame []byte
}

func openTileFiles(directory disk.FS) (*tileFiles, error) {
	f := new(tileFiles)
	var err error
	f.segments, err = directory.Sub(segmentDirectoryName)
	if err == nil {
		err = f.openHashFiles(directory)
	}
	if err != nil {
		return nil, errors.Join(err, f.close())
	}
	return f, nil
}

func (f *tileFiles) close() error {
	err := f.closeHashFiles()
	if f.segment != nil {
		err = errors.Join(err, f.segment.Close())
	}
	return err
}

// classifyReadError maps the errors that a repair can fix to ErrMissing and ErrCorrupt.
func classifyReadError(err error) error {
	switch {
	case errors.Is(err, io.EOF), errors.Is(err, fs.ErrNotExist):
		return ErrMissing
	case errors.Is(err, syscall.EIO):
		return ErrCorrupt
	default:
		return err
	}
}

func formatSegmentName(number int64) string { return fmt.Sprintf("%07d", number) }

func (f *tileFiles) readBundle(number int64, isUncached bool) (*bundle, error) {
	frame, err := f.loadFrame(number, isUncached)
	if err != nil {
		return nil, classifyReadError(err)
	}
	decoder, err := getDecoder()
	if err != nil {
		return nil, err
	}
	data, err := decoder.DecodeAll(frame, nil)
	if err != nil {
		return nil, ErrCorrupt
	}
	entries, err := parseBundle(data, TileWidth)
	if err != nil {
		return nil, ErrCorrupt
	}
	return entries, nil
}

func (f *tileFiles) loadFrame(number int64, isUncached bool) (frame []byte, err error) {
	var segment disk.Reader
	if name := formatSegmentName(number / segmentWidth); isUncached {
		segment, err = f.segments.OpenUncached(name)
	} else {
		segment, err = f.segments.Open(name)
	}
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, segment.Close()) }()
	frame, _, err = readFrame(segment, number)
	return frame, err
}

// readFrame returns the frame of a bundle and its offset in segment.
func readFrame(segment disk.Reader, number int64) ([]byte, int64, error) {
	var slot [slotLength]byte
	if _, err := segment.ReadAt(slot[:], number%segmentWidth*slotLength); err != nil {
		return nil, 0, err
	}
	size, err := segment.Size()
	if err != nil {
		return nil, 0, err
	}
	offset, length := binary.BigEndian.Uint64(slot[:]), binary.BigEndian.Uint32(slot[8:])
	if offset == 0 && length == 0 {
		return nil, 0, ErrMissing
	}
	if offset > uint64(size) || uint64(length) > min(uint64(size)-offset, maxFrameLength) {
		return nil, 0, ErrCorrupt
	}
	frame := make([]byte, length)
	_, err = segment.ReadAt(frame, int64(offset))
	return frame, int64(offset), err
}

// appendCompressed appends the frame of a bundle to output.
func appendCompressed(output, data []byte) (frame []byte, err error) {
	encoder, isPooled := encoders.Get().(*zstd.Encoder)
	if !isPooled {
		// What an entry does not repeat is keys, signatures and hashes. See journal/log-compression-level.md.
		encoder, err = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithNoEntropyCompression(true),
			zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(256<<10), zstd.WithEncoderCRC(false))
		if err != nil {
			return nil, err
		}
	}
	defer encoders.Put(encoder)
	return encoder.EncodeAll(data, output), nil
}

func (f *tileFiles) writeBundle(number int64, data []byte) (err error) {
	if f.frame, err = appendCompressed(f.frame[:0], data); err != nil {
		return err
	}
	return f.writeFrame(number, f.frame)
}

// writeFrame appends a compressed bundle to its segment and points its slot at it. If the segment
// holds the same frame, it overwrites that one, which may be only in the page cache.
func (f *tileFiles) writeFrame(number int64, frame []byte) error {
	if err := f.selectSegment(number / segmentWidth); err != nil {
		return err
	}
	size, err := f.segment.Size()
	if err != nil {
		return err
	}
	stored, offset, err := readFrame(f.segment, number)
	if err != nil || !bytes.Equal(stored, frame) {
		offset = max(size, segmentWidth*slotLength)
	}
	if err := disk.OverwriteDamaged(f.segment, frame, offset); err != nil {
		return err
	}
	slot := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(nil, uint64(offset)), uint32(len(frame)))
	return disk.OverwriteDamaged(f.segment, slot, number%segmentWidth*slotLength)
}

func (f *tileFiles) selectSegment(number int64) error {
	if f.segment != nil && f.segmentNumber == number {
		return nil
	}
	err := f.syncSegment()
	if err == nil {
		f.segmentNumber = number
		f.segment, err = disk.OpenOrCreate(f.segments, formatSegmentName(number), 0o600)
	}
	return err
}

func (f *tileFiles) syncSegment() error {
	segment := f.segment
	if segment == nil {
		return nil
	}
	f.segment = nil
	return errors.Join(segment.Sync(), segment.Close(), f.segments.Sync())
}

// sync makes all earlier writes durable.
func (f *tileFiles) sync() error {
	if err := f.syncSegment(); err != nil {
		return err
	}
	return f.syncHashFiles()
}

// removeSegments removes the segments that hold only bundles before firstBundle.
func removeSegments(segments disk.FS, firstBundle int64) error {
	numbers, err := listNumbers(segments, "")
	for _, number := range numbers {
		if err == nil && number < uint64(firstBundle/segmentWidth) {
			err = segments.Remove(formatSegmentName(int64(number)))
		}
	}
	if err != nil {
		return err
	}
	return segments.Sync()
}
