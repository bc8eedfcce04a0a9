package instances

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"k8s.io/apimachinery/pkg/types"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/schema"
)

const (
	// A pod gets podCertificateBurst certificates at once, and then one per podCertificateInterval. That keeps a
	// compromised node from using up the share of its pods' namespaces.
	podCertificateBurst    = 16
	podCertificateInterval = 10 * time.Second
	// certificatesPerInstance times the grant's MaxInstances is divided among namespaces. The cluster's allowance is 8
	// times that, and counts a certificate for up to a quarter longer than it is valid.
	certificatesPerInstance = 6
	// shareRetryDelay is the time until a namespace at its share is checked again.
	shareRetryDelay = 10 * time.Second
	// issueTimeout ends a call without a quorum, after which its request is signed anew.
	issueTimeout = time.Minute
)

// ErrNotHeld reports a certificate for an instance that SetPod has not admitted.
var ErrNotHeld = errors.New("the pod's instance is not admitted")

// A DelayError reports that a limit is reached, and that the call should be repeated after Delay.
type DelayError struct {
	Delay  time.Duration
	Reason string
}

func (e *DelayError) Error() string { return e.Reason }

// An allowance counts the unexpired certificates that the leaders have requested for each namespace.
type allowance struct {
	// mutex lets a Checkpointer read the counts after the client's loop has ended.
	mutex  sync.Mutex
	budget fairshare.Budget[string]
	// countsByMinute has those that expire in each Unix minute. None is left before firstMinute.
	countsByMinute map[int64]map[string]int
	firstMinute    int64
}

func (a *allowance) releaseExpired(now time.Time) {
	currentMinute := now.Unix() / 60
	for ; a.firstMinute < currentMinute && len(a.countsByMinute) > 0; a.firstMinute++ {
		for holder, count := range a.countsByMinute[a.firstMinute] {
			a.budget.Release(holder, count)
		}
		delete(a.countsByMinute, a.firstMinute)
	}
	a.firstMinute = currentMinute
}

// addCount records the expiry of certificates that the budget has granted.
func (a *allowance) addCount(namespace string, minute int64, count int) {
	if a.countsByMinute == nil {
		a.countsByMinute = map[int64]map[string]int{}
	}
	if a.countsByMinute[minute] == nil {
		a.countsByMinute[minute] = map[string]int{}
	}
	a.countsByMinute[minute][namespace] += count
}

// reserve returns nil if namespace holds as many certificates as remain free.
func (a *allowance) reserve(namespace string, now time.Time, lifetime time.Duration, capacity int) (cancel func()) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.releaseExpired(now)
	if !a.budget.Reserve(namespace, 1, capacity) {
		return nil
	}
	minute := now.Add(lifetime).Unix() / 60
	a.addCount(namespace, minute, 1)
	return func() {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if counts := a.countsByMinute[minute]; counts[namespace] > 0 {
			counts[namespace]--
			a.budget.Release(namespace, 1)
		}
	}
}

// GetDomain returns the cluster's domain.
func (r *Registry) GetDomain() string { return r.client.Chain().Genesis().Domain }

// BuildName returns the instance with uid of the service with label in namespace, or why the cluster can have none.
func BuildName(domain, label, namespace string, uid types.UID) (schema.InstanceName, error) {
	name := schema.InstanceName{Service: schema.JoinService(label, namespace), Instance: string(uid)}
	if err := errors.Join(schema.ValidateLabel("name", label), schema.ValidateLabel("namespace", namespace)); err != nil {
		return name, err
	}
	if dnsName := schema.InstanceDNSName(domain, name); len(dnsName) > schema.MaxDNSNameLength {
		return name, fmt.Errorf("name %s has %d characters, expected at most %d", dnsName, len(dnsName), schema.MaxDNSNameLength)
	}
	return name, name.Validate()
}

// IssueForPod returns a certificate for an instance of the pod with key, once its receipt is verified. Its error is
// ErrNotHeld, a *DelayError, or the client's.
func (r *Registry) IssueForPod(ctx context.Context, key types.NamespacedName, issue *schema.Issue) (*renewal.Certificate, error) {
	return r.awaitCertificate(ctx, func(scope *sched.Scope, done func(*renewal.Certificate, error)) {
		pod := r.pods[key]
		if pod == nil || string(pod.uid) != issue.Name.Instance || findInstance(pod.instances, issue.Name.Service) == nil {
			done(nil, ErrNotHeld)
			return
		}
		if pod.certificates == nil {
			pod.certificates = rate.NewLimiter(rate.Every(podCertificateInterval), podCertificateBurst)
		}
		if !pod.certificates.Allow() {
			done(nil, &DelayError{podCertificateInterval, fmt.Sprintf("pod %s requests more than %d certificates at once", key.Name, podCertificateBurst)})
			return
		}
		r.issueCertificate(scope, key.Namespace, issue, done)
	})
}

// IssueAndRelease is IssueForPod for an instance of namespace that needs no second certificate. Its lease ends afterwards.
func (r *Registry) IssueAndRelease(ctx context.Context, namespace string, issue *schema.Issue) (*renewal.Certificate, error) {
	return r.awaitCertificate(ctx, func(scope *sched.Scope, done func(*renewal.Certificate, error)) {
		if err := r.holdInstance(namespace, issue.Name); err != nil {
			done(nil, err)
			return
		}
		r.issueCertificate(scope, namespace, issue, func(certificate *renewal.Certificate, err error) {
			r.releaseInstance(issue.Name)
			done(certificate, err)
		})
	})
}

func (r *Registry) awaitCertificate(ctx context.Context, start func(*sched.Scope, func(*renewal.Certificate, error))) (*renewal.Certificate, error) {
	ctx, cancel := context.WithTimeout(ctx, issueTimeout)
	defer cancel()
	return blocking.Await(ctx, r.client, start)
}

func (r *Registry) issueCertificate(scope *sched.Scope, namespace string, issue *schema.Issue, done func(*renewal.Certificate, error)) {
	grant, lifetime := r.GetGrant(), r.config.GetLeaseLifetime()
	for _, limit := range []time.Duration{issue.Lifetime, grant.MaxLifetime} {
		if limit > 0 {
			lifetime = min(lifetime, limit)
		}
	}
	capacity := certificatesPerInstance * int(grant.MaxInstances)
	cancelReservation := r.allowance.reserve(namespace, time.Now(), lifetime, capacity)
	if cancelReservation == nil {
		done(nil, &DelayError{shareRetryDelay, fmt.Sprintf("namespace %s holds its share of the controller's %d unexpired certificates", namespace, capacity)})
		return
	}
	r.client.Core().RenewCertificate(scope, issue, func(certificate *renewal.Certificate, err error) {
		if submit.FindRejection(err) != nil {
			cancelReservation()
		}
		done(certificate, err)
	})
}
