package verify_test

import (
	"bytes"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestChainMACCoversOnlyTheVerifiedBytes(t *testing.T) {
	log, secret := verifytest.NewLog(4), []byte("secret")
	signature := log.RotateKey(1).Boundary.Cosignatures[0].Signature
	data, mac := log.Chain.MarshalWithMAC(secret)
	for _, readerSecret := range [][]byte{secret, []byte("other"), nil} {
		chain, err := verify.ParseChainWithMAC(data, log.Chain.GenesisHash(), mac, readerSecret)
		if err != nil || !bytes.Equal(chain.Marshal(), data) || chain.VerifyHead(log.Commit()) != nil {
			t.Fatalf("chain differs with secret %q, and the error is %v", readerSecret, err)
		}
	}
	data[bytes.Index(data, signature[:])] ^= 1
	_, err := verify.ParseChainWithMAC(data, log.Chain.GenesisHash(), mac, secret)
	if err == nil {
		t.Error("a chain with an altered cosignature is accepted")
	}
}

// Later links are checked while an earlier one is still unverified.
func TestParseChainRejectsAnInvalidLinkAtAnyIndex(t *testing.T) {
	log := verifytest.NewLog(4)
	for range 5 {
		log.RotateKey(1)
	}
	for index, link := range log.Chain.LinksFrom(0) {
		emptied, unsigned := link, link
		emptied.Next.Members, unsigned.Boundary.Cosignatures = nil, nil
		for _, altered := range []*schema.EpochLink{&emptied, &unsigned, &log.Chain.LinksFrom(0)[(index+4)%5]} {
			_, err := verify.ParseChain(bytes.Replace(log.Chain.Marshal(), wire.Marshal(&link), wire.Marshal(altered), 1), log.Chain.GenesisHash())
			if err == nil {
				t.Errorf("a chain with an invalid link at index %d is accepted", index)
			}
		}
	}
}

func BenchmarkParseChainOfThreeYears(b *testing.B) {
	log := verifytest.NewLog(7)
	for range 3 * 365 {
		log.RotateKey(1)
	}
	data, mac := log.Chain.MarshalWithMAC([]byte("same-secret"))
	for _, secret := range []string{"other-secret", "same-secret"} {
		b.Run(secret, func(b *testing.B) {
			for b.Loop() {
				_, err := verify.ParseChainWithMAC(data, log.Chain.GenesisHash(), mac, []byte(secret))
				if err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
