package agent

import (
	"context"

	"github.com/lomafreight/septet/schema"
)

// An endpointSet learns what the Identities cannot tell: which instances and addresses the host has given up.
// The registry calls it when the previous instance of a name has stopped, and before the next one starts.
type endpointSet interface {
	addInstance(ctx context.Context, name schema.InstanceName, hasAddress bool)
	// removeAddress deregisters the endpoint, and removeInstance also releases the instance.
	removeAddress(ctx context.Context, name schema.InstanceName)
	removeInstance(ctx context.Context, name schema.InstanceName)
	// finishUpdate follows the starts of each update, and markComplete those of the first configuration.
	finishUpdate()
	markComplete()
}

func (a *agent) updateEndpointSet(ctx context.Context, change instanceChange) {
	if change.next == nil {
		a.endpointSet.removeInstance(ctx, change.name)
		return
	}
	hasAddress := change.next.service.Address != ""
	a.endpointSet.addInstance(ctx, change.name, hasAddress)
	if !hasAddress && change.previous != nil && change.previous.service.Address != "" {
		a.endpointSet.removeAddress(ctx, change.name)
	}
}

func (w *withdrawalQueue) addInstance(ctx context.Context, name schema.InstanceName, hasAddress bool) {
	if wasPending := w.cancelWithdrawal(name); wasPending && !hasAddress {
		w.removeAddress(ctx, name)
	}
}

func (w *withdrawalQueue) removeAddress(ctx context.Context, name schema.InstanceName) {
	w.startWithdrawal(ctx, name, false)
}

func (w *withdrawalQueue) removeInstance(ctx context.Context, name schema.InstanceName) {
	w.startWithdrawal(ctx, name, true)
}

func (w *withdrawalQueue) finishUpdate() { w.waitForSave() }

func (w *withdrawalQueue) markComplete() { close(w.isComplete) }
