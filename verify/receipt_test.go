package verify_test

import (
	"encoding/asn1"
	"fmt"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// An issuedCertificate is a committed certificate of a log that has its Authority.
type issuedCertificate struct {
	request *schema.Request
	der     []byte
	receipt *schema.Receipt
}

func issueCertificate(t testing.TB, log *verifytest.Log, instance string) issuedCertificate {
	if log.Chain.Root() == nil {
		log.PublishAuthority()
	}
	request, err := schema.NewRequest(log.Chain.GenesisHash(), verifytest.DeriveKey("host"), 1, time.Minute, &schema.Issue{
		Name:          schema.InstanceName{Service: "web", Instance: instance},
		PublicKeyInfo: pki.EncodePublicKeyInfo(schema.PublicKeyOf(verifytest.DeriveKey("leaf"))),
	})
	testutil.RequireNoError(t, err)
	index, der := log.AppendCertificate(request)
	log.Commit()
	return issuedCertificate{request, der, log.BuildReceipt(index)}
}

func TestVerifyCertificate(t *testing.T) {
	log := verifytest.NewLog(7)
	first, second := issueCertificate(t, log, "a"), issueCertificate(t, log, "b")
	check := func(der []byte, receipt *schema.Receipt, expected *schema.Request) error {
		_, err := log.Chain.VerifyCertificate(der, receipt, expected)
		return err
	}
	testutil.RequireNoError(t, check(first.der, first.receipt, first.request))
	testutil.RequireNoError(t, check(first.der, log.BuildReceipt(first.receipt.Index), nil))
	testutil.ExpectErrorText(t, check(second.der, second.receipt, first.request), "does not hold request")
	testutil.ExpectErrorText(t, check(second.der, first.receipt, nil), "signed content has hash")
	testutil.ExpectErrorText(t, check(first.der, log.BuildReceipt(0), nil), "is a *schema.Genesis")

	moved := *first.receipt
	moved.Index--
	testutil.ExpectErrorText(t, check(first.der, &moved, nil), "proof does not show")
	underOtherHead := *first.receipt
	underOtherHead.Head = second.receipt.Head
	testutil.ExpectErrorText(t, check(first.der, &underOtherHead, nil), "proof does not show")
	for i := range first.der {
		corrupted := slices.Clone(first.der)
		corrupted[i] ^= 1
		if check(corrupted, first.receipt, nil) == nil {
			t.Errorf("accepted a certificate with byte %d corrupted", i)
		}
	}

	log.CAKey = verifytest.DeriveKey("another CA")
	forged := issueCertificate(t, log, "c")
	testutil.ExpectErrorText(t, check(forged.der, forged.receipt, forged.request), "root's signature")
}

func TestVerifyRevocationList(t *testing.T) {
	log := verifytest.NewLog(7)
	certificate := issueCertificate(t, log, "a")
	_, emptyList := log.AppendRevocationList()
	index, der := log.AppendRevocationList(certificate.receipt.Index)
	log.Commit()
	list, err := log.Chain.VerifyRevocationList(der, log.BuildReceipt(index))
	testutil.RequireNoError(t, err)
	if entries := list.RevokedCertificateEntries; len(entries) != 1 || entries[0].SerialNumber.Int64() != certificate.receipt.Index {
		t.Errorf("revoked entries are %v, expected serial %d", entries, certificate.receipt.Index)
	}
	_, err = log.Chain.VerifyRevocationList(emptyList, log.BuildReceipt(index))
	testutil.ExpectErrorText(t, err, "signed content has hash")
	_, err = log.Chain.VerifyRevocationList(append(der, 0), log.BuildReceipt(index))
	testutil.ExpectErrorText(t, err, "trailing")
}

func BenchmarkVerifyCertificate(b *testing.B) {
	log := verifytest.NewLog(7)
	issued := issueCertificate(b, log, "a")
	b.Run("known-head", func(b *testing.B) {
		for b.Loop() {
			_, err := log.Chain.VerifyCertificate(issued.der, issued.receipt, issued.request)
			testutil.RequireNoError(b, err)
		}
	})
	b.Run("new-head", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			log.Commit()
			receipt := log.BuildReceipt(issued.receipt.Index)
			b.StartTimer()
			_, err := log.Chain.VerifyCertificate(issued.der, receipt, issued.request)
			testutil.RequireNoError(b, err)
		}
	})
}

// listOtherEncodings returns changes of the signed der outside its signed content, which crypto/x509 ignores and OpenSSL refuses.
func listOtherEncodings(t *testing.T, der []byte) (encodings [][]byte) {
	var signed struct {
		Content, Algorithm asn1.RawValue
		Signature          asn1.BitString
		Extra              asn1.RawValue `asn1:"optional"`
	}
	_, err := asn1.Unmarshal(der, &signed)
	testutil.RequireNoError(t, err)
	extended := signed
	extended.Extra = asn1.NullRawValue
	encodings = append(encodings, testutil.Must(asn1.Marshal(extended)))
	if signature := signed.Signature.Bytes; signature[0] < 0x80 { // The leading zero bit becomes an unused one.
		number := new(big.Int).SetBytes(signature)
		signed.Signature = asn1.BitString{Bytes: number.Lsh(number, 1).FillBytes(make([]byte, len(signature))), BitLength: 8*len(signature) - 1}
		encodings = append(encodings, testutil.Must(asn1.Marshal(signed)))
	}
	return encodings
}

func TestSignedObjectHasOneEncoding(t *testing.T) {
	log := verifytest.NewLog(7)
	for number := range 8 {
		certificate := issueCertificate(t, log, fmt.Sprint("i", number))
		index, list := log.AppendRevocationList(certificate.receipt.Index)
		log.Commit()
		for _, der := range listOtherEncodings(t, certificate.der) {
			_, err := log.Chain.VerifyCertificate(der, certificate.receipt, nil)
			testutil.ExpectErrorText(t, err, "does not end with its signature")
		}
		for _, der := range listOtherEncodings(t, list) {
			_, err := log.Chain.VerifyRevocationListHeader(der, log.BuildReceipt(index))
			testutil.ExpectErrorText(t, err, "does not end with its signature")
		}
	}
}
