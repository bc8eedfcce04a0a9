package largefleet

import (
	"fmt"
	"math"
	"net/netip"
	"time"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/fleet"
	"github.com/lomafreight/septet/internal/testing/sites"
	"github.com/lomafreight/septet/schema"
)

// maxClockSkew bounds the difference between the clocks of two machines.
const maxClockSkew = 100 * time.Millisecond

// A checker compares answers with the plan and with the receipts of all shards.
type checker struct {
	*plan
	*table
	// hasLostDatacenter allows the endpoints of lostDatacenter to be present or absent.
	hasLostDatacenter bool
	// presentIn holds, for each instance, the number of the last check whose answer had it.
	presentIn  []uint32
	checkCount uint32
	// answered holds the instances of the answer that is being checked.
	answered []int32
}

func newChecker(size Size, history []phase) *checker {
	c := &checker{plan: newPlan(size), table: new(table)}
	for i := range history {
		c.addPhase(&history[i])
	}
	return c
}

// addPhase is that of the plan, and adds a row for each new instance.
func (c *checker) addPhase(next *phase) []event {
	events := c.plan.addPhase(next)
	addedCount := len(c.instances) - len(c.rows)
	c.rows, c.presentIn = append(c.rows, make([]row, addedCount)...), append(c.presentIn, make([]uint32, addedCount)...)
	c.hasLostDatacenter = next.Kind == regionLossPhase
	return events
}

// checkAnswer checks that an answer is fresh, that each endpoint is as planned and not removed under its head and, if it claims to
// be complete, that it has every instance that runs under that head. It counts the endpoints in the lost datacenter. The answer was
// given at the time elapsed of the latest phase.
func (c *checker) checkAnswer(service int, answer names.Answer, minSize int64, elapsed time.Duration) (lostCount int, _ error) {
	size := answer.Head.Size
	if answer.Stale || size < minSize {
		return 0, fmt.Errorf("answer has a head of size %d, although size %d was committed %v earlier", size, minSize, names.MaxStaleness)
	}
	c.answered = c.answered[:0]
	for i := range answer.Endpoints {
		endpoint := &answer.Endpoints[i]
		instance, found := c.findInstance(endpoint.InstanceName)
		if !found || !c.isAsPlanned(instance, endpoint) {
			return 0, fmt.Errorf("answer for %s has the endpoint %+v, which was not registered", c.serviceNames[service], *endpoint)
		}
		c.answered = append(c.answered, instance)
	}
	return c.checkInstances(service, answer.Complete, size, size, elapsed)
}

// checkAddresses is checkAnswer for an answer of DNS, which has no head.
func (c *checker) checkAddresses(service int, addresses []netip.Addr, minSize int64, elapsed time.Duration) (lostCount int, _ error) {
	c.answered = c.answered[:0]
	for _, address := range addresses {
		instance, found := c.findAddress(address)
		if !found {
			return 0, fmt.Errorf("answer for %s has the address %v, which was not registered", c.serviceNames[service], address)
		}
		c.answered = append(c.answered, instance)
	}
	return c.checkInstances(service, len(c.serviceInstances[service]) <= fleet.MaxCompleteSize, minSize, math.MaxInt64, elapsed)
}

// checkInstances checks c.answered, whose head has a size from minSize to maxSize.
func (c *checker) checkInstances(service int, isComplete bool, minSize, maxSize int64, elapsed time.Duration) (lostCount int, _ error) {
	if !isComplete && len(c.answered) == 0 {
		return 0, fmt.Errorf("answer for %s is an empty subset", c.serviceNames[service])
	}
	c.checkCount++
	for _, instance := range c.answered {
		if c.presentIn[instance] == c.checkCount || int(c.instances[instance].service) != service {
			return 0, fmt.Errorf("answer for %s has %s, which is repeated or was not registered there", c.serviceNames[service], c.getName(instance))
		}
		if stopIndex := c.rows[instance].StopIndex; stopIndex > 0 && stopIndex < minSize {
			return 0, fmt.Errorf("answer under a head of size %d has %s, which entry %d removed", minSize, c.getName(instance), stopIndex)
		}
		if c.presentIn[instance] = c.checkCount; c.isLost(instance) {
			lostCount++
		}
	}
	if !isComplete {
		return lostCount, nil
	}
	if lostCount == len(c.answered) { // A service keeps its endpoints if it would have no others.
		lostCount = 0
	}
	for _, instance := range c.serviceInstances[service] {
		if c.presentIn[instance] == c.checkCount || c.isLost(instance) {
			continue
		}
		known, stopAt := &c.rows[instance], c.instances[instance].stopAt
		// The receipt of a removal may still be on its way, so the plan decides whether one can have been sent.
		mayBeRemoved := (known.StopIndex < maxSize || known.IsStopRepeated) && stopAt > 0 && stopAt <= c.phaseStart+elapsed+maxClockSkew
		if known.StartIndex > 0 && known.StartIndex < minSize && !mayBeRemoved {
			return 0, fmt.Errorf("answer under a head of size %d lacks %s of the live host %d, which entry %d registered (removal: entry %d, plan time %v)",
				minSize, c.getName(instance), c.instances[instance].host, known.StartIndex, known.StopIndex, stopAt)
		}
	}
	return lostCount, nil
}

func (c *checker) isLost(instance int32) bool {
	return c.hasLostDatacenter && c.isInLostDatacenter(instance)
}

func (c *checker) isAsPlanned(instance int32, endpoint *schema.Endpoint) bool {
	var buffer [32]byte
	return endpoint.Address == string(getAddress(instance).AppendTo(buffer[:0])) && endpoint.Datacenter == sites.Datacenters[getDatacenterIndex(c.instances[instance].host)]
}
