// Package pkcs10 reads certificate requests as OpenSSL does, including three kinds that crypto/x509
// refuses: without the attributes field, with characters that a PrintableString may not hold, and
// signed by RSA-PSS with a salt whose length is not that of the hash.
//
// Invariant: the signature is checked over the bytes that were received.
package pkcs10

import (
	"crypto"
	"crypto/rsa"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"errors"
	"fmt"
)

// A signedRequest is the CertificationRequest of RFC 2986.
type signedRequest struct {
	Info      asn1.RawValue
	Algorithm pkix.AlgorithmIdentifier
	Signature asn1.BitString
}

type requestInfo struct {
	Version    int
	Subject    []attributeSET
	PublicKey  asn1.RawValue
	Attributes asn1.RawValue `asn1:"optional"`
}

// An attributeSET is a relative distinguished name. Package asn1 takes its tag from the suffix.
type attributeSET []struct {
	Type  asn1.ObjectIdentifier
	Value asn1.RawValue
}

var (
	emptyAttributes = asn1.RawValue{Class: asn1.ClassContextSpecific, IsCompound: true}
	oidRSAPSS       = asn1.ObjectIdentifier{1, 2, 840, 113549, 1, 1, 10}
	hashesByOID     = map[string]crypto.Hash{"2.16.840.1.101.3.4.2.1": crypto.SHA256, "2.16.840.1.101.3.4.2.2": crypto.SHA384, "2.16.840.1.101.3.4.2.3": crypto.SHA512}
)

// Parse parses a DER request. It does not check the signature.
func Parse(der []byte) (*x509.CertificateRequest, error) {
	var signed signedRequest
	rest, err := asn1.Unmarshal(der, &signed)
	if err != nil || len(rest) > 0 {
		return nil, errors.New("expected exactly one signed DER structure")
	}
	signedInfo := signed.Info.FullBytes
	signed.Info.FullBytes, err = normalizeInfo(signedInfo)
	if err != nil {
		return nil, err
	}
	normalized, err := asn1.Marshal(signed)
	if err != nil {
		return nil, err
	}
	request, err := x509.ParseCertificateRequest(normalized)
	if err != nil {
		return nil, err
	}
	request.Raw, request.RawTBSCertificateRequest = der, signedInfo
	return request, nil
}

// normalizeInfo returns an equivalent CertificationRequestInfo that crypto/x509 accepts.
func normalizeInfo(der []byte) ([]byte, error) {
	var info requestInfo
	if _, err := asn1.Unmarshal(der, &info); err != nil {
		return nil, errors.New("expected a version, a subject and a public key")
	}
	for _, attributes := range info.Subject {
		for i := range attributes {
			if value := &attributes[i].Value; value.Tag == asn1.TagPrintableString {
				value.Tag, value.FullBytes = asn1.TagUTF8String, nil
			}
		}
	}
	if info.Attributes.FullBytes == nil {
		info.Attributes = emptyAttributes
	}
	return asn1.Marshal(info)
}

// CheckSignature checks that request, from Parse or from crypto/x509, is signed by its own key.
func CheckSignature(request *x509.CertificateRequest) error {
	if request.PublicKeyAlgorithm == x509.UnknownPublicKeyAlgorithm {
		return errors.New("public key algorithm is not supported, expected P-256, P-384, Ed25519 or RSA that is not restricted to PSS")
	}
	if request.SignatureAlgorithm != x509.UnknownSignatureAlgorithm {
		return request.CheckSignature()
	}
	var signed signedRequest
	if _, err := asn1.Unmarshal(request.Raw, &signed); err != nil {
		return err
	}
	// Verification itself fails unless the remaining parameters are MGF1 with the same hash.
	var parameters struct {
		Hash pkix.AlgorithmIdentifier `asn1:"explicit,tag:0"`
	}
	_, err := asn1.Unmarshal(signed.Algorithm.Parameters.FullBytes, &parameters)
	hash, isKnownHash := hashesByOID[parameters.Hash.Algorithm.String()]
	key, isRSA := request.PublicKey.(*rsa.PublicKey)
	if !signed.Algorithm.Algorithm.Equal(oidRSAPSS) || err != nil || !isKnownHash || !isRSA {
		return fmt.Errorf("signature algorithm %v is not supported, expected Ed25519, or ECDSA or RSA with SHA-256, SHA-384 or SHA-512", signed.Algorithm.Algorithm)
	}
	digest := hash.New()
	digest.Write(request.RawTBSCertificateRequest)
	return rsa.VerifyPSS(key, hash, digest.Sum(nil), request.Signature, &rsa.PSSOptions{SaltLength: rsa.PSSSaltLengthAuto})
}
