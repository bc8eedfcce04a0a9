package relay

import (
	"errors"
	"fmt"
	"net/netip"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/read"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/schema"
)

const (
	registrationCheckInterval = 250 * time.Millisecond
	// registrationTimeout bounds one attempt, and is the least time between the starts of two.
	registrationTimeout = 5 * time.Second
	// leaseRenewalCount is the number of renewals in one lifetime of a lease.
	leaseRenewalCount = 3
)

var errNotGranted = errors.New("the host's group is not granted service " + schema.RelayGrant)

// A registration keeps a granted relay's endpoint in the log, where hosts discover it. The host's heartbeats remove that of a killed relay.
type registration struct {
	host *host.Host
	// scope ends with the withdrawal.
	scope *sched.Scope
	// getAddress is CoreConfig.GetAddress.
	getAddress func(replicaAddress string) (netip.AddrPort, error)
	// findAddress reads the mirror. It returns "" for an absent name, and an error unless the mirror is fresh.
	findAddress func(schema.InstanceName) (string, error)
	// isListed says whether the mirror had the endpoint when it was last fresh.
	isListed bool

	// name and address are those of the last request, and renewAt is zero until one has committed.
	name                   schema.InstanceName
	address                string
	renewAt, nextAttemptAt time.Duration
	lastErr                error
}

// leaseTerms are what a replica says about the host's endpoint as a relay. Without the grant, name is zero.
type leaseTerms struct {
	name     schema.InstanceName
	lifetime time.Duration
}

// maintainEndpoint registers the endpoint whenever it is missing or due.
func (r *registration) maintainEndpoint() {
	r.scope.After(registrationCheckInterval, r.maintainEndpoint)
	address, err := r.findAddress(r.name)
	if err != nil {
		return
	}
	now := r.host.Now()
	if r.isListed = address != "" && address == r.address; now < r.nextAttemptAt || r.isListed && now < r.renewAt {
		return
	}
	r.nextAttemptAt = now + registrationTimeout
	scope, wasListed := r.scope.WithTimeout(registrationTimeout), r.isListed
	r.registerEndpoint(scope, env.CloseBefore(scope, func(_ *submit.Result, err error) {
		if err == nil && !wasListed {
			r.host.Logger.Info("relay registered", "name", r.name, "address", r.address)
		} else if err != nil && r.scope.Err() == nil && (r.lastErr == nil || err.Error() != r.lastErr.Error()) {
			r.host.Logger.Warn("cannot register the relay for discovery", "error", err)
		}
		r.lastErr = err
	}))
}

func (r *registration) registerEndpoint(scope *sched.Scope, done func(*submit.Result, error)) {
	r.host.Reader.GetStatus(scope, env.Then(done, func(statuses []read.MemberStatus) {
		terms, member, err := findAgreedTerms(statuses, r.host.Trust.GetChain().Latest().MaxFaulty())
		if err != nil {
			done(nil, err)
			return
		}
		env.Compute(r.host.Env, sched.Urgent, func() (netip.AddrPort, error) { return r.getAddress(member.Address) }, env.Then(done, func(address netip.AddrPort) {
			r.name, r.address = terms.name, address.String()
			r.host.ChangeInstance(scope, &schema.Register{Name: r.name, Address: r.address}, env.Then(done, func(result *submit.Result) {
				r.renewAt = r.host.Now() + terms.lifetime/leaseRenewalCount
				done(result, nil)
			}))
		}))
	}))
}

// Withdraw removes the relay's endpoint for good, and calls done within registrationTimeout. The Core goes on serving.
func (c *Core) Withdraw(done func()) {
	r := c.registration
	if r.scope.Close(); r.address == "" {
		done()
		return
	}
	scope := r.host.Lifetime.WithTimeout(registrationTimeout)
	r.host.ChangeInstance(scope, &schema.Deregister{Name: r.name}, env.CloseBefore(scope, func(_ *submit.Result, err error) {
		if err != nil {
			r.host.Logger.Warn("cannot withdraw the relay's endpoint", "name", r.name, "error", err)
		}
		done()
	}))
}

// findAgreedTerms returns the terms that more than maxFaulty members report, and one of those members.
func findAgreedTerms(statuses []read.MemberStatus, maxFaulty int) (leaseTerms, *schema.Member, error) {
	counts := map[leaseTerms]int{}
	for _, reply := range statuses {
		if reply.Status == nil {
			continue
		}
		terms := leaseTerms{reply.Status.RelayName, reply.Status.Parameters.CertificateLifetime}
		counts[terms]++
		if counts[terms] <= maxFaulty {
			continue
		}
		if terms.name == (schema.InstanceName{}) {
			return terms, nil, errNotGranted
		}
		return terms, &reply.Member, nil
	}
	return leaseTerms{}, nil, fmt.Errorf("fewer than %d replicas agree on the host's grant", maxFaulty+1)
}
