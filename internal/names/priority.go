package names

import "github.com/lomafreight/septet/internal/base/fairshare"

// GetSyncPriority returns the priority of an encoded SyncRequest and of its reply, without decoding its selection.
func GetSyncPriority(payload []byte) fairshare.Priority {
	const hasNonceOffset = 1
	if len(payload) > hasNonceOffset && payload[hasNonceOffset] != 0 {
		return fairshare.PriorityRefresh
	}
	return fairshare.PriorityQuery
}
