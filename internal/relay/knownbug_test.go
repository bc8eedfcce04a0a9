package relay

import (
	"testing"

	"github.com/lomafreight/septet/schema"
)

// This is an expected failure: it passes only while the bug shows. A host rotates its key and keeps its connections.
// Each admitted key is an account of its own, so only one should be admitted, or the relay should learn their host.
// See journal/bug-shares-of-retired-keys.md.
func TestKnownBugRelayAdmitsSeveralKeysOfOneHost(t *testing.T) {
	f := newFixture(t)
	var permits []*permit
	for number := range byte(4) {
		current := &permit{key: schema.PublicKey{1, number}}
		f.requireCode(current, 0)
		permits, f.denied = append(permits, current), append(f.denied, current.key) // the next rotation retires it
	}
	for _, retired := range permits {
		f.admit(retired, func(refusal *schema.Refusal) {
			if refusal != nil {
				t.Errorf("a retired key is refused with %v, so the bug is fixed: invert this test, and remove the known issue", refusal)
			}
		})
	}
	f.clock.RunFor(admissionLifetime)
}
