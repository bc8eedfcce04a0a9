// Package dealer creates an RSA root offline, and checks the certificate that a CA has given it. See docs/rsa.md.
//
// Invariant: the private key and the key shares exist only in memory. The output has each share encrypted to its member.
package dealer

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha1"
	"crypto/sha256"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net"
	"net/url"
	"time"

	"github.com/lomafreight/septet/internal/crypto/rsaissuer"
	"github.com/lomafreight/septet/internal/crypto/thresholdrsa"
	"github.com/lomafreight/septet/schema"
)

// backdating covers the clock of a machine that is offline.
const backdating = 24 * time.Hour

// A Plan is what the dealer needs to know about a cluster.
type Plan struct {
	GenesisHash schema.Hash           `json:"genesis_hash"`
	Domain      string                `json:"domain"`
	Members     []schema.Member       `json:"members"`
	Permitted   schema.PermittedNames `json:"permitted_names"`
	// StateVersion and Generation are the cluster's when the plan was prepared, or 0 if its program did not record them.
	StateVersion uint16 `json:"state_version"`
	Generation   uint64 `json:"generation"`
}

// Validate checks a Plan from a file.
func (p *Plan) Validate() error {
	if p.GenesisHash == (schema.Hash{}) {
		return errors.New("it has no genesis_hash; create it with `septet rsa prepare`")
	}
	return errors.Join((&schema.Membership{Members: p.Members}).Validate(), schema.ValidateExternalDNSName(p.Domain), p.Permitted.Validate())
}

// An Output has no secret.
type Output struct {
	Plan
	Dealing schema.RSADealing `json:"dealing"`
	// Certificate is self-signed, and Request asks a CA for the same contents. Both are DER.
	Certificate []byte `json:"-"`
	Request     []byte `json:"-"`
}

// Create generates a key and calls Deal.
func Create(ctx context.Context, plan *Plan, bitCount int, validity time.Duration, reportProgress func(candidateCount, primeCount int)) (*Output, error) {
	key, err := thresholdrsa.GenerateKey(ctx, bitCount, reportProgress)
	if err != nil {
		return nil, err
	}
	return Deal(plan, key, time.Now(), validity)
}

// Deal splits key, whose factors are safe primes, among the members of plan.
func Deal(plan *Plan, key *rsa.PrivateKey, now time.Time, validity time.Duration) (*Output, error) {
	public, shares, err := thresholdrsa.Deal(rand.Reader, key, (&schema.Membership{Members: plan.Members}).Quorum(), len(plan.Members))
	if err != nil {
		return nil, err
	}
	output := &Output{Plan: *plan, Dealing: schema.RSADealing{Modulus: public.Modulus, Base: public.Base}}
	for index, member := range plan.Members {
		encrypted, err := rsaissuer.EncryptShare(plan.GenesisHash, public.Modulus, member.SigningKey, shares[index])
		if clear(shares[index]); err != nil {
			return nil, fmt.Errorf("encrypt the share of %s: %w", member.Name, err)
		}
		output.Dealing.Holders = append(output.Dealing.Holders, schema.RSAHolder{
			Member: member.ID, SigningKey: member.SigningKey, VerificationKey: public.VerificationKeys[index], EncryptedShare: encrypted,
		})
	}
	return output, output.signCertificateAndRequest(key, now, validity)
}

func (o *Output) signCertificateAndRequest(key *rsa.PrivateKey, now time.Time, validity time.Duration) (err error) {
	fingerprint := sha256.Sum256(o.Dealing.Modulus)
	// A CA that ignores the requested key identifier usually derives this one, by RFC 5280, section 4.2.1.2.
	keyID := sha1.Sum(x509.MarshalPKCS1PublicKey(&key.PublicKey))
	suffixes, networks := o.Permitted.Split()
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: fmt.Sprintf("Septet RSA root %x", fingerprint[:16])}, NotBefore: now.Add(-backdating), NotAfter: now.Add(validity),
		KeyUsage: x509.KeyUsageCertSign | x509.KeyUsageCRLSign, BasicConstraintsValid: true, IsCA: true, MaxPathLenZero: true, SubjectKeyId: keyID[:],
		URIs: []*url.URL{{Scheme: "spiffe", Host: o.Domain}}, PermittedDNSDomainsCritical: true, PermittedDNSDomains: append([]string{o.Domain}, suffixes...),
	}
	for _, network := range networks {
		template.PermittedIPRanges = append(template.PermittedIPRanges, &net.IPNet{IP: network.Addr().AsSlice(), Mask: net.CIDRMask(network.Bits(), network.Addr().BitLen())})
	}
	if len(networks) == 0 {
		template.ExcludedIPRanges = []*net.IPNet{{IP: make(net.IP, 4), Mask: make(net.IPMask, 4)}, {IP: make(net.IP, 16), Mask: make(net.IPMask, 16)}}
	}
	if o.Certificate, err = x509.CreateCertificate(rand.Reader, template, template, key.Public(), key); err != nil {
		return fmt.Errorf("sign the certificate: %w", err)
	}
	signed, err := x509.ParseCertificate(o.Certificate)
	if err == nil {
		o.Request, err = x509.CreateCertificateRequest(rand.Reader, &x509.CertificateRequest{Subject: template.Subject, ExtraExtensions: signed.Extensions}, key)
	}
	return err
}
