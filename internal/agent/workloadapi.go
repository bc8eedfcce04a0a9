package agent

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/lomafreight/septet/internal/agent/workloadapi"
	"github.com/lomafreight/septet/internal/config"
)

// serveWorkloadAPI gives each instance's credentials to the processes that its settings select.
func (a *agent) serveWorkloadAPI(ctx context.Context) error {
	if a.host.Agent.WorkloadSocket == "" {
		return nil
	}
	var selections []workloadapi.Instance
	for _, i := range a.instances {
		if i.service.Workload == nil {
			continue
		}
		caller, err := lookupCaller(i.service.Workload)
		if err != nil {
			i.reportUnusableSetting("workload", err)
			continue
		}
		selections = append(selections, workloadapi.Instance{Name: i.service.InstanceName(), UserID: caller.userID, GroupID: caller.groupID, GetState: i.getWorkloadState})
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
	return workloadapi.Serve(ctx, listener, selections)
}

func lookupCaller(settings *config.Workload) (ownership, error) {
	return lookupOwnership(settings.User, settings.Group, ownership{workloadapi.AnyID, workloadapi.AnyID})
}

func (i *instance) getWorkloadState() (workloadapi.State, <-chan struct{}) {
	current, changed := i.watchSnapshot()
	return workloadapi.State{Credential: current.credential, RevocationList: current.revocationList, Err: i.identity.Err()}, changed
}
