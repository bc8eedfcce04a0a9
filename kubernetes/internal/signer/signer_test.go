package signer

import (
	"bytes"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/url"
	"strings"
	"testing"
	"time"

	certificatesv1 "k8s.io/api/certificates/v1"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	metav1validation "k8s.io/apimachinery/pkg/apis/meta/v1/validation"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/validation/field"
	strictjson "sigs.k8s.io/json"

	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/kubernetes/internal/objects"
	"github.com/lomafreight/septet/schema"
)

const testDomain, ownName = "example.test", "shop.retail.ns.example.test"

var (
	testKey  = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testMeta = metav1.ObjectMeta{Namespace: "retail", Name: "request", UID: "request-uid"}
)

// decodeRequest takes object through JSON, as a watch does.
func decodeRequest(object any) *objects.Request {
	complete := new(unstructured.Unstructured)
	if err := complete.UnmarshalJSON(testutil.Must(json.Marshal(object))); err != nil {
		panic(err)
	}
	return objects.Compact(complete).(*objects.Request)
}

// describeIssue returns "ignored", "pending", the refusal, or the name, the lifetime and the extra names.
func describeIssue(t *testing.T, kind requestKind, request *objects.Request) string {
	if request.Pending == nil {
		return "ignored"
	}
	issue, err := kind.buildIssue(request, testDomain)
	if cause, isRefused := errors.AsType[*refusal](err); isRefused {
		return cause.reason + ": " + cause.message
	} else if err != nil {
		return "pending"
	}
	if !bytes.Equal(issue.PublicKeyInfo, testutil.Must(x509.MarshalPKIXPublicKey(testKey.Public()))) {
		t.Errorf("the Issue for %s has another key", issue.Name)
	}
	return fmt.Sprint(issue.Name, " ", issue.Lifetime, " ", issue.ExtraNames)
}

func TestPodRequestOfVersion1(t *testing.T) {
	type request = certificatesv1.PodCertificateRequest
	type volume = corev1.PodCertificateProjection
	weakKey := testutil.Must(ecdsa.GenerateKey(elliptic.P224(), rand.Reader))
	askForNames := func(names string) map[string]string { return map[string]string{objects.ExtraNamesKey: names} }
	const noVolume = "PodMismatch: pod shop-0 has no podCertificate volume for signer septet.internal/pod"
	for name, test := range map[string]struct {
		edit     func(*request, *volume)
		expected string
	}{
		"plain":        {func(*request, *volume) {}, "shop.retail/pod-uid 1h0m0s"},
		"answered":     {func(r *request, _ *volume) { r.Status.Conditions = []metav1.Condition{{Type: "Denied"}} }, "ignored"},
		"another pod":  {func(r *request, _ *volume) { r.Spec.PodUID = "predecessor" }, "pending"},
		"another node": {func(r *request, _ *volume) { r.Spec.NodeName = "other" }, "PodMismatch: pod shop-0 does not"},
		"no volume":    {func(_ *request, v *volume) { v.SignerName = "example.com/other" }, noVolume},
		"other issuer": {func(r *request, _ *volume) { r.Spec.SignerName += "-rsa" }, noVolume + "-rsa"},
		"unknown annotation": {func(r *request, _ *volume) {
			r.Spec.UnverifiedUserAnnotations = map[string]string{"septet.internal/service": "billing"}
		}, "InvalidUnverifiedUserAnnotations"},
		"names of the volume": {func(r *request, v *volume) {
			v.UserAnnotations = askForNames("Shop.example.com, 192.0.2.1\n")
			r.Spec.UnverifiedUserAnnotations = v.UserAnnotations
		}, "shop.retail/pod-uid 1h0m0s [shop.example.com 192.0.2.1]"},
		"names that the volume lacks": {func(r *request, _ *volume) { r.Spec.UnverifiedUserAnnotations = askForNames("pay.example.com") }, noVolume},
		"other names than the volume's": {func(r *request, v *volume) {
			r.Spec.UnverifiedUserAnnotations, v.UserAnnotations = askForNames("pay.example.com"), askForNames("shop.example.com")
		}, noVolume},
		"wildcard": {func(r *request, _ *volume) {
			r.Spec.UnverifiedUserAnnotations = askForNames("*.example.com")
		}, `InvalidUnverifiedUserAnnotations: extra name "*.example.com"`},
		"longer than the volume's": {func(r *request, v *volume) {
			r.Spec.MaxExpirationSeconds, v.MaxExpirationSeconds = new(int32(9000)), new(int32(7200))
		}, "shop.retail/pod-uid 2h0m0s"},
		"longer than the default": {func(r *request, _ *volume) { r.Spec.MaxExpirationSeconds = new(int32(200_000)) }, "shop.retail/pod-uid 24h0m0s"},
		"weak key": {func(r *request, _ *volume) {
			r.Spec.StubPKCS10Request = testutil.Must(x509.CreateCertificateRequest(rand.Reader, new(x509.CertificateRequest), weakKey))
		}, "UnsupportedKeyType"},
	} {
		complete := &request{TypeMeta: metav1.TypeMeta{Kind: "PodCertificateRequest"}, ObjectMeta: testMeta, Spec: certificatesv1.PodCertificateRequestSpec{
			SignerName: objects.SignerName, PodName: "shop-0", PodUID: "pod-uid", ServiceAccountName: "shop", NodeName: "node", MaxExpirationSeconds: new(int32(3600)),
			StubPKCS10Request: testutil.Must(x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{DNSNames: []string{"billing.svc.example.test"}}, testKey)),
		}}
		source := &volume{SignerName: objects.SignerName}
		test.edit(complete, source)
		projected := &corev1.ProjectedVolumeSource{Sources: []corev1.VolumeProjection{{PodCertificate: source}}}
		pod := objects.Compact(&corev1.Pod{
			ObjectMeta: metav1.ObjectMeta{Namespace: "retail", Name: "shop-0", UID: "pod-uid"},
			Spec:       corev1.PodSpec{ServiceAccountName: "shop", NodeName: "node", Volumes: []corev1.Volume{{VolumeSource: corev1.VolumeSource{Projected: projected}}}},
		}).(*objects.Pod)
		kind := podRequests{func(key types.NamespacedName) *objects.Pod {
			return map[types.NamespacedName]*objects.Pod{pod.GetKey(): pod}[key]
		}}
		if actual := describeIssue(t, kind, decodeRequest(complete)); !strings.HasPrefix(actual, test.expected) {
			t.Errorf("%s: the result is %q, expected %q", name, actual, test.expected)
		}
	}
}

// TestStatusHasOnlyFieldsOfVersion1 stands in for an API server of that version, which would drop any other field.
func TestStatusHasOnlyFieldsOfVersion1(t *testing.T) {
	decodeStatus := func(patch map[string]any) (status certificatesv1.PodCertificateRequestStatus) {
		strictErrs, err := strictjson.UnmarshalStrict(testutil.Must(json.Marshal(patch)), &status)
		testutil.RequireNoError(t, errors.Join(append(strictErrs, err)...))
		if errs := metav1validation.ValidateConditions(status.Conditions, field.NewPath("conditions")); len(errs) > 0 || len(status.Conditions) != 1 {
			t.Fatalf("the conditions are %v with errors %v, expected one that is valid", status.Conditions, errs)
		}
		return status
	}
	for reason, expected := range map[string]string{"NotGranted": "Denied", reasonLifetimeTooShort: "Failed"} {
		if status := decodeStatus(podRequests{}.formatRefused(nil, &refusal{reason, "cause"})); status.Conditions[0].Type != expected || status.CertificateChain != "" {
			t.Errorf("the status for %s is %v, expected only the condition %s", reason, status, expected)
		}
	}
	leaf := &x509.Certificate{Raw: []byte("leaf"), NotBefore: time.Unix(1e9, 0), NotAfter: time.Unix(1e9, 0).Add(minPodLifetime)}
	for range 100 {
		status := decodeStatus(podRequests{}.formatIssued(nil, &renewal.Certificate{Leaf: leaf, Receipt: new(schema.Receipt)}))
		margin := min(status.BeginRefreshAt.Sub(leaf.NotBefore), leaf.NotAfter.Sub(status.BeginRefreshAt.Time))
		if status.Conditions[0].Type != "Issued" || status.CertificateChain == "" || !status.NotBefore.Time.Equal(leaf.NotBefore) || !status.NotAfter.Time.Equal(leaf.NotAfter) || margin < 10*time.Minute {
			t.Fatalf("the status is %v, expected the validity of the leaf and a refresh at least 10 minutes from its ends", status)
		}
	}
}

func encodeCSR(template x509.CertificateRequest) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE REQUEST", Bytes: testutil.Must(x509.CreateCertificateRequest(rand.Reader, &template, testKey))})
}

// newCertManagerRequest returns an approved request for ownName, with overrides in its spec.
func newCertManagerRequest(overrides map[string]any) *objects.Request {
	spec := map[string]any{
		"request":   encodeCSR(x509.CertificateRequest{DNSNames: []string{ownName}}),
		"issuerRef": map[string]string{"group": objects.Group, "kind": objects.IssuerKind, "name": objects.IssuerName},
	}
	maps.Copy(spec, overrides)
	return decodeRequest(map[string]any{
		"kind": "CertificateRequest", "metadata": testMeta, "spec": spec,
		"status": map[string]any{"conditions": []objects.Condition{{Type: "Approved", Status: metav1.ConditionTrue}}},
	})
}

func TestCertManagerRequest(t *testing.T) {
	const accepted = "shop.retail/request-uid 0s []"
	listURIs := func(text string) []*url.URL { return []*url.URL{testutil.Must(url.Parse(text))} }
	block, _ := pem.Decode(encodeCSR(x509.CertificateRequest{DNSNames: []string{ownName}}))
	block.Bytes[len(block.Bytes)-1] ^= 1
	for _, test := range []struct {
		field    string
		value    any
		expected string
	}{
		{"usages", []string{"server auth", "key encipherment"}, accepted},
		{"usages", []string{"code signing"}, `usages has "code signing"`},
		{"duration", "90m0.5s", "shop.retail/request-uid 1h30m0s"},
		{"duration", "-1h", "Failed: duration is -1h"},
		{"duration", "soon", "Failed: time: invalid duration"},
		{"isCA", true, "isCA is set"},
		{"issuerRef", map[string]string{"kind": "Issuer", "name": "septet"}, "ignored"},
		{"issuerRef", map[string]string{"group": objects.Group, "name": "septet"}, "expected SeptetIssuer and septet"},
		{"issuerRef", map[string]string{"group": objects.Group, "kind": objects.IssuerKind, "name": "septet-rsa"}, accepted},
		{"issuerRef", map[string]string{"group": objects.Group, "kind": objects.IssuerKind, "name": "rsa"}, "septet or septet-rsa"},
		{"request", []byte("text"), "not a CSR"},
		{"request", make([]byte, 20_000), "the CSR has 20000 bytes"},
		{"request", pem.EncodeToMemory(block), "does not prove possession"},
		{"request", encodeCSR(x509.CertificateRequest{}), "the CSR has no name of a service, expected NAME.retail.ns.example.test"},
		{"request", encodeCSR(x509.CertificateRequest{Subject: pkix.Name{CommonName: ownName}}), accepted},
		{"request", encodeCSR(x509.CertificateRequest{Subject: pkix.Name{CommonName: "shop"}, DNSNames: []string{ownName}}), accepted},
		{"request", encodeCSR(x509.CertificateRequest{Subject: pkix.Name{CommonName: "shop-server"}, DNSNames: []string{ownName}}), accepted},
		{"request", encodeCSR(x509.CertificateRequest{Subject: pkix.Name{CommonName: "shop.bank.svc"}, DNSNames: []string{ownName}}), `the common name "shop.bank.svc"`},
		{"request", encodeCSR(x509.CertificateRequest{Subject: pkix.Name{Organization: []string{"admins"}, Country: []string{"NL"}}, DNSNames: []string{ownName}}), accepted},
		{"request", encodeCSR(x509.CertificateRequest{URIs: listURIs("spiffe://example.test/ns/retail/sa/shop")}), accepted},
		{"request", encodeCSR(x509.CertificateRequest{URIs: listURIs("spiffe://example.test/svc/shop")}), "the URI"},
		{"request", encodeCSR(x509.CertificateRequest{DNSNames: []string{"shop.bank.ns.example.test"}}), "the DNS name"},
		{"request", encodeCSR(x509.CertificateRequest{DNSNames: []string{ownName, "cart.retail.ns.example.test"}}), "the DNS name"},
		{"request", encodeCSR(x509.CertificateRequest{DNSNames: []string{"*.retail.ns.example.test"}}), "Failed: name"},
		{"request", encodeCSR(x509.CertificateRequest{DNSNames: []string{ownName}, IPAddresses: []net.IP{{10, 0, 0, 1}}}), "0s [10.0.0.1]"},
		{"request", encodeCSR(x509.CertificateRequest{DNSNames: []string{"WWW.example.com", ownName, "www.example.com."}}), "shop.retail/request-uid 0s [www.example.com]"},
		{"request", encodeCSR(x509.CertificateRequest{Subject: pkix.Name{CommonName: "a.example.com"}, DNSNames: []string{"a.example.com"}}), "no name of a service"},
		{"request", encodeCSR(x509.CertificateRequest{DNSNames: []string{ownName, "*.example.com"}}), "without a wildcard"},
	} {
		if actual := describeIssue(t, certManagerRequests{}, newCertManagerRequest(map[string]any{test.field: test.value})); !strings.Contains(actual, test.expected) {
			t.Errorf("with another %s the result is %q, expected %q", test.field, actual, test.expected)
		}
	}
}

func TestNamespacePermitsOnlyTheExtraNamesOfItsAnnotation(t *testing.T) {
	const annotation = "Shop.example.com, 192.0.2.0/28\n2001:db8::1"
	for name, expected := range map[string]bool{
		"shop.example.com": true, "www.shop.example.com": true, "192.0.2.15": true, "2001:db8::1": true,
		"example.com": false, "workshop.example.com": false, "192.0.2.16": false, "2001:db8::2": false,
	} {
		if err := checkAnnotationPermits(annotation, []string{"shop.example.com", name}); (err == nil) != expected || checkAnnotationPermits("", []string{name}) == nil {
			t.Errorf("%s gives error %v, expected it to be permitted: %t, and never without an annotation", name, err, expected)
		}
	}
	if err := checkAnnotationPermits("*.example.com", []string{"a.example.com"}); err == nil || !strings.Contains(err.Error(), "neither a DNS suffix") {
		t.Errorf("a wildcard gives error %v", err)
	}
}

func FuzzCertManagerRequest(f *testing.F) {
	f.Add(encodeCSR(x509.CertificateRequest{DNSNames: []string{ownName}}), "1h")
	f.Fuzz(func(t *testing.T, csr []byte, duration string) {
		issue, err := certManagerRequests{}.buildIssue(newCertManagerRequest(map[string]any{"request": csr, "duration": duration}), testDomain)
		if cause, isRefused := errors.AsType[*refusal](err); isRefused && len([]rune(cause.message)) <= maxMessageLength {
			return
		}
		if err != nil || !strings.HasSuffix(issue.Name.Service, ".retail") || issue.Name.Validate() != nil {
			t.Fatalf("the Issue is %+v with error %v", issue, err)
		}
	})
}
