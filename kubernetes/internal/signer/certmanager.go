package signer

import (
	"cmp"
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/crypto/pkcs10"
	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/internal/host/renewal"
	"github.com/lomafreight/septet/kubernetes/internal/instances"
	"github.com/lomafreight/septet/kubernetes/internal/objects"
	"github.com/lomafreight/septet/schema"
)

// The condition and the reasons of cert-manager.io/v1.
const (
	conditionReady = "Ready"
	reasonIssued   = "Issued"
	reasonDenied   = "Denied"
	reasonFailed   = "Failed"
)

var supportedUsages = []string{"digital signature", "signing", "key encipherment", "server auth", "client auth"}

type certManagerRequests struct{}

// NewForCertManager returns the Signer of cert-manager's CertificateRequests.
func NewForCertManager(config Config) *Signer {
	return &Signer{Config: config, kind: certManagerRequests{}}
}

// buildIssue reads no annotation, label or owner, all of which the request's author chooses.
func (certManagerRequests) buildIssue(request *objects.Request, domain string) (*schema.Issue, error) {
	if request.Pending.HasCondition(reasonDenied) {
		return nil, refuseIf(reasonDenied, errors.New("an approver has denied the request"))
	}
	issue, err := parseCertManagerRequest(request, domain)
	return issue, refuseIf(reasonFailed, err)
}

func parseCertManagerRequest(request *objects.Request, domain string) (*schema.Issue, error) {
	spec := &request.Pending.Spec
	unsupportedIndex := slices.IndexFunc(spec.Usages, func(usage string) bool { return !slices.Contains(supportedUsages, usage) })
	block, _ := pem.Decode(spec.CSR)
	switch {
	case request.Pending.Err != nil:
		return nil, request.Pending.Err
	case spec.IssuerRef.Kind != objects.IssuerKind || spec.IssuerRef.Name != request.Pending.GetIssuer().QualifyName(objects.IssuerName):
		return nil, fmt.Errorf("issuerRef has kind %q and name %q, expected %s and %s or %s",
			spec.IssuerRef.Kind, spec.IssuerRef.Name, objects.IssuerKind, objects.IssuerName, objects.IssuerRSA.QualifyName(objects.IssuerName))
	case spec.IsCA:
		return nil, errors.New("isCA is set, and Septet issues only leaf certificates")
	case unsupportedIndex >= 0:
		return nil, fmt.Errorf("usages has %q, expected only %q", spec.Usages[unsupportedIndex], supportedUsages)
	case block == nil:
		return nil, errors.New("the request is not a CSR in PEM")
	}
	lifetime, err := time.ParseDuration(cmp.Or(spec.Duration, "0"))
	lifetime = min(lifetime, schema.MaxCertificateLifetime).Truncate(time.Second)
	csr, csrErr := x509.ParseCertificateRequest(block.Bytes)
	if err = cmp.Or(err, schema.ValidateLifetime("duration", lifetime), csrErr); err != nil {
		return nil, err
	}
	label, extraNames := classifyNames(csr, domain)
	if label == "" {
		return nil, fmt.Errorf("the CSR has no name of a service, expected %s", schema.ServiceDNSName(domain, schema.JoinService("NAME", request.Namespace)))
	}
	name, err := instances.BuildName(domain, label, request.Namespace, request.UID)
	publicKeyInfo, keyErr := renewal.EncodePublicKey(csr.PublicKey)
	if err = cmp.Or(err, keyErr, schema.ValidateExtraNames(extraNames)); err != nil {
		return nil, err
	}
	if err := pkcs10.CheckSignature(csr); err != nil {
		return nil, fmt.Errorf("the CSR does not prove possession of its key: %w", err)
	}
	err = pkcs10.CheckContents(csr, append([]string{schema.ServiceDNSName(domain, name.Service)}, extraNames...), pki.FormatSPIFFEID(domain, name.Service))
	return &schema.Issue{Name: name, PublicKeyInfo: publicKeyInfo, Lifetime: lifetime, ExtraNames: extraNames}, err
}

// classifyNames returns the label of the one service that csr can be for, and its IP addresses and DNS names outside domain.
// The caller compares all of its names.
func classifyNames(csr *x509.CertificateRequest, domain string) (label string, extraNames []string) {
	var serviceName string
	for _, name := range csr.DNSNames {
		if name = strings.ToLower(strings.TrimSuffix(name, ".")); schema.IsUnderSuffix(name, domain) {
			serviceName = cmp.Or(serviceName, name)
		} else {
			extraNames = append(extraNames, name)
		}
	}
	for _, address := range csr.IPAddresses {
		extraNames = append(extraNames, address.String())
	}
	if commonName := strings.ToLower(csr.Subject.CommonName); serviceName == "" && len(csr.URIs) > 0 {
		serviceName = strings.ToLower(path.Base(csr.URIs[0].Path))
	} else if serviceName == "" && !slices.Contains(extraNames, commonName) {
		serviceName = commonName
	}
	label, _, _ = strings.Cut(serviceName, ".")
	return label, slices.Compact(slices.Sorted(slices.Values(extraNames)))
}

func (certManagerRequests) issueCertificate(ctx context.Context, registry *instances.Registry, request *objects.Request, issue *schema.Issue) (*renewal.Certificate, error) {
	return registry.IssueAndRelease(ctx, request.Namespace, issue)
}

// replaceReadyCondition keeps the approver's conditions, since a merge patch replaces the list.
func replaceReadyCondition(request *objects.Request, status metav1.ConditionStatus, reason, message string) []objects.Condition {
	others := slices.DeleteFunc(slices.Clone(request.Pending.Status.Conditions), func(c objects.Condition) bool { return c.Type == conditionReady })
	return append(others, newCondition(conditionReady, status, reason, message))
}

func (certManagerRequests) formatIssued(request *objects.Request, certificate *renewal.Certificate) map[string]any {
	return map[string]any{
		"conditions":  replaceReadyCondition(request, metav1.ConditionTrue, reasonIssued, formatLogIndex(certificate)),
		"certificate": credentials.EncodeCertificate(certificate.ListChain()...),
		"ca":          credentials.EncodeCertificate(certificate.Bundle.ListCertificates()...),
	}
}

func (certManagerRequests) formatRefused(request *objects.Request, cause *refusal) map[string]any {
	reason := reasonFailed // cert-manager knows no other final reason.
	if cause.reason == reasonDenied {
		reason = reasonDenied
	}
	return map[string]any{"conditions": replaceReadyCondition(request, metav1.ConditionFalse, reason, cause.message), "failureTime": metav1.Now()}
}
