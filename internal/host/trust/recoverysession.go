package trust

import (
	"errors"
	"slices"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A recoverySession is the part of a Session that fetches the records of admin recoveries.
type recoverySession struct {
	// listedEpochCount is the length of the chain when the peer last listed all its records, or 0. The sessions of one address share it.
	listedEpochCount *uint64
	// isRepairingChain keeps the reply to the GetChain of RepairChain from starting another.
	isRepairingChain bool
}

func newRecoverySession(previous *Session) recoverySession {
	if previous != nil {
		return recoverySession{listedEpochCount: previous.listedEpochCount}
	}
	return recoverySession{listedEpochCount: new(uint64)}
}

func (s *Session) observeRefusal(refusal *schema.Refusal) {
	if refusal.Code == schema.Unavailable { // also the code for a host whose head is ahead of the log
		*s.listedEpochCount = 0
	}
}

// fetchRecoveriesBefore lets the peer prove a recovery if reply ends the host's epoch, as every recovery does, or contradicts its chain.
func (s *Session) fetchRecoveriesBefore(reply *protocol.ChainReply, done func()) {
	checkContradiction := func(done func(bool, error)) {
		chain := s.store.GetChain()
		env.Compute(s.store.env, sched.Urgent, func() (bool, error) {
			extended, err := chain.Extend(reply.Links)
			return err != nil || reply.Head != nil && reply.Head.Seal.Epoch <= extended.Epoch() && extended.VerifyHead(reply.Head) != nil, nil
		}, done)
	}
	fetchRecords := func() {
		s.fetchRecoveries(0, func(latest *protocol.RecoveriesReply, err error) {
			if err != nil || latest.GetNextEndEpoch(0) == 0 {
				done()
				return
			}
			checkContradiction(func(isContradicted bool, _ error) {
				if !isContradicted {
					done()
					return
				}
				// An earlier recovery may have dropped a link of the chain. If this fails, so does the verification of reply.
				s.fetchRecoveries(min(s.store.GetChain().Epoch(), latest.Records[0].Terms.Epoch+1), func(*protocol.RecoveriesReply, error) { done() })
			})
		})
	}
	switch chain := s.store.GetChain(); {
	case chain == nil || len(reply.Links) == 0 && reply.Head == nil:
		done()
	case len(reply.Links) > 0:
		fetchRecords()
	default:
		env.Compute(s.store.env, sched.Urgent, func() (bool, error) { return chain.VerifyHead(reply.Head) == nil, nil }, func(isValid bool, _ error) {
			if isValid {
				done()
			} else {
				fetchRecords()
			}
		})
	}
}

// Poll is called every few seconds on an established connection. It asks each replica and relay once per epoch, since
// the one that supplied the link may have withheld a recovery, and again after it has been unavailable.
func (s *Session) Poll() {
	chain := s.store.GetChain()
	if chain == nil || *s.listedEpochCount == chain.Epoch()+1 {
		return
	}
	*s.listedEpochCount = chain.Epoch() + 1
	s.syncRecoveries(func(reply *protocol.RecoveriesReply, err error) {
		refusal, isRefused := errors.AsType[*schema.Refusal](err)
		if isComplete := err == nil && !reply.IsPending || isRefused && !refusal.Code.Temporary(); !isComplete {
			*s.listedEpochCount = 0
		} else if !s.peer.IsRelay() {
			s.store.editSnapshot(func(next *snapshot) { next.listedEpochCount = chain.Epoch() + 1 })
		}
	})
}

// syncRecoveries applies all the recoveries that the peer proves, and returns its latest page.
func (s *Session) syncRecoveries(done func(*protocol.RecoveriesReply, error)) {
	fetchEvicted := func(latest *protocol.RecoveriesReply) {
		s.fetchEvictedRecoveries(latest, 0, env.ThenRun(done, func() { done(latest, nil) }))
	}
	s.fetchRecoveries(0, env.Then(done, func(latest *protocol.RecoveriesReply) {
		// A sync from a dropped head is refused, so a record can be the only sign of a missing epoch.
		if slices.ContainsFunc(latest.Records, func(record schema.RecoveryRecord) bool {
			return record.Terms != nil && record.Terms.Epoch > s.store.GetChain().Epoch()
		}) {
			s.SyncChain(s.scope, env.ThenRun(done, func() { s.fetchRecoveries(0, env.Then(done, fetchEvicted)) }))
		} else {
			fetchEvicted(latest)
		}
	}))
}

// fetchEvictedRecoveries applies the records before page, which ends at endEpoch. It stops at a page
// whose first record the host has not verified, which bounds the page count of a faulty replica.
func (s *Session) fetchEvictedRecoveries(page *protocol.RecoveriesReply, endEpoch uint64, done func(error)) {
	endEpoch = page.GetNextEndEpoch(endEpoch)
	if s.peer.IsRelay() || endEpoch == 0 || !s.store.current.Load().hasRecovery(&page.Records[0]) {
		done(nil)
		return
	}
	s.fetchRecoveries(endEpoch, func(page *protocol.RecoveriesReply, err error) {
		if err != nil {
			done(err)
		} else {
			s.fetchEvictedRecoveries(page, endEpoch, done)
		}
	})
}

// fetchRecoveries calls GetRecoveries with endEpoch, and applies the valid records of the reply.
func (s *Session) fetchRecoveries(endEpoch uint64, done func(*protocol.RecoveriesReply, error)) {
	scope := s.scope.WithTimeout(callTimeout)
	done = env.CloseBefore(scope, done)
	CallPeer(scope, s.peer, &protocol.GetRecoveries{EndEpoch: endEpoch}, env.Then(done, func(reply *protocol.RecoveriesReply) {
		s.applyRecords(scope, reply.Records, func() { done(reply, nil) })
	}))
}

func (s *Session) applyRecords(scope *sched.Scope, records []schema.RecoveryRecord, done func()) {
	if len(records) == 0 {
		done()
		return
	}
	s.store.ApplyRecovery(&records[0], func(applyErr error) {
		s.RepairChain(scope, &records[0], func(repairErr error) {
			if err := errors.Join(applyErr, repairErr); err != nil {
				s.store.env.Logger.Debug("ignoring a recovery", "replica", s.peer.GetName(), "error", err)
			}
			s.applyRecords(scope, records[1:], done)
		})
	})
}

// RepairChain compares the links after record with the peer's, if the host's chain may mix both branches.
func (s *Session) RepairChain(scope *sched.Scope, record *schema.RecoveryRecord, done func(error)) {
	if s.isRepairingChain || !s.store.GetChain().MayHaveDroppedLink(record) {
		done(nil)
		return
	}
	s.isRepairingChain = true
	finish := func(err error) {
		s.isRepairingChain = false
		done(err)
	}
	fail := func(_ struct{}, err error) { finish(err) }
	CallPeer(scope, s.peer, &protocol.GetChain{Epoch: record.Terms.Epoch + 1}, env.Then(fail, func(reply *protocol.ChainReply) {
		s.store.switchBranch(record, reply.Links, nil, func(err error) {
			missing, isProofMissing := errors.AsType[*verify.MissingProofError](err)
			if !isProofMissing || s.peer.IsRelay() { // a relay does not serve GetConsistency
				finish(err)
				return
			}
			CallPeer(scope, s.peer, &protocol.GetConsistency{OldSize: missing.OldSize, NewSize: missing.NewSize}, env.Then(fail, func(consistency *protocol.ConsistencyReply) {
				s.store.switchBranch(record, reply.Links, consistency.Proof, finish)
			}))
		})
	}))
}
