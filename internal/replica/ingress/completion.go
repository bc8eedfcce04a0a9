package ingress

import (
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/crypto/rsaissuer"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/signing"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// maxInteractiveRequests is the number of unanswered requests up to which an account's signatures
// overtake the backlogs of other accounts.
const maxInteractiveRequests = 8

// publicationTimeout bounds the wait of a submission for which awaitsPublication holds, unless requiresPublication does too.
const publicationTimeout = 500 * time.Millisecond

// The completion is the entry replica's path from a request's entry to its answer. A committed
// head, its origin signature and the certificate's signature are obtained in parallel.
type completion struct {
	*Config
	finishSubmission func(*submission, protocol.Message)
	// added holds what has not been flushed.
	added        []*submission
	awaitingHead []*submission
	complete     []*submission
	replying     sched.DeferredCall
	// served holds the entries for which this replica has started an answer.
	served indexSet
}

// The result of a submission whose entry is in the log.
type result struct {
	index     int64
	head      *schema.Head
	signature *schema.Signature
	// signingErr is set if signature is invalid, and only a receipt may answer the submission.
	signingErr error
	// rsaSignature takes the place of signature, which is then zero, for the certificate of rsaRoot.
	rsaRoot      schema.RSARootID
	rsaSignature []byte
}

func (s *submission) isCertificate() bool { return schema.LogsCertificate(s.Verified.Operation) }

// needsOrigin reports whether the receipt is for stock tlog-proof verifiers too.
func (s *submission) needsOrigin() bool { return s.isCertificate() && !s.IsControl() }

// awaitsPublication reports whether the reply waits for the peers to get a checkpoint with the entry, although
// the receipt needs no origin signature. None can be signed once the quorum is lost.
func (s *submission) awaitsPublication() bool {
	return !s.isCertificate() && slices.ContainsFunc(s.waiters, func(w *waiter) bool { return w.client != nil })
}

// requiresPublication reports whether a success means that the checkpoint has the entry, whichever members crash next.
// Other operations succeed without an origin signature, so that admins can repair a cluster that cannot sign.
func (s *submission) requiresPublication() bool {
	switch s.Verified.Operation.(type) {
	case *schema.Register, *schema.Deregister, *schema.RevokeCertificate, *schema.RevokeInstance, *schema.RevokeToken,
		*schema.RevokeHost, *schema.RevokeHostAndTokens:
		return s.awaitsPublication()
	default:
		return false
	}
}

func (s *submission) selectLane() issuer.Lane {
	switch {
	case s.IsControl():
		return issuer.UrgentLane
	case len(s.tickets) > 0 && s.tickets[0].CountAccountTickets() <= maxInteractiveRequests:
		return issuer.InteractiveLane
	default:
		return issuer.BulkLane
	}
}

// selectHeadLane returns the greatest lane of the submissions that wait for an origin signature, if any does.
// A head is no control operation, so the issuer would reject it in UrgentLane.
func selectHeadLane(submissions []*submission) (lane issuer.Lane, isNeeded bool) {
	for _, s := range submissions {
		if s.needsOrigin() || s.awaitsPublication() {
			lane, isNeeded = max(lane, s.selectLane()), true
		}
	}
	return min(lane, issuer.InteractiveLane), isNeeded
}

func (c *completion) addExecuted(s *submission, index int64) {
	s.executed, s.index = true, index
	c.served.addIndex(index)
	if s.isCertificate() && index < c.Ledger.Log.FirstIndex() {
		c.finishSubmission(s, refusePruned(index)) // Retention is at least a certificate's lifetime.
		return
	}
	c.added = append(c.added, s)
}

func (c *completion) flush() { c.flushWithHead(0) }

// flushWithHead starts the signatures for what was added. Unless expectedSize is 0, the origin
// signature for that size goes in the same round trip, ahead of the head's quorum.
func (c *completion) flushWithHead(expectedSize int64) {
	added := c.added
	c.added = nil
	if len(added) == 0 {
		return
	}
	var targetsByLane [issuer.LaneCount][]issuer.Target
	if lane, isNeeded := selectHeadLane(added); isNeeded && expectedSize != 0 {
		targetsByLane[lane] = []issuer.Target{{Kind: issuer.Head, Index: expectedSize}}
	}
	byIndex := map[int64][]*submission{}
	for _, s := range added {
		if !s.isCertificate() {
			continue
		}
		if s.usesRSA() {
			c.signWithRSA(s)
			continue
		}
		byIndex[s.index] = append(byIndex[s.index], s)
		lane := s.selectLane()
		targetsByLane[lane] = append(targetsByLane[lane], issuer.Target{Kind: issuer.Certificate, Index: s.index})
	}
	observeSignature := func(target issuer.Target, signature schema.Signature, err error) {
		if target.Kind == issuer.Certificate {
			for _, s := range byIndex[target.Index] {
				s.signature, s.stageEnds[stageSignature] = &signature, c.Scheduler.Now()
				if s.needsOrigin() {
					s.signingErr = err
					c.replyIfComplete(s, nil)
				} else {
					c.replyIfComplete(s, err)
				}
			}
			delete(byIndex, target.Index)
		}
	}
	for lane, targets := range slices.Backward(targetsByLane[:]) {
		c.Signer.Sign(targets, issuer.Lane(lane), signing.Timeout, observeSignature)
	}

	c.awaitingHead = append(c.awaitingHead, added...)
	if c.Committer.GetHead() != nil {
		c.observeCommit(c.Committer.GetHead())
	}
}

// observeCommit gives head to the submissions that it covers.
func (c *completion) observeCommit(head *schema.Head) {
	var needOrigin, unstored, unpublished []*submission
	c.awaitingHead = slices.DeleteFunc(c.awaitingHead, func(s *submission) bool {
		switch {
		case s.index >= head.Size:
			return !s.inWindow
		case s.needsOrigin():
			needOrigin = append(needOrigin, s)
		case s.requiresPublication():
			unstored = append(unstored, s)
		case s.awaitsPublication():
			unpublished = append(unpublished, s)
		default:
			s.head = head
			c.replyIfComplete(s, nil)
		}
		return true
	})
	if lane, isNeeded := selectHeadLane(needOrigin); isNeeded {
		c.Signer.SignHead(head, lane, signing.Timeout, func(signed *schema.Head, err error) {
			for _, s := range needOrigin {
				s.head = signed
				c.replyIfComplete(s, err)
			}
		})
	}
	if lane, isNeeded := selectHeadLane(unstored); isNeeded {
		c.replyAfterStorage(head, lane, unstored)
	}
	if lane, isNeeded := selectHeadLane(unpublished); isNeeded {
		// The request has committed, so it succeeds even while too few members can sign.
		c.Signer.SignHead(head, lane, publicationTimeout, func(*schema.Head, error) {
			for _, s := range unpublished {
				s.head = head
				c.replyIfComplete(s, nil)
			}
		})
	}
}

// replyAfterStorage answers submissions once head has its origin signature and a quorum has stored it. If either
// fails, the callers get a temporary refusal, and repeat their requests or report an unknown outcome.
func (c *completion) replyAfterStorage(head *schema.Head, lane issuer.Lane, submissions []*submission) {
	replyToAll := func(err error) {
		for _, s := range submissions {
			s.head = head
			c.replyIfComplete(s, err)
		}
	}
	c.Signer.SignHead(head, lane, signing.Timeout, func(_ *schema.Head, err error) {
		if err != nil {
			replyToAll(err)
		} else {
			c.StoreCheckpoint(head.Size, signing.Timeout, replyToAll)
		}
	})
}

// replyIfComplete is called after each part of a result has arrived or failed.
func (c *completion) replyIfComplete(s *submission, err error) {
	switch {
	case err != nil:
		c.finishSubmission(s, signing.RefuseLogged(s.index, err))
	case s.inWindow && s.head != nil && (s.signature != nil || !s.isCertificate()):
		c.complete = append(c.complete, s)
		c.replying.Request(c.Scheduler, c.sendReplies)
	}
}

func (c *completion) sendReplies() {
	complete := c.complete
	c.complete = nil
	replies, view := make([]protocol.Message, len(complete)), c.Executor.GetView()
	c.Scheduler.Go(sched.Urgent, func() {
		for i, s := range complete {
			if s.signingErr != nil {
				replies[i] = c.buildUnsignedReply(s, view)
			} else {
				replies[i] = c.buildReply(s)
			}
		}
	}, func() {
		for i, s := range complete {
			c.finishSubmission(s, replies[i])
		}
	})
}

// buildReply runs off the loop. The state can remember a request for longer than the log keeps its entry. Hashes are
// never pruned, so the receipt of a change is then rebuilt from the request.
func (c *completion) buildReply(s *submission) protocol.Message {
	if s.usesRSA() {
		return c.Signer.BuildRSAReply(rsaissuer.Target{Root: s.rsaRoot, Index: s.index}, s.head, s.rsaSignature)
	}
	if s.isCertificate() || s.index >= c.Ledger.Log.FirstIndex() {
		return c.Signer.BuildReply(s.index, s.head, s.signature)
	}
	proof, err := c.Ledger.Log.ProveInclusion(s.index, s.head.Size)
	if err != nil {
		return signing.RefuseLogged(s.index, err)
	}
	entry := schema.MarshalEntry(&schema.ChangeEntry{Request: *s.Verified.Request})
	if tlog.CheckRecord(tlog.RecordProof(proof), s.head.Size, s.head.Root, s.index, tlog.RecordHash(entry)) != nil {
		return refusePruned(s.index) // The entry has other approvals.
	}
	return &protocol.Committed{Receipt: schema.Receipt{Index: s.index, Entry: entry, Proof: proof, Head: *s.head}}
}

// buildUnsignedReply answers for a certificate whose signature has failed, off the loop. The shares of a
// retired root are erased, so its entry gets a receipt without the certificate.
func (c *completion) buildUnsignedReply(s *submission, view *state.View) protocol.Message {
	reply := c.Signer.BuildReply(s.index, s.head, nil)
	if committed, isCommitted := reply.(*protocol.Committed); isCommitted {
		entry, _ := schema.ParseEntry(committed.Receipt.Entry) // An error leaves no certificate entry.
		if logged, isCertificate := entry.(*schema.CertificateEntry); isCertificate && !view.IsIssuerTrusted(&logged.Terms) {
			return reply
		}
	}
	return signing.RefuseLogged(s.index, s.signingErr)
}

// refusePruned returns the final answer to a committed request without a receipt.
func refusePruned(index int64) protocol.Message {
	return &protocol.Refused{Refusal: *protocol.RefusePruned(index)}
}
