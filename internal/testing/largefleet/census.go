package largefleet

import (
	"context"
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/fleet"
	"github.com/lomafreight/septet/schema"
)

// censusTimeout includes the first download of the mirror.
const censusTimeout = time.Minute

// A censusResult counts the services with a wrong answer, and the endpoints that the lost datacenter still has.
type censusResult struct {
	wrong     errorTally
	lostCount int
	// err says why the census is incomplete.
	err error
}

func (c *coordinator) stopMirror() {
	if c.mirror != nil {
		c.mirror.Close()
		c.mirror = nil
	}
}

// takeCensus compares every endpoint of every service with the receipts, between two phases. It finds a live host
// without a resolver that is marked down, which does not notice that itself.
func (c *coordinator) takeCensus(ctx context.Context, current *phase) (result censusResult) {
	ctx, cancel := context.WithTimeout(ctx, censusTimeout)
	defer cancel()
	if c.mirror == nil {
		settings := c.newClientConfig()
		settings.MirrorNames, settings.KeepNamesFresh = true, true
		if c.mirror, result.err = blocking.New(settings); result.err != nil {
			return result
		}
	}
	latestSize := c.getLatestTree().Size
	for service := 0; service < len(c.checker.serviceNames); {
		name := c.checker.serviceNames[service]
		answer, err := c.mirror.ResolveRecord(ctx, names.Query{Service: name, All: true})
		if err == nil && answer.Head.Size < latestSize {
			err = fmt.Errorf("the mirror has a head of size %d, expected at least %d", answer.Head.Size, latestSize)
		}
		if err != nil {
			if fleet.SleepUntil(ctx, time.Now().Add(pollInterval)); ctx.Err() != nil {
				result.err = fmt.Errorf("census of %s: %w", name, err)
				break
			}
			continue
		}
		c.mutex.Lock()
		lostCount, err := c.checker.checkAnswer(service, answer, latestSize, current.Duration)
		c.mutex.Unlock()
		if result.lostCount += lostCount; err != nil {
			result.wrong.add(err)
		}
		service++
	}
	return result
}

// checkLogExtends checks that the log still has the tree of a receipt.
func (c *coordinator) checkLogExtends(ctx context.Context, confirmed schema.Tree) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if _, err := c.observer.GetConsistencyProof(ctx, confirmed, c.getLatestTree()); err != nil {
		return fmt.Errorf("prove that the log extends the last receipt before the outage, of size %d: %w", confirmed.Size, err)
	}
	return nil
}
