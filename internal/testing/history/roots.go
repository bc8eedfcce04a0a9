package history

import (
	"crypto/x509"
	"fmt"
)

// A rootModel holds the key of each root that is logged, until it is retired or replaced.
type rootModel map[uint64]publicKey

// applySlot checks the root entries of s, and that a root of the model signs each certificate and CRL.
// firstRoot is nil if the chain has no valid root certificate.
func (m rootModel) applySlot(s slot, firstRoot *x509.Certificate) (err error) {
	for _, e := range s.entries {
		switch e.tag {
		case tagRoot:
			m[e.root] = e.rootKey
			if e.root == 0 && firstRoot != nil && !isLoggedAt(firstRoot, e.index, e) {
				err = fmt.Errorf("the root certificate is not entry %d", e.index)
			}
		case tagCertificate, tagRevocationList:
			if key, isTrusted := m[e.root]; !isTrusted || e.root != 0 && e.rootKey != key {
				err = fmt.Errorf("entry %d has the issuer root %d, which is retired or is not logged with that key", e.index, e.root)
			}
		case tagChange:
			switch e.request.tag {
			case tagRetireRoot:
				delete(m, e.request.root)
			case tagReplaceRoot:
				clear(m)
			}
		case tagRecovery:
			if e.recovery.replacesRoot {
				clear(m)
			}
		}
	}
	return err
}
