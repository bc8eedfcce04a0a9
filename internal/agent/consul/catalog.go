package consul

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
)

const (
	// These are Consul's.
	defaultWait, maxWait = 5 * time.Minute, 10 * time.Minute
	// readTimeout bounds the wait for the sync that a name needs, and fillTimeout that for a new mirror.
	readTimeout, fillTimeout = 4 * time.Second, 30 * time.Second
	// pollInterval is the time between two looks at a mirror that is being filled.
	pollInterval = 20 * time.Millisecond
	// resolverCheckInterval bounds the time until the blocked queries notice that a resolver has started or stopped.
	resolverCheckInterval = time.Second
	// idleTimeout is how long the mirror and the last result for a service outlast their last query.
	idleTimeout = 15 * time.Minute
)

// CatalogConfig configures a Catalog.
type CatalogConfig struct {
	Datacenter string
	// GetResolver returns the agent's, or nil before it has started.
	GetResolver func() *names.Blocking
	// StartMirror returns a resolver that holds all names until stop is called.
	StartMirror func(context.Context) (resolver *names.Blocking, stop func(), err error)
}

// A Catalog answers the reads. Only a list of all services needs a mirror, which runs while callers ask for one.
type Catalog struct {
	CatalogConfig
	lifetime context.Context
	list     serviceList

	mutex    sync.Mutex
	services map[string]*serviceCache
	// synced, unless nil, is closed when a resolver has another head, or gains or loses its freshness.
	synced chan struct{}
}

// NewCatalog returns a Catalog that works until ctx is done.
func NewCatalog(ctx context.Context, config CatalogConfig) *Catalog {
	return &Catalog{CatalogConfig: config, lifetime: ctx, services: map[string]*serviceCache{}}
}

// Run frees what is idle, until the context of NewCatalog is done.
func (c *Catalog) Run() {
	for {
		select {
		case <-c.lifetime.Done():
			c.list.stopMirror(0)
			return
		case <-time.After(time.Minute):
		}
		c.list.stopMirror(idleTimeout)
		c.mutex.Lock()
		maps.DeleteFunc(c.services, func(_ string, cache *serviceCache) bool { return time.Since(cache.usedAt) > idleTimeout })
		c.mutex.Unlock()
	}
}

// A syncState describes the agent's resolver and the mirror.
type syncState [2]struct {
	head    *schema.Head
	isFresh bool
}

// getSyncState also returns a function that waits until the state may have changed.
func (c *Catalog) getSyncState() (state syncState, waitForChange func()) {
	var changes [len(state)]<-chan struct{}
	timeout := resolverCheckInterval
	for index, resolver := range []*names.Blocking{c.GetResolver(), c.list.mirror.Load()} {
		if resolver == nil {
			continue
		}
		changes[index] = resolver.WatchStatus()
		status := resolver.Status()
		state[index].head, state[index].isFresh, timeout = status.Head, status.TTL > 0, min(timeout, cmp.Or(status.TTL, timeout))
	}
	return state, func() {
		select {
		case <-changes[0]:
		case <-changes[1]:
		case <-time.After(timeout):
		case <-c.lifetime.Done():
		}
	}
}

// watchSyncs returns a channel that is closed when a read may have another result. One goroutine waits for all callers.
func (c *Catalog) watchSyncs() <-chan struct{} {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.synced == nil {
		c.synced = make(chan struct{})
		initial, waitForChange := c.getSyncState()
		go func() {
			for state := initial; state == initial && c.lifetime.Err() == nil; state, waitForChange = c.getSyncState() {
				waitForChange()
			}
			c.mutex.Lock()
			defer c.mutex.Unlock()
			close(c.synced)
			c.synced = nil
		}()
	}
	return c.synced
}

// isLaterHead holds if other is nil. After an admin recovery of a loss of unknown size, the log can be shorter than its dropped branch.
func isLaterHead(head, other *schema.Head) bool {
	return other == nil || cmp.Or(cmp.Compare(head.Seal.Generation, other.Seal.Generation), cmp.Compare(head.Size, other.Size)) > 0
}

func (c *Catalog) getDatacenter(request *http.Request) string {
	return cmp.Or(config.NormalizeName(request.URL.Query().Get("dc")), c.Datacenter)
}

// serveBlockingQuery returns the result of read once its index differs from the caller's, or at the end of the caller's wait.
// An index is the log size at which this agent first saw the result, so it grows with each change, except at a recovery.
func serveBlockingQuery[T any](c *Catalog, response http.ResponseWriter, request *http.Request, read func(context.Context) (T, int64, error)) (result T, err error) {
	knownIndex, wait, err := parseBlockingParameters(request)
	if err != nil {
		return result, err
	}
	wait += rand.N(wait/16 + 1)
	_ = http.NewResponseController(response).SetWriteDeadline(time.Now().Add(wait + 2*fillTimeout)) // It fails only if the caller has disconnected.
	ctx, cancel := context.WithTimeout(request.Context(), wait)
	defer cancel()
	for {
		var synced <-chan struct{}
		if knownIndex != 0 {
			synced = c.watchSyncs()
		}
		result, index, err := read(request.Context())
		if err != nil {
			return result, err
		}
		if uint64(index) != knownIndex || ctx.Err() != nil {
			for name, value := range map[string]string{"Index": strconv.FormatInt(index, 10), "KnownLeader": "true", "LastContact": "0"} {
				response.Header().Set("X-Consul-"+name, value)
			}
			return result, nil
		}
		select {
		case <-synced:
		case <-ctx.Done():
		}
	}
}

func parseBlockingParameters(request *http.Request) (index uint64, wait time.Duration, err error) {
	parameters := request.URL.Query()
	index, indexErr := strconv.ParseUint(cmp.Or(parameters.Get("index"), "0"), 10, 64)
	wait, waitErr := time.ParseDuration(cmp.Or(parameters.Get("wait"), "0"))
	if indexErr != nil || waitErr != nil || wait < 0 {
		return 0, 0, markBadRequest(fmt.Errorf("index is %q and wait %q, expected a number and a duration", parameters.Get("index"), parameters.Get("wait")))
	}
	return index, min(cmp.Or(wait, defaultWait), maxWait), nil
}
