package heartbeat

import (
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
)

// A datagram is a Column with the rows of one process, whose Round is random. The member answers with its ColumnAcks,
// which is shorter, so a forged source address amplifies nothing.

// MaxDatagramLength exceeds the length of every valid datagram.
const MaxDatagramLength = 64

// ParseDatagram returns nil unless payload is a datagram to a member.
func ParseDatagram(payload []byte) *Column {
	column := new(Column)
	if wire.Unmarshal(payload, column) != nil || len(column.Rows) == 0 || len(column.Rows) > maxRowsPerMember {
		return nil
	}
	return column
}

// AnswerDatagrams returns the answer to each of columns. It calls recordRows once, with all their rows.
func AnswerDatagrams(columns []*Column, recordRows func([]protocol.HeartbeatRow) []protocol.HeartbeatAck) [][]byte {
	rows := make([]protocol.HeartbeatRow, 0, len(columns))
	for _, column := range columns {
		rows = append(rows, column.Rows...)
	}
	acks, answers := recordRows(rows), make([][]byte, len(columns))
	if len(acks) != len(rows) {
		return nil
	}
	for position, column := range columns {
		answers[position], acks = wire.Marshal(&ColumnAcks{column.Round, acks[:len(column.Rows)]}), acks[len(column.Rows):]
	}
	return answers
}
