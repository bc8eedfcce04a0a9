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
	extraNames []string
	// ctx ends with the connection, or when the rules no longer allow the claim.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// ended is closed when the instance has left the registry.
	ended chan struct{}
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
}

type claimant struct {
	claimCount int
	limiter    *rate.Limiter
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
}

func (s *claimSet) hasRule(caller unixsocket.Caller) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.ContainsFunc(s.rules, func(rule claimRule) bool { return rule.selectsCaller(caller) })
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

// add returns a claim that lasts until ctx is done, once the user's rate allows it. The caller must then call remove.
func (s *claimSet) add(ctx context.Context, caller unixsocket.Caller, name schema.InstanceName, extraNames []string) (*claim, error) {
	if predecessor := s.find(name); predecessor != nil {
		select {
		case <-predecessor.ended:
		case <-time.After(predecessorTimeout):
		}
	}
	added, limiter, err := s.insert(ctx, caller, name, extraNames)
	if err != nil {
		return nil, err
	}
	if err := limiter.Wait(added.ctx); err != nil {
		s.remove(name)
		return nil, err
	}
	return added, nil
}

func (s *claimSet) insert(ctx context.Context, caller unixsocket.Caller, name schema.InstanceName, extraNames []string) (*claim, *rate.Limiter, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	limit, err := s.findLimit(caller, name.Service, extraNames)
	if err != nil {
		return nil, nil, err
	}
	if s.claims == nil {
		s.claims, s.users = map[schema.InstanceName]*claim{}, map[int]*claimant{}
	}
	if s.users[caller.UserID] == nil {
		s.users[caller.UserID] = &claimant{limiter: rate.NewLimiter(claimsPerSecond, claimBurst)}
	}
	user := s.users[caller.UserID]
	switch {
	case s.claims[name] != nil:
		return nil, nil, refuseClaim(http.StatusConflict, "a process of %s holds instance %s", s.claims[name].caller, name)
	case user.claimCount >= limit:
		return nil, nil, refuseClaim(http.StatusTooManyRequests, "user ID %d holds %d instances, and claim.max_instances is %d", caller.UserID, user.claimCount, limit)
	}
	added := &claim{caller: caller, extraNames: extraNames, ended: make(chan struct{})}
	added.ctx, added.cancel = context.WithCancelCause(ctx)
	s.claims[name] = added
	user.claimCount++
	return added, user.limiter, nil
}

// find returns nil if name is not claimed.
func (s *claimSet) find(name schema.InstanceName) *claim {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.claims[name]
}

func (s *claimSet) remove(name schema.InstanceName) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	removed := s.claims[name]
	delete(s.claims, name)
	s.users[removed.caller.UserID].claimCount--
	removed.cancel(nil)
	close(removed.ended)
}
