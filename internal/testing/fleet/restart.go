package fleet

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/lomafreight/septet/schema"
)

// populateConcurrency bounds a shard's requests while it creates the running fleet.
const populateConcurrency = 2048

// RestartOptions turn a storm into the restart of one datacenter of a running fleet. Every instance is
// issued before timing starts. Then each rack in turn loses its connections and caches, and requests new certificates.
type RestartOptions struct {
	// Datacenter is empty for a storm that is no restart.
	Datacenter string
	// RackSize hosts restart at once. RackCount, unless 0, bounds the racks that restart.
	RackSize, RackCount int
	// MovedPercent of the restarted instances register a new address.
	MovedPercent int
}

func (o *RestartOptions) isEnabled() bool { return o.Datacenter != "" }

func (o *RestartOptions) validate() error {
	switch {
	case !o.isEnabled():
		return nil
	case o.RackSize < 1 || o.RackSize > maxInstanceCount:
		return fmt.Errorf("--rack-size is %d, expected 1 to %d", o.RackSize, maxInstanceCount)
	case o.RackCount < 0:
		return fmt.Errorf("--racks is %d, expected at least 0", o.RackCount)
	case o.MovedPercent < 0 || o.MovedPercent > 100:
		return fmt.Errorf("--moved-percent is %d, expected 0 to 100", o.MovedPercent)
	}
	return nil
}

// isMovable reports whether instance gets a new address if its host restarts.
func (o *RestartOptions) isMovable(instance int) bool {
	return o.isEnabled() && hashInstance(instance)%100 < uint64(o.MovedPercent)
}

// listDatacenters returns the distinct datacenters of members.
func listDatacenters(members []schema.Member) (datacenters []string) {
	for _, member := range members {
		datacenters = append(datacenters, member.Datacenter)
	}
	slices.Sort(datacenters)
	return slices.Compact(datacenters)
}

// prepareRestart creates the running fleet, and leaves in s.positions the instances of the hosts that restart.
func (s *storm) prepareRestart(ctx context.Context) (err error) {
	datacenters := listDatacenters(s.hosts[0].Chain().Latest().Members)
	if !slices.Contains(datacenters, s.Restart.Datacenter) {
		return fmt.Errorf("--restart-datacenter is %q, expected one of %v", s.Restart.Datacenter, datacenters)
	}
	if err := s.populateFleet(ctx); err != nil {
		return err
	}
	for _, h := range s.hosts {
		// Shards do not know each other's datacenters, and assume that each has an equal share of the hosts.
		rack := h.number / (s.Restart.RackSize * len(datacenters))
		if h.datacenter != s.Restart.Datacenter || (s.Restart.RackCount > 0 && rack >= s.Restart.RackCount) {
			continue
		}
		h.restartTime = s.computeRestartTime(rack)
		h.successor, err = s.newClient(h, h.Client)
		if err != nil {
			return err
		}
	}
	rackCount := (s.HostCount-1)/(s.Restart.RackSize*len(datacenters)) + 1
	if s.Restart.RackCount > 0 {
		rackCount = min(rackCount, s.Restart.RackCount)
	}
	s.MinDuration = max(s.MinDuration, s.computeRestartTime(rackCount))
	getHost := func(position int) *host { return s.getHost(s.plan.order[position]) }
	s.positions = slices.DeleteFunc(s.positions, func(position int) bool { return getHost(position).successor == nil })
	slices.SortStableFunc(s.positions, func(a, b int) int { return getHost(a).number - getHost(b).number })
	return nil
}

func (s *storm) computeRestartTime(rack int) time.Duration {
	return s.computeStartTime(rack * s.Restart.RackSize * s.InstanceCount / s.HostCount)
}

func (s *storm) populateFleet(ctx context.Context) error {
	fmt.Fprintf(s.Progress, "starting %d instances\n", len(s.positions))
	s.running = make([]confirmation, len(s.positions))
	return RunConcurrently(ctx, len(s.positions), populateConcurrency, func(ctx context.Context, i int) error {
		ctx, cancel := context.WithTimeout(ctx, enrollTimeout)
		defer cancel()
		instance := s.plan.order[s.positions[i]]
		certificate, err := s.plan.issueCertificate(ctx, s.getHost(instance).Client, instance, getAddress(instance), s.leafKeys[i%len(s.leafKeys)])
		if err != nil {
			return fmt.Errorf("start instance %s: %w", s.plan.getName(instance), err)
		}
		s.running[i] = newConfirmation(instance, certificate, 0)
		return nil
	})
}

// isMoved reports whether the timed request of one of this shard's instances registers a new address.
func (s *storm) isMoved(instance int) bool {
	return s.Restart.isMovable(instance) && s.getHost(instance).successor != nil
}

// getRequestedAddress returns the address in the timed request of one of this shard's instances.
func (s *storm) getRequestedAddress(instance int) string {
	if s.isMoved(instance) {
		return s.plan.getMovedAddress(instance)
	}
	return getAddress(instance)
}

// mayMove is isMoved for an instance of any shard.
func (s *storm) mayMove(instance int) bool {
	return s.Restart.isMovable(instance) && (s.findHostIndex(instance) < 0 || s.isMoved(instance))
}
