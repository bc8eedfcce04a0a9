package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lomafreight/septet/internal/agent/claimapi"
	"github.com/lomafreight/septet/internal/agent/unixsocket"
	"github.com/lomafreight/septet/internal/agent/workloadapi"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

// This file decides who may hold which instance. See journal/septet-run.md.

const (
	// A claim costs up to three operations, so one user leaves 40% of the default grant's rate to the others.
	claimsPerSecond, claimBurst = 20, 250
	// predecessorTimeout is how long a claim waits for the end of another of the same instance, whose process may just have exited.
	predecessorTimeout = time.Second
	// reclaimTimeout is how long after the socket opens the agent keeps the instances of its predecessor for their callers.
	reclaimTimeout = 6 * time.Second
	// reservationTimeout is the part of reclaimTimeout in which only a repeated claim gets such an instance.
	// The rest lets a claim that has waited find the endpoint still registered.
	reservationTimeout = reclaimTimeout - time.Second
)

// A claimRule is a config.ClaimRule with numeric IDs.
type claimRule struct {
	config.ClaimRule
	caller ownership
}

func (r *claimRule) selectsCaller(c unixsocket.Caller) bool {
	return (r.caller.userID == workloadapi.AnyID || r.caller.userID == c.UserID) && (r.caller.groupID == workloadapi.AnyID || r.caller.groupID == c.GroupID)
}

// resolveClaimRules returns the rules whose user and group exist, and an error for the others.
func resolveClaimRules(rules []config.ClaimRule) (resolved []claimRule, err error) {
	for index, rule := range rules {
		if caller, lookupErr := lookupCaller(&config.Workload{User: rule.User, Group: rule.Group}); lookupErr == nil {
			resolved = append(resolved, claimRule{rule, caller})
		} else {
			err = errors.Join(err, fmt.Errorf("[[claim]] number %d: %w", index+1, lookupErr))
		}
	}
	return resolved, err
}

func checkClaimRules(rules []config.ClaimRule) error {
	_, err := resolveClaimRules(rules)
	return err
}

// A claim is one caller's hold on an instance.
type claim struct {
	caller     unixsocket.Caller
	name       schema.InstanceName
	extraNames []string
	// isInherited says that the previous agent has held the instance.
	isInherited bool
	// isRepeated is the value of claimapi.RepeatHeader.
	isRepeated bool
	// process is unknown unless the caller has sent claimapi.UntilExitHeader.
	process unixsocket.Process
	// expiries has, for each certificate, until when it counts toward the host's allowance once it is released.
	expiries map[int64]time.Time
	// ctx ends with the connection, or when the rules no longer allow the claim.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// ended is closed when the instance has left the registry, and released when the host no longer holds it for this claim.
	ended, released chan struct{}
	// isReleased is set when released is closed. The mutex of the claimSet guards it.
	isReleased bool
	// workloads holds only this instance, so it never becomes the default SVID of the user's other processes.
	workloads workloadapi.Index
}

// A claimSet holds the rules and the claims. The zero value allows none.
type claimSet struct {
	mutex  sync.Mutex
	rules  []claimRule
	claims map[schema.InstanceName]*claim
	// users is by user ID, and has those that a rule has selected.
	users map[int]*claimant
	// reservationDeadline is the end of reservationTimeout. It is set before the first call of add.
	reservationDeadline time.Time
	// reservations has the holders that the previous agent has stored. One lasts until the next claim of its instance ends.
	// It ends earlier with its process, or if that is unknown, after reclaimTimeout.
	reservations map[schema.InstanceName]claimHolder
	// holdersChanged, unless nil, has a value after a change of the claims or the reservations.
	holdersChanged chan struct{}
}

// A claimant is what one user takes from the host's grant.
type claimant struct {
	claimCount int
	// releasing has the ended claims whose instances the host still holds. The end of each closes and replaces releaseCommitted.
	releasing        map[schema.InstanceName]*claim
	releaseCommitted chan struct{}
	// expiries holds, in ascending order, those of the ended claims.
	expiries []time.Time
	limiter  *rate.Limiter
}

// setRules ends the claims that rules do not allow.
func (s *claimSet) setRules(rules []config.ClaimRule, logger *slog.Logger) {
	resolved, err := resolveClaimRules(rules)
	if err != nil {
		logger.Error("cannot apply a setting; correct it and reload the agent", "error", err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.rules = resolved
	for name, held := range s.claims {
		if _, err := s.findLimit(held.caller, name.Service, held.extraNames); err != nil {
			held.cancel(err)
		}
	}
	for name, holder := range s.reservations {
		if _, err := s.findLimit(holder.Caller, name.Service, holder.ExtraNames); err != nil {
			delete(s.reservations, name)
			s.recordChangeLocked()
		}
	}
}

func (s *claimSet) hasRule(caller unixsocket.Caller) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.rules, func(rule claimRule) bool { return rule.selectsCaller(caller) })
}

func (s *claimSet) checkRules(held *claim) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, err := s.findLimit(held.caller, held.name.Service, held.extraNames)
	return err
}

// findLimit returns the highest MaxInstances of the rules that allow the claim. The caller holds the mutex.
func (s *claimSet) findLimit(caller unixsocket.Caller, service string, extraNames []string) (limit int, err error) {
	for _, rule := range s.rules {
		lacksName := slices.ContainsFunc(extraNames, func(name string) bool { return !slices.Contains(rule.ExtraNames, name) })
		if rule.selectsCaller(caller) && schema.MatchesService(rule.Services, service) && !lacksName {
			limit = max(limit, int(rule.MaxInstances))
		}
	}
	if limit == 0 && len(extraNames) > 0 {
		return 0, refuseClaim(http.StatusForbidden, "no [[claim]] in the agent's configuration allows service %s with the extra names %q for %s", service, extraNames, caller)
	} else if limit == 0 {
		return 0, refuseClaim(http.StatusForbidden, "no [[claim]] in the agent's configuration allows service %s for %s", service, caller)
	}
	return limit, nil
}

func refuseClaim(status int, format string, arguments ...any) error {
	return &claimapi.StatusError{Status: status, Message: fmt.Sprintf(format, arguments...)}
}

// awaitReservation keeps held from taking the instance of a command that has outlasted the previous agent.
func (s *claimSet) awaitReservation(ctx context.Context, held *claim) error {
	holder, isReserved := s.findReservation(held.name)
	switch {
	case holder.Process.ID != 0:
		// A claim that is ending has predecessorTimeout, after which insert refuses held.
		if holder.Process != held.process && holder.Process.IsRunning() && s.find(held.name) == nil {
			return refuseClaim(http.StatusConflict, "process %d of %s holds instance %s", holder.Process.ID, holder.Caller, held.name)
		}
		return nil
	case !held.isInherited, held.isRepeated && (!isReserved || holder.Caller == held.caller):
		return nil
	}
	select {
	case <-time.After(time.Until(s.reservationDeadline)):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// add makes held a claim that lasts until ctx is done, once the user's rate allows it. The caller must then call remove.
func (s *claimSet) add(ctx context.Context, held *claim) error {
	if err := s.awaitReservation(ctx, held); err != nil {
		return err
	}
	if predecessor := s.find(held.name); predecessor != nil {
		select {
		case <-predecessor.ended:
		case <-time.After(predecessorTimeout):
		}
	}
	timeout := time.After(claimapi.ReleaseTimeout)
	limiter, releaseCommitted, err := s.insert(ctx, held)
	for releaseCommitted != nil {
		select {
		case <-releaseCommitted:
			limiter, releaseCommitted, err = s.insert(ctx, held)
		case <-timeout:
			return err
		}
	}
	if err != nil || held.isInherited { // The reconciler would release an inherited instance during the wait.
		return err
	}
	if err := limiter.Wait(held.ctx); err != nil {
		s.remove(held, false)
		return err
	}
	return nil
}

// insert returns a channel with its error if the end of a pending release would lift that.
func (s *claimSet) insert(ctx context.Context, held *claim) (_ *rate.Limiter, releaseCommitted <-chan struct{}, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	name, userID := held.name, held.caller.UserID
	limit, err := s.findLimit(held.caller, name.Service, held.extraNames)
	if err != nil {
		return nil, nil, err
	}
	if s.claims == nil {
		s.claims, s.users = map[schema.InstanceName]*claim{}, map[int]*claimant{}
	}
	if s.users[userID] == nil {
		s.users[userID] = &claimant{
			releasing: map[schema.InstanceName]*claim{}, releaseCommitted: make(chan struct{}), limiter: rate.NewLimiter(claimsPerSecond, claimBurst),
		}
	}
	user := s.users[userID]
	switch {
	case s.claims[name] != nil:
		return nil, nil, refuseClaim(http.StatusConflict, "a process of %s holds instance %s", s.claims[name].caller, name)
	case user.claimCount >= limit:
		return nil, nil, refuseClaim(http.StatusTooManyRequests, "user ID %d holds %d instances, and claim.max_instances is %d", userID, user.claimCount, limit)
	case user.claimCount+len(user.releasing) >= limit && user.releasing[name] == nil:
		return nil, user.releaseCommitted, refuseClaim(http.StatusTooManyRequests,
			"user ID %d holds %d instances, %d more await their release, and claim.max_instances is %d", userID, user.claimCount, len(user.releasing), limit)
	}
	held.ended, held.released, held.expiries = make(chan struct{}), make(chan struct{}), map[int64]time.Time{}
	held.ctx, held.cancel = context.WithCancelCause(ctx)
	s.claims[name] = held
	s.recordChangeLocked()
	user.claimCount++
	return user.limiter, nil, nil
}

// find returns nil if name is not claimed.
func (s *claimSet) find(name schema.InstanceName) *claim {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.claims[name]
}

// remove ends held. If isReleasing, its instance counts toward the user's limit until finishRelease.
func (s *claimSet) remove(held *claim, isReleasing bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	user := s.users[held.caller.UserID]
	delete(s.claims, held.name)
	delete(s.reservations, held.name)
	s.recordChangeLocked()
	user.claimCount--
	user.addExpiries(held.expiries)
	if isReleasing && !held.isReleased {
		user.releasing[held.name] = held
	}
	held.cancel(nil)
	close(held.ended)
}

// finishRelease may precede remove.
func (s *claimSet) finishRelease(held *claim) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	held.isReleased = true
	close(held.released)
	if user := s.users[held.caller.UserID]; user.releasing[held.name] == held {
		delete(user.releasing, held.name)
		close(user.releaseCommitted)
		user.releaseCommitted = make(chan struct{})
	}
}
