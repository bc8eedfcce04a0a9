// Package jwt holds the agent's JWT-SVIDs, and publishes the keys that verify them. See docs/jwt.md.
//
// Invariants: a token is served only while it is valid and its key is in the bundle. An instance has a bounded number of
// tokens, each with at most one request in flight, so no workload can use up the operations of its host. A wrong local
// clock neither delays nor repeats a renewal.
package jwt

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

const (
	// maxTokensPerInstance counts sets of audiences.
	maxTokensPerInstance = 32
	requestTimeout       = 30 * time.Second
	// retryInterval is how long the error of a request answers further calls.
	retryInterval = time.Second
	// renewalWaitTimeout bounds the wait of a caller for the successor of a token that is still valid.
	renewalWaitTimeout = time.Second
	sweepInterval      = time.Minute
)

// ErrTooManyAudiences lasts until a token of the instance expires.
var ErrTooManyAudiences = fmt.Errorf("it already has JWTs for %d sets of audiences", maxTokensPerInstance)

// A Cache is safe for concurrent use.
type Cache struct {
	issueJWT func(context.Context, schema.InstanceName, []string) (*blocking.JWT, error)

	mutex sync.Mutex
	// entries has, for each instance, one for each list of audiences.
	entries   map[schema.InstanceName]map[string]*entry
	nextSweep time.Time
}

type entry struct {
	// token is the latest, or nil. err is that of the last request.
	token *blocking.JWT
	err   error
	// expiry is that of token on the local clocks.
	expiry time.Time
	// finished is closed at the end of the running request, and nil without one.
	finished chan struct{}
	// nextRequest is the earliest time of another.
	nextRequest time.Time
}

// getTimeLeft is not positive without a token. The monotonic clock stops during a suspension, and the wall clock can be set back, so it asks both.
func (e *entry) getTimeLeft() time.Duration {
	return min(time.Until(e.expiry), time.Until(e.expiry.Round(0)))
}

// computeLocalExpiry returns the local time at which token expires, given that its request lasted from start to end.
func computeLocalExpiry(token *blocking.JWT, start, end time.Time) time.Time {
	timeLeft := min(token.Expiry.Sub(token.HeadTime), token.Expiry.Sub(token.IssuedAt)) // The clocks may have been set back before the head.
	// The backdating of the token is the skew that a leader's clock may have, so a local clock is wrong only beyond it.
	if start.Sub(token.HeadTime) > token.HeadTime.Sub(token.IssuedAt) {
		return start.Add(timeLeft)
	}
	return end.Add(min(timeLeft, token.Expiry.Sub(end)))
}

// NewCache returns an empty Cache that calls issueJWT for new tokens.
func NewCache(issueJWT func(context.Context, schema.InstanceName, []string) (*blocking.JWT, error)) *Cache {
	return &Cache{issueJWT: issueJWT, entries: map[schema.InstanceName]map[string]*entry{}}
}

// GetToken renews a token after half of its lifetime. While that fails, it returns the token until it expires.
func (c *Cache) GetToken(ctx context.Context, name schema.InstanceName, audiences []string, bundle *verify.Bundle) (string, error) {
	audiences = slices.Compact(slices.Sorted(slices.Values(audiences)))
	c.mutex.Lock()
	defer c.mutex.Unlock()
	e := c.findEntry(name, strings.Join(audiences, "\x00"))
	if e == nil {
		return "", ErrTooManyAudiences
	}
	isUsable := func() bool {
		return e.getTimeLeft() > 0 && bundle.HasJWTKey(e.token.Key)
	}
	if isUsable() && e.getTimeLeft() > e.token.Expiry.Sub(e.token.IssuedAt)/2 {
		return e.token.Token, nil
	}
	if e.finished == nil && !time.Now().Before(e.nextRequest) {
		e.finished = make(chan struct{})
		go c.renewToken(context.WithoutCancel(ctx), e, name, audiences)
	}
	// The token may end during the short wait, and the caller then waits for the result of the request.
	for finished := e.finished; finished != nil && finished == e.finished && ctx.Err() == nil; {
		var timeout <-chan time.Time
		if isUsable() {
			timeout = time.After(min(renewalWaitTimeout, e.getTimeLeft()/2))
		}
		c.mutex.Unlock()
		select {
		case <-finished:
		case <-timeout:
		case <-ctx.Done():
		}
		c.mutex.Lock()
		if isUsable() {
			break
		}
	}
	switch {
	case isUsable():
		return e.token.Token, nil
	case ctx.Err() != nil:
		return "", ctx.Err()
	case e.err != nil || e.token == nil:
		return "", e.err
	default:
		return "", fmt.Errorf("the latest JWT expires at %s by the local clock, or its key %d is not in the bundle", e.expiry.Format(time.RFC3339), e.token.Key)
	}
}

func (c *Cache) renewToken(ctx context.Context, e *entry, name schema.InstanceName, audiences []string) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	start := time.Now()
	token, err := c.issueJWT(ctx, name, audiences)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if e.err, e.nextRequest = err, time.Now().Add(retryInterval); err == nil {
		e.token, e.expiry = token, computeLocalExpiry(token, start, time.Now())
	}
	close(e.finished)
	e.finished = nil
}

// findEntry adds the entry if it is absent, and returns nil if the instance has too many.
func (c *Cache) findEntry(name schema.InstanceName, key string) *entry {
	if e := c.entries[name][key]; e != nil {
		return e
	}
	if now := time.Now(); now.After(c.nextSweep) {
		c.nextSweep = now.Add(sweepInterval)
		for other := range c.entries {
			c.removeExpired(other)
		}
	}
	if c.removeExpired(name); len(c.entries[name]) == maxTokensPerInstance {
		return nil
	} else if c.entries[name] == nil {
		c.entries[name] = map[string]*entry{}
	}
	c.entries[name][key] = new(entry)
	return c.entries[name][key]
}

func (c *Cache) removeExpired(name schema.InstanceName) {
	now := time.Now()
	maps.DeleteFunc(c.entries[name], func(_ string, e *entry) bool {
		return e.finished == nil && now.After(e.nextRequest) && e.getTimeLeft() <= 0
	})
	if len(c.entries[name]) == 0 {
		delete(c.entries, name)
	}
}
