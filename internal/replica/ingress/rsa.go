package ingress

import (
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/crypto/rsaissuer"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// rsaRetryDelay is about the time in which a full backlog drains.
const rsaRetryDelay = 500 * time.Millisecond

func (s *submission) usesRSA() bool { return state.UsesRSA(s.Verified.Operation) }

// reserveRSABacklog refuses before the log what the RSA signers could not finish soon. It charges a caller and not
// the author, whose logged requests anyone can replay. No caller and no relay can fill the backlog.
func (f *Frontend) reserveRSABacklog(s *submission) *schema.Refusal {
	for _, w := range s.waiters {
		if s.rsaPayer = w.payer; f.rsaBacklog.reserve(w.payer, 1, rsaissuer.MaxBacklog) {
			return nil
		}
	}
	return protocol.RefuseFor(rsaRetryDelay, schema.Overloaded, "%s has a backlog of %d RSA certificates, and the host's share is full", f.Name, f.rsaBacklog.total.GetTotal())
}

// signWithRSA reads the entry, since only that names the root.
func (c *completion) signWithRSA(s *submission) {
	finish := func(signature []byte, err error) {
		s.signature, s.rsaSignature, s.signingErr = new(schema.Signature), signature, err
		c.replyIfComplete(s, nil)
	}
	var entry schema.Entry
	var err error
	c.Scheduler.Go(sched.Urgent, func() {
		var encoded []byte
		if encoded, err = c.Ledger.Log.ReadEntry(s.index); err == nil {
			entry, err = schema.ParseEntry(encoded)
		}
	}, func() {
		if logged, isCertificate := entry.(*schema.CertificateEntry); isCertificate {
			s.rsaRoot = logged.Terms.RSAIssuer.Root
		}
		if err != nil {
			finish(nil, err)
		} else {
			c.Signer.SignRSA(rsaissuer.Target{Root: s.rsaRoot, Index: s.index}, false, finish)
		}
	})
}
