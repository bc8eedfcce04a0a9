package state

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"fmt"
	"testing"

	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// BenchmarkVerifyRequests checks 256 certificate requests, of which each host has signed runLength together.
func BenchmarkVerifyRequests(b *testing.B) {
	const requestCount = 256
	leafKey, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		b.Fatal(err)
	}
	for _, runLength := range []int{1, 4, 32} {
		var encoded [][]byte
		for host := range requestCount / runLength {
			key, requests := verifytest.DeriveKey(fmt.Sprint(host)), make([]*schema.Request, runLength)
			for i := range requests {
				name := schema.InstanceName{Service: "service", Instance: fmt.Sprint("instance-", host, "-", i)}
				issue := &schema.Issue{Name: name, PublicKeyInfo: pki.EncodeECDSAPublicKeyInfo(&leafKey.PublicKey), Address: "10.0.0.1:443"}
				requests[i] = &schema.Request{Author: schema.PublicKeyOf(key), Operation: issue}
			}
			schema.SignRequests(schema.Hash{}, key, requests...)
			for _, request := range requests {
				encoded = append(encoded, request.Marshal())
			}
		}
		b.Run(fmt.Sprint(runLength), func(b *testing.B) {
			b.ReportAllocs()
			for range (b.N + requestCount - 1) / requestCount {
				if refusal := VerifyRequests(schema.Hash{}, encoded)[0].Refusal; refusal != nil {
					b.Fatal(refusal)
				}
			}
		})
	}
}
