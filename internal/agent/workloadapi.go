package agent

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent/workloadapi"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

// firstCredentialTimeout bounds how long a caller waits for the SVID of an instance that a reload has added, before it gets its other ones.
const firstCredentialTimeout = 3 * time.Second

// serveWorkloadAPI gives each instance's credentials to the processes that its settings select.
func (a *agent) serveWorkloadAPI(ctx context.Context) error {
	if a.host.Agent.WorkloadSocket == "" {
		return nil
	}
	directory, err := (&pathResolver{onAbsent: createDirectory}).openDirectory(filepath.Dir(a.host.Agent.WorkloadSocket))
	if err != nil {
		return fmt.Errorf("agent.workload_socket: %w", err)
	}
	directory.Close()
	listener, err := workloadapi.Listen(a.host.Agent.WorkloadSocket)
	if err != nil {
		return fmt.Errorf("agent.workload_socket: %w", err)
	}
	return workloadapi.Serve(ctx, listener, func() ([]workloadapi.Instance, <-chan struct{}) {
		set := a.instanceSet.Load()
		return set.workloads, set.replaced
	})
}

func lookupCaller(settings *config.Workload) (ownership, error) {
	return lookupOwnership(settings.User, settings.Group, ownership{workloadapi.AnyID, workloadapi.AnyID})
}

func (i *instance) getWorkloadState() (workloadapi.State, <-chan struct{}) {
	current, changed := i.watchSnapshot()
	state := workloadapi.State{Credential: current.credential, RevocationList: current.revocationList, Bundle: current.bundle, Err: i.identity.Err()}
	state.IsConfirmingList = current.isConfirmingList
	// The state file's bundle may be older than the one that the workload had before the restart.
	if list := current.revocationList; !i.isRestored && (list == nil || list.Receipt == nil || current.isConfirmingList) {
		state.Credential = nil
	}
	hasTimedOut := time.Since(i.startedAt) > firstCredentialTimeout
	if state.Credential == nil && state.Err == nil && hasTimedOut {
		state.Err = errors.New("the cluster has not yet supplied the first certificate and its roots")
	}
	switch {
	case state.Credential != nil: // One that is revoked, or expired before the start, is awaited like a missing one.
		leaf := state.Credential.Leaf
		isUnusable := leaf.NotAfter.Before(i.startedAt) || state.RevocationList.IsRevoked(leaf)
		isSkipped := i.isAdded && hasTimedOut && i.renewalCount.Load() == 0
		state.IsPending = isUnusable && !isSkipped && !i.observeRejection()
	case i.isAdded:
		state.IsPending = state.Err == nil
	default: // It may have been a running caller's default SVID before the start.
		state.IsPending = current.credential != nil || !i.observeRejection()
	}
	return state, changed
}

// observeRejection reports whether the cluster has rejected i, now or at an earlier call. An outage replaces the error of the Identity.
func (i *instance) observeRejection() bool {
	rejected := client.FindRejection(i.identity.Err())
	if rejected != nil && rejected.Refusal.Code != schema.Expired && rejected.Refusal.Code != schema.Superseded { // These apply to one request.
		i.wasRejected.Store(true)
	}
	return i.wasRejected.Load()
}

// observeRejections records the rejections that no call of the Workload API has observed.
func (a *agent) observeRejections() {
	for _, i := range a.instanceSet.Load().instances {
		if i.service.Workload != nil {
			i.observeRejection()
		}
	}
}

// inheritWorkloadState precedes the start of i. predecessor may be nil.
func (i *instance) inheritWorkloadState(predecessor *instance, isReload bool) {
	if predecessor == nil {
		i.isAdded = isReload
		return
	}
	i.isAdded = predecessor.isAdded && predecessor.getSnapshot().certificate == (certificateSummary{})
	i.wasRejected.Store(predecessor.wasRejected.Load())
}
