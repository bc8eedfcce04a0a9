package largefleet

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/schema"
)

// crlTimeout follows the end of the last request of the shard.
const crlTimeout = 20 * time.Second

// A revocationLoad is the hosts of a shard that follow the CRL.
type revocationLoad struct {
	hosts []*simulatedHost
	// scheduled holds the revocations of the whole fleet that the hosts do not expect yet.
	scheduled []event
}

// revokeCertificate acts as the shard's operator. The instance then renews, as an agent does once the CRL lists it.
func (s *shard) revokeCertificate(e event) {
	target, row, finish := s.running[e.instance], &s.rows[e.instance], s.beginOperation()
	scope := s.operator.Lifetime.WithTimeout(requestTimeout)
	operation := &schema.RevokeCertificate{Name: s.getName(e.instance), Index: target.serial, KeepInstance: true}
	row.RevokedSerial, row.RevokedAt = target.serial, 0
	s.publishRow(e.instance)
	s.operator.Submitter.Execute(scope, submit.Request{Build: submit.Fixed(operation), Signers: []ed25519.PrivateKey{s.operator.Submitter.GetHostKey()}}, env.CloseBefore(scope, func(_ *submit.Result, err error) {
		defer finish()
		if s.result.Revocations = append(s.result.Revocations, s.newOutcome(e.at, err)); err != nil {
			return
		}
		row.RevokedAt = time.Now().UnixNano()
		s.publishRow(e.instance)
		if target.removal == nil && target.request == nil {
			s.requestCertificate(target, event{s.getElapsed(), e.instance, renewalEvent})
		}
	}))
}

func (s *shard) prepareRevocations(events []event) {
	s.revocations.scheduled = nil
	for _, e := range events {
		if e.kind == revocationEvent && len(s.revocations.hosts) > 0 {
			s.revocations.scheduled = append(s.revocations.scheduled, e)
		}
	}
}

func (s *shard) followRevocations(h *simulatedHost) {
	s.revocations.hosts = append(s.revocations.hosts, h)
	h.Revocations.Changes.Subscribe(func(struct{}) { s.observeList(h) })
	h.Revocations.Start()
}

// expectDueRevocations makes the hosts await each revocation whose time has come.
func (s *shard) expectDueRevocations() {
	r := &s.revocations
	for elapsed := s.getElapsed(); len(r.scheduled) > 0 && r.scheduled[0].at <= elapsed; r.scheduled = r.scheduled[1:] {
		for _, h := range r.hosts {
			h.unseenRevocations = append(h.unseenRevocations, r.scheduled[0].instance)
		}
	}
}

func (s *shard) observeList(h *simulatedHost) {
	if s.isRunning {
		s.expectDueRevocations()
	}
	list, now := h.Revocations.GetList(), time.Now()
	h.hasUnknownSerials = false
	h.unseenRevocations = slices.DeleteFunc(h.unseenRevocations, func(instance int32) bool {
		row := &s.rows[instance]
		h.hasUnknownSerials = h.hasUnknownSerials || row.RevokedSerial == 0
		if row.RevokedSerial == 0 || !list.IsSerialRevoked(row.RevokedSerial) {
			return false
		}
		revokedAt := now // The CRL may precede the receipt.
		if nanoseconds := row.RevokedAt; nanoseconds != 0 {
			revokedAt = time.Unix(0, nanoseconds)
		}
		s.result.Listings.record(revokedAt, now)
		return true
	})
}

// observeLateSerials checks each list again that has arrived before the serial of a revocation.
func (s *shard) observeLateSerials() {
	for _, h := range s.revocations.hosts {
		if h.hasUnknownSerials {
			s.observeList(h)
		}
	}
}

func (s *shard) awaitsRevocations() bool {
	s.expectDueRevocations()
	return time.Since(s.resolvers.stoppedAt) < crlTimeout && slices.ContainsFunc(s.revocations.hosts, func(h *simulatedHost) bool { return len(h.unseenRevocations) > 0 })
}

func (s *shard) finishRevocations() {
	for _, h := range s.revocations.hosts {
		for _, instance := range h.unseenRevocations {
			if revokedAt := s.rows[instance].RevokedAt; revokedAt != 0 {
				s.result.Listings.record(time.Unix(0, revokedAt), time.Time{})
			}
		}
		h.unseenRevocations = nil
	}
}
