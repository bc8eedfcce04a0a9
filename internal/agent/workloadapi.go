package agent

import (
	"context"
	"fmt"
	"os"
	"path/filepath"

	"github.com/lomafreight/septet/internal/agent/unixsocket"
	"github.com/lomafreight/septet/internal/agent/workloadapi"
	"github.com/lomafreight/septet/internal/config"
)

// serveWorkloadAPI gives each instance's credentials to the processes that its settings select.
func (a *agent) serveWorkloadAPI(ctx context.Context) error {
	if a.host.Agent.WorkloadSocket == "" {
		return nil
	}
	server := workloadapi.NewServer(&a.workloads, a.jwts)
	defer server.Stop()
	return a.maintainSocket(ctx, "agent.workload_socket", &a.socketProblem, unixsocket.Config{
		Path: a.host.Agent.WorkloadSocket, IsKnown: a.workloads.HasInstance, MaxConnectionsPerUser: workloadapi.MaxConnectionsPerUser, Serve: server.Serve,
	})
}

// maintainSocket creates the socket of the setting key, and that and its directory again whenever they have been removed, until ctx is done.
func (a *agent) maintainSocket(ctx context.Context, key string, problem *resourceProblem, config unixsocket.Config) error {
	config.OpenDirectory = func() (*os.Root, error) {
		return (&pathResolver{onAbsent: createDirectory}).openDirectory(filepath.Dir(config.Path))
	}
	server := unixsocket.NewServer(config)
	defer server.Close()
	if err := server.EnsureSocket(); err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	repeatUntilDone(ctx, resourceCheckInterval, func() { a.reportProblem(problem, "cannot restore "+key, server.EnsureSocket()) })
	return nil
}

func lookupCaller(settings *config.Workload) (ownership, error) {
	caller, err := lookupOwnership(settings.User, settings.Group, ownership{workloadapi.AnyID, workloadapi.AnyID})
	if err != nil {
		return caller, err
	}
	return caller, getUserNamespace().checkUnambiguous(caller)
}

// describeWorkload reports false if i is nil or the Workload API does not serve it. The caller holds the mutex of the registry.
func (i *instance) describeWorkload() (_ workloadapi.Instance, isServed bool) {
	if !i.hasListeners() || i.listeners.Load().caller == nil {
		return workloadapi.Instance{}, false
	}
	caller := i.listeners.Load().caller
	return workloadapi.Instance{
		Name: i.service.InstanceName(), Order: i.getOrder(), UserID: caller.userID, GroupID: caller.groupID,
		OmitsRevocationList: i.service.Workload.OmitCRL, GetState: i.getWorkloadState,
	}, true
}

func (i *instance) getWorkloadState() (workloadapi.State, <-chan struct{}) {
	current, lifecycle, changed := i.watchSnapshot()
	if lifecycle == starting {
		return workloadapi.State{IsStarting: true}, changed
	}
	state := workloadapi.State{
		Credential: current.credential, RevocationList: current.revocationList, Bundle: current.bundle,
		Err: i.getRequestError(), IsConfirmingList: current.isConfirmingList, ClockLead: i.agent.client.GetClockLead(),
	}
	// The state file's bundle may be older than the one that the workload had before the restart.
	if list := current.revocationList; !i.hasRestoredRoots && (list == nil || list.Receipt == nil || current.isConfirmingList) {
		state.Credential = nil
	}
	return state, changed
}
