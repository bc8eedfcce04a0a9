package history

import (
	"cmp"
	"crypto/x509"
	"fmt"
)

// A loggedRoot has either a key or an rsaIssuer, whose name is empty until the root is certified.
type loggedRoot struct {
	key       publicKey
	rsa       rsaIssuer
	permitted []string
	signsJWTs bool
	// An RSA root is active from its activation or its first signature, until another is.
	isActive, isSuperseded bool
}

// A rootID has one field that is set, or none for the first root.
type rootID struct {
	frost uint64
	rsa   int64
}

// A rootModel holds each root that is logged, until a request or a recovery retires or replaces it.
type rootModel map[rootID]loggedRoot

// applySlot checks the root entries of s, and that a root of the model signs each certificate and CRL.
// firstRoot is nil if the chain has no valid root certificate.
func (m rootModel) applySlot(s slot, firstRoot *x509.Certificate) (err error) {
	for _, e := range s.entries {
		switch e.tag {
		case tagRoot:
			m[rootID{frost: e.root}] = loggedRoot{key: e.rootKey, permitted: e.permitted}
			if e.root == 0 && firstRoot != nil && !isLoggedAt(firstRoot, e.index, e) {
				err = fmt.Errorf("the root certificate is not entry %d", e.index)
			}
		case tagCertificate, tagRevocationList:
			err = cmp.Or(m.checkIssuer(e), err)
			if e.tag == tagCertificate && e.rsa.id != 0 {
				err = cmp.Or(m.activateRSARoot(e.rsa.id, e.index), err)
			}
		case tagChange:
			err = cmp.Or(m.applyRequest(e.request), err)
		case tagRecovery:
			if e.recovery.replacesRoot {
				clear(m)
			}
		}
	}
	return err
}

func (m rootModel) applyRequest(r *request) error {
	switch id := (rootID{rsa: r.rsa.id}); r.tag {
	case tagRetireRoot:
		delete(m, rootID{frost: r.root})
	case tagReplaceRoot:
		clear(m)
	case tagAddRSARoot:
		m[rootID{rsa: r.index}] = loggedRoot{rsa: rsaIssuer{id: r.index, modulus: r.rsa.modulus}}
	case tagCertifyRSARoot, tagEnableJWTKey:
		added := m[id].rsa
		if added.id == 0 || added.name != "" {
			return fmt.Errorf("entry %d certifies RSA root %d, which is not logged, is retired or has a certificate", r.index, r.rsa.id)
		}
		added.name, added.keyID = r.rsa.name, r.rsa.keyID
		m[id] = loggedRoot{rsa: added, permitted: r.permitted, signsJWTs: r.tag == tagEnableJWTKey}
	case tagActivateRSARoot:
		return m.activateRSARoot(r.rsa.id, r.index)
	case tagRetireRSARoot:
		delete(m, id)
	}
	return nil
}

// activateRSARoot records that the entry at index shows the root with id as active. A superseded root signs only CRLs.
// JWT keys have no such order: the author of a request names the key, and may name a retiring one.
func (m rootModel) activateRSARoot(id, index int64) error {
	root, isLogged := m[rootID{rsa: id}]
	if root.isSuperseded {
		return fmt.Errorf("entry %d uses RSA root %d, which another root has superseded", index, id)
	}
	if !isLogged || root.isActive || root.signsJWTs {
		return nil
	}
	for otherID, other := range m {
		if other.isActive {
			other.isActive, other.isSuperseded = false, true
			m[otherID] = other
		}
	}
	root.isActive = true
	m[rootID{rsa: id}] = root
	return nil
}

// checkIssuer checks the root of a certificate or a CRL, and a certificate's extra names against its constraints.
func (m rootModel) checkIssuer(e entry) error {
	root, isTrusted := m[rootID{frost: e.root}]
	if e.rsa.id != 0 {
		if root = m[rootID{rsa: e.rsa.id}]; root.rsa != e.rsa || root.rsa.name == "" {
			return fmt.Errorf("entry %d has the issuer RSA root %d, which is retired or is not certified with that name and key", e.index, e.rsa.id)
		}
	} else if !isTrusted || e.root != 0 && e.rootKey != root.key {
		return fmt.Errorf("entry %d has the issuer root %d, which is retired or is not logged with that key", e.index, e.root)
	}
	if e.request == nil {
		return nil
	}
	if e.request.usesRSA != (e.rsa.id != 0) || root.signsJWTs != (e.request.tag == tagIssueJWT) {
		return fmt.Errorf("entry %d has another kind of root than its request asks for", e.index)
	}
	if name, isUncovered := findUncoveredName(e.request.extraNames, root.permitted); isUncovered {
		return fmt.Errorf("entry %d has the extra name %s, and its root permits %q", e.index, name, root.permitted)
	}
	return nil
}
