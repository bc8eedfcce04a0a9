package pbft

import (
	"fmt"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// A record is one entry of the WAL.
type record struct {
	Epoch uint64
	// Serial is the serial number of the last vote that was signed before the record was written.
	Serial uint64
	Body   recordBody
}

type recordBody interface{ wire.Message }

var recordUnion = wire.NewUnion(map[uint8]recordBody{
	1: &Checkpoint{}, 2: &prepareRecord{}, 3: &commitRecord{}, 4: &viewChangeRecord{}, 5: &newViewRecord{}, 6: &resetRecord{},
})

func (r *record) Wire(c *wire.Codec) {
	c.Version(schema.FormatVersion)
	wire.Uint64(c, &r.Epoch)
	wire.Uint64(c, &r.Serial)
	recordUnion.Code(c, &r.Body)
}

type prepareRecord struct {
	Vote    Vote
	Payload []byte
}

func (r *prepareRecord) Wire(c *wire.Codec) {
	r.Vote.Wire(c)
	c.Bytes(&r.Payload, MaxPayloadLength)
}

type commitRecord struct {
	Vote     Vote
	Prepared Certificate
	// Payload is set only by compaction, when the slot's prepareRecord has another digest.
	Payload []byte
}

func (r *commitRecord) Wire(c *wire.Codec) {
	r.Vote.Wire(c)
	r.Prepared.Wire(c)
	c.Bytes(&r.Payload, MaxPayloadLength)
}

type viewChangeRecord struct {
	Complaints Certificate
	ViewChange ViewChange
}

func (r *viewChangeRecord) Wire(c *wire.Codec) {
	r.Complaints.Wire(c)
	r.ViewChange.Wire(c)
}

type newViewRecord struct {
	NewView
}

// A resetRecord voids all earlier records, and has their high-water mark. Only recoveries before state version 4 wrote one.
type resetRecord struct{}

func (*resetRecord) Wire(*wire.Codec) {}

func decodeRecords(encoded [][]byte) ([]record, error) {
	records := make([]record, 0, len(encoded))
	for i, data := range encoded {
		var decoded record
		if err := wire.Unmarshal(data, &decoded); err != nil {
			return nil, fmt.Errorf("consensus record %d: %w", i, err)
		}
		if _, isReset := decoded.Body.(*resetRecord); isReset {
			records = records[:0]
		}
		records = append(records, decoded)
	}
	return records, nil
}

// ReadHighWaterMark returns the serial number of the last vote that records, the whole WAL, cover.
func ReadHighWaterMark(records [][]byte) (uint64, error) {
	decoded, err := decodeRecords(records)
	var serial uint64
	for _, r := range decoded {
		serial = max(serial, r.Serial)
	}
	return serial, err
}
