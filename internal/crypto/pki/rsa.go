package pki

import (
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"github.com/lomafreight/septet/internal/base/crl"
	"github.com/lomafreight/septet/schema"
)

// algorithmSHA256WithRSA is the AlgorithmIdentifier of sha256WithRSAEncryption.
const algorithmSHA256WithRSA = "\x30\x0d\x06\x09\x2a\x86\x48\x86\xf7\x0d\x01\x01\x0b\x05\x00"

func (p *Profile) selectRSAIssuer(issuer *schema.RSAIssuer) *Profile {
	selected := &Profile{algorithm: algorithmSHA256WithRSA, issuer: issuer.Name, keyID: issuer.KeyID}
	selected.setDomain(p.domain)
	selected.leafExtensions = buildConstant(selected.addLeafExtensions)
	return selected
}

// AssembleRSA returns the DER certificate or CRL made of tbs and its RSA signature.
func AssembleRSA(tbs, signature []byte) []byte {
	b := &builder{output: make([]byte, 0, len(tbs)+len(signature)+32)}
	b.addElement(asn1.SEQUENCE, func() {
		b.output = append(append(b.output, tbs...), algorithmSHA256WithRSA...)
		b.addElement(asn1.BIT_STRING, func() { b.output = append(append(b.output, 0), signature...) })
	})
	return b.output
}

// DeriveRSARevocationListTBS returns the TBSCertList of an RSA root that has the times, the entries and the CRL number
// of logged, the TBSCertList of a FROST root. So no RSA signature exists for a list outside the log.
func DeriveRSARevocationListTBS(logged []byte, issuer *schema.RSAIssuer) ([]byte, error) {
	input := cryptobyte.String(logged)
	var body, thisUpdate, nextUpdate, entries, wrapper, extensions cryptobyte.String
	if !input.ReadASN1(&body, asn1.SEQUENCE) || !body.SkipASN1(asn1.INTEGER) || !body.SkipASN1(asn1.SEQUENCE) || !body.SkipASN1(asn1.SEQUENCE) ||
		!body.ReadAnyASN1Element(&thisUpdate, new(asn1.Tag)) || !body.ReadAnyASN1Element(&nextUpdate, new(asn1.Tag)) ||
		!body.ReadOptionalASN1(&entries, nil, asn1.SEQUENCE) || !body.ReadASN1(&wrapper, tagCRLExtensions) ||
		!wrapper.ReadASN1(&extensions, asn1.SEQUENCE) || !extensions.SkipASN1(asn1.SEQUENCE) { // The first is the authority key identifier.
		return nil, errors.New("input is not a TBSCertList of this profile")
	}
	prefix, suffix := new(builder), new(builder)
	prefix.addInteger(1) // version 2
	prefix.addRaw(algorithmSHA256WithRSA + issuer.Name + string(thisUpdate) + string(nextUpdate))
	suffix.addElement(tagCRLExtensions, func() {
		suffix.addElement(asn1.SEQUENCE, func() {
			(&Profile{keyID: issuer.KeyID}).addAuthorityKeyID(suffix)
			suffix.addRaw(string(extensions))
		})
	})
	before, after := crl.FrameTBS(prefix.output, len(entries), suffix.output)
	return append(append(before, entries...), after...), nil
}

// CheckIssuerName returns an error unless name is one DER sequence that is not empty.
func CheckIssuerName(name []byte) error {
	input := cryptobyte.String(name)
	var content cryptobyte.String
	if !input.ReadASN1(&content, asn1.SEQUENCE) || !input.Empty() || content.Empty() || len(name) > schema.MaxIssuerNameLength {
		return fmt.Errorf("subject of %d bytes is not a DER Name of at most %d", len(name), schema.MaxIssuerNameLength)
	}
	return nil
}
