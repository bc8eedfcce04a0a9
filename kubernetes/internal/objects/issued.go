package objects

import (
	"bytes"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"math/big"
	"strconv"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/apis/meta/v1/unstructured"
	"k8s.io/apimachinery/pkg/types"
)

const (
	// CertificateKind is that of the owner of cert-manager's requests.
	CertificateKind    = "Certificate"
	revisionAnnotation = "cert-manager.io/certificate-revision"
)

// An IssuedRequest is a CertificateRequest that Septet has answered, for one revision of a Certificate.
type IssuedRequest struct {
	OwnerName string
	OwnerUID  types.UID
	Revision  int64

	serialNumber              *big.Int
	rawIssuer, authorityKeyID []byte
	signatureAlgorithm        x509.SignatureAlgorithm
}

// GetLeaf returns the certificate with only the fields that identify it and its root.
func (r *IssuedRequest) GetLeaf() *x509.Certificate {
	return &x509.Certificate{SerialNumber: r.serialNumber, RawIssuer: r.rawIssuer, AuthorityKeyId: r.authorityKeyID, SignatureAlgorithm: r.signatureAlgorithm}
}

// newIssuedRequest returns nil for any other request.
func newIssuedRequest(complete *unstructured.Unstructured) *IssuedRequest {
	group, _, _ := unstructured.NestedString(complete.Object, "spec", "issuerRef", "group")
	owner := metav1.GetControllerOf(complete)
	revision, err := strconv.ParseInt(complete.GetAnnotations()[revisionAnnotation], 10, 64)
	if group != Group || owner == nil || owner.Kind != CertificateKind || err != nil {
		return nil
	}
	encoded, _, _ := unstructured.NestedString(complete.Object, "status", "certificate")
	chain, _ := base64.StdEncoding.DecodeString(encoded) // An error leaves no PEM block.
	block, _ := pem.Decode(chain)
	if block == nil {
		return nil
	}
	leaf, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil
	}
	return &IssuedRequest{owner.Name, owner.UID, revision, leaf.SerialNumber, bytes.Clone(leaf.RawIssuer), bytes.Clone(leaf.AuthorityKeyId), leaf.SignatureAlgorithm}
}
