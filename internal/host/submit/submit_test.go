package submit

import (
	"bytes"
	"crypto/ed25519"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/host/env"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

func newVirtualEnv() (*env.Env, *sched.Virtual) {
	clock := new(sched.Virtual)
	return env.New(clock, rand.New(rand.NewPCG(1, 2)), nil), clock
}

func TestOnlyRequestsBehindABacklogWaitToShareASignature(t *testing.T) {
	e, clock := newVirtualEnv()
	signer := &requestSigner{env: e}
	// The result receives each of count requests once it is signed.
	startSigning := func(keySeed byte, count int) *[]*schema.Request {
		key, signed := ed25519.NewKeyFromSeed(bytes.Repeat([]byte{keySeed}, ed25519.SeedSize)), new([]*schema.Request)
		for i := range count {
			name := schema.InstanceName{Service: fmt.Sprint("s", i), Instance: "a"}
			request := &schema.Request{Author: schema.PublicKeyOf(key), Operation: &schema.Issue{Name: name, PublicKeyInfo: pki.EncodePublicKeyInfo(schema.PublicKeyOf(key))}}
			signer.signIssue(request, key, name, func() { *signed = append(*signed, request) })
		}
		return signed
	}
	expectSignatures := func(signed *[]*schema.Request, expectedRequestCount, expectedSignatureCount int) {
		t.Helper()
		clock.RunFor(0)
		signatures := map[schema.Signature]bool{}
		for _, request := range *signed {
			if refusal := state.VerifyRequests(schema.Hash{}, [][]byte{request.Marshal()})[0].Refusal; refusal != nil {
				t.Error(refusal)
			}
			signatures[request.Signature] = true
		}
		if len(*signed) != expectedRequestCount || len(signatures) != expectedSignatureCount {
			t.Fatalf("%d requests have %d signatures, expected %d and %d", len(*signed), len(signatures), expectedRequestCount, expectedSignatureCount)
		}
	}
	expectSignatures(startSigning(1, minBacklog-1), minBacklog-1, 1) // These are of one loop turn.
	expectSignatures(startSigning(1, 1), 1, 1)

	signed := startSigning(1, 40)
	expectSignatures(signed, 0, 0)
	signer.finishRequest()
	expectSignatures(signed, 40, 2)

	signed = startSigning(1, 3)
	expectSignatures(signed, 0, 0)
	clock.RunFor(maxSigningDelay)
	expectSignatures(signed, 3, 1)

	signed, afterRotation := startSigning(1, 2), startSigning(2, 2)
	clock.RunFor(maxSigningDelay)
	expectSignatures(signed, 2, 1)
	expectSignatures(afterRotation, 2, 1)

	signed = startSigning(2, signer.unansweredCount-2)
	signer.finishRequest()
	expectSignatures(signed, 0, 0)
	signer.finishRequest() // The replicas must not run out of this host's requests.
	expectSignatures(signed, 48, 2)
}

func TestOnlyAnIdleHostRenewsItsEnrolment(t *testing.T) {
	for isBusy, expectedCount := range map[bool]int{false: 4, true: 0} {
		e, clock := newVirtualEnv()
		renewalCount, observedCount := 0, 0
		renewWhileIdle(e, e.Lifetime, 0, func() bool {
			hasCommit := isBusy || renewalCount > observedCount
			observedCount = renewalCount
			return hasCommit
		}, func() { renewalCount++ })
		clock.RunFor(schema.MinAbsence)
		if renewalCount != expectedCount {
			t.Errorf("renewal count is %d with isBusy = %v, expected %d", renewalCount, isBusy, expectedCount)
		}
	}
}
