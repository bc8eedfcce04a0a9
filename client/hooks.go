package client

import (
	"context"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/clienthook"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

func init() {
	clienthook.StartResolver = func(ctx context.Context, client any) (*names.Blocking, error) {
		return client.(*Client).startResolver(ctx)
	}
	clienthook.GetStateChunk = func(ctx context.Context, client any, call *protocol.GetStateChunk, accept func(*schema.Seal, []byte) error) error {
		return client.(*Client).getStateChunk(ctx, call, accept)
	}
	clienthook.ListRecoveries = func(client any) *protocol.RecoveriesReply { return client.(*Client).buildRecoveriesReply() }
	clienthook.IsRenewalPending = func(identity, credential any) bool {
		return identity.(*Identity).isRenewalPending(credential.(*Credential))
	}
	clienthook.IsConfirmingList = func(client any) bool {
		_, isConfirming, _ := client.(*Client).revocations.getState()
		return isConfirming
	}
	clienthook.WatchListState = func(ctx context.Context, client any, callback func()) {
		_ = client.(*Client).revocations.watchState(ctx, func(*RevocationList) { callback() }) // The error is that of ctx.
	}
	clienthook.IsHostKeyDenied = func(ctx context.Context, client any) bool { return client.(*Client).isHostKeyDenied(ctx) }
	clienthook.CloseAndWait = func(ctx context.Context, client any) {
		select {
		case <-client.(*Client).closeWithTimeout():
		case <-ctx.Done():
		}
	}
	clienthook.CopyRelays = func(client, source any) {
		client.(*Client).relays.remembered.Store(source.(*Client).relays.remembered.Load())
	}
	clienthook.NewUpstream = func(ctx context.Context, client any, loop *sched.Loop) (clienthook.Upstream, error) {
		return client.(*Client).newUpstream(ctx, loop)
	}
}

// isRenewalPending compares the serial numbers because a certificate is tracked before OnIssue, and published after it.
func (i *Identity) isRenewalPending(credential *Credential) bool {
	list, _, _ := i.client.revocations.getState()
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return credential == nil || credential.Leaf.SerialNumber.Int64() != i.serial || i.isRenewalDue(list)
}
