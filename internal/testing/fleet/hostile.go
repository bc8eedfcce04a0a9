package fleet

import (
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/schema"
)

const (
	maxHostileHostCount = 1000
	// floodRequestCount is the size of a round that the quota does not bound.
	floodRequestCount = 1024
	// floodConnectionCount is the number of connections of "connections" to each replica.
	floodConnectionCount = 32
	// hostileCallTimeout bounds each call and dial that prepares a round.
	hostileCallTimeout = 5 * time.Second
)

// A hostileBehaviour sends a round of requests in each interval, and does not wait for the replies.
type hostileBehaviour struct {
	interval              time.Duration
	connectionsPerReplica int
	buildRound            func(*hostileHost, context.Context) ([]*schema.Request, error)
}

const badSignatures = "bad-signatures"

var hostileBehaviours = map[string]hostileBehaviour{
	badSignatures: {time.Second, 1, (*hostileHost).buildForgedRequests},
	"conflicts":   {time.Second, 1, (*hostileHost).buildConflictingDeregistrations},
	"connections": {time.Second, floodConnectionCount, func(h *hostileHost, _ context.Context) ([]*schema.Request, error) {
		return h.buildIssueRequests(floodRequestCount)
	}},
	"bursts": {time.Minute, 1, func(h *hostileHost, _ context.Context) ([]*schema.Request, error) {
		return h.buildIssueRequests(config.DefaultOperationsPerMinute)
	}},
}

// ListHostileBehaviours returns the names that HostileOptions.Behaviours accepts, sorted.
func ListHostileBehaviours() []string { return slices.Sorted(maps.Keys(hostileBehaviours)) }

// HostileOptions describe enrolled hosts that misbehave under the default quota of operations.
type HostileOptions struct {
	HostCount, InstancesPerHost int
	// Behaviours are assigned to the hosts in turn.
	Behaviours []string
}

func (o *HostileOptions) validate() error {
	if o.HostCount < 0 || o.HostCount > maxHostileHostCount {
		return fmt.Errorf("--hostile-hosts is %d, expected 0 to %d", o.HostCount, maxHostileHostCount)
	}
	isUnknown := func(name string) bool { return hostileBehaviours[name].buildRound == nil }
	if o.HostCount > 0 && len(o.Behaviours) == 0 || slices.ContainsFunc(o.Behaviours, isUnknown) {
		return fmt.Errorf("--hostile-behaviours is %q, expected some of %s", o.Behaviours, strings.Join(ListHostileBehaviours(), ", "))
	}
	return nil
}

// HostileCounts count the requests of hostile hosts, and the replies that arrived while they ran.
type HostileCounts struct {
	Sent      int64 `json:"sent"`
	Committed int64 `json:"committed"`
	Refused   int64 `json:"refused"`
}

func (c *HostileCounts) add(other HostileCounts) {
	c.Sent += other.Sent
	c.Committed += other.Committed
	c.Refused += other.Refused
}

func (c *HostileCounts) String() string {
	return fmt.Sprintf("%d requests sent, %d committed, %d refused", c.Sent, c.Committed, c.Refused)
}

// HostileHosts are enrolled, and idle until Start.
type HostileHosts []*hostileHost

type hostileHost struct {
	name, behaviour string
	config          blocking.Config
	instanceCount   int

	// client makes the correct calls that prepare a round.
	client   *blocking.Client
	sequence uint64
}

// EnrollHostileHosts creates a group and enrols hosts in it, whose names and services start with its
// name. The adminKeys must reach the admins' threshold.
func EnrollHostileHosts(ctx context.Context, adminConfig blocking.Config, adminKeys []ed25519.PrivateKey, group string, options HostileOptions) (HostileHosts, error) {
	if options.HostCount == 0 {
		return nil, nil
	}
	admin, err := blocking.New(adminConfig)
	if err != nil {
		return nil, err
	}
	defer admin.Close()
	ctx, cancel := context.WithTimeout(ctx, enrollTimeout)
	defer cancel()
	token, err := CreateGroupToken(ctx, admin, adminKeys, options.HostCount, &schema.SetGroup{Group: group, Grant: schema.Grant{
		Services: []string{group + "-*"}, Networks: []string{endpointNetwork},
		MaxInstances: uint32(options.InstancesPerHost), OperationsPerMinute: config.DefaultOperationsPerMinute,
	}})
	if err != nil {
		return nil, err
	}
	hosts, chain := make(HostileHosts, options.HostCount), admin.Chain()
	return hosts, RunConcurrently(ctx, len(hosts), setupConcurrency, func(ctx context.Context, i int) error {
		members := chain.Latest().Members
		hosts[i] = &hostileHost{
			name: group + "-" + strconv.Itoa(i), behaviour: options.Behaviours[i%len(options.Behaviours)], instanceCount: options.InstancesPerHost,
			config: blocking.Config{GenesisHash: chain.GenesisHash(), Chain: chain, DialContext: adminConfig.DialContext, HostKey: client.GenerateSigningKey(), Datacenter: members[i%len(members)].Datacenter},
		}
		cluster, err := blocking.New(hosts[i].config)
		if err != nil {
			return err
		}
		defer cluster.Close()
		_, err = cluster.Enroll(ctx, token, hosts[i].name)
		return err
	})
}

// Start makes the hosts misbehave towards the replicas at addresses until stop is called, which
// fails if a request with a bad signature has committed.
func (hosts HostileHosts) Start(ctx context.Context, addresses []string) (stop func() (HostileCounts, error)) {
	ctx, cancel := context.WithCancel(ctx)
	var total HostileCounts
	var mutex sync.Mutex
	var group errgroup.Group
	for _, h := range hosts {
		group.Go(func() error {
			counts, err := h.run(ctx, addresses)
			mutex.Lock()
			defer mutex.Unlock()
			total.add(counts)
			if h.behaviour == badSignatures && counts.Committed > 0 {
				return fmt.Errorf("%d requests of %s with a bad signature were answered as committed", counts.Committed, h.name)
			}
			return err
		})
	}
	return func() (HostileCounts, error) {
		cancel()
		err := group.Wait()
		return total, err
	}
}

func (h *hostileHost) run(ctx context.Context, addresses []string) (_ HostileCounts, err error) {
	h.client, err = blocking.New(h.config)
	if err != nil {
		return HostileCounts{}, err
	}
	defer h.client.Close()
	behaviour := hostileBehaviours[h.behaviour]
	pool := newSubmitPool(h.config.DialContext, h.config.HostKey, slices.Repeat(addresses, behaviour.connectionsPerReplica))
	for ctx.Err() == nil && err == nil {
		start := time.Now()
		pool.dialClosed(ctx)
		callCtx, cancel := context.WithTimeout(ctx, hostileCallTimeout)
		_, _ = h.client.GetHead(callCtx) // If the host is throttled, an earlier head will do.
		if h.client.Head() != nil {
			var requests []*schema.Request
			requests, err = behaviour.buildRound(h, callCtx)
			pool.submitAll(requests)
			SleepUntil(ctx, start.Add(behaviour.interval))
		}
		cancel()
	}
	return pool.close(), err
}

func (h *hostileHost) getInstanceName(number int) schema.InstanceName {
	return schema.InstanceName{Service: h.name, Instance: "i" + strconv.Itoa(number%h.instanceCount)}
}

// signRequests returns count distinct requests. Each has h.sequence as getOperation leaves it.
func (h *hostileHost) signRequests(count int, getOperation func(index int) schema.Operation) (requests []*schema.Request, err error) {
	requests = make([]*schema.Request, count)
	expiry := h.client.Head().Seal.Age + client.DefaultValidity
	for i := range requests {
		operation := getOperation(i)
		requests[i], err = schema.NewRequest(h.config.GenesisHash, h.config.HostKey, h.sequence, expiry-time.Duration(i)*time.Millisecond, operation)
		if err != nil {
			return nil, err
		}
	}
	return requests, nil
}

func (h *hostileHost) advanceSequence() {
	h.sequence = schema.NextSequence(h.sequence, h.client.Head().Size)
}

func (h *hostileHost) buildIssueRequests(count int) ([]*schema.Request, error) {
	key, err := client.GenerateKey("")
	if err != nil {
		return nil, err
	}
	keyInfo, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		return nil, err
	}
	return h.signRequests(count, func(index int) schema.Operation {
		h.advanceSequence()
		return &schema.Issue{Name: h.getInstanceName(index), PublicKeyInfo: keyInfo}
	})
}

// buildForgedRequests alters signed requests, so that only a full verification rejects them.
func (h *hostileHost) buildForgedRequests(context.Context) ([]*schema.Request, error) {
	requests, err := h.buildIssueRequests(floodRequestCount)
	for _, request := range requests {
		request.Expiry -= time.Second
	}
	return requests, err
}

// buildConflictingDeregistrations returns requests with one sequence number for one instance. Each is
// valid until another commits.
func (h *hostileHost) buildConflictingDeregistrations(ctx context.Context) ([]*schema.Request, error) {
	name := h.getInstanceName(0)
	_, _ = h.client.Register(ctx, name, getAddress(0)) // If the host is throttled, it floods all the same.
	h.advanceSequence()
	return h.signRequests(floodRequestCount, func(int) schema.Operation { return &schema.Deregister{Name: name} })
}
