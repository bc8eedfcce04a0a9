package pbft

import (
	"time"

	"github.com/lomafreight/septet/schema"
)

// Ready is the Core's output. The replica may handle its fields in any order and must not modify
// their byte slices. Messages never depend on Records of the same Ready, so they can be sent at once.
type Ready struct {
	// Records must be appended to the WAL in order. Once they and all earlier records are
	// durable, the replica calls MarkDurable(Serial).
	Records [][]byte
	Serial  uint64

	Messages []Outbound
	// Accepted lists the proposals that this member has just prepared, its own and carried-over
	// ones included. They may never be decided.
	Accepted []Batch
	// Decisions are in slot order. They skip only slots that a stable checkpoint covers, and after
	// a restart they may repeat.
	Decisions []Batch
	// Checkpoint is the latest stable checkpoint learned from a peer, if there is a new one.
	Checkpoint *Checkpoint
	// Equivocations holds at most one entry per member over the life of the Core.
	Equivocations []Equivocation
	// HasUndoneBackoff says that the view changes since the last decision no longer count, since an absent member has returned.
	HasUndoneBackoff bool
	// Complaints lists the complaints that the Core has started without a call of Complain. It is only for the log.
	Complaints []Complaint
}

// A Complaint says why this member has started to complain about Leader, and what its Timeout was after backoff.
type Complaint struct {
	Leader  schema.MemberID
	Reason  string
	Timeout time.Duration
}

// An Outbound is a message for one other member, with its encoding.
type Outbound struct {
	To      schema.MemberID
	Message Message
	Data    []byte
}

// A Batch is a payload at a slot. The null batch has an empty Payload.
type Batch struct {
	View    uint64
	Slot    uint64
	Digest  schema.Hash
	Payload []byte
}

// IsEmpty reports whether there is nothing to handle.
func (r *Ready) IsEmpty() bool {
	return len(r.Records)+len(r.Messages)+len(r.Accepted)+len(r.Decisions)+len(r.Equivocations) == 0 && r.Checkpoint == nil
}
