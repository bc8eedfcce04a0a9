package names_test

import (
	"testing"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
)

func TestOnlyASyncWithANonceIsARefresh(t *testing.T) {
	for payload, expected := range map[string]fairshare.Priority{
		"": fairshare.PriorityQuery,
		string(wire.Marshal(&names.SyncRequest{Size: 1 << 60})):           fairshare.PriorityQuery,
		string(wire.Marshal(&names.SyncRequest{Nonce: new(schema.Hash)})): fairshare.PriorityRefresh,
	} {
		if priority := names.GetSyncPriority([]byte(payload)); priority != expected {
			t.Errorf("priority of %x is %d, expected %d", payload, priority, expected)
		}
	}
}
