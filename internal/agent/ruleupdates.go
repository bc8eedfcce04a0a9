package agent

import (
	"context"
	"errors"
	"reflect"
	"sync"

	"github.com/lomafreight/septet/internal/config"
)

var errRulesPending = errors.New("the user database has not answered for the [[claim]] rules")

// ruleUpdates gives the configured claim rules to the claimSet, which looks up their users and may therefore block.
type ruleUpdates struct {
	// applyMutex orders the lookups.
	applyMutex sync.Mutex
	// applied is closed once the claimSet has the first rules.
	applied     chan struct{}
	markApplied sync.Once

	mutex sync.Mutex
	rules []config.ClaimRule
}

func (u *ruleUpdates) getRules() []config.ClaimRule {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	return u.rules
}

// updateClaimRules waits for at most sharedWaitTimeout. The rules then apply once the user database has answered.
func (a *agent) updateClaimRules(rules []config.ClaimRule) {
	u := &a.claimRules
	u.mutex.Lock()
	u.rules = rules
	u.mutex.Unlock()
	err := runWithTimeout(sharedWaitTimeout, func() {
		u.applyMutex.Lock()
		defer u.applyMutex.Unlock()
		a.claims.setRules(u.getRules(), a.logger)
		u.markApplied.Do(func() { close(u.applied) })
	})
	if err != nil {
		a.logger.Warn("the [[claim]] rules apply once their users are known", "error", err)
	}
}

// serveClaimsAfterRules is the component serveClaims. Without the rules it would refuse, and so end, the claims of the previous agent.
func (a *agent) serveClaimsAfterRules(ctx context.Context) error {
	if a.host.Agent.APISocket == "" {
		return nil
	}
	select {
	case <-a.claimRules.applied:
		return a.serveClaims(ctx)
	default:
		a.reportProblem(&a.apiSocketProblem, "cannot open agent.api_socket", errRulesPending)
	}
	select {
	case <-a.claimRules.applied:
		a.apiSocketProblem.err.Store(nil)
		return a.serveClaims(ctx)
	case <-ctx.Done():
		return nil
	}
}

// checkNewClaimRules does not check rules that equal accepted, so that they block no change of a service.
func checkNewClaimRules(rules, accepted []config.ClaimRule) error {
	if reflect.DeepEqual(rules, accepted) {
		return nil
	}
	return errors.Join(callWithTimeout(readTimeout, func() error { return checkClaimRules(rules) }))
}
