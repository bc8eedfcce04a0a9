package rsaissuer

import (
	"crypto"
	"crypto/ed25519"
	"crypto/rsa"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/crypto/thresholdrsa"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

const oneWayDelay = 10 * time.Millisecond

var (
	members    = []schema.MemberID{1, 2, 3, 4, 5, 6, 7}
	getTestKey = sync.OnceValue(func() *rsa.PrivateKey { return testutil.Must(thresholdrsa.BuildKey(testutil.GetSafePrimes())) })
)

// In a testCluster, the log has logSize entries, and a faulty member's messages are faster than the others.
type testCluster struct {
	*sched.Virtual
	issuers map[schema.MemberID]*Issuer
	// faults replace what a member sends. A result of nil drops it.
	faults  map[schema.MemberID]func([]byte) []byte
	logSize int64
	// sent counts the messages by their types.
	sent map[string]int
}

func makeMessage(index int64) thresholdrsa.Message {
	return thresholdrsa.Message{Digest: [32]byte{byte(index), byte(index >> 8)}}
}

func newTestCluster() *testCluster {
	c := &testCluster{Virtual: new(sched.Virtual), issuers: map[schema.MemberID]*Issuer{}, faults: map[schema.MemberID]func([]byte) []byte{}, logSize: 1000, sent: map[string]int{}}
	random := rand.NewChaCha8([32]byte{})
	public, shares, err := thresholdrsa.Deal(random, getTestKey(), 5, len(members))
	group := testutil.Must(thresholdrsa.NewGroup(testutil.Must(public, err)))
	for index, self := range members {
		c.issuers[self] = New(Config{
			Self: self, Scheduler: c, Random: random, CoreCount: 3, IsBusy: func() bool { return false }, ReportCulprit: func(schema.MemberID, error) {},
			FindKey:     func(schema.RSARootID) *Key { return &Key{group, members, shares[index]} },
			IsAvailable: func(index int64) bool { return index < c.logSize },
			LoadMessage: func(target Target) (thresholdrsa.Message, error) { return makeMessage(target.Index), nil },
			Send: func(to schema.MemberID, payload []byte) {
				delay := oneWayDelay
				if c.sent[fmt.Sprintf("%T", testutil.Must(messages.Unmarshal(payload)))]++; c.faults[self] != nil {
					payload, delay = c.faults[self](payload), 0
				}
				c.After(delay, func() { _ = c.issuers[to].Receive(self, payload) })
			},
		})
	}
	return c
}

// sign returns the error, and how long the signature has taken.
func (c *testCluster) sign(t *testing.T, coordinator schema.MemberID, index int64) (duration time.Duration, err error) {
	t.Helper()
	start, isDone, digest := c.Now(), false, makeMessage(index).Digest
	c.issuers[coordinator].Sign(Target{1, index}, false, func(signature []byte, signErr error) {
		duration, isDone, err = c.Now()-start, true, signErr
		if expected := testutil.Must(rsa.SignPKCS1v15(nil, getTestKey(), crypto.SHA256, digest[:])); err == nil && !slices.Equal(signature, expected) {
			t.Errorf("the signature of entry %d is not that of crypto/rsa", index)
		}
	})
	for !isDone {
		c.RunFor(oneWayDelay)
	}
	return duration, err
}

func dropPayload([]byte) []byte { return nil }

func TestNoPairOfFaultyMembersStopsSigning(t *testing.T) {
	for _, first := range members {
		for _, second := range members[first:] {
			t.Run(fmt.Sprint(first, second), func(t *testing.T) {
				t.Parallel()
				c := newTestCluster()
				c.faults[first], c.faults[second] = CorruptShare, CorruptShare
				if (first+second)%3 == 0 {
					c.faults[second] = dropPayload
				}
				coordinator := members[slices.IndexFunc(members, func(id schema.MemberID) bool { return c.faults[id] == nil })]
				for index, limit := range []time.Duration{4 * oneWayDelay, 2 * oneWayDelay} {
					if duration, err := c.sign(t, coordinator, int64(index)); err != nil || duration > limit {
						t.Errorf("signature %d has taken %v, with the error %v, expected at most %v", index, duration, err, limit)
					}
				}
			})
		}
	}
}

func TestOneRoundOfProofsFindsALiarWhoseShareIsLate(t *testing.T) {
	t.Parallel()
	c := newTestCluster()
	c.faults[1] = CorruptShare
	c.issuers[2].Send = func(to schema.MemberID, payload []byte) {
		c.After(oneWayDelay*3/2, func() { _ = c.issuers[to].Receive(2, CorruptShare(payload)) })
	}
	if duration, err := c.sign(t, 7, 0); err != nil || duration > 4*oneWayDelay || c.issuers[7].challenges[2] == nil {
		t.Errorf("the signature has taken %v, with the error %v, and the challenges are %v; expected two round trips, and both liars", duration, err, c.issuers[7].challenges)
	}
}

func TestOtherCertificatesKeepThreeQuartersOfTheCores(t *testing.T) {
	t.Parallel()
	c := newTestCluster()
	signer := c.issuers[1]
	signer.Scheduler, signer.Send = &timedScheduler{Virtual: c.Virtual}, func(schema.MemberID, []byte) {}
	signer.FindKey = func(schema.RSARootID) *Key { return &Key{Share: []byte{1}} }
	signer.LoadMessage = func(Target) (thresholdrsa.Message, error) { return thresholdrsa.Message{}, errors.New("no entry") }
	for _, test := range []struct{ coreCount, alone, beside, inBacklog int }{{1, 1, 1, 1}, {4, 3, 1, 1}, {16, 12, 4, 1}} {
		signer.CoreCount, signer.IsBusy = test.coreCount, func() bool { return false }
		requireWorkers := func(expected int) {
			t.Helper()
			for index := range int64(maxQueueLength) {
				_ = signer.Receive(2, messages.Marshal(&shareRequest{Target: Target{1, index}}))
			}
			if c.RunFor(10 * time.Millisecond); signer.workerCount != expected {
				t.Errorf("%d of %d cores sign, expected %d", signer.workerCount, test.coreCount, expected)
			}
		}
		requireWorkers(test.alone)
		signer.ObserveOtherCertificate()
		requireWorkers(test.beside)
		c.RunFor(yieldDuration)
		requireWorkers(test.alone)
		signer.IsBusy = func() bool { return true }
		requireWorkers(test.inBacklog)
	}
}

func TestLiarsAreFoundUnderABlinding(t *testing.T) {
	t.Parallel()
	c, modulus := newTestCluster(), getTestKey().N.Bytes()
	blinding := testutil.Must(thresholdrsa.NewBlinding(c.issuers[1].Random, modulus, nil))
	for _, issuer := range c.issuers {
		issuer.LoadMessage = func(Target) (thresholdrsa.Message, error) {
			return thresholdrsa.Message{Blinding: string(blinding.Factor)}, nil
		}
	}
	c.faults[1], c.faults[2] = CorruptShare, CorruptShare
	var blinded []byte
	c.issuers[7].Sign(Target{1, 0}, false, func(signature []byte, _ error) { blinded = signature })
	c.RunFor(8 * oneWayDelay)
	testutil.Must(blinding.Unblind(thresholdrsa.Digest{}, blinded))
}

func TestThreeSilentMembersCauseATimeout(t *testing.T) {
	t.Parallel()
	c := newTestCluster()
	c.faults[1], c.faults[2], c.faults[3] = dropPayload, dropPayload, dropPayload
	if _, err := c.sign(t, 7, 0); !errors.Is(err, ErrTimeout) {
		t.Errorf("error is %v, expected ErrTimeout", err)
	}
	c.After(5*time.Second, func() { clear(c.faults) })
	if _, err := c.sign(t, 7, 0); err != nil {
		t.Errorf("error is %v after the members have returned", err)
	}
}

func TestNoShareIsReleasedBeforeItsEntryOrForAChallenge(t *testing.T) {
	t.Parallel()
	c := newTestCluster()
	for _, request := range []message{&shareRequest{Target: Target{1, c.logSize}}, &proofRequest{Root: 1, Message: makeMessage(c.logSize), Share: make([]byte, 256)}} {
		testutil.RequireNoError(t, c.issuers[1].Receive(2, messages.Marshal(request)))
	}
	if c.RunFor(time.Second); len(c.sent) > 0 {
		t.Fatalf("the member has sent %v", c.sent)
	}
	c.logSize++
	c.issuers[1].ResumeTasks()
	if c.RunFor(time.Second); c.sent["*rsaissuer.shareReply"] != 1 {
		t.Errorf("the member has sent %v once the entry was durable, expected one share", c.sent)
	}
}

func TestFloodOfOnePeerDelaysAnotherByOneShare(t *testing.T) {
	t.Parallel()
	c := newTestCluster()
	var recipients []schema.MemberID
	c.issuers[1].Send = func(to schema.MemberID, _ []byte) { recipients = append(recipients, to) }
	for index := range int64(10 * maxQueueLength) {
		_ = c.issuers[1].Receive(2, messages.Marshal(&shareRequest{Target{1, index % 30}, true}))
		_ = c.issuers[1].Receive(2, messages.Marshal(&shareRequest{Target{1, c.logSize + index}, true}))
	}
	_ = c.issuers[1].Receive(3, messages.Marshal(&shareRequest{Target: Target{1, 50}}))
	if length := len(c.issuers[1].queues[2]); length > 2*maxQueueLength {
		t.Errorf("the queue has %d tasks", length)
	}
	if c.RunFor(time.Second); slices.Index(recipients, 3) < 0 || slices.Index(recipients, 3) > 3 {
		t.Errorf("the shares have gone to %v", recipients)
	}
}

func TestShareOpensOnlyForItsMemberClusterAndKey(t *testing.T) {
	t.Parallel()
	key, other := ed25519.NewKeyFromSeed(make([]byte, 32)), ed25519.NewKeyFromSeed(slices.Repeat([]byte{1}, 32))
	encrypted := testutil.Must(EncryptShare(schema.Hash{1}, []byte{2}, schema.PublicKeyOf(key), []byte("share")))
	if share, err := DecryptShare(schema.Hash{1}, []byte{2}, key, encrypted); string(share) != "share" {
		t.Errorf("the share is %q, with the error %v", share, err)
	}
	_, memberErr := DecryptShare(schema.Hash{1}, []byte{2}, other, encrypted)
	_, clusterErr := DecryptShare(schema.Hash{2}, []byte{2}, key, encrypted)
	if _, keyErr := DecryptShare(schema.Hash{1}, []byte{3}, key, encrypted); memberErr == nil || clusterErr == nil || keyErr == nil {
		t.Errorf("the errors are %v, %v and %v, expected three", memberErr, clusterErr, keyErr)
	}
}

func FuzzMessage(f *testing.F) {
	for _, seed := range []message{&shareRequest{}, &shareReply{Share: []byte{1}}, &proofRequest{Share: []byte{1}}, &proofReply{Proof: []byte{1}}} {
		f.Add(messages.Marshal(seed))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		if decoded, err := messages.Unmarshal(payload); err == nil && !slices.Equal(messages.Marshal(decoded), payload) {
			t.Errorf("%x is not canonical", payload)
		}
	})
}

// In a timedScheduler, each job takes jobDuration, unless its work changes that.
type timedScheduler struct {
	*sched.Virtual
	jobDuration time.Duration
}

func (s *timedScheduler) Go(_ sched.Class, work, done func()) {
	s.jobDuration = 2 * time.Millisecond
	work()
	s.After(s.jobDuration, done)
}

func TestPeersWithSlowTasksGetOnlyTheirShareOfTheTime(t *testing.T) {
	t.Parallel()
	const firstListIndex = 500
	c := newTestCluster()
	signer, scheduler, shareCount := c.issuers[1], &timedScheduler{Virtual: c.Virtual}, 0
	signer.Scheduler, signer.LoadMessage = scheduler, func(target Target) (thresholdrsa.Message, error) {
		if target.Index >= firstListIndex {
			scheduler.jobDuration = 50 * time.Millisecond // A CRL of 25 MB is copied and hashed.
		}
		return makeMessage(target.Index), nil
	}
	signer.Send = func(to schema.MemberID, _ []byte) {
		if to == 2 {
			shareCount++
		}
	}
	for index := range int64(maxQueueLength) {
		for peer, firstIndex := range []int64{2: 0, 3: firstListIndex, 4: firstListIndex}[2:] {
			_ = signer.Receive(schema.MemberID(peer+2), messages.Marshal(&shareRequest{Target: Target{1, firstIndex + index}}))
		}
	}
	// A third of the time of two workers suffices for 83 shares.
	if c.RunFor(500 * time.Millisecond); shareCount < 60 {
		t.Errorf("the correct peer has got %d shares, expected at least 60", shareCount)
	}
}
