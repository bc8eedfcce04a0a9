package wal

import (
	"bytes"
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
// The first frame holds two records, the format version and the header. Each later frame holds one
// group. An empty frame marks the end: it is written after each sync and overwritten by the next
// group. A frame is visible only once all before it are durable, so an invalid frame is corrupt if
// a valid frame header follows it anywhere, and torn otherwise.
const (
	frameMagic        = "\xf7WAL"
	frameHeaderLength = 16
	formatVersion     = 1
	maxGroupLength    = 1 << 30
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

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

func checksumHeader(frame []byte, offset int64) uint32 {
	checksum := crc32.Checksum(frame[:12], castagnoli)
	return crc32.Update(checksum, castagnoli, binary.BigEndian.AppendUint64(nil, uint64(offset)))
}

// appendFrame appends the frame that holds records at the given file offset.
func appendFrame(output []byte, offset int64, records [][]byte) []byte {
	start := len(output)
	output = append(output, make([]byte, frameHeaderLength)...)
	for _, record := range records {
		output = append(binary.BigEndian.AppendUint32(output, uint32(len(record))), record...)
	}
	frame, payload := output[start:], output[start+frameHeaderLength:]
	copy(frame, frameMagic)
	binary.BigEndian.PutUint32(frame[4:], uint32(len(payload)))
	binary.BigEndian.PutUint32(frame[8:], crc32.Checksum(payload, castagnoli))
	binary.BigEndian.PutUint32(frame[12:], checksumHeader(frame, offset))
	return output
}

func encodeFile(header []byte, records [][]byte) []byte {
	data := appendFrame(nil, 0, [][]byte{{formatVersion}, header})
	if len(records) > 0 {
		data = appendFrame(data, int64(len(data)), records)
	}
	return appendFrame(data, int64(len(data)), nil)
}

func hasFrameHeader(data []byte, offset int) bool {
	frame := data[offset:]
	return len(frame) >= frameHeaderLength && binary.BigEndian.Uint32(frame[12:]) == checksumHeader(frame, int64(offset))
}

// parseFrame returns the records of the frame at offset and the offset of the next frame. It
// returns no records for an invalid frame or the end marker.
func parseFrame(data []byte, offset int) (records [][]byte, nextOffset int) {
	if !hasFrameHeader(data, offset) {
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
		if record, payload, ok = cutPrefix(payload[4:], binary.BigEndian.Uint32(payload)); !ok {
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
func hasLaterFrame(data []byte, offset int) bool {
	for offset++; offset < len(data); offset++ {
		distance := bytes.Index(data[offset:], []byte(frameMagic))
		if distance < 0 {
			return false
		}
		if offset += distance; hasFrameHeader(data, offset) {
			return true
		}
	}
	return false
}

type fileContent struct {
	header  []byte
	records [][]byte
	// The last valid frame other than the end marker is at [lastOffset, size).
	lastOffset, size int
}

func parseFile(data []byte) (fileContent, error) {
	if len(bytes.TrimLeft(data, "\x00")) == 0 {
		return fileContent{}, ErrNoHeader
	}
	first, size := parseFrame(data, 0)
	if len(first) != 2 || len(first[0]) != 1 {
		return fileContent{}, fmt.Errorf("%w: invalid header", ErrCorrupt)
	}
	if version := first[0][0]; version != formatVersion {
		return fileContent{}, fmt.Errorf("format version is %d, expected %d", version, formatVersion)
	}
	content := fileContent{header: first[1], size: size}
	for {
		records, nextOffset := parseFrame(data, content.size)
		if len(records) == 0 {
			break
		}
		content.records = append(content.records, records...)
		content.lastOffset, content.size = content.size, nextOffset
	}
	if hasLaterFrame(data, content.size) {
		return fileContent{}, fmt.Errorf("%w: invalid frame at offset %d", ErrCorrupt, content.size)
	}
	return content, nil
}
