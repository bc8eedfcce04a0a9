package agent

import (
	"context"
	"crypto/x509"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/lomafreight/septet/internal/agent/grant"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// Each released certificate counts toward the host's allowance until it expires. This file keeps claims from using all of that.

const (
	// Claims leave 1/reserveDivisor of the allowance. The cluster shortens lifetimes as far as it can before they reach that.
	reserveDivisor = 8
	// A user with less than 1/lightUserDivisor of the allowance may use the reserve.
	lightUserDivisor = 64
	// grantMaxAge is how long the agent uses the allowance that it has read.
	grantMaxAge = time.Minute
)

// recordCertificate notes a certificate of the claim that is valid at now. The cluster rounds its end up by a quarter at most.
func (c *claim) recordCertificate(leaf *x509.Certificate, now time.Time) {
	maps.DeleteFunc(c.expiries, func(_ int64, expiry time.Time) bool { return expiry.Before(now) })
	if serial := leaf.SerialNumber.Int64(); c.expiries[serial].IsZero() {
		c.expiries[serial] = now.Add(leaf.NotAfter.Sub(leaf.NotBefore) * 5 / 4)
	}
}

func (u *claimant) addExpiries(expiries map[int64]time.Time) {
	for _, expiry := range expiries {
		index, _ := slices.BinarySearchFunc(u.expiries, expiry, time.Time.Compare)
		u.expiries = slices.Insert(u.expiries, index, expiry)
	}
}

// countCertificates returns how much of the allowance the claims of userID, and those of all users, take once they have ended.
func (s *claimSet) countCertificates(userID int, now time.Time) (userCount, totalCount int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for id, user := range s.users {
		expiredCount, _ := slices.BinarySearchFunc(user.expiries, now, time.Time.Compare)
		user.expiries = user.expiries[expiredCount:]
		count := int64(len(user.expiries) + user.claimCount)
		totalCount += count
		if id == userID {
			userCount = count
		}
	}
	return userCount, totalCount
}

// checkAllowance refuses a claim that would take from the reserve. It calls getAllowance only if the least allowance is too small.
func (s *claimSet) checkAllowance(userID int, now time.Time, getAllowance func() (int64, error)) error {
	userCount, totalCount := s.countCertificates(userID, now)
	isWithin := func(allowance int64) bool {
		return totalCount < allowance-allowance/reserveDivisor || userCount < allowance/lightUserDivisor
	}
	if isWithin(state.ComputeAllowance(0)) {
		return nil
	}
	allowance, err := getAllowance()
	if err != nil || isWithin(allowance) {
		return err
	}
	return refuseClaim(http.StatusTooManyRequests, "the claims of user ID %d have %d unexpired certificates, and those of all users %d of the host's allowance of %d; "+
		"request shorter lifetimes, or raise max_instances of the host's group", userID, userCount, totalCount, allowance)
}

// An allowanceCache holds the allowance of the host's grant. The zero value has none.
type allowanceCache struct {
	mutex     sync.Mutex
	allowance int64
	readAt    time.Time
}

func (c *allowanceCache) getAllowance(ctx context.Context, client *blocking.Client) (int64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if time.Since(c.readAt) < grantMaxAge {
		return c.allowance, nil
	}
	granted, err := blocking.Await(ctx, client, func(scope *sched.Scope, done func(*schema.Grant, error)) {
		grant.Read(client.Core(), scope, done)
	})
	if err != nil {
		return 0, fmt.Errorf("read the host's grant: %w", err)
	}
	c.allowance, c.readAt = state.ComputeAllowance(granted.MaxInstances), time.Now()
	return c.allowance, nil
}
