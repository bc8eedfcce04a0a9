package protocol

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// A run carries several frames of one connection in one. Each keeps its call ID and is answered when it is done, so a
// run changes only what a request costs to transmit and to dispatch. See journal/request-runs.md.

const (
	// MaxRunLength bounds the frames of a Run and of a RunReply.
	MaxRunLength = 256
	// maxRunByteCount bounds the variable part of a run of several frames, so that it fits in MaxCallLength.
	maxRunByteCount = 64 << 10
	maxProofLength  = 64
)

// The messages of a run, with their usual codes. None has an extension, so each can be followed by another.
var (
	runCalls   = wire.NewUnion(map[uint8]Message{3: &Submit{}, 10: &Cancel{}, 12: &Hedge{}, 40: &RelayedSubmit{}})
	runReplies = wire.NewUnion(map[uint8]Message{128: &Refused{}, 131: &Accepted{}, 170: &SignedRefusal{}, 171: &Rejection{}})
)

// A Run holds calls that submit or cancel requests. Its own call ID is 0.
type Run struct {
	Calls []Frame
}

// Wire implements wire.Message.
func (m *Run) Wire(c *wire.Codec) {
	wire.Slice(c, &m.Calls, MaxRunLength, func(c *wire.Codec, call *Frame) {
		wire.Uint64(c, &call.CallID)
		if runCalls.Code(c, &call.Message); c.Decoding() {
			detachFromFrame(call.Message)
		}
	})
}

// detachFromFrame copies the bytes of a decoded message of a run. Otherwise a small one that is kept would keep the whole frame alive.
func detachFromFrame(message Message) {
	switch message := message.(type) {
	case *Submit:
		message.Request = bytes.Clone(message.Request)
	case *Hedge:
		detachFromFrame((*Submit)(message))
	case *RelayedSubmit:
		message.Request = bytes.Clone(message.Request)
	case *Committed:
		message.Receipt.Entry, message.Signed = bytes.Clone(message.Receipt.Entry), bytes.Clone(message.Signed)
	}
}

// A RunReply holds replies to such calls. Its own call ID is 0. A server sends it only on a connection that has sent a Run.
// The encoding omits what a receipt shares with the previous one, and each decoded Committed is complete. Those share
// memory, so they must not be modified.
type RunReply struct {
	Replies []Frame
}

// Wire implements wire.Message.
func (m *RunReply) Wire(c *wire.Codec) {
	var previous *schema.Receipt
	wire.Slice(c, &m.Replies, MaxRunLength, func(c *wire.Codec, reply *Frame) {
		wire.Uint64(c, &reply.CallID)
		committed, isCommitted := reply.Message.(*Committed)
		if c.Marker(&isCommitted, "\x84"); !isCommitted {
			runReplies.Code(c, &reply.Message)
			return
		}
		if c.Decoding() {
			committed = new(Committed)
			reply.Message = committed
		}
		codeReceipt(c, &committed.Receipt, previous)
		if c.Bytes(&committed.Signed, MaxReplyLength); c.Decoding() {
			detachFromFrame(committed)
		}
		previous = &committed.Receipt
	})
}

// codeReceipt codes receipt as its difference from previous, which may be nil. The proofs of nearby entries in one tree
// end with the same hashes.
func codeReceipt(c *wire.Codec, receipt, previous *schema.Receipt) {
	wire.Int64(c, &receipt.Index)
	c.Bytes(&receipt.Entry, schema.MaxEntryLength)
	hasSameHead := !c.Decoding() && previous != nil && isSameHead(&receipt.Head, &previous.Head)
	if c.Bool(&hasSameHead); !hasSameHead {
		receipt.Proof.Wire(c)
		receipt.Head.Wire(c)
		if c.Decoding() && previous != nil && isSameHead(&receipt.Head, &previous.Head) {
			c.Fail(errors.New("receipt repeats the previous head"))
		}
		return
	}
	if previous == nil {
		c.Fail(errors.New("first receipt refers to a previous head"))
		return
	}
	sharedCount := uint8(countSharedHashes(receipt.Proof, previous.Proof))
	ownCount := uint8(len(receipt.Proof)) - sharedCount
	wire.Uint8(c, &ownCount)
	wire.Uint8(c, &sharedCount)
	length := int(ownCount) + int(sharedCount)
	if max(length, len(receipt.Proof)) > maxProofLength || int(sharedCount) > len(previous.Proof) {
		c.Fail(fmt.Errorf("proof has %d hashes and shares %d, expected at most %d and %d", length, sharedCount, maxProofLength, len(previous.Proof)))
		return
	}
	if c.Decoding() {
		receipt.Head, receipt.Proof = previous.Head, slices.Grow(receipt.Proof, length)[:length]
		copy(receipt.Proof[ownCount:], previous.Proof[len(previous.Proof)-int(sharedCount):])
	}
	for index := range ownCount {
		c.Fixed(receipt.Proof[index][:])
	}
	if c.Decoding() && countSharedHashes(receipt.Proof, previous.Proof) != int(sharedCount) {
		c.Fail(errors.New("proof repeats a hash of the previous one"))
	}
}

func isSameHead(a, b *schema.Head) bool {
	hasSameOrigin := a.OriginSignature == b.OriginSignature || a.OriginSignature != nil && b.OriginSignature != nil && *a.OriginSignature == *b.OriginSignature
	return a.Tree == b.Tree && a.Seal == b.Seal && hasSameOrigin && slices.Equal(a.Cosignatures, b.Cosignatures) && slices.Equal(a.SealProof, b.SealProof)
}

// countSharedHashes returns the length of the common suffix of two proofs.
func countSharedHashes(a, b schema.Proof) (count int) {
	for count < min(len(a), len(b)) && a[len(a)-1-count] == b[len(b)-1-count] {
		count++
	}
	return count
}

// Unpack returns the frames of a run, or else f alone.
func (f Frame) Unpack() []Frame {
	switch run := f.Message.(type) {
	case *Run:
		return run.Calls
	case *RunReply:
		return run.Replies
	default:
		return []Frame{f}
	}
}

// measureInRun returns the variable bytes that message adds to a run, and whether a run can hold it.
func measureInRun(message Message) (byteCount int, isPackable bool) {
	switch message := message.(type) {
	case *Submit:
		return len(message.Request), len(message.Request) <= schema.MaxRequestLength
	case *Hedge:
		return measureInRun((*Submit)(message))
	case *RelayedSubmit:
		return measureInRun(&Submit{Request: message.Request})
	case *Committed:
		byteCount = len(message.Receipt.Entry) + len(message.Signed)
		return byteCount, message.Publication == PublicationParts{} && byteCount <= maxRunByteCount && len(message.Receipt.Proof) <= maxProofLength
	case *Cancel, *Accepted, *Refused, *SignedRefusal, *Rejection:
		return 0, true
	default:
		return 0, false
	}
}
