package keystore

import (
	"fmt"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// RecordFileName is that of the Record in a key directory.
const RecordFileName = "record"

// A Record holds the public facts that an admin recovery needs from a member that may have lost its log.
type Record struct {
	Control StoredControl
	Promise Promise
	// UnknownSize is set if a loss of data has also lost the size of the log.
	UnknownSize UnknownSize
	// Confirmed is nil before state version 5.
	Confirmed *ConfirmedControl
}

// ConfirmedControl is at least as late as the control record of each batch that the member has signed anything for.
type ConfirmedControl struct {
	StoredControl
	// Reports are those of more than f members, unless the member has confirmed the record without them.
	Reports []schema.ControlReport
}

// Wire implements the stored encoding.
func (m *ConfirmedControl) Wire(c *wire.Codec) {
	if c.Decoding() {
		m.Record = new(schema.ControlRecord)
	}
	m.Record.Wire(c)
	wire.Uint64(c, &m.Generation)
	wire.Int64(c, &m.Size)
	wire.List(c, &m.Reports, schema.MaxMembers)
}

// StoredControl is the latest control record that the member has executed.
type StoredControl struct {
	// Record is nil until the first start.
	Record *schema.ControlRecord
	// Generation and Size are those of the first log in which the member saw Record in force.
	Generation uint64
	Size       int64
}

// A Promise holds what the member has given up by signing recovery plans.
type Promise struct {
	// Generation, ParentGeneration and PlanDigest are those of the last plan. They are zero if it has signed none.
	Generation, ParentGeneration uint64
	PlanDigest                   schema.Hash
	// MaxSize is the largest of the plans that it has signed since it last voted.
	MaxSize int64
	// Members holds the members of the control record of each of those plans, without repeated sets of IDs.
	Members []schema.MemberList
	// Plans proves to a planner that the admins have approved Members. Each has its approvals, and no signatures.
	// It omits the plans with a control record from before state version 5, since earlier programs cannot read the field.
	Plans []schema.SignedRecovery
}

// UnknownSize identifies the signing key and the generation in which the member may have cosigned a head of any size.
type UnknownSize struct {
	Key        schema.PublicKey
	Generation uint64
}

// Wire implements the stored encoding.
func (r *Record) Wire(c *wire.Codec) {
	c.Version(1)
	wire.Optional(c, &r.Control.Record)
	wire.Uint64(c, &r.Control.Generation)
	wire.Int64(c, &r.Control.Size)
	wire.Uint64(c, &r.Promise.Generation)
	wire.Uint64(c, &r.Promise.ParentGeneration)
	r.Promise.PlanDigest.Wire(c)
	wire.Int64(c, &r.Promise.MaxSize)
	wire.List(c, &r.Promise.Members, schema.MaxRecoveryMemberLists)
	r.UnknownSize.Key.Wire(c)
	wire.Uint64(c, &r.UnknownSize.Generation)
	wire.MarkedList(c, &r.Promise.Plans, "\xff", func() { wire.List(c, &r.Promise.Plans, schema.MaxRecoveryMemberLists) })
	wire.Extension(c, &r.Confirmed, wire.Optional)
}

// LoadRecord reads the Record of the Store. That stays zero if the file is absent, or with an error.
func (s *Store) LoadRecord() (err error) {
	s.Record, err = readFile[Record](s.directory, RecordFileName)
	return err
}

// SetRecord replaces the Record durably.
func (s *Store) SetRecord(record Record) error {
	if err := disk.WriteFile(s.directory, RecordFileName, appendChecksum(wire.Marshal(&record)), 0o600); err != nil {
		return fmt.Errorf("store %q in the key directory: %w", RecordFileName, err)
	}
	s.Record = record
	return nil
}

func (s *Store) scrubRecord() (wasDamaged bool, err error) {
	if s.Record.Control.Record == nil && s.Record.Promise.Generation == 0 && s.Record.UnknownSize == (UnknownSize{}) {
		return false, nil
	}
	return disk.ScrubFile(s.directory, RecordFileName, appendChecksum(wire.Marshal(&s.Record)), 0o600)
}
