package verify

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"

	"golang.org/x/crypto/cryptobyte"
	"golang.org/x/crypto/cryptobyte/asn1"

	"github.com/lomafreight/septet/internal/base/crl"
	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/crypto/thresholdrsa"
	"github.com/lomafreight/septet/schema"
)

// VerifyReceipt checks that the receipt's entry stands at its index in a committed head, and
// returns the decoded entry.
func (c *Chain) VerifyReceipt(receipt *schema.Receipt) (schema.Entry, error) {
	if err := c.VerifyHead(&receipt.Head); err != nil {
		return nil, err
	}
	if err := checkInclusion(receipt.Head.Tree, receipt.Index, receipt.Entry, receipt.Proof); err != nil {
		return nil, err
	}
	entry, err := schema.ParseEntry(receipt.Entry)
	if err != nil {
		return nil, fmt.Errorf("entry %d: %w", receipt.Index, err)
	}
	return entry, nil
}

// VerifyCommit checks that receipt proves the commit of the expected request.
func (c *Chain) VerifyCommit(receipt *schema.Receipt, expected *schema.Request) error {
	entry, err := c.VerifyReceipt(receipt)
	if err != nil {
		return err
	}
	return c.checkRequest(receipt.Index, entry, expected)
}

// VerifyCertificate checks that the root signed the DER certificate and that receipt proves the
// entry that logs it. Unless expected is nil, that entry must hold the expected request.
//
// It checks neither the validity period, revocation nor the root's status, since a receipt holds forever.
func (c *Chain) VerifyCertificate(der []byte, receipt *schema.Receipt, expected *schema.Request) (*x509.Certificate, error) {
	certificate, _, err := c.VerifyCertificateWithEntry(der, receipt, expected)
	return certificate, err
}

// VerifyCertificateWithEntry is VerifyCertificate, and also returns the decoded entry of receipt.
func (c *Chain) VerifyCertificateWithEntry(der []byte, receipt *schema.Receipt, expected *schema.Request) (*x509.Certificate, *schema.CertificateEntry, error) {
	entry, err := verifyEntryOfType[*schema.CertificateEntry](c, receipt)
	if err != nil {
		return nil, nil, err
	}
	if expected != nil {
		if err := c.checkRequest(receipt.Index, entry, expected); err != nil {
			return nil, nil, err
		}
	}
	certificate, err := x509.ParseCertificate(der)
	if err == nil {
		err = checkUnsignedFields(der)
	}
	if err != nil {
		return nil, nil, invalid.Errorf("parse certificate: %w", err)
	}
	if issue, ok := entry.Request.Operation.(*schema.Issue); ok && !bytes.Equal(issue.PublicKeyInfo, certificate.RawSubjectPublicKeyInfo) {
		return nil, nil, invalid.Errorf("certificate has another public key than the request in entry %d", receipt.Index)
	}
	if issuer := &entry.Terms.RSAIssuer; issuer.Root == 0 {
		err = c.checkIssuance(&entry.Issuance, entry.Terms.Issuer, certificate.RawTBSCertificate, certificate.Signature)
	} else if sha256.Sum256(certificate.RawTBSCertificate) != entry.TBSHash || !thresholdrsa.Verify([]byte(issuer.Modulus), entry.TBSHash, certificate.Signature) {
		err = invalid.Errorf("it is not the logged content with the signature of RSA root %d", issuer.Root)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("certificate of entry %d: %w", receipt.Index, err)
	}
	return certificate, entry, nil
}

// VerifyRevocationList checks that the root signed the DER CRL and that receipt proves the entry
// that logs it. Of two lists, the one with the larger receipt index is the newer.
func (c *Chain) VerifyRevocationList(der []byte, receipt *schema.Receipt) (*x509.RevocationList, error) {
	if _, err := c.VerifyRevocationListHeader(der, receipt); err != nil {
		return nil, err
	}
	return parseRevocationList(der)
}

// VerifyRevocationListHeader is VerifyRevocationList, but leaves the entries encoded in Raw. That saves several hundred bytes for each.
func (c *Chain) VerifyRevocationListHeader(der []byte, receipt *schema.Receipt) (*x509.RevocationList, error) {
	entry, err := verifyEntryOfType[*schema.RevocationListEntry](c, receipt)
	if err != nil {
		return nil, err
	}
	list, err := parseRevocationListHeader(der)
	if err != nil {
		return nil, err
	}
	if err := c.checkIssuance(&entry.Issuance, entry.Issuer, list.RawTBSRevocationList, list.Signature); err != nil {
		return nil, fmt.Errorf("revocation list of entry %d: %w", receipt.Index, err)
	}
	return list, nil
}

func verifyEntryOfType[E schema.Entry](c *Chain, receipt *schema.Receipt) (typed E, err error) {
	entry, err := c.VerifyReceipt(receipt)
	if err != nil {
		return typed, err
	}
	typed, ok := entry.(E)
	if !ok {
		return typed, invalid.Errorf("entry %d is a %T, expected a %T", receipt.Index, entry, typed)
	}
	return typed, nil
}

// checkRequest compares IDs, because another set of approvals may have committed the same request.
func (c *Chain) checkRequest(index int64, entry schema.Entry, expected *schema.Request) error {
	expectedID := expected.ID(c.genesisHash)
	if request := schema.RequestOf(entry); request == nil || request.ID(c.genesisHash) != expectedID {
		return invalid.Errorf("entry %d does not hold request %s", index, expectedID)
	}
	return nil
}

// checkIssuance checks that tbs is what issuance logs and that issuer signed it.
func (c *Chain) checkIssuance(issuance *schema.Issuance, issuer schema.Issuer, tbs, signature []byte) error {
	root := c.root
	if issuer.Root != 0 {
		root = &x509.Certificate{PublicKey: ed25519.PublicKey(bytes.Clone(issuer.Key[:]))}
	}
	return checkSignedContent(issuance.TBSHash, root, tbs, signature)
}

func checkSignedContent(expectedHash schema.Hash, root *x509.Certificate, tbs, signature []byte) error {
	if hash := schema.Hash(sha256.Sum256(tbs)); hash != expectedHash {
		return invalid.Errorf("signed content has hash %s, expected %s", hash, expectedHash)
	}
	if root == nil {
		return fmt.Errorf("%w: no known epoch has a root certificate", ErrUnknownEpoch)
	}
	key, _ := root.PublicKey.(ed25519.PublicKey)
	if len(key) != ed25519.PublicKeySize {
		return invalid.Errorf("check the root's signature: its key is a %T, expected an Ed25519 key", root.PublicKey)
	}
	if len(signature) != ed25519.SignatureSize || !rootVerifier.Verify(schema.PublicKey(key), tbs, schema.Signature(signature)) {
		return invalid.Errorf("check the root's signature: Ed25519 verification failure")
	}
	return nil
}

// checkUnsignedFields leaves a certificate or CRL that crypto/x509 has parsed only one encoding. That package ignores
// fields after the signature, and its unused bits. OpenSSL cannot use such a file.
func checkUnsignedFields(der []byte) error {
	input := cryptobyte.String(der)
	var fields cryptobyte.String
	var signature []byte
	if !input.ReadASN1(&fields, asn1.SEQUENCE) || !fields.SkipASN1(asn1.SEQUENCE) || !fields.SkipASN1(asn1.SEQUENCE) ||
		!fields.ReadASN1BitStringAsBytes(&signature) || !fields.Empty() {
		return errors.New("it does not end with its signature in whole bytes")
	}
	return nil
}

func parseRevocationListHeader(der []byte) (*x509.RevocationList, error) {
	list, err := crl.ParseWithoutEntries(der)
	if err == nil {
		err = checkUnsignedFields(der)
	}
	if err != nil {
		return nil, invalid.Errorf("parse revocation list: %w", err)
	}
	return list, nil
}

func parseRevocationList(der []byte) (*x509.RevocationList, error) {
	list, err := x509.ParseRevocationList(der)
	if err == nil {
		err = checkUnsignedFields(der)
	}
	if err != nil {
		return nil, invalid.Errorf("parse revocation list: %w", err)
	}
	if len(list.Raw) != len(der) {
		return nil, invalid.Errorf("revocation list has %d trailing bytes", len(der)-len(list.Raw))
	}
	return list, nil
}
