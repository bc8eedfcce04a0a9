package blocking

import (
	"crypto/ed25519"
	"crypto/x509"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// startSigning returns a channel that receives each of count requests once it is signed.
func startSigning(t *testing.T, signer *requestSigner, key ed25519.PrivateKey, count int) chan *schema.Request {
	publicKeyInfo, err := x509.MarshalPKIXPublicKey(key.Public())
	if err != nil {
		t.Fatal(err)
	}
	signed := make(chan *schema.Request, count)
	for i := range count {
		go func() {
			name := schema.InstanceName{Service: fmt.Sprint("s", i), Instance: "a"}
			request := &schema.Request{Author: schema.PublicKeyOf(key), Operation: &schema.Issue{Name: name, PublicKeyInfo: publicKeyInfo}}
			signer.signIssue(schema.Hash{}, key, request, name)
			if refusal := state.VerifyRequests(schema.Hash{}, [][]byte{request.Marshal()})[0].Refusal; refusal != nil {
				t.Error(refusal)
			}
			signed <- request
		}()
	}
	synctest.Wait()
	return signed
}

func expectSignatures(t *testing.T, signed chan *schema.Request, expectedRequestCount, expectedSignatureCount int) {
	t.Helper()
	synctest.Wait()
	requestCount, signatures := len(signed), map[schema.Signature]bool{}
	for range requestCount {
		signatures[(<-signed).Signature] = true
	}
	if requestCount != expectedRequestCount || len(signatures) != expectedSignatureCount {
		t.Fatalf("%d requests have %d signatures, expected %d and %d", requestCount, len(signatures), expectedRequestCount, expectedSignatureCount)
	}
}

func TestOnlyRequestsBehindABacklogWaitToShareASignature(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signer, key := new(requestSigner), GenerateSigningKey()
		expectSignatures(t, startSigning(t, signer, key, minBacklog), minBacklog, minBacklog)

		signed := startSigning(t, signer, key, 40)
		expectSignatures(t, signed, 0, 0)
		signer.finishRequest()
		expectSignatures(t, signed, 40, 2)

		signed = startSigning(t, signer, key, 3)
		expectSignatures(t, signed, 0, 0)
		time.Sleep(maxSigningDelay)
		expectSignatures(t, signed, 3, 1)

		signed = startSigning(t, signer, key, 2)
		afterRotation := startSigning(t, signer, GenerateSigningKey(), 2)
		time.Sleep(maxSigningDelay)
		expectSignatures(t, signed, 2, 1)
		expectSignatures(t, afterRotation, 2, 1)
	})
}
