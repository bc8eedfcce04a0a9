package largefleet

import (
	"errors"
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/reconcile"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/schema"
)

var errOvertaken = errors.New("the instance's next event came before its certificate")

// An instance is what a host.Identity is to an agent, with the plan in place of its timers. It implements reconcile.Renewer.
type instance struct {
	number int32
	// serial is that of the latest certificate, or 0.
	serial int64
	// request is nil while none is pending.
	request *sched.Scope
	// removal lasts from the stop until the receipt of the endpoint's removal.
	removal             *sched.Scope
	removalRequestCount int
}

func (i *instance) IsIssueDue() bool { return i.request != nil }

func (i *instance) HasValidCertificate() bool { return i.serial != 0 }

// Renew does nothing, since only the plan starts a request.
func (*instance) Renew() {}

func (*instance) SetEndpointError(error) {}

func (i *instance) cancelRequest() {
	if i.request != nil {
		i.request.Cancel(errOvertaken)
	}
}

func (s *shard) startInstance(e event) {
	h, name, started := s.getHost(e.instance), s.getName(e.instance), &instance{number: e.instance}
	s.running[e.instance] = started
	h.Endpoints.Hold(name, started)
	h.Endpoints.SetEndpoint(name, &reconcile.Endpoint{Address: getAddress(e.instance).String()})
	s.requestCertificate(started, e)
}

// requestCertificate retries until the timeout, which counts from the scheduled start of e.
func (s *shard) requestCertificate(i *instance, e event) {
	i.cancelRequest()
	timeout := requestTimeout
	if s.phase.Kind == overloadPhase && e.kind != quietRenewalEvent {
		timeout = overloadTimeout
	}
	h, finish := s.getHost(i.number), s.beginOperation()
	scope := h.Lifetime.WithTimeout(e.at + timeout - s.getElapsed())
	issue := &schema.Issue{Name: s.getName(i.number), PublicKeyInfo: s.leafKeys[h.Random.IntN(len(s.leafKeys))], AcceptsTerms: true}
	i.request = scope
	var handleResult func(*renewal.Certificate, error)
	handleResult = func(certificate *renewal.Certificate, err error) {
		if err != nil && scope.Err() == nil {
			s.result.Retries.add(err)
			scope.Sleep(env.MinRetryDelay, func() { h.RenewCertificate(scope, issue, handleResult) })
			return
		}
		if scope.Close(); i.request == scope {
			i.request = nil
		}
		if err == nil {
			err = s.recordCertificate(i, issue.Name, certificate)
		}
		outcomes := &s.result.Requests
		if e.kind == quietRenewalEvent {
			outcomes = &s.result.QuietRequests
		}
		*outcomes, h.lastOutcomeAt = append(*outcomes, s.newOutcome(e.at, err)), s.getElapsed()
		finish()
	}
	h.RenewCertificate(scope, issue, handleResult)
}

// recordCertificate relies on the host for the certificate's signature and receipt, and checks its name.
func (s *shard) recordCertificate(i *instance, expected schema.InstanceName, certificate *renewal.Certificate) error {
	if name, err := renewal.ParseInstanceName(certificate.Leaf); err != nil || name != expected {
		return fmt.Errorf("certificate %d names %q, expected %s", certificate.Receipt.Index, certificate.Leaf.DNSNames, expected)
	}
	i.serial = certificate.Receipt.Index
	if known := &s.rows[i.number]; known.StartIndex == 0 {
		if known.StartIndex = i.serial; s.phase.Duration > 0 {
			known.StartedAt = time.Now().UnixNano()
		}
		s.publishRow(i.number)
	}
	return nil
}

func (s *shard) stopInstance(e event) {
	h, name, stopped, finish := s.getHost(e.instance), s.getName(e.instance), s.running[e.instance], s.beginOperation()
	stopped.removal = h.Lifetime.WithTimeout(requestTimeout)
	stopped.removal.OnCancel(func() {
		var err error
		if s.rows[e.instance].StopIndex == 0 {
			err = fmt.Errorf("remove %s: %w", name, stopped.removal.Err())
		}
		delete(s.running, e.instance)
		s.result.Stops = append(s.result.Stops, s.newOutcome(e.at, err))
		finish()
	})
	stopped.cancelRequest()
	h.Endpoints.Unhold(name, stopped)
	h.Endpoints.Release(name)
}

// findStopped returns the stopped instance whose endpoint operation removes, or nil.
func (s *shard) findStopped(operation schema.Operation) *instance {
	var name schema.InstanceName
	switch operation := operation.(type) {
	case *schema.Deregister:
		name = operation.Name
	case *schema.Release:
		name = operation.Name
	}
	if number, found := s.findInstance(name); found && s.running[number] != nil && s.running[number].removal != nil {
		return s.running[number]
	}
	return nil
}

func (s *shard) countRemovalRequest(operation schema.Operation) {
	if stopped := s.findStopped(operation); stopped != nil {
		stopped.removalRequestCount++
	}
}

func (s *shard) observeRemoval(operation schema.Operation, receipt *schema.Receipt) {
	if stopped := s.findStopped(operation); stopped != nil {
		known := &s.rows[stopped.number]
		known.StopIndex, known.IsStopRepeated = receipt.Index, stopped.removalRequestCount > 1
		s.publishRow(stopped.number)
		stopped.removal.Close()
	}
}
