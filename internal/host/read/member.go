package read

import (
	"encoding/json"
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A MemberStatus holds either a member's Status or the reason why there is none.
type MemberStatus struct {
	Member schema.Member
	Status *protocol.Status
	// The member read its clock within RoundTrip after SentAt.
	SentAt    time.Time
	RoundTrip time.Duration
	Err       error
	// AddressErr is set beside Status if the member has answered at another address, and does not at Member.Address.
	AddressErr error
}

// GetStatus asks each member of the latest epoch for its status. It needs no quorum, and fails
// only if the host has no epoch chain and no replica supplies one.
func (r *Reader) GetStatus(scope *sched.Scope, done func([]MemberStatus, error)) {
	r.EnsureChain(scope, env.ThenRun(done, func() {
		r.pollMembers(scope, r.peers.ConnectToMember, func(bool) {
			chain := r.trust.GetChain()
			statuses := make([]MemberStatus, len(chain.Latest().Members))
			for i, member := range chain.Latest().Members {
				statuses[i].Member = member
			}
			env.ForEach(statuses, func(status *MemberStatus, done func()) { r.fillStatus(scope, status, done) }, func() {
				r.fetchReportedEpochs(scope, statuses, func() {
					if r.trust.GetChain().Epoch() == chain.Epoch() {
						done(statuses, nil)
					} else {
						r.GetStatus(scope, done)
					}
				})
			})
		})
	}))
}

func (r *Reader) fillStatus(scope *sched.Scope, s *MemberStatus, done func()) {
	callScope, startedAt := scope.WithTimeout(memberTimeout), r.env.Now()
	s.SentAt = r.env.WallTime()
	peers.CallMember(r.peers, callScope, &s.Member, &protocol.GetStatus{}, func(reply *protocol.StatusReply, err error) {
		callScope.Close()
		if s.RoundTrip, s.Err = r.env.Now()-startedAt, err; err == nil {
			s.Status, s.Err = DecodeStatus(reply)
		}
		if s.Err != nil {
			done()
			return
		}
		addressScope := scope.WithTimeout(memberTimeout)
		r.peers.CheckLoggedAddress(addressScope, &s.Member, func(err error) {
			addressScope.Close()
			s.AddressErr = err
			done()
		})
	})
}

// DecodeStatus returns the unverified contents of reply.
func DecodeStatus(reply *protocol.StatusReply) (*protocol.Status, error) {
	status := new(protocol.Status)
	if err := json.Unmarshal(reply.JSON, status); err != nil {
		return nil, fmt.Errorf("decode status: %w", err)
	}
	return status, nil
}

// fetchReportedEpochs asks each member that reports a later epoch than the chain has for its chain.
// The poll may have ended before a slow member, or the only one that knows that epoch, has replied.
func (r *Reader) fetchReportedEpochs(scope *sched.Scope, statuses []MemberStatus, done func()) {
	scope = scope.WithTimeout(memberTimeout)
	env.ForEach(statuses, func(s *MemberStatus, done func()) {
		if s.Status == nil || s.Status.Epoch <= r.trust.GetChain().Epoch() {
			done()
			return
		}
		syncChainOf(scope, &s.Member, r.peers.ConnectToMember, func(error) { done() }) // After a failure, its Status.Epoch shows the caller that the chain is short.
	}, func() {
		scope.Close()
		done()
	})
}

// UseMember calls use with a connection to the named member of the host's latest epoch. A failure of either is a *peers.ReplicaError.
func UseMember[T any](r *Reader, scope *sched.Scope, name string, use func(*peers.Connection, func(T, error)), done func(T, error)) {
	r.EnsureChain(scope, env.ThenRun(done, func() {
		member := r.trust.GetChain().Latest().ByName(name)
		if member == nil {
			done(*new(T), invalid.Errorf("epoch %d has no member named %q", r.trust.GetChain().Epoch(), name))
			return
		}
		finish := func(result T, err error) {
			if err != nil {
				err = &peers.ReplicaError{Replica: name, Err: err}
			}
			done(result, err)
		}
		r.peers.ConnectToMember(scope, member, env.Then(finish, func(connection *peers.Connection) { use(connection, finish) }))
	}))
}

// GetFleetReport returns the unverified JSON with which the named member answers call.
func (r *Reader) GetFleetReport(scope *sched.Scope, name string, call *protocol.GetFleetReport, done func([]byte, error)) {
	r.EnsureChain(scope, env.ThenRun(done, func() {
		member := r.trust.GetChain().Latest().ByName(name)
		if member == nil {
			done(nil, invalid.Errorf("epoch %d has no member named %q", r.trust.GetChain().Epoch(), name))
			return
		}
		peers.CallMember(r.peers, scope, member, call, env.Then(done, func(reply *protocol.StatusReply) { done(reply.JSON, nil) }))
	}))
}
