package renewal_test

import (
	"crypto"
	"crypto/ed25519"
	"crypto/x509"
	"math/big"
	"runtime"
	"strconv"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/internal/testing/hosttest"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// An issuer runs a Set whose certificates last an hour, and are dated by the clock of the Host.
type issuer struct {
	*hosttest.Host
	set *renewal.Set
	// clockLead is added to the wall clock of set, and each key that is generated takes keyDelay.
	clockLead, keyDelay                  time.Duration
	isDown                               bool
	issueCount                           int64
	generationCount, peakGenerationCount int
}

// A skewedScheduler applies the settings of issuer.
type skewedScheduler struct {
	sched.Scheduler
	issuer *issuer
}

func (s skewedScheduler) WallTime() time.Time { return s.Scheduler.WallTime().Add(s.issuer.clockLead) }

func (s skewedScheduler) Go(_ sched.Class, work, done func()) {
	f, previousCount := s.issuer, s.issuer.generationCount
	work()
	if f.generationCount == previousCount {
		s.After(0, done)
		return
	}
	s.After(f.keyDelay, func() {
		f.generationCount--
		done()
	})
}

func newIssuer(t *testing.T) *issuer {
	f := &issuer{Host: hosttest.New(t, host.Config{Chain: verifytest.NewLog(7).Chain})}
	f.set = renewal.New(env.New(skewedScheduler{f.Clock, f}, f.Random, nil), renewal.Config{Trust: f.Trust, Revocations: f.Revocations})
	return f
}

func (f *issuer) addIdentity(instance string, hasSlowKeys bool) *renewal.Identity {
	return f.set.Add(renewal.IdentityConfig{
		Name: schema.InstanceName{Service: "web", Instance: instance}, HasSlowKeys: hasSlowKeys, Issue: f.issueCertificate,
		GenerateKey: func() (crypto.Signer, error) {
			if hasSlowKeys {
				f.generationCount++
				f.peakGenerationCount = max(f.peakGenerationCount, f.generationCount)
			}
			return ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), nil
		},
	})
}

func (f *issuer) issueCertificate(scope *sched.Scope, _ []byte, done func(*renewal.Certificate, error)) {
	if f.isDown {
		scope.OnCancel(func() { done(nil, scope.Err()) })
		return
	} else if scope.Err() != nil {
		done(nil, scope.Err())
		return
	}
	f.issueCount++
	now, receipt := f.Clock.WallTime(), new(schema.Receipt)
	receipt.Head.Seal.Time = schema.TimestampOf(now)
	leaf := &x509.Certificate{SerialNumber: big.NewInt(f.issueCount), NotBefore: now, NotAfter: now.Add(time.Hour)}
	done(&renewal.Certificate{Leaf: leaf, Root: leaf, Receipt: receipt}, nil)
}

func TestSlowKeysAreBoundedAndDelayNoOtherIdentity(t *testing.T) {
	const slowCount = 300
	f := newIssuer(t)
	f.keyDelay = time.Minute // above the timeout of an update
	var identities []*renewal.Identity
	for index := range slowCount {
		identities = append(identities, f.addIdentity(strconv.Itoa(index), true))
	}
	fast, closedCount := f.addIdentity("fast", false), 0
	f.Clock.RunFor(time.Second)
	for _, index := range []int{0, slowCount - 1} {
		identities[index].Close(func() { closedCount++ })
	}
	if fast.GetCredential() == nil || closedCount != 2 {
		t.Fatalf("the other identity has the credential %v, and %d of 2 calls of Close have returned", fast.GetCredential(), closedCount)
	}
	f.Clock.RunFor(slowCount * f.keyDelay)
	for index, identity := range identities {
		if isClosed := index == 0 || index == slowCount-1; (identity.GetCredential() == nil) != isClosed || identity.Err() != nil {
			t.Fatalf("identity %d has the credential %v and the error %v", index, identity.GetCredential(), identity.Err())
		}
	}
	if f.peakGenerationCount > runtime.GOMAXPROCS(0) {
		t.Errorf("%d keys were generated at once on %d processors", f.peakGenerationCount, runtime.GOMAXPROCS(0))
	}
}

func TestCertificateIsUsableUntilItExpiresByTheClockOfTheCluster(t *testing.T) {
	for name, leads := range map[string][2]time.Duration{
		"correct": {0, 0}, "ahead": {7 * time.Hour, 7 * time.Hour}, "stepped ahead": {0, 7 * time.Hour}, "corrected": {7 * time.Hour, 0},
	} {
		f := newIssuer(t)
		f.clockLead = leads[0]
		identity := f.addIdentity("a", false)
		f.Clock.RunFor(time.Minute)
		f.clockLead = leads[1]
		f.Clock.RunFor(time.Minute)
		credential, _ := identity.GetUsableCredential()
		if credential == nil || f.issueCount > 2 {
			t.Fatalf("%s: the credential is %v after %d certificates, expected a usable one after at most 2", name, credential, f.issueCount)
		}
		f.isDown = true
		f.Clock.RunFor(credential.Leaf.NotAfter.Sub(f.Clock.WallTime()) + time.Second)
		if expired, _ := identity.GetUsableCredential(); expired != nil {
			t.Errorf("%s: the credential is usable after its expiry", name)
		}
	}
}
