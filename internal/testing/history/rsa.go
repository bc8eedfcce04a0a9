package history

import (
	"crypto"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/x509"
	"fmt"
	"math/big"
	"net"
	"net/netip"
	"slices"
	"strings"
)

const rsaExponent = 65537

// An rsaIssuer is the last part of Terms. Its id is 0 for the other kind of root.
type rsaIssuer struct {
	id                   int64
	name, keyID, modulus string
}

func (d *decoder) readRSAIssuer() rsaIssuer {
	return rsaIssuer{d.readInt64(), d.readString(512), d.readString(64), d.readString(512)}
}

// readPermitted returns DNS suffixes and CIDR prefixes.
func (d *decoder) readPermitted() []string { return strings.Fields(d.readString(1536)) }

func (d *decoder) readRSAOperation(r *request) {
	if r.tag == tagAddRSARoot {
		r.rsa.modulus, _ = d.readString(512), d.readBytes(512)
		readList(d, 16, func(d *decoder) []byte {
			_, _ = d.readFixed(2+32), d.readBytes(512)
			return d.readBytes(560)
		})
		return
	}
	if r.rsa.id = d.readInt64(); r.tag == tagCertifyRSARoot {
		readList(d, 4, func(d *decoder) []byte { return d.readBytes(4096) })
		r.rsa.name, r.rsa.keyID, _ = d.readString(512), d.readString(64), d.readFixed(8+8)
		r.permitted, _ = d.readPermitted(), d.readInt64()
	}
}

// verifyCertificate checks that leaf names i as its issuer, and has its signature.
func (i rsaIssuer) verifyCertificate(leaf *x509.Certificate) error {
	key, digest := &rsa.PublicKey{N: new(big.Int).SetBytes([]byte(i.modulus)), E: rsaExponent}, sha256.Sum256(leaf.RawTBSCertificate)
	if leaf.SignatureAlgorithm != x509.SHA256WithRSA || string(leaf.RawIssuer) != i.name || string(leaf.AuthorityKeyId) != i.keyID ||
		rsa.VerifyPKCS1v15(key, crypto.SHA256, digest[:], leaf.Signature) != nil {
		return fmt.Errorf("RSA root %d has not signed the certificate", i.id)
	}
	return nil
}

// isInSubtree reports whether name, a DNS name or an IP address, is under the DNS suffix or in the CIDR prefix subtree.
func isInSubtree(name, subtree string) bool {
	if address, err := netip.ParseAddr(name); err == nil {
		prefix, err := netip.ParsePrefix(subtree)
		return err == nil && prefix.Contains(address)
	}
	return strings.HasSuffix("."+name, "."+subtree)
}

// findUncoveredName returns the first of names that is in none of subtrees.
func findUncoveredName(names, subtrees []string) (name string, found bool) {
	for _, name := range names {
		if !slices.ContainsFunc(subtrees, func(subtree string) bool { return isInSubtree(name, subtree) }) {
			return name, true
		}
	}
	return "", false
}

// checkIssue returns an error unless g allows the issuer and the extra names of r.
func (g grant) checkIssue(r *request, domain string) error {
	issuer, issuers, subtrees := "frost", g.issuers, g.dnsSuffixes
	if r.tag == tagIssueJWT {
		issuer = "jwt"
	} else if r.usesRSA {
		issuer = "rsa"
	}
	if len(issuers) == 0 {
		issuers = []string{"frost"}
	}
	if g.certifiesAddresses {
		subtrees = slices.Concat(subtrees, g.networks)
	}
	switch name, isUncovered := findUncoveredName(r.extraNames, subtrees); {
	case !slices.Contains(issuers, issuer):
		return fmt.Errorf("entry %d has the issuer %s, and its author is granted %q", r.index, issuer, issuers)
	case isUncovered:
		return fmt.Errorf("entry %d has the extra name %s, and its author is granted %q", r.index, name, subtrees)
	case slices.ContainsFunc(r.extraNames, func(name string) bool { return isInSubtree(name, domain) }):
		return fmt.Errorf("entry %d has an extra name in the domain %s", r.index, domain)
	default:
		return nil
	}
}

// hasNames reports whether the DNS names and the IP addresses of leaf are exactly names, each kind in that order.
func hasNames(leaf *x509.Certificate, names []string) bool {
	var dnsNames []string
	var addresses []net.IP
	for _, name := range names {
		if address := net.ParseIP(name); address != nil {
			addresses = append(addresses, address)
		} else {
			dnsNames = append(dnsNames, name)
		}
	}
	return slices.Equal(leaf.DNSNames, dnsNames) && slices.EqualFunc(leaf.IPAddresses, addresses, net.IP.Equal)
}
