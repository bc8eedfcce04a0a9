package largefleet

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/testing/fleet"
	"github.com/lomafreight/septet/schema"
)

// A coordinator sets the fleet up, chooses the start time of each phase, passes receipts on and reports the results.
type coordinator struct {
	*Options
	listener net.Listener
	// hellos gets each participant that has connected.
	hellos   chan participant
	adminKey ed25519.PrivateKey
	setup    fleetSetup
	// observer has the admin's key. mirror is nil until a census needs it, and loads the replicas as one more relay does.
	observer, mirror *blocking.Client

	// mutex guards the rest. Only the goroutine of run changes the links and the plan.
	mutex            sync.Mutex
	machines, shards []*link
	checker          *checker
	outbox           receiptBatch
	// samples holds those of each machine in the current phase, and progress the latest of each shard that has no result yet.
	samples  map[string][]*machineUsage
	progress map[string]shardProgress
}

type participant struct {
	*link
	hello *message
}

func runCoordinator(ctx context.Context, options *Options, phases []phase) error {
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", options.layout.getListenAddress(options.layout.getCoordinator()))
	if err != nil {
		return err
	}
	defer listener.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c := &coordinator{Options: options, listener: listener, hellos: make(chan participant), samples: map[string][]*machineUsage{}, progress: map[string]shardProgress{}}
	if err := c.loadState(); err != nil {
		return err
	}
	go c.acceptParticipants(ctx)
	go c.forwardReceipts(ctx)
	faults, err := c.run(ctx, phases)
	var closes sync.WaitGroup
	for _, machine := range c.machines {
		closes.Go(func() { machine.closeAfter(&message{IsLast: true, Failure: fleet.DescribeFailure(err)}) })
	}
	closes.Wait()
	c.closeShards()
	if c.stopMirror(); c.observer != nil {
		c.observer.Close()
	}
	return errors.Join(append(faults, err)...)
}

// run returns the faults that the phases have shown, and the error that has ended it early.
func (c *coordinator) run(ctx context.Context, phases []phase) (faults []error, err error) {
	if err := c.setUp(ctx); err != nil {
		return nil, err
	}
	fmt.Fprintf(c.Output, "%d hosts (%d with resolvers, %d with CRLs) in %d shards, %d agents, %d instances, %d relays, %d machines, emulated round trip %v\n",
		c.HostCount, c.ResolverCount, c.CRLHostCount, c.ShardCount, c.AgentCount, c.InstanceCount, c.RelayCount, len(c.machines), c.RoundTrip)
	var capacity float64
	for i, next := range phases {
		next.applyCapacity(capacity)
		if pendingCount := int(next.RenewalRate * overloadTimeout.Seconds()); next.Kind == overloadPhase && pendingCount > c.InstanceCount {
			return faults, fmt.Errorf("an overload has %d requests pending, expected at most --instances: raise that, or confine the replicas with --replica-cpus", pendingCount)
		}
		if i > 0 {
			sendAll(slices.Concat(c.machines, c.shards), &message{Capacity: capacity})
		}
		if next.HasSimulatedOutage {
			if _, err := c.receiveAll(ctx, c.machines); err != nil {
				return faults, err
			}
			sendAll(c.machines, new(message))
		}
		if i == 0 || next.HasSimulatedOutage {
			if err := c.admitShards(ctx); err != nil {
				return faults, err
			}
		}
		result, err := c.runPhase(ctx, next)
		if err != nil {
			return faults, fmt.Errorf("phase %s: %w", next.Name, err)
		}
		if result == nil {
			break
		}
		result.writeText(c.Output)
		if faults = append(faults, result.getFault()); next.Kind == startPhase {
			capacity = result.requests.PerSecond
		}
		if (next.Kind == enrolPhase || next.Kind == startPhase) && result.requests.Failed > 0 {
			break
		}
		c.setup.History = append(c.setup.History, next)
	}
	return faults, nil
}

func (c *coordinator) acceptParticipants(ctx context.Context) {
	for {
		connection, err := c.listener.Accept()
		if err != nil {
			return
		}
		go func() {
			l := newLink(connection, "a participant", c.handleUpdate)
			context.AfterFunc(ctx, l.close)
			if hello, err := l.receive(ctx); err == nil {
				l.peerName = hello.Name
				select {
				case c.hellos <- participant{l, hello}:
				case <-ctx.Done():
				}
			}
		}()
	}
}

// awaitParticipants returns those with the names, in that order.
func (c *coordinator) awaitParticipants(ctx context.Context, names []string) ([]participant, error) {
	ctx, cancel := context.WithTimeout(ctx, joinTimeout)
	defer cancel()
	joined, missing := make([]participant, len(names)), slices.Clone(names)
	for len(missing) > 0 {
		select {
		case <-ctx.Done():
			return nil, fmt.Errorf("%v have not connected: %w", missing, context.Cause(ctx))
		case next := <-c.hellos:
			index := slices.Index(missing, next.hello.Name)
			if index < 0 {
				return nil, fmt.Errorf("%q has connected, expected one of %v", next.hello.Name, missing)
			}
			joined[slices.Index(names, next.hello.Name)], missing = next, slices.Delete(missing, index, index+1)
		}
	}
	return joined, nil
}

// admitShards replaces the shards, before their hosts start.
func (c *coordinator) admitShards(ctx context.Context) error {
	var names []string
	for _, r := range c.layout.listKind(shardRole) {
		names = append(names, r.getName())
	}
	joined, err := c.awaitParticipants(ctx, names)
	if err != nil {
		return err
	}
	c.closeShards()
	c.stopMirror()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.outbox = receiptBatch{}
	known, setup := c.listLastingReceipts(), c.setup
	clear(c.checker.rows)
	c.applyReceipts(known)
	for _, shard := range joined {
		shard.send(&message{Setup: &setup, Receipts: known})
		c.shards = append(c.shards, shard.link)
	}
	return nil
}

func (c *coordinator) closeShards() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, shard := range c.shards {
		shard.close()
	}
	c.shards = nil
}

// listLastingReceipts returns what an outage does not change. It omits the running instances, whose hosts may be marked down before they return.
func (c *coordinator) listLastingReceipts() *receiptBatch {
	batch := &receiptBatch{Tree: c.checker.latest}
	for instance, known := range c.checker.rows {
		if known.StopIndex > 0 {
			batch.Rows = append(batch.Rows, rowUpdate{int32(instance), known})
		}
	}
	return batch
}

func (c *coordinator) applyReceipts(batch *receiptBatch) {
	c.checker.recordTree(time.Now(), batch.Tree)
	for _, update := range batch.Rows {
		c.checker.rows[update.Instance] = update.Row
	}
}

func (c *coordinator) handleUpdate(update *message) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if update.Usage != nil {
		c.samples[update.Usage.Name] = append(c.samples[update.Usage.Name], update.Usage)
	}
	if progress := update.Progress; progress != nil && progress.IsFinished {
		delete(c.progress, update.Name)
	} else if progress != nil {
		c.progress[update.Name] = *progress
	}
	if batch := update.Receipts; batch != nil {
		c.applyReceipts(batch)
		c.outbox.addTree(batch.Tree)
		c.outbox.Rows = append(c.outbox.Rows, batch.Rows...)
	}
}

func (c *coordinator) forwardReceipts(ctx context.Context) {
	for ctx.Err() == nil {
		c.mutex.Lock()
		if batch := c.outbox.take(); batch != nil {
			sendAll(c.shards, &message{IsUpdate: true, Receipts: batch})
			sendAll(c.machines, &message{IsUpdate: true, Receipts: &receiptBatch{Tree: batch.Tree}})
		}
		c.mutex.Unlock()
		time.Sleep(receiptInterval)
	}
}

func (c *coordinator) getLatestTree() schema.Tree {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.checker.latest
}

func sendAll(links []*link, next *message) {
	for _, l := range links {
		l.send(next)
	}
}

// receiveAll returns the next message of each of links. It fails as soon as any machine has.
func (c *coordinator) receiveAll(ctx context.Context, links []*link) ([]*message, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	for _, machine := range c.machines {
		defer context.AfterFunc(machine.lifetime, func() { cancel(fmt.Errorf("%s: %w", machine.peerName, context.Cause(machine.lifetime))) })()
	}
	received := make([]*message, len(links))
	return received, fleet.RunConcurrently(ctx, len(links), len(links), func(ctx context.Context, i int) (err error) {
		received[i], err = links[i].receive(ctx)
		return err
	})
}
