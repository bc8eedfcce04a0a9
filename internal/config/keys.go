package config

import (
	"crypto"
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"strings"

	"github.com/lomafreight/septet/internal/base/textfile"
	"github.com/lomafreight/septet/internal/crypto/pkcs10"
	"github.com/lomafreight/septet/schema"
)

// EncodePrivateKey returns key as PKCS #8 PEM. Write it with mode 0600.
func EncodePrivateKey(key crypto.PrivateKey) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), nil
}

// LoadSigner reads a PEM private key of any type that can sign, in PKCS #8, SEC 1 or PKCS #1.
func LoadSigner(path string) (crypto.Signer, error) {
	text, err := ReadText(path)
	if err != nil {
		return nil, err
	}
	return ParseSigner(path, text)
}

// ParseSigner is LoadSigner for the text of the file at path.
func ParseSigner(path, text string) (crypto.Signer, error) {
	if strings.Contains(text, "Proc-Type: 4,ENCRYPTED") {
		return nil, fmt.Errorf("%s: private key is encrypted, expected an unencrypted one", path)
	}
	block, err := parseSinglePEM(path, text, "PRIVATE KEY", "EC PRIVATE KEY", "RSA PRIVATE KEY")
	if err != nil {
		return nil, err
	}
	var key any
	format := "PKCS #8"
	switch block.Type {
	case "EC PRIVATE KEY":
		format = "SEC 1"
		key, err = x509.ParseECPrivateKey(block.Bytes)
	case "RSA PRIVATE KEY":
		format = "PKCS #1"
		key, err = x509.ParsePKCS1PrivateKey(block.Bytes)
	default:
		key, err = x509.ParsePKCS8PrivateKey(block.Bytes)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: private key is not %s: %w", path, format, err)
	}
	signer, ok := key.(crypto.Signer)
	if !ok {
		return nil, fmt.Errorf("%s: private key has type %T, which cannot sign", path, key)
	}
	return signer, nil
}

// LoadPrivateKey reads an admin, operator or host key: Ed25519 in PKCS #8 PEM.
func LoadPrivateKey(path string) (ed25519.PrivateKey, error) {
	signer, err := LoadSigner(path)
	if err != nil {
		return nil, err
	}
	key, ok := signer.(ed25519.PrivateKey)
	if !ok {
		return nil, fmt.Errorf("%s: private key has type %T, expected Ed25519", path, signer)
	}
	return key, nil
}

// EncodePublicKey returns key as SubjectPublicKeyInfo PEM.
func EncodePublicKey(key schema.PublicKey) ([]byte, error) {
	der, err := x509.MarshalPKIXPublicKey(ed25519.PublicKey(key[:]))
	if err != nil {
		return nil, err
	}
	return pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: der}), nil
}

// LoadPublicKey returns the Ed25519 key that source spells in hexadecimal, or else the one in the
// PEM file at source.
func LoadPublicKey(source string) (schema.PublicKey, error) {
	var key schema.PublicKey
	if key.UnmarshalText([]byte(strings.TrimSpace(source))) == nil {
		return key, key.Validate()
	}
	block, err := readSinglePEM(source, "PUBLIC KEY")
	if err != nil {
		return key, err
	}
	parsed, err := x509.ParsePKIXPublicKey(block.Bytes)
	if err != nil {
		return key, fmt.Errorf("%s: public key is not a SubjectPublicKeyInfo: %w", source, err)
	}
	raw, ok := parsed.(ed25519.PublicKey)
	if !ok {
		return key, fmt.Errorf("%s: public key has type %T, expected Ed25519", source, parsed)
	}
	key = schema.PublicKey(raw)
	if err := key.Validate(); err != nil {
		return key, fmt.Errorf("%s: %w", source, err)
	}
	return key, nil
}

// LoadCSR reads a PKCS #10 request in PEM or DER, and checks its proof of possession.
func LoadCSR(path string) (*x509.CertificateRequest, error) {
	data, err := readFile(path)
	if err != nil {
		return nil, err
	}
	request, err := pkcs10.Parse(data)
	if err != nil {
		// The file is read once, since it may be a pipe.
		blocks, err := ParsePEM(path, textfile.Decode(data), "CERTIFICATE REQUEST", "NEW CERTIFICATE REQUEST")
		if err != nil {
			return nil, err
		}
		if len(blocks) > 1 {
			return nil, fmt.Errorf("%s: found %d certificate requests, expected one", path, len(blocks))
		}
		request, err = pkcs10.Parse(blocks[0].Bytes)
		if err != nil {
			return nil, fmt.Errorf("%s: certificate request is not PKCS #10: %w", path, err)
		}
	}
	if err := pkcs10.CheckSignature(request); err != nil {
		return nil, fmt.Errorf("%s: cannot verify that the certificate request is signed by its own key: %w", path, err)
	}
	return request, nil
}
