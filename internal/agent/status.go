package agent

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/lomafreight/septet/internal/base/httpserver"
	"github.com/lomafreight/septet/internal/base/program"
	"github.com/lomafreight/septet/schema"
)

// maxListedProblems bounds Status.Problems, which repeats the problems of the instances.
const maxListedProblems = 20

// Status is the body of the agent's readiness endpoint.
type Status struct {
	Version string `json:"version"`
	// Ready holds if Problems is empty. That lists the first problems, and Instances has the rest.
	Ready    bool     `json:"ready"`
	Problems []string `json:"problems"`
	// NamesFresh says that a lookup would get a fresh answer now.
	NamesFresh  bool  `json:"names_fresh"`
	CachedNames int   `json:"cached_names"`
	LogSize     int64 `json:"log_size"`
	// ServeStaleUntil is zero unless agent.serve_stale_until is in the future.
	ServeStaleUntil time.Time `json:"serve_stale_until,omitzero"`
	// RevocationList is zero without a CRL. An agent without instances fetches none.
	RevocationList RevocationListStatus `json:"revocation_list,omitzero"`
	Instances      []InstanceStatus     `json:"instances"`
	// ConsulProblems lists the registrations of Consul's API that the cluster does not hold. They leave the agent ready.
	ConsulProblems []string `json:"consul_problems,omitempty"`
}

// InstanceStatus describes the certificate that an instance's workload has been given.
type InstanceStatus struct {
	schema.InstanceName
	// Index and NotAfter are zero without a certificate.
	Index    int64     `json:"index,omitempty"`
	NotAfter time.Time `json:"not_after,omitzero"`
	// Withdrawn is why the health check has withdrawn the endpoint. That is the workload's problem
	// and leaves the agent ready.
	Withdrawn string   `json:"withdrawn,omitempty"`
	Problems  []string `json:"problems,omitempty"`
}

func (a *agent) getStatus(instances []*instance) Status {
	status := Status{Version: program.GetVersion(), Problems: []string{}, Instances: make([]InstanceStatus, 0, len(instances))}
	cause := errors.New("no replica has supplied the epoch chain")
	if resolver := a.resolver.Load(); resolver != nil {
		names := resolver.Status()
		status.NamesFresh, status.CachedNames = names.TTL > 0, names.CachedNames
		cause = cmp.Or(names.Err, errors.New("no quorum has confirmed the latest head"))
	}
	status.ServeStaleUntil = a.staleOverride.getEndTime()
	if !status.NamesFresh {
		effect := "lookups are refused"
		if !status.ServeStaleUntil.IsZero() {
			effect = "DNS serves stale names until " + status.ServeStaleUntil.Format(time.RFC3339)
		}
		status.Problems = append(status.Problems, effect+": "+cause.Error())
	}
	addProblem := func(effect string, problem *resourceProblem) {
		if err := problem.getError(); err != nil {
			status.Problems = append(status.Problems, effect+": "+err.Error())
		}
	}
	addProblem("the new configuration was refused", &a.reloadProblem)
	addProblem("the Workload API has no socket", &a.socketProblem)
	addProblem("septet run has no socket", &a.apiSocketProblem)
	addProblem("the state directory cannot be restored", &a.stateProblem)
	if head := a.client.Head(); head != nil {
		status.LogSize = head.Size
	}
	status.RevocationList, cause = a.getRevocationListStatus()
	if cause != nil && len(instances) > 0 {
		status.Problems = append(status.Problems, cause.Error())
	}
	for _, instance := range instances {
		instanceStatus := instance.getStatus(time.Now())
		status.Instances = append(status.Instances, instanceStatus)
		for _, problem := range instanceStatus.Problems {
			if len(status.Problems) < maxListedProblems && instance.source != claimSource { // No caller can make the agent unready.
				status.Problems = append(status.Problems, instanceStatus.String()+": "+problem)
			}
		}
	}
	if a.consulRegistry != nil {
		status.ConsulProblems = a.consulRegistry.ListProblems()
	}
	status.Ready = len(status.Problems) == 0
	return status
}

func (i *instance) getStatus(now time.Time) InstanceStatus {
	status := InstanceStatus{InstanceName: i.service.InstanceName()}
	addProblem := func(format string, arguments ...any) {
		status.Problems = append(status.Problems, fmt.Sprintf(format, arguments...))
	}
	if i.getLifecycle() == starting {
		addProblem("the instance is starting")
		return status
	}
	if err := i.getRequestError(); err != nil {
		addProblem("renewal or registration failed: %v", err)
	}
	if err := i.agent.endpoints.getConflict(i); err != nil {
		addProblem("endpoint conflict: %v; a clone of this host or an operator has changed it", err)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	certificate, list := i.current.certificate, i.readSnapshot().revocationList
	if i.delivery != nil {
		certificate = i.delivered
	}
	if certificate == (certificateSummary{}) {
		addProblem("no certificate has been delivered")
	} else {
		status.Index, status.NotAfter = certificate.index, certificate.notAfter
		if now.After(status.NotAfter) {
			addProblem("the certificate expired at %s", status.NotAfter.Format(time.RFC3339))
		}
		if now.Before(certificate.notBefore) {
			addProblem("by the local clock the certificate is not valid before %s", certificate.notBefore.Format(time.RFC3339))
		}
		if list.IsSerialRevoked(certificate.index) {
			addProblem("the certificate is revoked")
		}
	}
	if err := i.checkSettings(); err != nil {
		addProblem("%v; correct it and reload the agent", err)
	}
	if err := i.checkWorkloadListSize(list); err != nil {
		addProblem("%v", err)
	}
	if i.damageErr != nil {
		addProblem("the files are damaged: %v", i.damageErr)
	}
	if i.deliveryErr != nil {
		addProblem("delivery failed: %v", i.deliveryErr)
	}
	if i.deliveryErr == nil && !i.unwrittenSince.IsZero() && now.Sub(i.unwrittenSince) > maxWriteDelay {
		addProblem("a write to %s has been pending since %s", i.getDirectory(), i.unwrittenSince.Format(time.RFC3339))
	}
	if i.acmeErr != nil {
		addProblem("ACME is unavailable: %v", i.acmeErr)
	}
	if i.healthErr != nil {
		status.Withdrawn = i.healthErr.Error()
	}
	return status
}

// serveStatus serves the health endpoints and the metrics.
func (a *agent) serveStatus(ctx context.Context) error {
	if a.host.Agent.StatusListen == "" {
		return nil
	}
	listener, err := net.Listen("tcp", a.host.Agent.StatusListen)
	if err != nil {
		return fmt.Errorf("agent.status_listen: %w", err)
	}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /livez", func(response http.ResponseWriter, _ *http.Request) { fmt.Fprintln(response, "ok") })
	routes.HandleFunc("GET /readyz", a.handleReadiness)
	routes.HandleFunc("GET /healthz", a.handleReadiness)
	routes.HandleFunc("GET /metrics", a.handleMetrics)
	if err := httpserver.Serve(ctx, listener, routes, a.logger); err != nil {
		return fmt.Errorf("agent.status_listen: %w", err)
	}
	return nil
}

func (a *agent) handleReadiness(response http.ResponseWriter, _ *http.Request) {
	status := a.getStatus(a.instances.listInstances())
	response.Header().Set("Content-Type", "application/json")
	if !status.Ready {
		response.WriteHeader(http.StatusServiceUnavailable)
	}
	_ = json.NewEncoder(response).Encode(status) // It fails only if the caller has disconnected.
}
