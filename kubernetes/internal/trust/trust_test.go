package trust

import (
	"crypto/x509"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	corev1 "k8s.io/api/core/v1"

	"github.com/lomafreight/septet/internal/host/revocation"
	"github.com/lomafreight/septet/kubernetes/internal/objects"
	"github.com/lomafreight/septet/verify"
)

func TestConfigMapGetsWhatItLacksAndTheRootsBesideALongCRL(t *testing.T) {
	configMap := objects.Compact(&corev1.ConfigMap{Data: map[string]string{"bundle.pem": "roots", "crl.pem": "list"}}).(*objects.ConfigMap)
	for expected, latest := range map[string]*snapshot{
		"map[] false":              newSnapshot(nil, "roots", "list"),
		"map[crl.pem:next] false":  newSnapshot(nil, "roots", "next"),
		"map[bundle.pem:new] true": newSnapshot(nil, "new", strings.Repeat("x", corev1.MaxSecretSize)),
	} {
		if data, err := listChanges(configMap, latest); fmt.Sprint(data, " ", err != nil) != expected {
			t.Errorf("the changes are %.20q with error %v, expected %s", data, err, expected)
		}
	}
}

func TestCRLIsServedOnlyOnceConfirmedAndOnlyIfChanged(t *testing.T) {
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
	source.latest.Store(newSnapshot(nil, "roots", "first"))
	requireResponse(http.StatusOK, "first")
	requireResponse(http.StatusNotModified, "")
	source.latest.Store(newSnapshot(nil, "roots", "second"))
	requireResponse(http.StatusOK, "second")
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
	if plain.updateSnapshot(list, start); !plain.HasList() || plain.latest.Load().roots != "" {
		t.Errorf("the default issuer has the snapshot %v, expected one without the RSA root", plain.latest.Load())
	}
	for _, elapsed := range []time.Duration{0, rsaListTimeout - 1, rsaListTimeout} {
		if trusting.updateSnapshot(list, start.Add(elapsed)); trusting.HasList() != (elapsed == rsaListTimeout) {
			t.Fatalf("HasList is %t after %v", trusting.HasList(), elapsed)
		}
	}
	if trusting.latest.Load().roots == "" {
		t.Error("the snapshot lacks the RSA root")
	}
}
