package mirror

import (
	"context"
	"errors"
	"slices"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// copyRecoveries adds the sources' records of recoveries from before state version 4 to the mirror's.
func (m *mirror) copyRecoveries(ctx context.Context) error {
	local, err := openDirectory(m.client.GenesisHash(), m.Directory)
	if err != nil {
		return err
	}
	records, err := m.client.CollectRecoveries(ctx, m.tree.Chain, m.SkipMembers, local.FetchRecoveries(ctx, m.tree.Chain, true).Records)
	if err != nil || len(records) == 0 {
		return err
	}
	evicted, latest := splitRecords(records)
	if len(latest) == protocol.MaxRecoveryRecords { // This write is first, so that an interruption loses no record.
		if err := m.writeFile(logclient.EvictedRecoveriesPath, wire.Marshal(&protocol.EvictedRecoveries{Records: evicted})); err != nil {
			return err
		}
	}
	return m.writeFile(logclient.RecoveriesPath, wire.Marshal(&protocol.RecoveriesReply{Records: latest}))
}

func splitRecords(records []schema.RecoveryRecord) (evicted, latest []schema.RecoveryRecord) {
	evictedCount := max(0, len(records)-protocol.MaxRecoveryRecords)
	return records[:evictedCount], records[evictedCount:]
}

// restoreRecoveries stores the records of the recoveries that precede the head of tree. No peer may have them.
func restoreRecoveries(ctx context.Context, client *logclient.Client, tree *logclient.Tree, dataDirectory disk.FS) error {
	records, err := client.CollectRecoveries(ctx, tree.Chain, true, nil)
	if errors.Is(err, logclient.ErrEvictedRecoveries) {
		err = nil // only the latest records are stored
	}
	records = slices.DeleteFunc(records, func(r schema.RecoveryRecord) bool {
		return r.Link.Boundary.Size > tree.Head.Size || tree.Chain.IsDroppedBy(&r)
	})
	if err != nil || len(records) == 0 {
		return err
	}
	_, latest := splitRecords(records) // the key directories have the evicted ones
	return ledger.SaveRecoveries(dataDirectory, &ledger.RecoveryRecords{Complete: latest})
}
