package ingress

import (
	"slices"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/signing"
	"github.com/lomafreight/septet/schema"
)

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
}

// The result of a submission whose entry is in the log.
type result struct {
	index     int64
	head      *schema.Head
	signature *schema.Signature
}

func (s *submission) isCertificate() bool {
	switch s.Verified.Operation.(type) {
	case *schema.Issue, *schema.RenewTransport:
		return true
	default:
		return false
	}
}

// needsOrigin reports whether the receipt is for stock tlog-proof verifiers too.
func (s *submission) needsOrigin() bool { return s.isCertificate() && !s.IsControl() }

func (c *completion) addExecuted(s *submission, index int64) {
	s.executed, s.index = true, index
	if s.isCertificate() && index < c.Ledger.Log.FirstIndex() {
		// Retention is at least a certificate's lifetime. This refusal makes the author sign a new request.
		c.finishSubmission(s, &protocol.Refused{Refusal: *schema.Refuse(schema.Expired, "the certificate at index %d has expired and is pruned", index)})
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
	var control, service []issuer.Target
	if expectedSize != 0 && slices.ContainsFunc(added, (*submission).needsOrigin) {
		service = append(service, issuer.Target{Kind: issuer.Head, Index: expectedSize})
	}
	byIndex := map[int64][]*submission{}
	for _, s := range added {
		if !s.isCertificate() {
			continue
		}
		byIndex[s.index] = append(byIndex[s.index], s)
		if target := (issuer.Target{Kind: issuer.Certificate, Index: s.index}); s.IsControl() {
			control = append(control, target)
		} else {
			service = append(service, target)
		}
	}
	observeSignature := func(target issuer.Target, signature schema.Signature, err error) {
		if target.Kind == issuer.Certificate {
			for _, s := range byIndex[target.Index] {
				s.signature = &signature
				c.replyIfComplete(s, err)
			}
			delete(byIndex, target.Index)
		}
	}
	c.Signer.Sign(control, true, signing.Timeout, observeSignature)
	c.Signer.Sign(service, false, signing.Timeout, observeSignature)

	c.awaitingHead = append(c.awaitingHead, added...)
	if c.Committer.GetHead() != nil {
		c.observeCommit(c.Committer.GetHead())
	}
}

// observeCommit gives head to the submissions that it covers.
func (c *completion) observeCommit(head *schema.Head) {
	var needOrigin []*submission
	c.awaitingHead = slices.DeleteFunc(c.awaitingHead, func(s *submission) bool {
		switch {
		case s.index >= head.Size:
			return !s.inWindow
		case s.needsOrigin():
			needOrigin = append(needOrigin, s)
		default:
			s.head = head
			c.replyIfComplete(s, nil)
		}
		return true
	})
	if len(needOrigin) > 0 {
		c.Signer.SignHead(head, signing.Timeout, func(signed *schema.Head, err error) {
			for _, s := range needOrigin {
				s.head = signed
				c.replyIfComplete(s, err)
			}
		})
	}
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
	replies := make([]protocol.Message, len(complete))
	c.Scheduler.Go(sched.Urgent, func() {
		for i, s := range complete {
			replies[i] = c.Signer.BuildReply(s.index, s.head, s.signature)
		}
	}, func() {
		for i, s := range complete {
			c.finishSubmission(s, replies[i])
		}
	})
}
