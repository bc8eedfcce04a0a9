package largefleet

import (
	"context"
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/fleet"
)

// censusTimeout includes the first download of the mirror.
const censusTimeout = time.Minute

// A census compares every endpoint of every service with the receipts, between two phases. It finds a live host
// without a resolver that is marked down, which does not notice that itself.
type census struct {
	*checker
	// mirror is nil until it is needed. It loads the replicas as one more relay does.
	mirror *blocking.Client
}

// A censusResult counts the services with a wrong answer, and the endpoints that the lost datacenter still has.
type censusResult struct {
	wrong     errorTally
	lostCount int
	// err says why the census is incomplete.
	err error
}

func (c *census) stopMirror() {
	if c.mirror != nil {
		c.mirror.Close()
		c.mirror = nil
	}
}

func (c *census) close() {
	if c.stopMirror(); c.checker != nil {
		_ = c.table.close() // The run is over.
	}
}

func (r *runner) takeCensus(ctx context.Context, hasLostDatacenter bool) (result censusResult) {
	ctx, cancel := context.WithTimeout(ctx, censusTimeout)
	defer cancel()
	c := &r.census
	if c.hasLostDatacenter = hasLostDatacenter; c.mirror == nil {
		settings := r.newClientConfig()
		settings.MirrorNames, settings.KeepNamesFresh = true, true
		if c.mirror, result.err = blocking.New(settings); result.err != nil {
			return result
		}
	}
	latestSize := c.getLatestSize()
	for service := 0; service < len(c.serviceNames); {
		answer, err := c.mirror.ResolveRecord(ctx, names.Query{Service: c.serviceNames[service], All: true})
		if err == nil && answer.Head.Size < latestSize {
			err = fmt.Errorf("the mirror has a head of size %d, expected at least %d", answer.Head.Size, latestSize)
		}
		if err != nil {
			if fleet.SleepUntil(ctx, time.Now().Add(pollInterval)); ctx.Err() != nil {
				result.err = fmt.Errorf("census of %s: %w", c.serviceNames[service], err)
				break
			}
			continue
		}
		lostCount, err := c.checkAnswer(service, answer, latestSize)
		if result.lostCount += lostCount; err != nil {
			result.wrong.add(err)
		}
		service++
	}
	return result
}
