package node

import (
	"slices"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// The completion is the entry replica's path from a request's entry to its answer. A committed
// head, its origin signature and the certificate's signature are obtained in parallel.
type completion struct {
	*Node
	// added holds what has not been flushed.
	added        []*submission
	awaitingHead []*submission
	complete     []*submission
	replying     deferredCall
}

// The result of a submission whose entry is in the log.
type result struct {
	index     int64
	head      *schema.Head
	signature *schema.Signature
}

func (s *submission) isCertificate() bool {
	switch s.verified.Operation.(type) {
	case *schema.Issue, *schema.RenewTransport:
		return true
	default:
		return false
	}
}

// needsOrigin reports whether the receipt is for stock tlog-proof verifiers too.
func (s *submission) needsOrigin() bool { return s.isCertificate() && !s.isControl() }

func (c *completion) add(s *submission, index int64) {
	s.executed, s.index = true, index
	if s.isCertificate() && index < c.ledger.Log.FirstIndex() {
		// Retention is at least a certificate's lifetime. This refusal makes the author sign a new request.
		c.intake.finish(s, &protocol.Refused{Refusal: *schema.Refuse(schema.Expired, "the certificate at index %d has expired and is pruned", index)})
		return
	}
	c.added = append(c.added, s)
}

func (c *completion) flush() { c.flushWithHead(0) }

// flushWithHead starts the signatures for what was added. Unless expectedSize is 0, the origin
// signature for that size goes in the same round trip, ahead of the head's quorum.
func (c *completion) flushWithHead(expectedSize int64) {
	added := c.added
	if c.added = nil; len(added) == 0 {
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
		if target := (issuer.Target{Kind: issuer.Certificate, Index: s.index}); s.isControl() {
			control = append(control, target)
		} else {
			service = append(service, target)
		}
	}
	observeSignature := func(target issuer.Target, signature schema.Signature, err error) {
		if target.Kind == issuer.Certificate {
			for _, s := range byIndex[target.Index] {
				s.signature = &signature
				c.advance(s, err)
			}
			delete(byIndex, target.Index)
		}
	}
	c.signing.sign(control, true, signingTimeout, observeSignature)
	c.signing.sign(service, false, signingTimeout, observeSignature)

	c.awaitingHead = append(c.awaitingHead, added...)
	if c.committer.head != nil {
		c.observeCommit(c.committer.head)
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
			c.advance(s, nil)
		}
		return true
	})
	if len(needOrigin) > 0 {
		c.signing.signHead(head, signingTimeout, func(signed *schema.Head, err error) {
			for _, s := range needOrigin {
				s.head = signed
				c.advance(s, err)
			}
		})
	}
}

// advance is called after each part of a result has arrived or failed.
func (c *completion) advance(s *submission, err error) {
	switch {
	case err != nil:
		c.intake.finish(s, refuseLogged(s.index, err))
	case s.inWindow && s.head != nil && (s.signature != nil || !s.isCertificate()):
		c.complete = append(c.complete, s)
		c.replying.request(c.scheduler, c.reply)
	}
}

func (c *completion) reply() {
	complete := c.complete
	c.complete = nil
	replies := make([]protocol.Message, len(complete))
	c.scheduler.Go(sched.Urgent, func() {
		for i, s := range complete {
			replies[i] = c.buildReply(s.result)
		}
	}, func() {
		for i, s := range complete {
			c.intake.finish(s, replies[i])
		}
	})
}

// buildReply reads the receipt and assembles what the signature, if any, is for. It runs off the loop.
func (c *completion) buildReply(r result) protocol.Message {
	receipt, err := c.ledger.ReadReceipt(r.index, r.head)
	if err != nil {
		return refuseLogged(r.index, err)
	}
	reply := &protocol.Committed{Receipt: *receipt}
	if r.signature != nil {
		tbs, _, err := c.signing.deriveTBS(r.index, receipt.Entry)
		if err != nil {
			return refuseLogged(r.index, err)
		}
		reply.Signed = pki.Assemble(tbs, *r.signature)
	}
	return reply
}

func refuseLogged(index int64, cause error) protocol.Message {
	return &protocol.Refused{Refusal: *refuseFor(pollInterval, schema.Unavailable, "cannot answer for entry %d now: %v", index, cause)}
}
