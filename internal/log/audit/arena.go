package audit

import (
	"encoding/binary"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

const (
	arenaChunkLength = 1 << 20
	// maxRecordLength covers the length, the four integers, the six names, the request and the aliases of a Record.
	maxRecordLength = 2 + 32 + 6*(1+schema.MaxAddressLength) + 2 + schema.MaxRequestLength + 2 + maxAliasesLength
)

// A recordArena holds encoded records, each after its 2-byte length, in chunks that are never copied.
type recordArena struct {
	chunks [][]byte
}

// add returns the offset of the new record.
func (a *recordArena) add(record *Record) int {
	if len(a.chunks) == 0 || len(a.chunks[len(a.chunks)-1])+maxRecordLength > arenaChunkLength {
		a.chunks = append(a.chunks, make([]byte, 0, arenaChunkLength))
	}
	last := len(a.chunks) - 1
	start := len(a.chunks[last])
	chunk := wire.Append(append(a.chunks[last], 0, 0), record)
	binary.BigEndian.PutUint16(chunk[start:], uint16(len(chunk)-start-2))
	a.chunks[last] = chunk
	return last*arenaChunkLength + start
}

// appendRecords appends the records at offsets, with their lengths, to output.
func (a *recordArena) appendRecords(output []byte, offsets []int) []byte {
	for _, offset := range offsets {
		data := a.chunks[offset/arenaChunkLength][offset%arenaChunkLength:]
		output = append(output, data[:2+binary.BigEndian.Uint16(data)]...)
	}
	return output
}
