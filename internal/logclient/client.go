// Package logclient reads the log from sources that it does not trust: the log listeners of
// replicas, and mirrors on a web server or in a directory.
//
// Invariants: every head that it returns is committed under the genesis hash, and every hash and
// entry is verified against such a head. A source that lies is treated like one that is down.
package logclient

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lomafreight/septet/schema"
)

// The paths that a source serves beside its tiles and the pages of its epoch chain.
const (
	CheckpointPath = "checkpoint"
	// FirstIndexPath holds the index of the first entry that is not pruned, in decimal.
	FirstIndexPath = "first-index"
	// SnapshotPath holds a snapshot after which no entry is pruned.
	SnapshotPath = "snapshot"
)

// Concurrency is the number of requests that a bulk reader keeps in flight.
const Concurrency = 8

const (
	minRetryDelay, maxRetryDelay = 20 * time.Millisecond, time.Second
	snapshotTimeout              = 10 * time.Minute
)

// ErrUnavailable reports that no source served a valid answer in time.
var ErrUnavailable = errors.New("no source serves")

// A PrunedError reports an entry whose body is older than the retention period, by a source's word.
type PrunedError struct {
	FirstIndex int64
}

func (e *PrunedError) Error() string {
	return fmt.Sprintf("the entries before index %d are pruned", e.FirstIndex)
}

// A temporaryError is a failure that a retry may not have.
type temporaryError struct{ error }

// A Client reads one log. It is safe for concurrent use.
type Client struct {
	genesisHash schema.Hash
	// sources holds URLs and directory paths.
	sources []string
	timeout time.Duration
	http    *http.Client
	// preferred is the index of the source that last gave a valid answer.
	preferred atomic.Int64
}

// New returns a Client. Each source is a URL, a directory or a host:port. Timeout bounds each
// request, and the time for which a failed one is retried.
func New(genesisHash schema.Hash, sources []string, timeout time.Duration) (*Client, error) {
	// Compression would cost the replica more than reading the entries does.
	transport := &http.Transport{Proxy: http.ProxyFromEnvironment, MaxIdleConnsPerHost: Concurrency, IdleConnTimeout: time.Minute, DisableCompression: true}
	c := &Client{genesisHash: genesisHash, timeout: timeout, http: &http.Client{Transport: transport}}
	for _, source := range sources {
		normalized, err := normalizeSource(source)
		if err != nil {
			return nil, err
		}
		c.sources = append(c.sources, normalized)
	}
	if len(sources) == 0 {
		return nil, errors.New("no source of the log is given")
	}
	return c, nil
}

func normalizeSource(source string) (string, error) {
	if parsed, err := url.Parse(source); err == nil && isURL(source) && parsed.Host != "" {
		return strings.TrimRight(source, "/"), nil
	}
	if info, err := os.Stat(source); err == nil && info.IsDir() {
		return source, nil
	}
	if host, port, err := net.SplitHostPort(source); err == nil && host != "" {
		if _, err := strconv.ParseUint(port, 10, 16); err == nil {
			return "http://" + source, nil
		}
	}
	return "", fmt.Errorf("source %q is not an HTTP URL, a host:port or an existing directory", source)
}

func isURL(source string) bool {
	return strings.HasPrefix(source, "http://") || strings.HasPrefix(source, "https://")
}

// GenesisHash returns the trust anchor.
func (c *Client) GenesisHash() schema.Hash { return c.genesisHash }

// Close closes the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// open returns the content at path. The error matches fs.ErrNotExist if the source lacks it.
func (c *Client) open(ctx context.Context, source, path string) (io.ReadCloser, error) {
	if !isURL(source) {
		return os.Open(filepath.Join(source, path))
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, source+"/"+path, nil)
	if err != nil {
		return nil, err
	}
	response, err := c.http.Do(request)
	if err != nil {
		return nil, temporaryError{errors.Unwrap(err)} // without the URL, which the caller names
	}
	if response.StatusCode == http.StatusOK {
		return response.Body, nil
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound || response.StatusCode == http.StatusGone {
		return nil, fmt.Errorf("HTTP status %d: %w", response.StatusCode, fs.ErrNotExist)
	}
	text, _ := io.ReadAll(io.LimitReader(response.Body, 200))
	return nil, temporaryError{fmt.Errorf("HTTP status %d: %q", response.StatusCode, strings.TrimSpace(string(text)))}
}

func (c *Client) read(ctx context.Context, source, path string, maxLength int) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, c.timeout)
	defer cancel()
	body, err := c.open(ctx, source, path)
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
func (c *Client) trySources(ctx context.Context, subject string, attempt func(source string) error) (err error) {
	c.Retry(ctx, func() (isDone bool) {
		var failures []error
		isDone, first := true, int(c.preferred.Load())
		for i := range c.sources {
			position := (first + i) % len(c.sources)
			if err = attempt(c.sources[position]); err == nil {
				c.preferred.Store(int64(position))
				return true
			}
			_, isTemporary := errors.AsType[temporaryError](err)
			isDone, failures = isDone && !isTemporary, append(failures, fmt.Errorf("%s: %w", c.sources[position], err))
		}
		err = fmt.Errorf("%w %s: %w", ErrUnavailable, subject, errors.Join(failures...))
		return isDone
	})
	return err
}

// Retry calls attempt with growing delays until it returns true, the timeout passes or ctx ends.
func (c *Client) Retry(ctx context.Context, attempt func() (isDone bool)) {
	deadline := time.Now().Add(c.timeout)
	for delay := minRetryDelay; !attempt() && time.Until(deadline) > delay; delay = min(2*delay, maxRetryDelay) {
		select {
		case <-time.After(delay):
		case <-ctx.Done():
			return
		}
	}
}

// ReadFrom calls check with each source's content at path, until it returns nil.
func (c *Client) ReadFrom(ctx context.Context, path string, check func(io.Reader) error) error {
	return c.trySources(ctx, path, func(source string) error {
		ctx, cancel := context.WithTimeout(ctx, snapshotTimeout)
		defer cancel()
		// The usual timeout applies until the content starts.
		timer := time.AfterFunc(c.timeout, cancel)
		body, err := c.open(ctx, source, path)
		if timer.Stop(); err != nil {
			return err
		}
		defer body.Close()
		return check(body)
	})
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
