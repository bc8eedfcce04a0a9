package history

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/mod/sumdb/tlog"
)

// maxCRLDelay is the promised time for a sync, a call behind lying relays, and a replacement of the files.
const maxCRLDelay = maxStaleness + 10*time.Second + time.Second

// A loggedIssuances indexes what the final log has had signed.
type loggedIssuances struct {
	// entries is by tbsHash.
	entries map[tlog.Hash]entry
	// listNumbers holds the number of each CRL, ascending.
	listNumbers []int64
}

func indexIssuances(log [][]byte) loggedIssuances {
	logged := loggedIssuances{entries: map[tlog.Hash]entry{}}
	for s, err := range decodeSlots(log) {
		if err != nil {
			break // checkLog reports it.
		}
		for _, e := range s.entries {
			if e.tag == tagCertificate || e.tag == tagRevocationList {
				logged.entries[e.tbsHash] = e
			}
		}
		if s.revocationListIndex != 0 && s.recovery == nil {
			logged.listNumbers = append(logged.listNumbers, s.revocationListIndex)
		}
	}
	return logged
}

// checkCredentials checks what agents have delivered against the final log, and with crypto/x509 as a peer would.
func (c *checker) checkCredentials() {
	observations := c.listObservations(KindCredential, KindJWT)
	if c.Log == nil || len(observations) == 0 {
		return
	}
	logged, sightings, certificates := indexIssuances(c.Log), c.sortSightings(), c.listCertificates()
	for _, o := range observations {
		if o.Error != "" {
			continue
		}
		if o.Kind == KindJWT {
			c.recordResult(Tokens, o, c.verifyToken(o, logged))
			continue
		}
		leaf, leafErr := x509.ParseCertificate(o.Certificate)
		roots, rootsErr := ParsePEM(o.Roots, x509.ParseCertificate)
		lists, listsErr := ParsePEM(o.CRL, x509.ParseRevocationList)
		err := errors.Join(leafErr, rootsErr, listsErr)
		if err == nil {
			err = errors.Join(c.verifyLeaf(o, leaf, logged), c.verifyAsPeer(o, leaf, roots, lists))
			for _, list := range lists {
				c.checkDeliveredList(o, list, logged, sightings, certificates)
			}
		}
		c.recordResult(Credentials, o, err)
	}
}

// ParsePEM parses each block of text.
func ParsePEM[T any](text []byte, parse func([]byte) (T, error)) (values []T, _ error) {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		value, err := parse(block.Bytes)
		if err != nil {
			return nil, err
		}
		values = append(values, value)
	}
	return values, nil
}

// isLost reports whether a signed loss has dropped index, and o may be from before its agent learnt that.
func (c *checker) isLost(o *observation, index int64) bool {
	return slices.ContainsFunc(c.chain.recoveries, func(r *signedRecovery) bool { return r.keptSize <= index && index < r.lostSize }) &&
		(c.overlapsLoss(o) || c.isExcused(o, maxCRLDelay))
}

// verifyLeaf checks that leaf is logged, and is what o has asked for.
func (c *checker) verifyLeaf(o *observation, leaf *x509.Certificate, logged loggedIssuances) error {
	serviceName, spiffeID := c.formatNames(o.Service)
	e, isLogged := logged.entries[sha256.Sum256(leaf.RawTBSCertificate)]
	isRSA := leaf.SignatureAlgorithm == x509.SHA256WithRSA
	lifetime, expectedLifetime := leaf.NotAfter.Sub(leaf.NotBefore), c.chain.genesis.parameters.computeLifetime(o.Lifetime)
	switch {
	case !bytes.Equal(leaf.RawSubjectPublicKeyInfo, o.PublicKeyInfo):
		return fmt.Errorf("certificate %v is not for the delivered key", leaf.SerialNumber)
	case leaf.IsCA || !hasNames(leaf, append([]string{serviceName, o.Instance + "." + serviceName}, o.ExtraNames...)) || len(leaf.URIs) != 1 || leaf.URIs[0].String() != spiffeID:
		return fmt.Errorf("certificate %v has the names %q, %v and %v, expected those of %s/%s and %q", leaf.SerialNumber, leaf.DNSNames, leaf.IPAddresses, leaf.URIs, o.Service, o.Instance, o.ExtraNames)
	case isRSA != (o.Issuer == "rsa"):
		return fmt.Errorf("certificate %v is signed with %v, and its issuer is %q", leaf.SerialNumber, leaf.SignatureAlgorithm, o.Issuer)
	case lifetime != expectedLifetime:
		return fmt.Errorf("certificate %v lasts %v, expected %v for a request of %v", leaf.SerialNumber, lifetime, expectedLifetime, o.Lifetime)
	case !isLogged && c.isLost(o, leaf.SerialNumber.Int64()):
		return nil
	case !isLogged || !isLoggedAt(leaf, e.index, e):
		return fmt.Errorf("certificate %v is not in the final log at that index", leaf.SerialNumber)
	case len(o.Data) > 0:
		return c.verifyProofText(o, e.index)
	}
	return nil
}

// verifyProofText checks that the C2SP tlog-proof of o proves the final log's entry at index.
func (c *checker) verifyProofText(o *observation, index int64) error {
	header, checkpoint, _ := strings.Cut(string(o.Data), "\n\n")
	lines := strings.Split(header, "\n")
	tree, err := parseCheckpoint([]byte(checkpoint))
	if err != nil || len(lines) < 3 || lines[0] != "c2sp.org/tlog-proof@v1" || lines[2] != "index "+strconv.FormatInt(index, 10) {
		return errors.Join(fmt.Errorf("the receipt is not a tlog-proof of index %d", index), err)
	}
	var proof tlog.RecordProof
	for _, line := range lines[3:] {
		hash, _ := base64.StdEncoding.DecodeString(line) // An invalid hash fails the proof.
		proof = append(proof, tlog.Hash(append(hash, make([]byte, tlog.HashSize)...)))
	}
	switch {
	case tlog.CheckRecord(proof, tree.N, tree.Hash, index, tlog.RecordHash(c.Log[index])) != nil:
		return fmt.Errorf("the receipt has an invalid proof of index %d in size %d", index, tree.N)
	case tree.N <= int64(len(c.Log)) && c.logHashes.getTree(tree.N) == tree:
		return c.chain.verifyCheckpoint([]byte(checkpoint), tree, c.findSigners(o, tree))
	case c.isLost(o, tree.N-1):
		return nil
	}
	return fmt.Errorf("the receipt's head of size %d is not a prefix of the final log", tree.N)
}

// getClusterTime returns the time of the replicas' clocks at t.
func (c *checker) getClusterTime(t Time) time.Time {
	for _, interval := range c.observations[KindClock] {
		if interval.Start <= t && t <= interval.End {
			return time.UnixMicro(int64(t.Add(interval.Offset)))
		}
	}
	return time.UnixMicro(int64(t))
}

// verifyAsPeer checks leaf against the roots and lists that came with it. It checks dates only while renewals must succeed.
func (c *checker) verifyAsPeer(o *observation, leaf *x509.Certificate, roots []*x509.Certificate, lists []*x509.RevocationList) error {
	options := x509.VerifyOptions{Roots: x509.NewCertPool(), CurrentTime: leaf.NotAfter}
	for _, root := range roots {
		options.Roots.AddCert(root)
		if !slices.ContainsFunc(lists, func(list *x509.RevocationList) bool { return list.CheckSignatureFrom(root) == nil }) {
			return fmt.Errorf("none of %d CRLs is signed by the root %v", len(lists), root.Subject)
		}
	}
	if c.isExcused(o, 0) {
		return nil
	}
	options.CurrentTime = c.getClusterTime(o.Start)
	if options.CurrentTime.Before(leaf.NotBefore) { // It may have been issued during the call.
		options.CurrentTime = c.getClusterTime(o.End)
	}
	if _, err := leaf.Verify(options); err != nil {
		return fmt.Errorf("certificate %v of %s/%s: %w", leaf.SerialNumber, o.Service, o.Instance, err)
	}
	for _, list := range lists {
		if c.getClusterTime(o.Start).After(list.NextUpdate) || c.getClusterTime(o.End).Before(list.ThisUpdate) {
			return fmt.Errorf("CRL %v of %s/%s is valid from %v to %v", list.Number, o.Service, o.Instance, list.ThisUpdate, list.NextUpdate)
		}
	}
	return nil
}

// checkDeliveredList checks that list is logged, is recent, and has the serial numbers that were revoked before it.
func (c *checker) checkDeliveredList(o *observation, list *x509.RevocationList, logged loggedIssuances, sightings earliestSightings, certificates map[int64]recordedCertificate) {
	number := list.Number.Int64()
	position, isLogged := slices.BinarySearch(logged.listNumbers, number)
	if list.SignatureAlgorithm != x509.SHA256WithRSA { // The log has no hash of an RSA root's CRL.
		isLogged = isLogged && logged.entries[sha256.Sum256(list.RawTBSRevocationList)].tag == tagRevocationList
	}
	if !isLogged {
		if !c.isLost(o, number) {
			c.recordResult(Revocation, o, fmt.Errorf("CRL %d is not in the final log", number))
		}
		return
	}
	var err error
	for serial, certificate := range certificates {
		revocation := certificate.revocation
		if revocation == nil || revocation.index == 0 || revocation.index > number || certificate.notAfter.Before(list.ThisUpdate) {
			continue
		}
		if !slices.ContainsFunc(list.RevokedCertificateEntries, func(e x509.RevocationListEntry) bool { return e.SerialNumber.Int64() == serial }) {
			err = fmt.Errorf("CRL %d omits serial number %d, which entry %d has revoked", number, serial, revocation.index)
		}
	}
	if position+1 < len(logged.listNumbers) && !c.isExcused(o, maxCRLDelay) {
		if witness := sightings.findWitness(logged.listNumbers[position+1]); witness != nil {
			delay := o.Start.Sub(witness.End)
			if c.report.MaxCRLDelay = max(c.report.MaxCRLDelay, delay); delay > maxCRLDelay+c.ClockTolerance {
				err = fmt.Errorf("CRL %d is delivered %v after %s held a head with the next", number, delay, witness.recorder)
			}
		}
	}
	c.recordResult(Revocation, o, err)
}
