package state

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

func TestRetentionIsNotLoweredBelowTheLifetimeOfValidCertificates(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t)
	signParameters := func(lifetime, retention time.Duration) *schema.Request {
		parameters := schema.DefaultParameters(lifetime)
		parameters.Retention = retention
		return h.signAsAdmins(&schema.SetParameters{Parameters: parameters})
	}
	const shortLifetime = testLifetime / 5
	h.refuse(schema.Conflict, "retention", signParameters(shortLifetime, shortLifetime))
	h.accept(signParameters(shortLifetime, testLifetime))
	h.advanceAge(testLifetime - time.Second)
	h.refuse(schema.Conflict, "retention", signParameters(shortLifetime, shortLifetime))
	h.advanceAge(time.Second)
	h.accept(signParameters(shortLifetime, shortLifetime))
}
