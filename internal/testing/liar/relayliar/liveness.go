package relayliar

import (
	"slices"

	"github.com/lomafreight/septet/internal/base/crl"
	"github.com/lomafreight/septet/internal/net/protocol"
)

// withholdRows invalidates the rows of a random set of members, which leaves one fewer than a quorum.
func (l *Liar) withholdRows(c call) bool {
	heartbeat, isHeartbeat := c.Message.(*protocol.Heartbeat)
	if !isHeartbeat {
		return false
	}
	rows := slices.Clone(heartbeat.Rows)
	for _, position := range l.host.Random.Perm(len(rows))[min(len(rows), l.host.Trust.GetChain().Latest().Quorum()-1):] {
		l.flipBit(rows[position].Row[:])
	}
	c.handle(protocol.Frame{CallID: c.CallID, Message: &protocol.Heartbeat{Rows: rows}})
	return true
}

// freezeRevocations answers with the whole CRL that the relay held when it began to lie.
func (l *Liar) freezeRevocations(c call) bool {
	if list := l.host.Revocations.GetList(); l.frozenList == nil && list != nil && list.Receipt != nil {
		l.frozenList = &protocol.Committed{Receipt: *list.Receipt, Signed: list.Raw, Publication: protocol.PublicationParts{Bundle: string(list.Bundle.Encoded)}}
	}
	isAnswered := isA[*protocol.GetRevocationList](c.Message) && l.frozenList != nil
	if isAnswered {
		l.answerCall(c, l.frozenList)
	}
	return isAnswered
}

func (l *Liar) withholdRevocations(c call) bool {
	isQuery := isA[*protocol.GetRevocationList](c.Message)
	if isQuery {
		l.answerCall(c, new(protocol.Accepted))
	}
	return isQuery
}

// corruptPatch changes the last byte of a patch, which is that of an added entry.
func corruptPatch(_ *Liar, r reply) bool {
	committed, isCommitted := r.message.(*protocol.Committed)
	if !isCommitted || !crl.IsPatch(committed.Signed) {
		return false
	}
	altered := *committed
	altered.Signed = slices.Clone(altered.Signed)
	altered.Signed[len(altered.Signed)-1] ^= 1
	r.send(&altered)
	return true
}
