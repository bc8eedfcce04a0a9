package history

import (
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"
)

// A recordedCertificate is one that a client has received or has tried to revoke.
type recordedCertificate struct {
	notAfter time.Time
	// revocation is nil if there was no attempt.
	revocation *observation
	// loss, unless nil, has dropped the certificate's entry. The cluster then revokes it.
	loss *observation
}

// listCertificates returns the recorded certificates by serial number.
func (c *checker) listCertificates() map[int64]recordedCertificate {
	certificates := map[int64]recordedCertificate{}
	for _, o := range c.listObservations(KindIssue, KindRevoke) {
		leaf, err := x509.ParseCertificate(o.Certificate)
		if err != nil {
			continue // The call has failed, or verifyWrite reports it.
		}
		serial := leaf.SerialNumber.Int64()
		certificate := recordedCertificate{notAfter: leaf.NotAfter, loss: certificates[serial].loss}
		if o.Kind == KindIssue && o.loss != nil && serial >= o.loss.KeptSize {
			certificate.loss = o.loss
		}
		if o.Kind == KindRevoke {
			certificate.revocation = o
		}
		certificates[serial] = certificate
	}
	return certificates
}

// listCorrections returns the slots of the final log that set the time back.
func (c *checker) listCorrections() (corrections []slot) {
	for s, err := range decodeSlots(c.Log) {
		if err == nil && s.correctedTime != 0 {
			corrections = append(corrections, s)
		}
	}
	return corrections
}

// isRevokedBy reports whether one of corrections, before list, has made the certificate with serial valid again. The cluster then revokes it.
func (r recordedCertificate) isRevokedBy(corrections []slot, serial int64, list *x509.RevocationList) bool {
	return slices.ContainsFunc(corrections, func(s slot) bool {
		start := s.entries[0].index
		return serial < start && start <= list.Number.Int64() && r.notAfter.UnixMilli() < s.correctedTime
	})
}

// checkLostSerials requires each lost certificate on a CRL that a client has requested after the loss, unless a recovery has since replaced the root.
func (c *checker) checkLostSerials(o *observation, list *x509.RevocationList, isListed map[int64]bool, certificates map[int64]recordedCertificate) {
	for serial, certificate := range certificates {
		isRootRetired := slices.ContainsFunc(c.chain.recoveries, func(r *signedRecovery) bool { return r.replacesRoot && serial < max(r.keptSize, r.lostSize) })
		if certificate.loss != nil && !isRootRetired && !isListed[serial] && o.Start.Sub(certificate.loss.End) > maxStaleness+c.ClockTolerance && !certificate.notAfter.Before(list.ThisUpdate) {
			c.recordResult(Revocation, o, fmt.Errorf("CRL %v omits serial number %d, whose certificate a recovery has lost", list.Number, serial))
		}
	}
}

// checkRevocationLists runs after checkWrites, which finds the revocations that a signed loss has dropped.
func (c *checker) checkRevocationLists() {
	certificates, corrections := c.listCertificates(), c.listCorrections()
	for _, o := range c.observations[KindCRL] {
		if o.Error != "" {
			continue
		}
		r, receiptErr := decode(o.Data, (*decoder).readReceipt)
		list, listErr := x509.ParseRevocationList(o.CRL)
		if err := errors.Join(receiptErr, listErr); err != nil {
			c.recordResult(Revocation, o, err)
			continue
		}
		if c.checkHead(o, r.head) && c.recordResult(Revocation, o, verifyListIsLogged(list, r)) {
			isListed := map[int64]bool{}
			for _, listed := range list.RevokedCertificateEntries {
				isListed[listed.SerialNumber.Int64()] = true
			}
			c.checkListedSerials(o, list, isListed, certificates, corrections)
			if o.loss == nil {
				c.checkLostSerials(o, list, isListed, certificates)
			}
		}
	}
}

// isRevocationRepeated reports whether a recovery has repeated the revocation of serial, and none has replaced the root.
func (c *checker) isRevocationRepeated(serial int64) bool {
	return !slices.ContainsFunc(c.chain.recoveries, func(r *signedRecovery) bool { return r.replacesRoot }) &&
		slices.ContainsFunc(c.chain.recoveries, func(r *signedRecovery) bool {
			return slices.ContainsFunc(r.revocations, func(lost *request) bool { return lost.tag == tagRevokeCertificate && lost.revokedIndex == serial })
		})
}

func verifyListIsLogged(list *x509.RevocationList, r receipt) error {
	e, err := r.verifyEntry()
	if err != nil {
		return err
	}
	tbsHash := sha256.Sum256(list.RawTBSRevocationList)
	if list.Number == nil || list.Number.Int64() != r.index || e.tbsHash != tbsHash && !slices.Contains(e.listHashes, tbsHash) {
		return fmt.Errorf("CRL with number %v is not entry %d", list.Number, r.index)
	}
	return nil
}

func (c *checker) checkListedSerials(o *observation, list *x509.RevocationList, isListed map[int64]bool, certificates map[int64]recordedCertificate, corrections []slot) {
	for serial, certificate := range certificates {
		switch revocation := certificate.revocation; {
		case revocation == nil && certificate.loss == nil && isListed[serial] && !certificate.isRevokedBy(corrections, serial, list):
			c.recordResult(Revocation, o, fmt.Errorf("CRL %v lists serial number %d, which no client has revoked", list.Number, serial))
		case revocation == nil || revocation.Error != "" || revocation.loss != nil && !c.isRevocationRepeated(serial):
		case o.Start.Sub(revocation.End) <= maxStaleness+c.ClockTolerance || certificate.notAfter.Before(list.ThisUpdate):
		case isListed[serial]:
			c.recordResult(Revocation, o, nil)
		default:
			c.recordResult(Revocation, o, fmt.Errorf("CRL %v omits serial number %d, which was revoked %v earlier", list.Number, serial, o.Start.Sub(revocation.End)))
		}
	}
}
