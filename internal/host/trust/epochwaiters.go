package trust

import (
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/net/protocol"
)

// maxWaitingByteCount bounds the unverified replies that one connection can make a process keep. Any one reply fits.
const maxWaitingByteCount = protocol.MaxReplyLength

var errTooManyWaiters = fmt.Errorf("its replies of unknown epochs have more than %d bytes", maxWaitingByteCount)

// An epochWaiter is a reply that names an epoch which the Store lacks.
type epochWaiter struct {
	// reply and done are nil once it has ended.
	reply protocol.Message
	done  func(error)
	// precedesDownload is set if the running download has started after the reply arrived.
	precedesDownload bool
}

// PrepareReply calls done once the peer has had the chance to supply what the verification of reply needs. Meanwhile
// the caller goes on hedging, so a peer that invents an epoch delays nothing. After an error, reply cannot be verified.
// The result is nil if done has been called. Otherwise it ends the wait without a call of done, and releases reply.
func (s *Session) PrepareReply(reply protocol.Message, done func(error)) (cancel func()) {
	if refused, isRefused := reply.(*protocol.Refused); isRefused {
		s.mayBeAhead = s.mayBeAhead || slices.Contains(droppedBranchCodes, refused.Code)
	}
	if !s.store.lacksEpochOfReply(reply) {
		done(nil)
		return nil
	}
	if s.waitingByteCount+measureReply(reply) > maxWaitingByteCount {
		done(errTooManyWaiters)
		return nil
	}
	waiter := &epochWaiter{reply: reply, done: done}
	s.waitingByteCount += measureReply(reply)
	s.epochWaiters = append(s.epochWaiters, waiter)
	s.syncForWaiters()
	return func() { s.releaseWaiter(waiter) }
}

func (s *Store) lacksEpochOfReply(reply protocol.Message) bool {
	switch reply := reply.(type) {
	case protocol.HeadReply:
		return s.LacksEpochOf(reply.GetHead())
	case *protocol.Rejection:
		chain := s.GetChain()
		return chain == nil || chain.Epoch() < reply.Epoch
	default:
		return false
	}
}

// measureReply omits the few KiB that each pending call can add.
func measureReply(reply protocol.Message) int {
	if withHead, hasHead := reply.(protocol.HeadReply); hasHead {
		return withHead.MeasureContent()
	}
	return 0
}

func (s *Session) releaseWaiter(waiter *epochWaiter) {
	s.waitingByteCount -= measureReply(waiter.reply)
	*waiter = epochWaiter{}
}

func (s *Session) syncForWaiters() {
	if s.isSyncingForWaiters || len(s.epochWaiters) == 0 {
		return
	}
	s.isSyncingForWaiters = true
	for _, waiter := range s.epochWaiters {
		waiter.precedesDownload = true
	}
	s.SyncChain(s.scope, func(error) { // If this fails, so does the verification of the replies.
		s.finishWaiters()
		s.isSyncingForWaiters = false
		s.syncForWaiters()
	})
}

// finishWaiters serves a waiter only with a download that has started after its reply, or that has supplied its epoch.
func (s *Session) finishWaiters() {
	var err error
	if s.store.GetChain() == nil {
		err = ErrNotMember
	}
	waiters := s.epochWaiters
	s.epochWaiters = nil
	for _, waiter := range waiters {
		switch done := waiter.done; {
		case done == nil:
		case waiter.precedesDownload || !s.store.lacksEpochOfReply(waiter.reply):
			s.releaseWaiter(waiter)
			done(err)
		default:
			s.epochWaiters = append(s.epochWaiters, waiter)
		}
	}
}
