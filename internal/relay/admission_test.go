package relay

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// A fixture is an admission whose replicas deny the keys in denied, or fail with err.
// The keys with the same first byte have one account.
type fixture struct {
	*testing.T
	*admission
	clock      *sched.Virtual
	denied     []schema.PublicKey
	err        error
	checkCount int
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{T: t, clock: new(sched.Virtual)}
	f.admission = newAdmission(f.clock, func(keys []schema.PublicKey, done func([]schema.Hash, error)) {
		f.checkCount++
		if len(keys) > protocol.MaxKeysPerCheck {
			t.Errorf("check has %d keys, expected at most %d", len(keys), protocol.MaxKeysPerCheck)
		}
		accounts := make([]schema.Hash, len(keys))
		for index, key := range keys {
			if !slices.Contains(f.denied, key) {
				accounts[index] = schema.Hash{key[0]}
			}
		}
		f.clock.After(10*time.Millisecond, func() { done(accounts, f.err) })
	})
	return f
}

// requireCode admits p and runs for a second. The code of an admission is 0.
func (f *fixture) requireCode(p *permit, expected schema.RefusalCode) {
	f.Helper()
	var codes []schema.RefusalCode
	f.admit(p, func(refusal *schema.Refusal) { codes = append(codes, getCode(refusal)) })
	f.clock.RunFor(time.Second)
	if !slices.Equal(codes, []schema.RefusalCode{expected}) {
		f.Fatalf("admit at %v gives %v, expected %v once", f.clock.Now(), codes, expected)
	}
}

func getCode(refusal *schema.Refusal) schema.RefusalCode {
	if refusal == nil {
		return 0
	}
	return refusal.Code
}

func TestAdmissionFollowsEnrolmentAndRevocation(t *testing.T) {
	f, p := newFixture(t), &permit{key: schema.PublicKey{1}}
	f.requireCode(new(permit), schema.Unauthorized)
	f.denied = []schema.PublicKey{p.key}
	f.requireCode(p, schema.Unauthorized)
	f.requireCode(p, schema.Unauthorized)
	f.denied = nil
	f.clock.RunFor(denialLifetime)
	for range 100 {
		f.requireCode(p, 0)
	}
	if f.checkCount != 5 {
		t.Errorf("replicas got %d checks, expected one for the denial and 4 in 100 s", f.checkCount)
	}
	f.denied = []schema.PublicKey{p.key}
	f.clock.RunFor(admissionLifetime)
	f.requireCode(p, schema.Unauthorized)
}

func TestAdmissionExpiresWithoutReplicas(t *testing.T) {
	f, p := newFixture(t), &permit{key: schema.PublicKey{1}}
	f.requireCode(p, 0)
	f.err = errors.New("unreachable")
	for f.clock.Now() < admissionLifetime {
		f.requireCode(p, 0)
	}
	f.requireCode(p, schema.Unavailable)
}

func TestAdmissionBoundsItsQueue(t *testing.T) {
	f, countByCode := newFixture(t), map[schema.RefusalCode]int{}
	for range maxQueuedPermits + 10 {
		f.admit(&permit{key: schema.PublicKey{1}}, func(refusal *schema.Refusal) { countByCode[getCode(refusal)]++ })
	}
	f.clock.RunFor(2 * time.Second)
	if countByCode[0] != maxQueuedPermits || countByCode[schema.Overloaded] != 10 || f.checkCount != maxQueuedPermits/protocol.MaxKeysPerCheck {
		t.Errorf("%d checks give %v, expected full batches, %d admissions and 10 refusals", f.checkCount, countByCode, maxQueuedPermits)
	}
}

func TestOneSourceCannotDelayAnotherSourcesCheck(t *testing.T) {
	f := newFixture(t)
	for index := range 3 * maxQueuedPermits {
		f.admit(&permit{key: schema.PublicKey{1, byte(index), byte(index >> 8)}, source: "flooding"}, func(*schema.Refusal) {})
	}
	checkCounts := map[schema.RefusalCode]int{}
	f.admit(&permit{key: schema.PublicKey{2}, source: "other"}, func(refusal *schema.Refusal) { checkCounts[getCode(refusal)] = f.checkCount })
	f.clock.RunFor(2 * time.Second)
	if checkCounts[0] != 1 {
		t.Errorf("check counts by refusal code are %v, expected an admission by the first check", checkCounts)
	}
}

func TestRelayAdmitsOneKeyOfAHost(t *testing.T) {
	f := newFixture(t)
	var retired []*permit
	for number := range byte(4) {
		key := schema.PublicKey{1, number}
		current := []*permit{{key: key}, {key: key, source: key.String()}}
		for _, p := range current {
			f.requireCode(p, 0)
		}
		for _, p := range retired {
			f.requireCode(p, schema.Unauthorized)
		}
		retired, f.denied = append(retired, current...), append(f.denied, key) // the next rotation retires it
	}
}

func TestFalseAccountDeniesNoKeyAndAtMostDoublesTheChecks(t *testing.T) {
	f := newFixture(t)
	permits := []*permit{{key: schema.PublicKey{1, 1}}, {key: schema.PublicKey{1, 2}}, {key: schema.PublicKey{1, 3}}}
	for _, p := range slices.Repeat(permits, 3) {
		f.requireCode(p, 0)
	}
	if f.checkCount > 2*len(permits) {
		t.Errorf("check count is %d, expected at most %d", f.checkCount, 2*len(permits))
	}
}

func TestClosedPermitsLeaveNoAccount(t *testing.T) {
	f, admitted, queued := newFixture(t), &permit{key: schema.PublicKey{1}}, &permit{key: schema.PublicKey{2}}
	f.requireCode(admitted, 0)
	f.admit(queued, func(*schema.Refusal) { t.Error("the call of a closed permit is answered") })
	f.closePermit(admitted)
	f.closePermit(queued)
	f.clock.RunFor(time.Second)
	if count := len(f.permitsByAccount); count != 0 {
		t.Errorf("account count is %d, expected 0", count)
	}
}

// A recordingUpstream records the minAge of each check.
type recordingUpstream struct {
	minAges []time.Duration
}

func (u *recordingUpstream) CheckKeys(_ []schema.PublicKey, minAge time.Duration, _ func([]schema.Hash, error)) {
	u.minAges = append(u.minAges, minAge)
}

func TestKeyCheckRequiresTheAgeOfTheMirror(t *testing.T) {
	var head *schema.Head
	var checkErr error
	upstream := new(recordingUpstream)
	checkKeys := newKeyCheck(upstream, func() *schema.Head { return head })
	checkKeys(nil, func(_ []schema.Hash, err error) { checkErr = err })
	if checkErr == nil {
		t.Error("a check without a head has not failed")
	}
	head = &schema.Head{Seal: schema.Seal{Age: time.Hour}}
	checkKeys(nil, nil)
	if expected := time.Hour - maxReplicaLag; len(upstream.minAges) != 1 || upstream.minAges[0] != expected {
		t.Errorf("minAges are %v, expected only %v", upstream.minAges, expected)
	}
}
