package blocking

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/transport"
)

// A probe starts quorumProbeLead before a request's deadline, so that it has ended by then.
const (
	quorumProbeLead    = time.Second
	quorumProbeTimeout = quorumProbeLead * 3 / 4
)

// A quorumProbe tests the members that a stalled request has not asked, so that its error says whether
// a quorum is reachable even if no replica admits that none is. A loaded replica declines its dials.
type quorumProbe struct {
	mutex     sync.Mutex
	startedAt time.Time
	failures  []calling.Failure[*replica]
}

// scheduleQuorumProbe returns nil unless a call under ctx has waited for quorumProbeLead by the time of its probe.
func scheduleQuorumProbe(ctx context.Context) <-chan time.Time {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline || time.Until(deadline) < 2*quorumProbeLead {
		return nil
	}
	return time.After(time.Until(deadline) - quorumProbeLead)
}

// probeMembers tests the members that are not in asked, at most once per standbyTimeout for all calls.
func (p *quorumProbe) probeMembers(c *Client, asked []*replica) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if time.Since(p.startedAt) < standbyTimeout {
		return
	}
	p.startedAt, p.failures = time.Now(), nil
	var probed []*replica
	c.replicas.runOnLoop(func() {
		probed = slices.DeleteFunc(c.replicas.caller.RankReplicas(), func(r *replica) bool {
			return r.getMember() == nil || slices.Contains(asked, r) || !c.replicas.caller.SpendProbe(r)
		})
	})
	for _, r := range probed {
		c.runInBackground(func() { p.probeReplica(r) })
	}
}

func (p *quorumProbe) probeReplica(r *replica) {
	ctx, cancel := context.WithTimeout(r.client.lifetime, quorumProbeTimeout)
	defer cancel()
	err := r.getConnection(new(transport.Hedge)).syncChain(ctx)
	if err != nil {
		p.mutex.Lock()
		defer p.mutex.Unlock()
		p.failures = append(p.failures, calling.Failure[*replica]{Replica: r, Err: err})
	}
}

// appendFailures adds the results of a probe that started after since, for the replicas that failures lacks.
func (p *quorumProbe) appendFailures(failures []calling.Failure[*replica], since time.Time) []calling.Failure[*replica] {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, probed := range p.failures {
		if p.startedAt.After(since) && !slices.ContainsFunc(failures, func(f calling.Failure[*replica]) bool { return f.Replica == probed.Replica }) {
			failures = append(failures, probed)
		}
	}
	return failures
}
