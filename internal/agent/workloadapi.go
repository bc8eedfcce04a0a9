package agent

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/lomafreight/septet/internal/agent/workloadapi"
	"github.com/lomafreight/septet/internal/config"
)

// firstCredentialTimeout bounds how long a caller waits for its default SVID before it gets its other ones.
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
	if state.Credential == nil && state.Err == nil && time.Since(i.startedAt) > firstCredentialTimeout {
		state.Err = errors.New("the cluster has not yet supplied the first certificate and its roots")
	}
	return state, changed
}
