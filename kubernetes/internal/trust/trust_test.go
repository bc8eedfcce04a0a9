package trust

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"math/big"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	corev1 "k8s.io/api/core/v1"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/host/revocation"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/kubernetes/internal/objects"
	"github.com/lomafreight/septet/verify"
)

// encodeLists returns a CRL in PEM for each of numbers.
func encodeLists(numbers ...int64) string {
	issuer := &x509.Certificate{KeyUsage: x509.KeyUsageCRLSign, SubjectKeyId: []byte{1}}
	key := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	var lists []*x509.RevocationList
	for _, number := range numbers {
		template := &x509.RevocationList{Number: big.NewInt(number), ThisUpdate: time.Unix(1, 0), NextUpdate: time.Unix(2, 0)}
		lists = append(lists, &x509.RevocationList{Raw: testutil.Must(x509.CreateRevocationList(rand.Reader, template, issuer, key))})
	}
	return string(credentials.EncodeRevocationLists(lists))
}

func newTestConfigMap(revocationList string) *objects.ConfigMap {
	return objects.Compact(&corev1.ConfigMap{Data: map[string]string{"bundle.pem": "roots", "crl.pem": revocationList}}).(*objects.ConfigMap)
}

func TestConfigMapGetsWhatItLacks(t *testing.T) {
	for expected, latest := range map[string]*snapshot{
		"map[] <nil>":               newSnapshot(nil, "roots", "list"),
		"map[crl.pem:next] <nil>":   newSnapshot(nil, "roots", "next"),
		"map[bundle.pem:new] <nil>": newSnapshot(nil, "new", "list"),
	} {
		if data, err := listChanges(newTestConfigMap("list"), latest); fmt.Sprint(data, " ", err) != expected {
			t.Errorf("the changes are %.20q with error %v, expected %s", data, err, expected)
		}
	}
}

func TestConfigMapKeepsNoEarlierCRLWhenTheLatestIsTooLong(t *testing.T) {
	latest := newSnapshot(nil, "new", encodeLists(8)+strings.Repeat("x", corev1.MaxSecretSize))
	data, err := listChanges(newTestConfigMap(encodeLists(7)), latest)
	if err == nil || data["bundle.pem"] != "new" || !strings.HasPrefix(data["crl.pem"], "CRL number 8 ") {
		t.Fatalf("the changes are %.80q with error %v, expected the roots, a text in place of the CRL and an error", data, err)
	}
	written := newTestConfigMap(data["crl.pem"])
	if data, _ := listChanges(written, latest); data["crl.pem"] != "" {
		t.Error("the text is written again")
	}
	if mayReplace(written, &confirmation{newSnapshot(nil, "roots", encodeLists(7)), written.ReceivedAt}) {
		t.Error("a pod with the earlier CRL may replace the text")
	}
}

func TestConfigMapGetsAnyLaterCRLAndNoEarlierOne(t *testing.T) {
	for name, test := range map[string]struct {
		stored, held string
		// confirmationDelay is the time from the arrival of the ConfigMap to the confirmation.
		confirmationDelay      time.Duration
		lacksRSAList, expected bool
	}{
		"later, without a quorum":      {encodeLists(7), encodeLists(8), -time.Hour, false, true},
		"earlier":                      {encodeLists(8), encodeLists(7), -time.Second, false, false},
		"forged number":                {encodeLists(900), encodeLists(7), time.Second, false, true},
		"empty":                        {"", encodeLists(7), 0, false, true},
		"empty, without a quorum":      {"", encodeLists(7), -time.Hour, false, false},
		"later RSA list":               {encodeLists(8, 7), encodeLists(8, 8), -time.Hour, false, true},
		"earlier RSA list":             {encodeLists(8, 8), encodeLists(8, 7), time.Second, true, false},
		"forged RSA list":              {encodeLists(8, 900), encodeLists(8, 8), time.Second, false, true},
		"later, with a lacking signer": {encodeLists(8, 8), encodeLists(9, 8), -time.Second, true, true},
	} {
		configMap, held := newTestConfigMap(test.stored), newSnapshot(nil, "roots", test.held)
		held.lacksRSAList = test.lacksRSAList
		if actual := mayReplace(configMap, &confirmation{held, configMap.ReceivedAt.Add(test.confirmationDelay)}); actual != test.expected {
			t.Errorf("%s: mayReplace is %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestCRLIsServedOnlyWhileCurrentAndOnlyIfChanged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, entityTag := new(Source), ""
		requireResponse := func(expectedCode int, expectedBody string) {
			t.Helper()
			request, response := httptest.NewRequest(http.MethodGet, "/crl.pem", nil), httptest.NewRecorder()
			request.Header.Set("If-None-Match", entityTag)
			if source.ServeHTTP(response, request); response.Code != expectedCode || !strings.HasPrefix(response.Body.String(), expectedBody) {
				t.Fatalf("the response is %d %q, expected %d %q", response.Code, response.Body, expectedCode, expectedBody)
			}
			entityTag = response.Header().Get("ETag")
		}
		requireResponse(http.StatusServiceUnavailable, "no quorum")
		source.latest.Store(&confirmation{newSnapshot(nil, "roots", "first"), time.Now()})
		requireResponse(http.StatusOK, "first")
		requireResponse(http.StatusNotModified, "")
		source.latest.Store(&confirmation{newSnapshot(nil, "roots", "second"), time.Now()})
		time.Sleep(maxListAge)
		requireResponse(http.StatusOK, "second")
		time.Sleep(time.Millisecond)
		requireResponse(http.StatusServiceUnavailable, "no quorum")
	})
}

func TestTrustBundleHasNoDuplicateAndOnlyCAs(t *testing.T) {
	own, other := &x509.Certificate{Raw: []byte("own"), IsCA: true}, &x509.Certificate{Raw: []byte("other"), IsCA: true}
	bundle := &verify.Bundle{ExtraRoots: []verify.ExtraRoot{{Certificate: own}, {Certificate: other}, {Certificate: other}, {Certificate: &x509.Certificate{Raw: []byte("leaf")}}}}
	if encoded := encodeDistinctRoots(bundle); strings.Count(encoded, "BEGIN") != 2 {
		t.Errorf("the bundle is %q, expected two certificates", encoded)
	}
}

func TestMissingRSAListDelaysOnlyItsIssuerAndOnlyUntilTheTimeout(t *testing.T) {
	bundle := &verify.Bundle{RSARoots: []verify.Root{{Certificate: &x509.Certificate{Raw: []byte("RSA")}, RSAID: 1}}}
	list, start := &revocation.List{RevocationList: &x509.RevocationList{Raw: []byte("list")}, Bundle: bundle}, time.Now()
	plain, trusting := new(Source), &Source{Issuer: objects.IssuerRSA}
	if plain.updateSnapshot(list, start, start); !plain.HasList() || plain.latest.Load().roots != "" {
		t.Errorf("the default issuer has the snapshot %v, expected one without the RSA root", plain.latest.Load())
	}
	for _, elapsed := range []time.Duration{0, rsaListTimeout - 1, rsaListTimeout} {
		if trusting.updateSnapshot(list, start, start.Add(elapsed)); trusting.HasList() != (elapsed == rsaListTimeout) {
			t.Fatalf("HasList is %t after %v", trusting.HasList(), elapsed)
		}
	}
	if trusting.latest.Load().roots == "" {
		t.Error("the snapshot lacks the RSA root")
	}
}
