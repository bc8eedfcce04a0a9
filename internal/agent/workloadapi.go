package agent

import (
	"context"
	"errors"
	"fmt"

	"github.com/lomafreight/septet/internal/workloadapi"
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
		selection := workloadapi.Instance{Name: i.service.InstanceName(), UserID: workloadapi.AnyID, GroupID: workloadapi.AnyID, GetState: i.getWorkloadState}
		var userErr, groupErr error
		if user := i.service.Workload.User; user != "" {
			selection.UserID, userErr = lookupUserID(user)
		}
		if group := i.service.Workload.Group; group != "" {
			selection.GroupID, groupErr = lookupGroupID(group)
		}
		if err := errors.Join(userErr, groupErr); err != nil {
			return fmt.Errorf("instance %s: service.workload: %w", selection.Name, err)
		}
		selections = append(selections, selection)
	}
	listener, err := workloadapi.Listen(a.host.Agent.WorkloadSocket)
	if err != nil {
		return fmt.Errorf("agent.workload_socket: %w", err)
	}
	return workloadapi.Serve(ctx, listener, selections)
}

func (i *instance) getWorkloadState() (workloadapi.State, <-chan struct{}) {
	current, changed := i.watchSnapshot()
	return workloadapi.State{Credential: current.credential, RevocationList: current.revocationList, Err: i.identity.Err()}, changed
}
