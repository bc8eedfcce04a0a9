package reconcile

import (
	"fmt"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

// startPlainAgent keeps count endpoints without certificates.
func (m *model) startPlainAgent(count int) *Reconciler {
	r := m.startProcess("agent")
	for index := range count {
		r.Hold(makeName(fmt.Sprint(index)), new(plainOwner))
		r.SetEndpoint(makeName(fmt.Sprint(index)), &Endpoint{Address: "x"})
	}
	r.MarkComplete()
	return r
}

func (m *model) requireNoLapse() {
	m.t.Helper()
	if m.lapseCount > 0 {
		m.t.Fatalf("%d leases of %v have lapsed, expected none", m.lapseCount, m.lifetime)
	}
}

func TestLeasesAreExtendedInTimeThroughRestarts(t *testing.T) {
	const endpointCount, lifetimeCount, restartDuration = 300, 5, 15 * time.Second
	for _, lifetime := range []time.Duration{time.Minute, time.Hour} {
		m := newModel(t)
		m.lifetime = lifetime
		// A slot is skipped within half a period of a registration, so the next can be half a lifetime after that.
		minRemaining := lifetime/2 - restartDuration - 3*scheduleInterval
		for r := m.startPlainAgent(endpointCount); m.Now() < lifetimeCount*lifetime; m.RunFor(scheduleInterval) {
			for name, lease := range m.getLeases() {
				if remaining := lease.end - m.Now(); remaining < minRemaining {
					t.Fatalf("the lease of %s has %v left of %v", name, remaining, lifetime)
				}
			}
			if m.random.IntN(200) == 0 {
				stopProcess(r)
				m.RunFor(restartDuration)
				r = m.startPlainAgent(endpointCount)
			}
		}
		m.requireNoLapse()
		if limit := endpointCount * lifetimeCount * (extensionsPerLifetime + 1); len(m.entries) > limit {
			t.Errorf("%d entries with a lifetime of %v, expected at most %d", len(m.entries), lifetime, limit)
		}
	}
}

func (m *model) getLeases() map[schema.InstanceName]modelLease {
	if current := m.incarnations["agent"]; current != nil {
		return current.leases
	}
	return nil
}

func TestRestartExtendsOnlyTheLeasesWhoseSlotsAreDue(t *testing.T) {
	const endpointCount = 1000
	m := newModel(t)
	r := m.startPlainAgent(endpointCount)
	m.skipEntries()
	stopProcess(r)
	m.startPlainAgent(endpointCount)
	if m.RunFor(time.Minute); len(m.entries) > endpointCount/20 {
		t.Errorf("the restart has logged %d entries for %d endpoints", len(m.entries), endpointCount)
	}
}

func TestEveryLeaseIsExtendedAfterARaiseOfTheLifetimeOrAStepOfTheClock(t *testing.T) {
	const endpointCount = 100
	for _, step := range []time.Duration{0, -time.Hour, time.Hour} {
		m := newModel(t)
		m.lifetime = time.Hour
		m.startPlainAgent(endpointCount)
		m.skipEntries()
		if m.Origin = m.Origin.Add(step); step == 0 {
			m.lifetime = 24 * time.Hour
		}
		if m.RunFor(time.Minute); len(m.entries) != endpointCount {
			t.Errorf("%d extensions follow a step of %v with a lifetime of %v, expected %d", len(m.entries), step, m.lifetime, endpointCount)
		}
	}
}

func TestNoLeaseLapsesAfterTheLifetimeIsLowered(t *testing.T) {
	m := newModel(t)
	m.lifetime = 10 * time.Minute
	m.startPlainAgent(100)
	m.RunFor(m.lifetime)
	m.lifetime = time.Minute
	m.RunFor(20 * time.Minute)
	m.requireNoLapse()
}

func TestCalledEndpointIsExtendedAndRestoredOnlyIfTheProcessKeepsIt(t *testing.T) {
	for _, isKept := range []bool{true, false} {
		m := newModel(t)
		m.lifetime = time.Minute
		r := m.startProcess("")
		r.KeepsCalledEndpoints = isKept
		m.requireCommit(r, &schema.Register{Name: makeName("a"), Address: "x"})
		if m.RunFor(10 * m.lifetime); !isKept {
			m.requireMembers()
			continue
		}
		m.requireNoLapse()
		m.markDown(r.process) // The mark deletes a registration if a live process has the instance too.
		m.removeRegistration(r.process, "a")
		m.RunFor(3 * time.Second)
		m.requireMembers("a=x")
	}
}

func TestRenewerTakesALeaseThatTheProcessLacks(t *testing.T) {
	m := newModel(t)
	r := m.startAgent()
	name, owner := makeName("a"), m.startIdentity(r, "a", "x")
	requireRenewal := func(cause string, isExpected bool, change func()) {
		t.Helper()
		m.skipEntries()
		owner.renewalCount = 0
		change()
		if m.RunFor(time.Minute); owner.renewalCount > 0 != isExpected {
			t.Fatalf("%d renewals are requested after %s, expected any: %t", owner.renewalCount, cause, isExpected)
		}
		r.SendRenewal(r.Lifetime, &schema.Issue{Name: name}, m.newSubmit(r.Lifetime), func(error) {})
	}
	requireRenewal("a restart", false, func() {
		stopProcess(r)
		r = m.startProcess("agent")
		r.Hold(name, owner)
		r.MarkComplete()
	})
	requireRenewal("a mark", false, func() { m.markDown("agent") })
	requireRenewal("an operator's release", true, func() { m.removeRegistration("agent", "a") })
	requireRenewal("the program's own release", false, func() { m.requireCommit(r, &schema.Release{Name: name}) })
	for _, delay := range []time.Duration{time.Minute, modelLatency * 3 / 2} { // After the second, the release has no receipt.
		requireRenewal("a removal and an addition", true, func() {
			r.Release(name)
			m.RunFor(delay)
			r.Hold(name, owner)
		})
	}
}

func TestRefusedRenewalDelaysOnlyAnEndpointWithoutAValidCertificate(t *testing.T) {
	m := newModel(t)
	m.lifetime, m.refuse = 2*time.Minute, refuseType[*schema.Issue](schema.Unauthorized)
	r := m.startProcess("")
	m.startIdentity(r, "invalid", "x")
	owner := m.startIdentity(r, "valid", "x")
	owner.hasValidCertificate = true
	m.RunFor(10 * m.lifetime)
	m.requireMembers("valid=x")
	m.requireNoLapse()
	owner.hasValidCertificate = false
	r.SetEndpoint(makeName("valid"), &Endpoint{Address: "y"})
	m.RunFor(time.Second)
	m.requireMembers("valid=y")
	m.RunFor(2 * m.lifetime)
	m.requireMembers()
}
