package devcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/config/clientconfig"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	pollInterval        = 50 * time.Millisecond
	delayReportInterval = 10 * time.Second
	// stragglerTimeout bounds the wait for the last members once a quorum serves.
	stragglerTimeout = 5 * time.Second
)

// waitUntil repeats check until it returns no pending cause. A fatal error ends it at once.
func (c *Cluster) waitUntil(ctx context.Context, check func() (pending, fatal error)) error {
	var lastPending error
	reports := time.NewTicker(delayReportInterval)
	defer reports.Stop()
	for {
		pending, fatal := check()
		if pending == nil || fatal != nil {
			return fatal
		}
		if lastPending == nil || ctx.Err() == nil {
			lastPending = pending
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", context.Cause(ctx), lastPending)
		case <-reports.C:
			if c.OnDelay != nil {
				c.OnDelay(pending)
			}
		case <-time.After(pollInterval):
		}
	}
}

// WaitUntilServing waits until a quorum of members admits service requests, and briefly for the
// other members that are running. It fails at once if too many members have exited.
func (c *Cluster) WaitUntilServing(ctx context.Context) error {
	var quorumTime time.Time
	return c.waitUntil(ctx, func() (pending, fatal error) {
		statuses, membership, err := c.getStatuses(ctx)
		if err != nil {
			return err, nil
		}
		var waiting, exited []error
		for _, member := range statuses {
			name := member.Member.Name
			switch process := c.Replica(ReplicaNumber(name)); {
			case member.Err == nil && member.Status.IsReady() && member.Status.Recovery.Open == 0:
			case member.Err == nil:
				waiting = append(waiting, fmt.Errorf("%s %s", name, cmp.Or(member.Status.DescribeProblem(), "uses the recovery channel")))
			case process == nil:
				exited = append(exited, fmt.Errorf("%s has not been started", name))
			case process.Running():
				waiting = append(waiting, fmt.Errorf("%s: %w", name, member.Err))
			default:
				exited = append(exited, fmt.Errorf("%s: %w", name, process.describeExit()))
			}
		}
		switch quorum := membership.Quorum(); {
		case len(statuses)-len(exited) < quorum, len(exited) > 0 && !fileExists(c.Path("env")): // The first boot needs every member.
			return nil, errors.Join(exited...)
		case len(statuses)-len(exited)-len(waiting) < quorum:
			return errors.Join(append(waiting, exited...)...), nil
		case quorumTime.IsZero():
			quorumTime = time.Now()
		case time.Since(quorumTime) > stragglerTimeout:
			return nil, nil
		}
		return errors.Join(waiting...), nil
	})
}

// getStatuses uses a new client each time, so that no reconnection backoff delays the result.
func (c *Cluster) getStatuses(ctx context.Context) ([]client.MemberStatus, *schema.Membership, error) {
	host, err := config.LoadHost(c.HostConfigPath())
	if err != nil {
		return nil, nil, err
	}
	settings := clientconfig.Build(host, nil)
	settings.Chain, err = verify.NewChain(c.Genesis, host.GenesisHash)
	if err != nil {
		return nil, nil, err
	}
	observer, err := client.New(client.Config(settings))
	if err != nil {
		return nil, nil, err
	}
	defer observer.Close()
	statuses, err := observer.GetStatus(ctx)
	return statuses, observer.Chain().Latest(), err
}

// WaitUntilAgentReady waits until the agent's readiness endpoint succeeds and the example resolves.
func (c *Cluster) WaitUntilAgentReady(ctx context.Context) error {
	return c.waitUntil(ctx, func() (pending, fatal error) {
		if process := c.Agent(); !process.Running() {
			return nil, fmt.Errorf("agent: %w", process.describeExit())
		}
		if _, err := FetchURL(ctx, c.AgentStatusURL()+"/readyz"); err != nil {
			return err, nil
		}
		resolver := net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, network, c.DNSAddress())
		}}
		_, err := resolver.LookupNetIP(ctx, "ip4", schema.InstanceDNSName(Domain, ExampleInstance)+".")
		return err, nil
	})
}

// FetchMetric returns the value of a series, which is a metric's name with any labels, from the status listener at baseURL.
func FetchMetric(ctx context.Context, baseURL, series string) (value float64, _ error) {
	metrics, err := FetchURL(ctx, baseURL+"/metrics")
	if err != nil {
		return 0, err
	}
	_, rest, _ := strings.Cut(string(metrics), "\n"+series+" ")
	if _, err := fmt.Sscan(rest, &value); err != nil {
		return 0, fmt.Errorf("%s/metrics has no value of %s: %w", baseURL, series, err)
	}
	return value, nil
}

// FetchURL returns the body of a response with status 200.
func FetchURL(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("GET %s: %s: %s", url, response.Status, body)
	}
	return body, err
}
