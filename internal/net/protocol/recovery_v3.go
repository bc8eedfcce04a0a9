package protocol

import (
	"math"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// MaxRecoveryRecords is the number of records of admin recoveries in a reply or a data directory.
const MaxRecoveryRecords = 16

// GetRecoveries asks for the records of admin recoveries. It needs neither enrolment nor a quorum.
type GetRecoveries struct {
	// EndEpoch, unless 0, asks for the latest records of the epochs before it. Relays ignore it, and earlier releases refuse it.
	EndEpoch uint64
}

// Wire implements wire.Message.
func (m *GetRecoveries) Wire(c *wire.Codec) { wire.Extension(c, &m.EndEpoch, wire.Uint64) }

// RecoveriesReply answers GetRecoveries.
type RecoveriesReply struct {
	// Records starts with the oldest.
	Records []schema.RecoveryRecord
	// IsPending says that the record of a further recovery still lacks its link or endorsements.
	IsPending bool
}

// Wire implements wire.Message.
func (m *RecoveriesReply) Wire(c *wire.Codec) {
	wire.List(c, &m.Records, MaxRecoveryRecords)
	c.Bool(&m.IsPending)
}

// GetNextEndEpoch returns the EndEpoch that asks for the records before m, which is the reply to endEpoch, or 0 if there
// are none. The result is below a nonzero endEpoch. Pages overlap, since an epoch can have several records.
func (m *RecoveriesReply) GetNextEndEpoch(endEpoch uint64) uint64 {
	if len(m.Records) < MaxRecoveryRecords || m.Records[0].Terms == nil {
		return 0
	}
	switch firstEpoch := m.Records[0].Terms.Epoch; {
	case endEpoch == 0:
		return firstEpoch + 1
	case firstEpoch < endEpoch:
		return min(firstEpoch+1, endEpoch-1)
	default:
		return 0 // the sender has ignored endEpoch
	}
}

// EvictedRecoveries is what a log listener or a mirror serves of the records before those of its RecoveriesReply.
type EvictedRecoveries struct {
	// Records starts with the oldest.
	Records []schema.RecoveryRecord
}

// Wire implements wire.Message.
func (m *EvictedRecoveries) Wire(c *wire.Codec) { wire.List(c, &m.Records, math.MaxInt32) }
