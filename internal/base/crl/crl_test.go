package crl_test

import (
	"bytes"
	"crypto/x509"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/crl"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/verify/verifytest"
)

// createList returns a CRL that crypto/x509 has encoded.
func createList(number int64, serials map[int64]bool) []byte {
	template := &x509.RevocationList{Number: big.NewInt(number), ThisUpdate: time.Unix(number, 0), NextUpdate: time.Date(2051, 1, 1, 0, 0, 0, 0, time.UTC)}
	for _, serial := range slices.Sorted(maps.Keys(serials)) {
		template.RevokedCertificateEntries = append(template.RevokedCertificateEntries, x509.RevocationListEntry{SerialNumber: big.NewInt(serial), RevocationTime: time.Unix(1, 0)})
	}
	issuer := &x509.Certificate{KeyUsage: x509.KeyUsageCRLSign, SubjectKeyId: []byte{1}}
	return testutil.Must(x509.CreateRevocationList(nil, template, issuer, verifytest.DeriveKey("root")))
}

func getEntries(der []byte) crl.Entries { return testutil.Must(crl.Split(der)).Entries }

// drawSerial returns one of every length, and often a recent one.
func drawSerial(random *rand.Rand) int64 { return 1 + random.Int64N(200)<<random.IntN(55) }

func TestListIsParsedAndSearchedAsByTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, count := range []int{0, 1, 5, 31, 32, 33, 64, 5000} {
		serials := map[int64]bool{}
		for len(serials) < count {
			serials[drawSerial(random)] = true
		}
		der := createList(7, serials)
		parts, expected, actual := testutil.Must(crl.Split(der)), testutil.Must(x509.ParseRevocationList(der)), testutil.Must(crl.ParseWithoutEntries(der))
		if !bytes.Equal(parts.Join(), der) || !bytes.Equal(actual.RawTBSRevocationList, expected.RawTBSRevocationList) || !bytes.Equal(actual.Signature, expected.Signature) ||
			actual.Number.Int64() != 7 || !actual.NextUpdate.Equal(expected.NextUpdate) || len(actual.RevokedCertificateEntries) > 0 {
			t.Errorf("the list of %d entries is parsed as %+v", count, actual)
		}
		index := crl.NewIndex(parts.Entries)
		for _, serial := range append(slices.Collect(maps.Keys(serials)), 0, 1<<62) {
			for _, candidate := range []int64{serial - 1, serial, serial + 1} {
				if index.Contains(candidate) != serials[candidate] {
					t.Fatalf("Contains(%d) is %t among %d entries", candidate, !serials[candidate], count)
				}
			}
		}
		if _, err := crl.ParseWithoutEntries(append(der, 0)); err == nil {
			t.Error("a trailing byte is accepted")
		}
	}
}

func TestAppendedChangesLeadFromEveryListOfASequenceToItsLast(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 50 {
		serials, lists := map[int64]bool{}, [][]byte{createList(1, nil)}
		var changes crl.Changes
		for number := range int64(8) {
			for range random.IntN(30) {
				if serial := 1 + random.Int64N(40)*7; serials[serial] {
					delete(serials, serial)
				} else {
					serials[serial] = true
				}
			}
			target := createList(number+2, serials)
			changes, lists = changes.Append(crl.Compare(getEntries(lists[len(lists)-1]), getEntries(target))), append(lists, target)
			for position, base := range lists {
				if actual := testutil.Must(crl.ApplyPatch(base, crl.EncodePatch(testutil.Must(crl.Split(target)), changes))); !bytes.Equal(actual, target) {
					t.Fatalf("the patch to list %d of %d yields %x, expected %x", position, len(lists), actual, target)
				}
			}
		}
	}
}

func FuzzApplyPatch(f *testing.F) {
	base, target := createList(1, map[int64]bool{1: true, 300: true}), createList(2, map[int64]bool{2: true, 300: true})
	f.Add(base, crl.EncodePatch(testutil.Must(crl.Split(target)), crl.Compare(getEntries(base), getEntries(target))))
	f.Fuzz(func(t *testing.T, base, input []byte) {
		result, _ := crl.ApplyPatch(base, input)
		if len(result) > len(base)+len(input) {
			t.Errorf("%d and %d bytes yield %d", len(base), len(input), len(result))
		}
		_, _ = crl.ParseWithoutEntries(result)
		crl.NewIndex(input).Contains(1)
		crl.Compare(base, input)
	})
}
