package fleet

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/schema"
)

const (
	hostRequestTimeout = 2 * time.Minute
	// keepAliveInterval keeps the load's connection open between requests, as an agent's is.
	keepAliveInterval = 20 * time.Second
)

// A Share identifies the instances of one real host in a fleet's plan.
type Share struct {
	RunID                               string
	InstanceCount, HostCount, HostIndex int
}

func (s Share) buildPlan() (*plan, error) {
	switch {
	case s.InstanceCount < 1 || s.InstanceCount > maxInstanceCount:
		return nil, fmt.Errorf("--instances is %d, expected 1 to %d", s.InstanceCount, maxInstanceCount)
	case s.HostIndex < 0 || s.HostIndex >= s.HostCount:
		return nil, fmt.Errorf("--host is %d and --hosts is %d, expected 0 <= host < hosts", s.HostIndex, s.HostCount)
	}
	if err := schema.ValidateLabel("--run-id", s.RunID); err != nil {
		return nil, err
	}
	return newPlan(s.RunID, s.InstanceCount, s.HostCount), nil
}

// WriteServices writes the host's [[service]] tables, with each instance's files under directory.
func (s Share) WriteServices(output io.Writer, directory string) error {
	p, err := s.buildPlan()
	if err != nil {
		return err
	}
	var services []config.Service
	for instance, planned := range p.instances {
		if name := p.getName(instance); planned.host == s.HostIndex {
			files := &config.Files{Directory: filepath.Join(directory, name.Instance)}
			services = append(services, config.Service{Name: name.Service, Instance: name.Instance, Address: getAddress(instance), Files: files})
		}
	}
	if len(services) == 0 {
		return nil
	}
	return toml.NewEncoder(output).Encode(map[string]any{"service": services})
}

// HostOptions describe the load on one real host, whose agent starts at the same time as the load.
type HostOptions struct {
	Share
	Schedule Schedule
	// StartTime is the start of the first phase in Schedule. It may be in the past.
	StartTime time.Time
	// Client has the host's key.
	Client blocking.Config
	Domain string
	Agent  config.Agent
	// AgentPID is the process whose peak memory is recorded.
	AgentPID int
}

// A hostLoad is one run of RunHost.
type hostLoad struct {
	HostOptions
	plan     *plan
	client   *blocking.Client
	recorder *hostRecorder
	// origin is schedule time 0, on the monotonic clock.
	origin time.Time
}

// RunHost renews the host's instances and queries its agent by the schedule, and writes a host record
// for a Summary. Failed operations are recorded, and are not errors of RunHost.
func RunHost(ctx context.Context, options HostOptions, output io.Writer) error {
	h := &hostLoad{HostOptions: options, origin: time.Now().Add(time.Until(options.StartTime) - options.Schedule[0].start)}
	h.recorder = newHostRecorder(output, hostHeader{hostRecordVersion, h.HostIndex, h.HostCount, h.getTime().Microseconds()})
	var err error
	h.plan, err = h.buildPlan()
	if err != nil {
		return err
	}
	h.Client.StateFile = "" // The agent owns that file.
	h.client, err = blocking.New(h.Client)
	if err != nil {
		return err
	}
	defer h.client.Close()

	ctx, cancel := context.WithCancelCause(ctx)
	var tasks sync.WaitGroup
	for _, task := range []func(context.Context) error{h.watchAgent, h.keepConnected, h.renewInstances, h.queryAgent, h.changeProbe, h.observeProbe} {
		tasks.Go(func() {
			if err := task(ctx); err != nil {
				cancel(err)
			}
		})
	}
	err = h.writeEntries(ctx)
	cancel(nil)
	tasks.Wait()
	return errors.Join(err, h.recorder.output.Close())
}

// getTime returns the current schedule time.
func (h *hostLoad) getTime() time.Duration { return time.Since(h.origin) }

// waitUntil waits for a schedule time, and reports whether ctx is still active.
func (h *hostLoad) waitUntil(ctx context.Context, at time.Duration) bool {
	SleepUntil(ctx, h.origin.Add(at))
	return ctx.Err() == nil
}

func (h *hostLoad) writeEntries(ctx context.Context) error {
	for end := max(h.Schedule[0].start, h.getTime().Truncate(time.Second)) + time.Second; end <= h.Schedule.getEnd(); end += time.Second {
		if !h.waitUntil(ctx, end) {
			return context.Cause(ctx)
		}
		endsPhase := end == h.Schedule[h.Schedule.findTime(end-1)].end
		if endsPhase {
			h.recordAgentMemory()
		}
		if err := h.recorder.writeEntry(int(end/time.Second)-1, endsPhase); err != nil {
			return err
		}
	}
	return nil
}

func (h *hostLoad) keepConnected(ctx context.Context) error {
	offset := keepAliveInterval * time.Duration(h.HostIndex) / time.Duration(h.HostCount)
	for at := h.Schedule[0].start + offset; h.waitUntil(ctx, at); at += keepAliveInterval {
		attempt, cancel := context.WithTimeout(ctx, keepAliveInterval)
		_, _, _ = h.client.GetReceipt(attempt, 0) // After a failure the next request connects.
		cancel()
	}
	return nil
}

// renewInstances starts each request at its scheduled time, whatever has become of the earlier ones.
func (h *hostLoad) renewInstances(ctx context.Context) error {
	requests := h.Schedule.listRequests(h.plan, h.HostIndex)
	keys := make([]crypto.PublicKey, len(requests))
	for i := range keys {
		key, err := client.GenerateKey("")
		if err != nil {
			return err
		}
		keys[i] = key.Public()
	}
	var pending sync.WaitGroup
	defer pending.Wait()
	for i, request := range requests {
		if !h.waitUntil(ctx, request.scheduled) {
			break
		}
		pending.Go(func() { h.renewInstance(ctx, request, keys[i]) })
	}
	return nil
}

func (h *hostLoad) renewInstance(ctx context.Context, request plannedRequest, key crypto.PublicKey) {
	ctx, cancel := context.WithDeadline(ctx, h.origin.Add(request.scheduled+hostRequestTimeout))
	defer cancel()
	_, err := h.plan.issueCertificate(ctx, h.client, request.instance, getAddress(request.instance), key)
	times := [2]int64{request.scheduled.Microseconds(), (h.getTime() - request.scheduled).Microseconds()}
	if err == nil {
		h.recorder.update(func(entry *hostEntry) { entry.Requests = append(entry.Requests, times) })
		return
	}
	h.recorder.update(func(entry *hostEntry) { entry.FailedRequests = append(entry.FailedRequests, times) })
	h.recorder.recordError("request", err)
}
