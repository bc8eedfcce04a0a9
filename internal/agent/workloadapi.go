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

// firstCredentialTimeout bounds how long a caller waits for the SVID of an instance with isAdded, before it gets its other ones.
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
	i.observeCredential(current)
	wasRejected := i.observeRejection(current)
	switch {
	case state.Credential != nil: // One that is revoked, or expired before the start, is awaited like a missing one.
		isSkipped := wasRejected || hasTimedOut && i.lacksFirstSVID()
		state.IsPending = !isSkipped && !isCredentialUsable(state.Credential, state.RevocationList, i.startedAt)
	case i.isAdded:
		state.IsPending = state.Err == nil
	default: // It may have been a running caller's default SVID before the start.
		state.IsPending = current.credential != nil || !wasRejected
	}
	i.saveSVIDStatus()
	return state, changed
}

// isCredentialUsable reports whether credential is neither nil, in list, nor expired at checkTime.
func isCredentialUsable(credential *client.Credential, list *client.RevocationList, checkTime time.Time) bool {
	return credential != nil && !credential.Leaf.NotAfter.Before(checkTime) && !list.IsRevoked(credential.Leaf)
}

// lacksFirstSVID reports whether i has had no usable certificate since it was added.
func (i *instance) lacksFirstSVID() bool {
	return i.isAdded && i.renewalCount.Load() == 0 && !i.wasUsable.Load()
}

// observeCredential records whether the Workload API can serve the certificate of current.
func (i *instance) observeCredential(current snapshot) {
	if !current.isConfirmingList && isCredentialUsable(current.credential, current.revocationList, time.Now()) {
		i.wasUsable.Store(true)
	}
}

// observeRejection reports whether the cluster has rejected i, now or at an earlier call. An outage replaces the error of the Identity.
// A rejection ends once current has a usable certificate and the Identity has no error.
func (i *instance) observeRejection(current snapshot) bool {
	err := i.identity.Err()
	if err == nil && isCredentialUsable(current.credential, current.revocationList, time.Now()) {
		i.wasRejected.Store(false)
	}
	rejected := client.FindRejection(err)
	if rejected != nil && rejected.Refusal.Code != schema.Expired && rejected.Refusal.Code != schema.Superseded { // These apply to one request.
		i.wasRejected.Store(true)
	}
	return i.wasRejected.Load()
}

// observeSVIDStatus returns the status of the latest snapshot.
func (i *instance) observeSVIDStatus() svidStatus {
	current := i.getSnapshot()
	i.observeCredential(current)
	switch wasRejected := i.observeRejection(current); {
	case isCredentialUsable(current.credential, current.revocationList, time.Now()):
		return svidUsable
	case wasRejected || i.lacksFirstSVID():
		return svidSkippable
	default:
		return svidAwaited
	}
}

// inheritWorkloadState precedes the start of i. predecessor may be nil.
func (i *instance) inheritWorkloadState(predecessor *instance, isReload bool) {
	if predecessor == nil {
		i.isAdded = isReload || i.agent.skipped.initial[i.service.InstanceName()]
		return
	}
	i.isAdded = predecessor.lacksFirstSVID()
	i.wasRejected.Store(predecessor.wasRejected.Load())
}
