package objects

import (
	"fmt"
	"slices"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/types"
)

// maxCSRLength admits a PEM request with an RSA key of 8,192 bits and many names.
const maxCSRLength = 16 << 10

// A Request is a PodCertificateRequest of any version, or a CertificateRequest of cert-manager.
type Request struct {
	Meta
	// Pending is nil unless the request awaits an answer from Septet.
	Pending *PendingRequest
	// Issued is nil unless Septet has answered the request of a Certificate.
	Issued *IssuedRequest
}

// DeepCopyObject implements runtime.Object.
func (r *Request) DeepCopyObject() runtime.Object { return r }

// A PendingRequest has the fields of either kind of Request.
type PendingRequest struct {
	// ReceivedAt is when this version of the object arrived. Err, unless nil, says why it is unusable.
	ReceivedAt time.Time `json:"-"`
	Err        error     `json:"-"`

	Spec struct {
		SignerName           string    `json:"signerName"`
		PodName              string    `json:"podName"`
		PodUID               types.UID `json:"podUID"`
		ServiceAccountName   string    `json:"serviceAccountName"`
		NodeName             string    `json:"nodeName"`
		MaxExpirationSeconds int64     `json:"maxExpirationSeconds"`
		// Version v1alpha1 has PKIXPublicKey, v1 has StubPKCS10Request, and v1beta1 has either.
		PKIXPublicKey             []byte            `json:"pkixPublicKey"`
		StubPKCS10Request         []byte            `json:"stubPKCS10Request"`
		UnverifiedUserAnnotations map[string]string `json:"unverifiedUserAnnotations"`

		IssuerRef struct {
			Group string `json:"group"`
			Kind  string `json:"kind"`
			Name  string `json:"name"`
		} `json:"issuerRef"`
		CSR      []byte   `json:"request"`
		Duration string   `json:"duration"`
		IsCA     bool     `json:"isCA"`
		Usages   []string `json:"usages"`
	} `json:"spec"`
	Status struct {
		Conditions []Condition `json:"conditions"`
	} `json:"status"`
}

// A Condition is one of either kind of Request.
type Condition struct {
	Type               string                 `json:"type"`
	Status             metav1.ConditionStatus `json:"status"`
	Reason             string                 `json:"reason,omitempty"`
	Message            string                 `json:"message,omitempty"`
	LastTransitionTime metav1.Time            `json:"lastTransitionTime,omitzero"`
}

// HasCondition reports whether the condition of conditionType is true.
func (p *PendingRequest) HasCondition(conditionType string) bool {
	return slices.ContainsFunc(p.Status.Conditions, func(c Condition) bool { return c.Type == conditionType && c.Status == metav1.ConditionTrue })
}

// GetIssuer returns the Issuer whose Signer answers the request. That of IssuerFROST refuses an unknown issuerRef.
func (p *PendingRequest) GetIssuer() Issuer {
	if p.Spec.SignerName == IssuerRSA.QualifyName(SignerName) || p.Spec.IssuerRef.Name == IssuerRSA.QualifyName(IssuerName) {
		return IssuerRSA
	}
	return IssuerFROST
}

func (p *PendingRequest) awaitsAnswer() bool {
	if p.Spec.SignerName != "" {
		return p.Spec.SignerName == p.GetIssuer().QualifyName(SignerName) && len(p.Status.Conditions) == 0
	}
	isAnswered := slices.ContainsFunc(p.Status.Conditions, func(c Condition) bool { return c.Type == "Ready" && c.Reason != "Pending" })
	return p.Spec.IssuerRef.Group == Group && !isAnswered && (p.HasCondition("Approved") || p.HasCondition("Denied"))
}

func newRequest(complete *unstructured.Unstructured) *Request {
	request, pending := &Request{Meta: newMeta(complete), Issued: newIssuedRequest(complete)}, new(PendingRequest)
	if runtime.DefaultUnstructuredConverter.FromUnstructured(complete.Object, pending) != nil || !pending.awaitsAnswer() {
		return request
	}
	if length := len(pending.Spec.CSR); length > maxCSRLength {
		pending.Spec.CSR, pending.Err = nil, fmt.Errorf("the CSR has %d bytes, expected at most %d", length, maxCSRLength)
	}
	request.Pending, pending.ReceivedAt = pending, time.Now()
	return request
}
