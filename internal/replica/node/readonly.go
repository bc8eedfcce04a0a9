package node

import (
	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/verify"
)

// A Node that has failed writes nothing and hears no peer. To clients it is a replica without a quorum: it answers
// every call that such a replica answers from what is already signed. See journal/full-disk.md.

// wrapDirectories makes the writes of a Node that starts read-only succeed in memory. For any other Node, it has
// the optional files yield their space.
func (c *Config) wrapDirectories() {
	wrap := disk.NewPreemptor(ledger.ListOptionalNames()...).Wrap
	if c.ReadOnlyCause != nil {
		wrap = disk.NewOverlay
	}
	c.KeyDirectory = wrap(c.KeyDirectory)
	c.DataDirectory = wrap(c.DataDirectory)
}

// isServedAfterFailure reports whether call needs no write, no signature and no peer.
func isServedAfterFailure(call protocol.Message) bool {
	switch call := call.(type) {
	case *protocol.Cancel, *protocol.GetChain, *protocol.GetStatus, *protocol.GetConsistency, *protocol.GetReceipt, *protocol.GetCheckpoint,
		*protocol.GetStateChunk, *protocol.GetGrant, *protocol.GetKeyAccounts, *protocol.GetRegistrations, *protocol.GetFleetReport,
		*protocol.GetRevocationList, *protocol.GetRevocationPage, *protocol.GetRSASignature, *protocol.GetRecoveries:
		return true
	case *protocol.Sync:
		var request names.SyncRequest
		return wire.Unmarshal(call.Payload, &request) == nil && request.Nonce == nil
	default:
		return false
	}
}

// FindPrunableSize is that of the ledger.Ledger, for the Node's chain. It is safe for concurrent use.
func (n *Node) FindPrunableSize(chain *verify.Chain, firstIndex int64) (int64, error) {
	return n.ledger.FindPrunableSize(chain, firstIndex)
}
