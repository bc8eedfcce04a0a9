package signer

import (
	"cmp"
	"context"
	"crypto"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	certificatesv1 "k8s.io/api/certificates/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/kubernetes/internal/instances"
	"github.com/lomafreight/septet/kubernetes/internal/objects"
	"github.com/lomafreight/septet/schema"
)

const (
	// minPodLifetime is the least that the API server accepts.
	minPodLifetime = time.Hour
	// maxPodBackdating is the most that the API server accepts.
	maxPodBackdating = 5 * time.Minute
	// defaultExpirationSeconds is what Kubernetes gives a volume or a request without maxExpirationSeconds.
	defaultExpirationSeconds = 86400
	reasonLifetimeTooShort   = "LifetimeTooShort"
)

var errPodUnknown = errors.New("the request's pod is not active")

type podRequests struct {
	getPod func(types.NamespacedName) *objects.Pod
}

// NewForPods returns the Signer of PodCertificateRequests.
func NewForPods(config Config, pods *objects.Store[objects.Pod]) *Signer {
	return &Signer{Config: config, kind: podRequests{pods.Get}}
}

func getPodKey(request *objects.Request) types.NamespacedName {
	return types.NamespacedName{Namespace: request.Namespace, Name: request.Pending.Spec.PodName}
}

// buildIssue compares the request with its pod, since the API server does that only for the requests of a node, and
// never for what the volume asks.
func (p podRequests) buildIssue(request *objects.Request, domain string) (*schema.Issue, error) {
	spec, pod := &request.Pending.Spec, p.getPod(getPodKey(request))
	extraNames, err := parseUserAnnotations(spec.UnverifiedUserAnnotations)
	switch {
	case err != nil:
		return nil, refuseIf(certificatesv1.PodCertificateRequestConditionInvalidUserConfig, err)
	case pod == nil || pod.UID != spec.PodUID || !pod.IsActive:
		return nil, errPodUnknown
	case pod.ServiceAccount != spec.ServiceAccountName || pod.NodeName != spec.NodeName:
		return nil, refuseIf("PodMismatch", fmt.Errorf("pod %s does not run as service account %q on node %q", pod.Name, spec.ServiceAccountName, spec.NodeName))
	}
	lifetime := findLifetime(request.Pending, pod)
	if lifetime == 0 {
		return nil, refuseIf("PodMismatch", fmt.Errorf("pod %s has no podCertificate volume for signer %s with the userAnnotations %q", pod.Name, spec.SignerName, spec.UnverifiedUserAnnotations))
	}
	name, err := instances.BuildName(domain, pod.ServiceAccount, pod.Namespace, pod.UID)
	if err != nil {
		return nil, refuseIf("InvalidName", fmt.Errorf("service account %s can have no identity: %w", pod.ServiceAccount, err))
	}
	issue := &schema.Issue{Name: name, Lifetime: lifetime, ExtraNames: extraNames}
	publicKey, err := parsePodKey(request.Pending)
	if err == nil {
		issue.PublicKeyInfo, err = renewal.EncodePublicKey(publicKey)
	}
	return issue, refuseIf(certificatesv1.PodCertificateRequestConditionUnsupportedKeyType, err)
}

// findLifetime returns the longest that both pending and a matching volume of pod allow, or 0 if there is no such volume.
func findLifetime(pending *objects.PendingRequest, pod *objects.Pod) time.Duration {
	var seconds int64
	for _, volume := range pod.CertificateVolumes {
		if volume.Issuer == pending.GetIssuer() && volume.HasUserAnnotations(pending.Spec.UnverifiedUserAnnotations) {
			seconds = max(seconds, cmp.Or(int64(volume.MaxExpirationSeconds), defaultExpirationSeconds))
		}
	}
	return time.Duration(min(seconds, cmp.Or(pending.Spec.MaxExpirationSeconds, defaultExpirationSeconds))) * time.Second
}

func parseUserAnnotations(annotations map[string]string) (extraNames []string, err error) {
	for _, key := range slices.Sorted(maps.Keys(annotations)) {
		if key != objects.ExtraNamesKey {
			return nil, fmt.Errorf("the request has the user annotation %q, expected only %s", key, objects.ExtraNamesKey)
		}
	}
	extraNames = splitNames(strings.ToLower(annotations[objects.ExtraNamesKey]))
	return extraNames, schema.ValidateExtraNames(extraNames)
}

// parsePodKey relies on the API server's check that the kubelet holds the key. It ignores the rest of a CSR.
func parsePodKey(pending *objects.PendingRequest) (crypto.PublicKey, error) {
	if len(pending.Spec.StubPKCS10Request) == 0 {
		return x509.ParsePKIXPublicKey(pending.Spec.PKIXPublicKey)
	}
	csr, err := x509.ParseCertificateRequest(pending.Spec.StubPKCS10Request)
	if err != nil {
		return nil, err
	}
	return csr.PublicKey, nil
}

func (podRequests) issueCertificate(ctx context.Context, registry *instances.Registry, request *objects.Request, issue *schema.Issue) (*renewal.Certificate, error) {
	issue.LimitsBackdating = state.GetRules(registry.GetClient().Head().Seal.StateVersion).HasLimitedBackdating
	certificate, err := registry.IssueForPod(ctx, getPodKey(request), issue)
	if err != nil {
		return nil, err
	}
	if lifetime := certificate.Leaf.NotAfter.Sub(certificate.Leaf.NotBefore); lifetime < minPodLifetime {
		return nil, refuseIf(reasonLifetimeTooShort, fmt.Errorf("the Septet cluster or the grant allows a lifetime of %v, and Kubernetes requires %v", lifetime, minPodLifetime))
	}
	if age := time.Since(certificate.Leaf.NotBefore); age >= maxPodBackdating {
		return nil, &instances.DelayError{Delay: maxCertificateAge, Reason: fmt.Sprintf("the certificate starts %v ago, and Kubernetes accepts %v: check the clocks, "+
			"and raise Septet's state version to 5 or lower its max-clock-skew", age.Truncate(time.Second), maxPodBackdating)}
	}
	return certificate, nil
}

// formatIssued asks for a renewal between 40% and 60% of the lifetime, as the agent renews.
func (podRequests) formatIssued(_ *objects.Request, certificate *renewal.Certificate) map[string]any {
	leaf := certificate.Leaf
	lifetime := leaf.NotAfter.Sub(leaf.NotBefore)
	return map[string]any{
		"conditions":       []objects.Condition{newCondition(certificatesv1.PodCertificateRequestConditionTypeIssued, metav1.ConditionTrue, "Logged", formatLogIndex(certificate))},
		"certificateChain": string(credentials.EncodeCertificate(certificate.ListChain()...)),
		"notBefore":        metav1.NewTime(leaf.NotBefore),
		"notAfter":         metav1.NewTime(leaf.NotAfter),
		"beginRefreshAt":   metav1.NewTime(leaf.NotBefore.Add(lifetime*2/5 + rand.N(lifetime/5))),
	}
}

func (podRequests) formatRefused(_ *objects.Request, cause *refusal) map[string]any {
	conditionType := certificatesv1.PodCertificateRequestConditionTypeDenied
	if cause.reason == reasonLifetimeTooShort {
		conditionType = certificatesv1.PodCertificateRequestConditionTypeFailed
	}
	return map[string]any{"conditions": []objects.Condition{newCondition(conditionType, metav1.ConditionTrue, cause.reason, cause.message)}}
}
