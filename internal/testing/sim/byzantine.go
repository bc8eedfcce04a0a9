package sim

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/testing/liar"
)

// Lie makes liars collude with behaviours, also across restarts. No behaviours make them honest.
func (c *Cluster) Lie(liars []*Replica, behaviours ...string) {
	for _, replica := range liars {
		replica.IsFaulty, replica.plan = true, liar.Plan{Behaviours: behaviours, HasMalformedRequests: !c.HasBadlySignedRequests, HostKey: replica.plan.HostKey}
		for _, other := range liars {
			if other != replica {
				replica.plan.Accomplices = append(replica.plan.Accomplices, other.Name)
			}
		}
		if replica.process != nil {
			c.require(replica.process.inbox.SetPlan(replica.plan))
		}
	}
}

// CountLies returns how often the running process has lied with behaviour.
func (r *Replica) CountLies(behaviour string) int {
	if r.process == nil {
		return 0
	}
	return r.process.inbox.GetLieCounts()[behaviour]
}

// SetHostKey gives the replica a host's key, from the next call of Lie on.
func (r *Replica) SetHostKey(key ed25519.PrivateKey) { r.plan.HostKey = key }

// HasCollectedSteps is that of the running process's liar.Liar.
func (r *Replica) HasCollectedSteps() bool { return r.process.inbox.HasCollectedSteps() }

// AddTwin restarts the replica together with a second machine that has copies of its disks, and so
// its keys and its address. Both run the honest code, and equivocate because they see different
// messages. Until ShuffleTwins, the twin is connected to no replica.
func (r *Replica) AddTwin() *Replica {
	r.Crash()
	r.plan.Behaviours = append(slices.Clip(r.plan.Behaviours), "deny-rollback")
	twin := &Replica{Member: r.Member, Keys: r.Keys.Clone(), Data: r.Data.Clone(), IsFaulty: true, cluster: r.cluster, plan: r.plan, branch: r.branch}
	twin.unreachable = slices.Clone(r.cluster.Replicas)
	r.IsFaulty, r.cluster.Replicas = true, append(r.cluster.Replicas, twin)
	r.Start()
	twin.Start()
	return twin
}

// ShuffleTwins splits the other replicas between twins and their originals anew every interval,
// while isActive, so that every process hears from a quorum.
func (c *Cluster) ShuffleTwins(twins []*Replica, interval time.Duration, isActive func() bool) {
	if isActive() {
		c.splitTwins(twins, slices.DeleteFunc(slices.Clone(c.Replicas), func(r *Replica) bool {
			return c.Random.IntN(2) == 0 || slices.ContainsFunc(twins, func(twin *Replica) bool { return twin.Name == r.Name })
		}))
		c.After(interval, func() { c.ShuffleTwins(twins, interval, isActive) })
	}
}

// splitTwins connects the replicas of one side only to twins, and all others only to their originals.
func (c *Cluster) splitTwins(twins []*Replica, side []*Replica) {
	side = slices.Concat(side, twins)
	for _, replica := range c.Replicas {
		switch {
		case slices.Contains(twins, replica):
			replica.unreachable = slices.DeleteFunc(slices.Clone(c.Replicas), func(r *Replica) bool { return slices.Contains(side, r) })
		case slices.ContainsFunc(twins, func(twin *Replica) bool { return twin.Name == replica.Name }):
			replica.unreachable = side
		}
	}
	c.Network.reconnect()
}

func (r *Replica) canReach(other *Replica) bool {
	return !slices.Contains(r.unreachable, other) && !slices.Contains(other.unreachable, r)
}
