package revocation

import (
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/lomafreight/septet/schema"
)

// These are the causes in the errors of CheckCertificate.
var (
	ErrRevoked = errors.New("revoked")
	ErrRetired = errors.New("of a retired root")
	ErrExpired = errors.New("expired")
)

// CheckCertificate returns why a host must not present or serve leaf, the certificate of name, at the time now, or nil. List may be nil.
func CheckCertificate(list *List, name schema.InstanceName, leaf *x509.Certificate, now time.Time) error {
	switch {
	case list.IsRevoked(leaf):
		return fmt.Errorf("certificate %d of %s is %w", leaf.SerialNumber, name, ErrRevoked)
	case isIssuerRetired(list, leaf):
		return fmt.Errorf("certificate %d of %s is %w", leaf.SerialNumber, name, ErrRetired)
	case now.After(leaf.NotAfter):
		return fmt.Errorf("certificate %d of %s %w at %s", leaf.SerialNumber, name, ErrExpired, leaf.NotAfter.Format(time.RFC3339))
	default:
		return nil
	}
}

// isIssuerRetired reports whether the bundle of l, which may be nil, has retired the root of leaf.
func isIssuerRetired(l *List, leaf *x509.Certificate) bool {
	if l == nil {
		return false
	}
	if root := l.Bundle.FindIssuer(leaf); root != nil {
		return root.Status == schema.RootRetired
	}
	// A full bundle drops its oldest retired root. One that precedes leaf may not have its root yet.
	return l.Bundle.Version > leaf.SerialNumber.Int64() && (l.Bundle.IsRetired(0) || leaf.SignatureAlgorithm == x509.SHA256WithRSA)
}
