// Package pki encodes the X.509 certificates and revocation lists that the log derives.
//
// Invariant: every to-be-signed structure is a pure function of the genesis, a log entry and its
// index, and its bytes do not depend on the Go version. That is why the package has its own DER
// encoder and its own public key check, and does not use crypto/x509.
package pki

import (
	"crypto/sha256"
	"errors"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"github.com/lomafreight/septet/schema"
)

// keyIDLength is the length of the root's key identifier, a prefix of a hash of the genesis.
const keyIDLength = 20

// A Profile derives the to-be-signed structures of one cluster. It is safe for concurrent use.
type Profile struct {
	domain string
	keyID  []byte
	// The remaining fields hold DER that is the same in every certificate.
	issuer          []byte
	authorityKeyID  []byte
	leafConstraints []byte
}

// NewProfile returns the Profile of a valid genesis.
func NewProfile(genesis *schema.Genesis) *Profile {
	hash := genesis.Hash()
	keyID := sha256.Sum256(schema.SignedMessage("key-identifier", hash, nil))
	p := &Profile{domain: genesis.Domain, keyID: keyID[:keyIDLength]}
	p.issuer = buildConstant(func(b *cryptobyte.Builder) { addName(b, "Septet root "+hash.String()[:32]) })
	p.authorityKeyID = buildConstant(func(b *cryptobyte.Builder) {
		addExtension(b, oidAuthorityKeyID, false, func(b *cryptobyte.Builder) {
			b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) { addBytes(b, tagKeyID, p.keyID) })
		})
	})
	p.leafConstraints = buildConstant(addLeafConstraints)
	return p
}

// FormatSPIFFEID returns spiffe://<domain>/svc/<service>.
func FormatSPIFFEID(domain, service string) string { return "spiffe://" + domain + "/svc/" + service }

// Assemble returns the DER certificate or CRL made of tbs and its Ed25519 signature.
func Assemble(tbs []byte, signature schema.Signature) []byte {
	b := cryptobyte.NewBuilder(make([]byte, 0, len(tbs)+96))
	b.AddASN1(asn1.SEQUENCE, func(b *cryptobyte.Builder) {
		b.AddBytes(tbs)
		b.AddBytes([]byte(algorithmEd25519))
		b.AddASN1BitString(signature[:])
	})
	return b.BytesOrPanic()
}

// Split is the inverse of Assemble. It does not check the signature, and tbs aliases der.
func Split(der []byte) (tbs []byte, signature schema.Signature, err error) {
	input := cryptobyte.String(der)
	var body, element cryptobyte.String
	if !input.ReadASN1(&body, asn1.SEQUENCE) || !input.Empty() || !body.ReadASN1Element(&element, asn1.SEQUENCE) {
		return nil, signature, errors.New("input is not one DER certificate or CRL")
	}
	const prefix = algorithmEd25519 + "\x03\x41\x00" // a BIT STRING of 64 whole bytes follows
	if len(body) != len(prefix)+len(signature) || string(body[:len(prefix)]) != prefix {
		return nil, signature, errors.New("certificate or CRL does not end with an Ed25519 signature")
	}
	return element, schema.Signature(body[len(prefix):]), nil
}
