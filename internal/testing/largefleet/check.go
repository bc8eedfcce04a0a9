package largefleet

import (
	"fmt"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/sites"
	"github.com/lomafreight/septet/schema"
)

// A checker compares answers with the plan and with the receipts of all shards.
type checker struct {
	*plan
	*table
	// hasLostDatacenter allows the endpoints of lostDatacenter to be present or absent.
	hasLostDatacenter bool
	// presentIn holds, for each instance, the number of the last check whose answer had it.
	presentIn  []uint32
	checkCount uint32
}

func newChecker(p *plan, t *table) *checker {
	return &checker{plan: p, table: t, presentIn: make([]uint32, len(t.rows))}
}

// checkAnswer checks that an answer is fresh, that each endpoint is as planned and not removed under its head and, if it claims to
// be complete, that it has every instance that runs under that head. It counts the endpoints in the lost datacenter.
func (c *checker) checkAnswer(service int, answer names.Answer, minSize int64) (lostCount int, _ error) {
	size := answer.Head.Size
	if answer.Stale || size < minSize {
		return 0, fmt.Errorf("answer has a head of size %d, although size %d was committed %v earlier", size, minSize, names.MaxStaleness)
	}
	if !answer.Complete && len(answer.Endpoints) == 0 {
		return 0, fmt.Errorf("answer for %s is an empty subset", c.serviceNames[service])
	}
	c.checkCount++
	for i := range answer.Endpoints {
		endpoint := &answer.Endpoints[i]
		instance, found := c.findInstance(endpoint.InstanceName)
		if !found || c.presentIn[instance] == c.checkCount || int(c.instances[instance].service) != service || !c.isAsPlanned(instance, endpoint) {
			return 0, fmt.Errorf("answer for %s has the endpoint %+v, which was not registered or is repeated", c.serviceNames[service], *endpoint)
		}
		if stopIndex := c.rows[instance].stopIndex.Load(); stopIndex > 0 && stopIndex < size {
			return 0, fmt.Errorf("answer under a head of size %d has %s, which entry %d removed", size, endpoint.InstanceName, stopIndex)
		}
		if c.presentIn[instance] = c.checkCount; c.isLost(instance) {
			lostCount++
		}
	}
	if lostCount == len(answer.Endpoints) && answer.Complete { // A service keeps its endpoints if it would have no others.
		lostCount = 0
	}
	if !answer.Complete {
		return lostCount, nil
	}
	for _, instance := range c.serviceInstances[service] {
		if c.presentIn[instance] == c.checkCount || c.isLost(instance) {
			continue
		}
		startIndex, stopIndex := c.rows[instance].startIndex.Load(), c.rows[instance].stopIndex.Load()
		if startIndex > 0 && startIndex < size && (stopIndex == 0 || stopIndex >= size) {
			return 0, fmt.Errorf("answer under a head of size %d lacks %s of the live host %d, which entry %d registered", size, c.getName(instance), c.instances[instance].host, startIndex)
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
