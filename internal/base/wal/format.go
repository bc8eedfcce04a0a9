package wal

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"slices"
)

// A file is a sequence of frames, followed by zeros or the remains of a torn write:
//
//	frame   = magic[4] payloadLength[4] CRC(payload)[4] CRC(previous 12 bytes, offset[8])[4] payload
//	payload = (length[4] record)*
//
// The first frame holds two records: the format version, and the file's salt followed by the header. The
// version is always one byte, so that every release tells a later format from corruption. Each later
// frame holds one group. An empty frame marks the end: it is written after each sync and overwritten by
// the next group. A frame is visible only once all before it are durable, so an invalid frame is corrupt
// if a valid frame header follows it anywhere, and torn otherwise.
const (
	frameHeaderLength = 16
	formatVersion     = 2
	maxGroupLength    = 1 << 30
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// A salt is the magic of a file's frames and the initial value of their header checksums. It is random
// and never leaves the file, so whoever chooses a record's bytes cannot put a valid frame header in them.
type salt [8]byte

// fixedSalt is that of every first frame, and of all frames in format version 1.
var fixedSalt = salt{0xf7, 'W', 'A', 'L'}

// generateNext returns the salt of the file that replaces one with s. That is s plus 1, or a random value if there is no secret yet.
func (s salt) generateNext() (next salt) {
	if s == (salt{}) || s == fixedSalt {
		rand.Read(next[:])
	} else {
		binary.BigEndian.PutUint64(next[:], binary.BigEndian.Uint64(s[:])+1)
	}
	return next
}

func (s salt) getMagic() []byte { return s[:4] }

func checkLengths(records [][]byte) error {
	groupLength := 0
	for i, record := range records {
		if len(record) > MaxRecordLength {
			return fmt.Errorf("record %d has %d bytes, expected at most %d", i, len(record), MaxRecordLength)
		}
		groupLength += 4 + len(record)
	}
	if groupLength > maxGroupLength {
		return fmt.Errorf("group has %d bytes, expected at most %d", groupLength, maxGroupLength)
	}
	return nil
}

func (s salt) checksumHeader(frame []byte, offset int64) uint32 {
	checksum := crc32.Update(binary.BigEndian.Uint32(s[4:]), castagnoli, frame[:12])
	return crc32.Update(checksum, castagnoli, binary.BigEndian.AppendUint64(nil, uint64(offset)))
}

// appendFrame appends the frame that holds records at the given file offset.
func (s salt) appendFrame(output []byte, offset int64, records [][]byte) []byte {
	start := len(output)
	output = append(output, make([]byte, frameHeaderLength)...)
	for _, record := range records {
		output = append(binary.BigEndian.AppendUint32(output, uint32(len(record))), record...)
	}
	frame, payload := output[start:], output[start+frameHeaderLength:]
	copy(frame, s.getMagic())
	binary.BigEndian.PutUint32(frame[4:], uint32(len(payload)))
	binary.BigEndian.PutUint32(frame[8:], crc32.Checksum(payload, castagnoli))
	binary.BigEndian.PutUint32(frame[12:], s.checksumHeader(frame, offset))
	return output
}

func (s salt) encodeFile(header []byte, records [][]byte) []byte {
	data := fixedSalt.appendFrame(nil, 0, [][]byte{{formatVersion}, append(s[:], header...)})
	if len(records) > 0 {
		data = s.appendFrame(data, int64(len(data)), records)
	}
	return s.appendFrame(data, int64(len(data)), nil)
}

func (s salt) hasFrameHeader(data []byte, offset int) bool {
	frame := data[offset:]
	return len(frame) >= frameHeaderLength && bytes.HasPrefix(frame, s.getMagic()) &&
		binary.BigEndian.Uint32(frame[12:]) == s.checksumHeader(frame, int64(offset))
}

// parseFrame returns the records of the frame at offset and the offset of the next frame. It
// returns no records for an invalid frame or the end marker.
func (s salt) parseFrame(data []byte, offset int) (records [][]byte, nextOffset int) {
	if !s.hasFrameHeader(data, offset) {
		return nil, offset
	}
	payload, _, ok := cutPrefix(data[offset+frameHeaderLength:], binary.BigEndian.Uint32(data[offset+4:]))
	if !ok || crc32.Checksum(payload, castagnoli) != binary.BigEndian.Uint32(data[offset+8:]) {
		return nil, offset
	}
	nextOffset = offset + frameHeaderLength + len(payload)
	for len(payload) > 0 {
		if len(payload) < 4 {
			return nil, offset
		}
		var record []byte
		record, payload, ok = cutPrefix(payload[4:], binary.BigEndian.Uint32(payload))
		if !ok {
			return nil, offset
		}
		records = append(records, record)
	}
	return records, nextOffset
}

func cutPrefix(data []byte, length uint32) (prefix, rest []byte, ok bool) {
	if uint64(length) > uint64(len(data)) {
		return nil, nil, false
	}
	return slices.Clip(data[:length]), data[length:], true
}

// hasLaterFrame reports whether a valid frame header begins after offset.
func (s salt) hasLaterFrame(data []byte, offset int) bool {
	for offset++; offset < len(data); offset++ {
		distance := bytes.Index(data[offset:], s.getMagic())
		if distance < 0 {
			return false
		}
		offset += distance
		if s.hasFrameHeader(data, offset) {
			return true
		}
	}
	return false
}

type fileContent struct {
	salt    salt
	header  []byte
	records [][]byte
	// The last valid frame other than the end marker is at [lastOffset, size).
	lastOffset, size int
}

func parseFile(data []byte) (fileContent, error) {
	if len(bytes.TrimLeft(data, "\x00")) == 0 {
		return fileContent{}, ErrNoHeader
	}
	first, size := fixedSalt.parseFrame(data, 0)
	if len(first) != 2 || len(first[0]) != 1 {
		return fileContent{}, fmt.Errorf("%w: invalid header", ErrCorrupt)
	}
	version := first[0][0]
	if version > formatVersion {
		return fileContent{}, fmt.Errorf("format version is %d, expected at most %d", version, formatVersion)
	}
	content := fileContent{salt: fixedSalt, header: first[1], size: size}
	if version > 1 {
		saltLength := copy(content.salt[:], first[1])
		content.header = first[1][saltLength:]
	}
	for {
		records, nextOffset := content.salt.parseFrame(data, content.size)
		if len(records) == 0 {
			break
		}
		content.records = append(content.records, records...)
		content.lastOffset, content.size = content.size, nextOffset
	}
	if content.salt.hasLaterFrame(data, content.size) {
		return fileContent{}, fmt.Errorf("%w: invalid frame at offset %d", ErrCorrupt, content.size)
	}
	return content, nil
}
