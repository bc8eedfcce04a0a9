package largefleet

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/testing/fleet"
)

// startDelay lets every participant learn the start time of a phase before it.
const startDelay = 500 * time.Millisecond

// runPhase returns no report after a power loss.
func (c *coordinator) runPhase(ctx context.Context, next phase) (*report, error) {
	result, confirmed := &report{Options: c.Options, phase: next}, c.getLatestTree()
	c.mutex.Lock()
	c.checker.addPhase(&next)
	clear(c.samples)
	c.mutex.Unlock()
	participants := slices.Concat(c.machines, c.shards)
	prepared, err := c.receiveAll(ctx, participants)
	if err != nil {
		return nil, err
	}
	for _, received := range prepared {
		result.LiveHeap -= received.LiveHeap
		result.leadershipAtStart.merge(received.Leadership)
	}
	if next.HasFaults && result.leadershipAtStart.Leader == "" {
		return nil, errors.New("no replica has reported its leader, which the faults apply to")
	}
	var entriesAtStart int64
	if next.Kind == overloadPhase {
		if entriesAtStart, err = c.countRequestEntries(ctx); err != nil {
			return nil, err
		}
	}
	start := time.Now().Add(startDelay)
	if sendAll(participants, &message{Start: start, Leadership: result.leadershipAtStart}); next.Kind == powerLossPhase {
		return nil, c.awaitPowerLoss(ctx, next, start)
	}
	if err := c.collectResults(ctx, result, start); err != nil {
		return nil, err
	}
	if next.Kind == overloadPhase {
		if result.commitCount, err = c.countRequestEntries(ctx); err != nil {
			return nil, err
		}
		result.commitCount -= entriesAtStart
	}
	if next.Kind != enrolPhase && next.Kind != startPhase {
		result.census = c.takeCensus(ctx, &next)
	}
	if next.Kind == restartPhase {
		if err := c.checkLogExtends(ctx, confirmed); err != nil {
			result.failures.add(err)
		}
	}
	result.summarize()
	result.usageBeforeTail = result.usage
	if next.Duration == 0 {
		result.usageBeforeTail = c.selectSamples(computeQuantile(result.HostEnds, tailQuantile))
	}
	return result, nil
}

// collectResults waits for the end of the timed part of a phase.
func (c *coordinator) collectResults(ctx context.Context, result *report, start time.Time) error {
	var timeline sync.WaitGroup
	timelineCtx, stopTimeline := context.WithCancel(ctx)
	defer timeline.Wait()
	defer stopTimeline()
	if c.TimelineInterval > 0 {
		timeline.Go(func() { c.writeTimeline(timelineCtx, &result.phase, start) })
	}
	var running []*link
	for index, shard := range c.shards {
		if result.phase.Kind != regionLossPhase || getDatacenterIndex(int32(index)) != lostDatacenter {
			running = append(running, shard)
		}
	}
	results, err := c.receiveAll(ctx, running)
	if err != nil {
		return err
	}
	for i, received := range results {
		result.merge(received.Result)
		result.shards = append(result.shards, summarizeShard(running[i].peerName, received.Result))
	}
	stopTimeline()
	sendAll(c.machines, new(message))
	if results, err = c.receiveAll(ctx, c.machines); err != nil {
		return err
	}
	for _, received := range results {
		result.usage, result.rejoinTime = append(result.usage, received.Usage), max(result.rejoinTime, received.RejoinTime)
		result.failures.merge(received.Exits)
		result.leadershipAtEnd.merge(received.Leadership)
	}
	return nil
}

// awaitPowerLoss saves the state of the run once every participant has disconnected. The plan then ends at that time.
func (c *coordinator) awaitPowerLoss(ctx context.Context, current phase, start time.Time) error {
	c.listener.Close() // A machine that returns must reach the next coordinator.
	fmt.Fprintf(c.Output, "%s: cut the power of every other machine within %v\n", current.Name, current.Duration)
	ctx, cancel := context.WithDeadline(ctx, start.Add(current.Duration))
	defer cancel()
	for _, l := range slices.Concat(c.machines, c.shards) {
		err := waitUntil(ctx, current.Duration+startDelay, func(context.Context) error {
			if l.send(&message{IsUpdate: true, Receipts: new(receiptBatch)}); l.lifetime.Err() == nil { // A machine that has booted again resets the connection.
				return fmt.Errorf("%s is still connected", l.peerName)
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	current.Duration = max(0, time.Since(start)) + maxClockSkew
	c.setup.History = append(c.setup.History, current)
	fmt.Fprintf(c.Output, "%s: every machine has disconnected after %.1f s; the last receipt has a log of %d entries\n", current.Name, current.Duration.Seconds(), c.getLatestTree().Size)
	return c.saveState()
}

// countRequestEntries waits until the replicas have no request left, and returns the number of entries that are not seals.
func (c *coordinator) countRequestEntries(ctx context.Context) (count int64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	for {
		head, err := c.observer.GetHead(ctx)
		if err != nil {
			return 0, fmt.Errorf("wait until the log stops growing: %w", err)
		}
		previous := count
		if count = head.Size - int64(head.Seal.Slot); count == previous {
			return count, nil
		}
		fleet.SleepUntil(ctx, time.Now().Add(time.Second))
	}
}
