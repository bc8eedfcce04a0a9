package ingress

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/consensus/admission"
	"github.com/lomafreight/septet/internal/crypto/issuer"
	"github.com/lomafreight/septet/internal/replica/ordering"
	"github.com/lomafreight/septet/internal/replica/signing"
	"github.com/lomafreight/septet/schema"
)

type earlyTargetCounter struct {
	*signing.Signer
	count int
}

func (c *earlyTargetCounter) SignEarly(targets []issuer.Target) { c.count += len(targets) }

func TestStalledRequestsAreSignedEarlyOnlyAtALightLoad(t *testing.T) {
	for requestCount, expected := range map[int]int{minLightLoad - 1: minLightLoad, minLightLoad: 0} {
		f, counter := newFixture(t), new(earlyTargetCounter)
		f.frontend.Signer = counter
		batch := &ordering.Batch{Slot: f.frontend.Executor.GetSlot() + 1}
		for number := range requestCount {
			s := f.frontend.addSubmission(nil, schema.Hash{byte(number)}, &waiter{})
			f.frontend.window[s.Digest], s.inWindow, s.Verified.Request = s, true, &schema.Request{Operation: new(schema.Issue)}
			batch.Digests = append(batch.Digests, s.Digest)
		}
		f.Clock.RunFor(time.Second)
		f.frontend.ObserveProposal(batch)
		if counter.count != expected {
			t.Errorf("%d requests gave %d early targets, expected %d", requestCount, counter.count, expected)
		}
	}
}

func TestQuietHostsRequestIsSignedEarlyBesideABacklog(t *testing.T) {
	f, counter := newFixture(t), new(earlyTargetCounter)
	f.frontend.Signer = counter
	batch := &ordering.Batch{Slot: f.frontend.Executor.GetSlot() + 1}
	for number := range 2 * minLightLoad {
		s := f.frontend.addSubmission(nil, schema.Hash{byte(number)}, &waiter{})
		f.frontend.window[s.Digest], s.inWindow, s.Verified.Request = s, true, &schema.Request{Operation: new(schema.Issue)}
		batch.Digests = append(batch.Digests, s.Digest)
		if number == 0 {
			s.queue = &f.frontend.queue
			s.pushTicket(admission.Payer{Account: "host quiet"})
		}
	}
	f.Clock.RunFor(time.Second)
	f.frontend.ObserveProposal(batch)
	if counter.count != 2 {
		t.Errorf("there are %d early targets, expected the head and the quiet host's certificate", counter.count)
	}
}
