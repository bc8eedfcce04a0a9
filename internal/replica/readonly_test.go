package replica

import (
	"errors"
	"log/slog"
	"syscall"
	"testing"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/replica/node"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestOpenIsRetriedOnlyAfterAFullDisk(t *testing.T) {
	t.Parallel()
	const address = "127.0.0.1:0"
	genesis, adminKey := verifytest.NewLog(7).Chain.Genesis(), verifytest.DeriveKey("admin")
	approval := schema.Approval{Key: schema.PublicKeyOf(adminKey), Signature: schema.Sign(adminKey, genesis.ApprovalMessage())}
	signed := &schema.SignedGenesis{Genesis: *genesis, Approvals: []schema.Approval{approval}}
	settings := &config.Replica{KeyDirectory: t.TempDir(), DataDirectory: t.TempDir(), Listen: address, LogListen: address, StatusListen: address}
	openErrors := []error{syscall.ENOSPC, syscall.EIO}
	failOpen := func(node.Config) (_ *node.Node, _ Inbox, err error) {
		err, openErrors = openErrors[0], openErrors[1:]
		return nil, Inbox{}, err
	}
	err := RunWith(t.Context(), settings, signed, slog.New(slog.DiscardHandler), Options{Open: failOpen})
	if !errors.Is(err, syscall.EIO) {
		t.Errorf("RunWith returned %v, expected the second attempt's %v", err, syscall.EIO)
	}
}
