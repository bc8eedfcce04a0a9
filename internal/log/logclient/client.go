// Package logclient reads the log from sources that it does not trust: the log listeners of
// replicas, and mirrors on a web server or in a directory.
//
// Invariants: every head that it returns is committed under the genesis hash, and every hash and
// entry is verified against such a head. A source that lies is treated like one that is down: no
// unverified answer of one source decides what is accepted from another. A URL may stand for a
// cache or for several servers, so no two responses are assumed to come from the same one.
package logclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/internal/base/backoff"
	"github.com/lomafreight/septet/schema"
)

// The paths that a source serves beside its tiles and the pages of its epoch chain.
const (
	CheckpointPath = "checkpoint"
	// FirstIndexPath holds the index of the first entry that is not pruned, in decimal.
	FirstIndexPath = "first-index"
	// RecoveriesPath holds a protocol.RecoveriesReply. A mirror of a log without a recovery lacks it.
	RecoveriesPath = "recoveries"
	// EvictedRecoveriesPath holds a protocol.EvictedRecoveries. It is read only if RecoveriesPath has protocol.MaxRecoveryRecords records.
	EvictedRecoveriesPath = "recoveries.evicted"
	// SnapshotPath holds a snapshot after which no entry is pruned.
	SnapshotPath = "snapshot"
	// NextSnapshotPath holds the successor of a mirror's snapshot while the mirror changes its head.
	NextSnapshotPath = "snapshot.next"
	// FirstSnapshotPath holds the earliest snapshot of a mirror that does not start at entry 0.
	FirstSnapshotPath = "snapshot.first"
	// LastBundleSuffix follows the path of a full bundle that a mirror lacks, for the part of it that precedes a gap.
	LastBundleSuffix = ".last"
)

// Concurrency is the number of requests that a bulk reader keeps in flight.
const Concurrency = 8

const (
	minRetryDelay, maxRetryDelay = 20 * time.Millisecond, time.Second
	snapshotTimeout              = 10 * time.Minute
	// failureWeight multiplies the time that is charged for a failed request.
	failureWeight = 16
)

// ErrUnavailable reports that no source served a valid answer in time.
var ErrUnavailable = errors.New("no source serves")

// A PrunedError reports an entry whose body is older than the retention period, by a source's word.
type PrunedError struct {
	// FirstIndex is unverified, and only for messages.
	FirstIndex int64
}

func (e *PrunedError) Error() string {
	return fmt.Sprintf("the entries before index %d are pruned", e.FirstIndex)
}

// IsPruned reports whether no source served a bundle, and one of them called it pruned.
func IsPruned(err error) bool {
	_, matches := errors.AsType[*PrunedError](err)
	return matches
}

// IsPrunedByAll is IsPruned if every source has answered. Otherwise one that is down may have the bundle.
func IsPrunedByAll(err error) bool { return IsPruned(err) && !isTemporary(err) }

// A temporaryError is a failure that a retry may not have.
type temporaryError struct{ error }

func isTemporary(err error) bool {
	_, matches := errors.AsType[temporaryError](err)
	return matches
}

// A Client reads one log. It is safe for concurrent use.
type Client struct {
	// HTTP and DialMember reach the network. A caller may replace them before the first request.
	HTTP       *http.Client
	DialMember func(context.Context, schema.Member) (Caller, error)

	genesisHash schema.Hash
	// sources holds directory paths, and the names of URLs, which are the keys of urls.
	sources []string
	urls    map[string]*url.URL
	timeout time.Duration
	// charges holds the nanoseconds that each source has cost. The cheapest is asked first, so a slow
	// source takes no more than its share of the time.
	charges []atomic.Int64
	// heads maps a source to the *schema.Head of its latest valid Claim.
	heads sync.Map
}

// New returns a Client. Each source is a URL, a directory or a host:port. Timeout bounds each
// request, and the time for which a failed one is retried. Without a source, it can only fetch recoveries.
func New(genesisHash schema.Hash, sources []string, timeout time.Duration) (*Client, error) {
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: Concurrency, IdleConnTimeout: time.Minute}
	c := &Client{genesisHash: genesisHash, urls: map[string]*url.URL{}, timeout: timeout, charges: make([]atomic.Int64, len(sources))}
	c.HTTP, c.DialMember = &http.Client{Transport: transport, CheckRedirect: prepareRedirect}, dialMember
	for _, source := range sources {
		if err := c.addSource(source); err != nil {
			return nil, err
		}
	}
	return c, nil
}

// GenesisHash returns the trust anchor.
func (c *Client) GenesisHash() schema.Hash { return c.genesisHash }

// Close closes the idle connections.
func (c *Client) Close() { c.HTTP.CloseIdleConnections() }

func (c *Client) read(ctx context.Context, source, path string, maxLength int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	body, err := c.open(ctx, source, path, 0)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	data, err := io.ReadAll(io.LimitReader(body, int64(maxLength)+1))
	if err != nil {
		return nil, temporaryError{err}
	}
	if len(data) > maxLength {
		return nil, fmt.Errorf("%s has more than %d bytes", path, maxLength)
	}
	return data, nil
}

// trySources calls attempt for each source until one succeeds, and starts again after a temporary
// failure until the timeout. The error matches ErrUnavailable and the error of each source.
// Only the first round accepts cached tiles, since a cache may hold an absence or a dropped branch.
func (c *Client) trySources(ctx context.Context, subject string, attempt func(ctx context.Context, source string) error) (err error) {
	runRound := func(ctx context.Context) {
		var failures []error
		for _, index := range c.rankSources() {
			startedAt := time.Now()
			err = attempt(ctx, c.sources[index])
			if err == nil {
				c.charges[index].Add(int64(time.Since(startedAt)))
				return
			}
			c.charges[index].Add(failureWeight * int64(time.Since(startedAt)))
			failures = append(failures, fmt.Errorf("%s: %w", c.sources[index], err))
		}
		err = fmt.Errorf("%w %s: %w", ErrUnavailable, subject, errors.Join(failures...))
	}
	c.Retry(ctx, func() (isDone bool) {
		if err == nil {
			runRound(context.WithValue(ctx, cachedCopiesKey{}, true))
			if err == nil || isTemporary(err) {
				return err == nil
			}
		}
		runRound(ctx)
		return !isTemporary(err)
	})
	return err
}

// rankSources returns the indexes of the sources in ascending order of their charges.
func (c *Client) rankSources() []int {
	indexes, charges := make([]int, len(c.sources)), make([]int64, len(c.sources))
	for i := range indexes {
		indexes[i], charges[i] = i, c.charges[i].Load()
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return cmp.Compare(charges[a], charges[b]) })
	return indexes
}

func mapConcurrently[In, Out any](inputs []In, transform func(In) Out) []Out {
	outputs := make([]Out, len(inputs))
	var group sync.WaitGroup
	for i, input := range inputs {
		group.Go(func() { outputs[i] = transform(input) })
	}
	group.Wait()
	return outputs
}

// Retry calls attempt with growing delays until it returns true, the timeout passes or ctx ends.
func (c *Client) Retry(ctx context.Context, attempt func() (isDone bool)) {
	deadline := time.Now().Add(c.timeout)
	for delay := minRetryDelay; !attempt() && time.Until(deadline) > delay; delay = min(2*delay, maxRetryDelay) {
		select {
		case <-time.After(backoff.Draw(nil, delay/2, delay)): // Concurrent requests that retry together pass a rate limit one at a time.
		case <-ctx.Done():
			return
		}
	}
}

// ParseFirstIndex parses the content at FirstIndexPath.
func ParseFirstIndex(text []byte) (int64, error) {
	index, err := strconv.ParseUint(strings.TrimSpace(string(text)), 10, 63)
	return int64(index), err
}

// explainAbsence returns a *PrunedError if source says that the entry at index is pruned.
func (c *Client) explainAbsence(ctx context.Context, source string, index int64, absence error) error {
	text, _ := c.read(ctx, source, FirstIndexPath, 32)
	if firstIndex, err := ParseFirstIndex(text); err == nil && index < firstIndex {
		return &PrunedError{firstIndex}
	}
	return absence
}
