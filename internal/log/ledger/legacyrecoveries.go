package ledger

import (
	"fmt"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// RecoveriesFileName is that of the RecoveryRecords in a data directory.
const RecoveriesFileName = "recoveries"

// RecoveryRecords are what a replica stores of admin recoveries, and sends to its peers. Each list is in the order of Terms.Time.
type RecoveryRecords struct {
	Complete, Pending []schema.RecoveryRecord
}

// Wire implements wire.Message.
func (r *RecoveryRecords) Wire(c *wire.Codec) {
	c.Version(1)
	wire.List(c, &r.Complete, protocol.MaxRecoveryRecords)
	wire.List(c, &r.Pending, protocol.MaxRecoveryRecords)
}

// SaveRecoveries durably replaces the records in dataDirectory.
func SaveRecoveries(dataDirectory disk.FS, records *RecoveryRecords) error {
	if err := disk.WriteFile(dataDirectory, RecoveriesFileName, wire.Marshal(records), 0o600); err != nil {
		return fmt.Errorf("save recoveries: %w", err)
	}
	return nil
}
