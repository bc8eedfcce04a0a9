package history

import (
	"bytes"
	"crypto/sha256"
	"crypto/x509"
	"errors"
	"fmt"
	"strings"

	"golang.org/x/mod/sumdb/tlog"
)

var writeTags = map[Kind]uint64{KindIssue: tagIssue, KindRegister: tagRegister, KindDeregister: tagDeregister, KindRevoke: tagRevokeCertificate}

func (c *checker) listWrites() []*observation {
	return c.listObservations(KindIssue, KindRegister, KindDeregister, KindRevoke)
}

// checkHead verifies a head that a client accepted, and reports whether it is valid.
func (c *checker) checkHead(source *observation, h *head) bool {
	source.loss = c.findLoss(source, h.Tree)
	if source.loss != nil {
		return c.recordResult(QuorumHeads, source, c.chain.verifySignatures(h, c.findSigners(source, h.Tree), c.chain.getLatest()))
	}
	if !c.recordResult(QuorumHeads, source, c.chain.verifyHead(h)) {
		return false
	}
	c.addSighting(source, h.Tree)
	c.recordResult(Prefix, source, c.mergeSubtrees(h))
	return true
}

func (c *checker) addSighting(source *observation, tree tlog.Tree) {
	c.sightings = append(c.sightings, sighting{tree, source})
	c.report.TreeSize = max(c.report.TreeSize, tree.N)
}

// mergeSubtrees compares the complete subtrees that the seal proof of h reveals with those of other
// heads, which can expose a fork between recorders without the log. The proof of the last leaf has one
// such subtree for each set bit of that leaf's index, and the trailing set bits complete more.
func (c *checker) mergeSubtrees(h *head) error {
	index, proof, rightmost := h.N-1, h.sealProof, hashSeal(h.seal)
	subtrees := map[[2]int64]tlog.Hash{{0, index}: rightmost}
	for level := int64(0); len(proof) > 0; level++ {
		if index>>level&1 == 0 {
			continue
		}
		subtrees[[2]int64{level, index>>level - 1}] = proof[0]
		if h.N%(2<<level) == 0 {
			rightmost = tlog.NodeHash(proof[0], rightmost)
			subtrees[[2]int64{level + 1, index >> (level + 1)}] = rightmost
		}
		proof = proof[1:]
	}
	var err error
	for position, hash := range subtrees {
		if known, isKnown := c.subtrees[position]; !isKnown {
			c.subtrees[position] = hash
		} else if known != hash {
			err = fmt.Errorf("head of size %d and another head differ in a subtree that both contain", h.N)
		}
	}
	return err
}

func (c *checker) checkCheckpoints() {
	largestHeadSize := c.report.TreeSize
	for _, o := range c.observations[KindCheckpoint] {
		if o.Error != "" {
			continue
		}
		tree, err := parseCheckpoint(o.Data)
		if err == nil {
			o.loss = c.findLoss(o, tree)
			err = c.chain.verifyCheckpoint(o.Data, tree, c.findSigners(o, tree))
			if err != nil && tree.N > largestHeadSize {
				continue // Its epoch may have started after the last recorded chain.
			}
		}
		if c.recordResult(QuorumHeads, o, err) && o.loss == nil {
			c.addSighting(o, tree)
		}
	}
	roots := map[int64]tlog.Hash{}
	for _, s := range c.sightings {
		if root, isKnown := roots[s.N]; isKnown && root != s.Hash {
			c.recordResult(Prefix, s.source, fmt.Errorf("size %d has roots %v and %v", s.N, root, s.Hash))
		}
		roots[s.N] = s.Hash
	}
}

func (c *checker) checkConsistencyProofs() {
	for _, o := range c.observations[KindConsistency] {
		if o.Error != "" || o.head == nil || o.olderHead == nil {
			continue
		}
		proof, err := decode(o.Data, (*decoder).readProof)
		if err != nil || tlog.CheckTree(proof, o.head.N, o.head.Hash, o.olderHead.N, o.olderHead.Hash) != nil {
			err = fmt.Errorf("invalid consistency proof from size %d to size %d", o.olderHead.N, o.head.N)
		}
		c.recordResult(Prefix, o, err)
	}
}

func (c *checker) checkWrites() {
	for _, o := range c.listWrites() {
		if o.Error != "" {
			continue
		}
		r, err := decode(o.Data, (*decoder).readReceipt)
		if err != nil {
			c.recordResult(Issuance, o, fmt.Errorf("decode receipt: %w", err))
			continue
		}
		if !c.checkHead(o, r.head) || !c.recordResult(Issuance, o, c.verifyWrite(o, r)) {
			continue
		}
		if o.loss != nil && r.index >= o.loss.KeptSize {
			c.report.LostWriteCount++
			continue
		}
		o.index = r.index
		if known, isKnown := c.receipts[r.index]; !isKnown {
			c.receipts[r.index] = r
		} else if !bytes.Equal(known.entry, r.entry) {
			err = fmt.Errorf("receipts show two entries at index %d", r.index)
		}
		c.recordResult(StableIndex, o, err)
	}
}

// verifyEntry returns the entry of r, if r's head includes it.
func (r receipt) verifyEntry() (entry, error) {
	if tlog.CheckRecord(r.proof, r.head.N, r.head.Hash, r.index, tlog.RecordHash(r.entry)) != nil {
		return entry{}, fmt.Errorf("invalid inclusion proof for index %d in size %d", r.index, r.head.N)
	}
	e, err := decode(r.entry, (*decoder).readEntry)
	if err != nil {
		return entry{}, fmt.Errorf("decode entry %d: %w", r.index, err)
	}
	return e, nil
}

// verifyWrite checks that r proves the request of o, and its certificate.
func (c *checker) verifyWrite(o *observation, r receipt) error {
	e, err := r.verifyEntry()
	if err != nil {
		return err
	}
	if e.request == nil || e.request.tag != writeTags[o.Kind] || e.request.name != (instanceName{o.Service, o.Instance}) ||
		e.request.address != o.Address || !bytes.Equal(e.request.publicKeyInfo, o.PublicKeyInfo) {
		return fmt.Errorf("entry %d is not the request that was sent", r.index)
	}
	if !e.request.isSignedByAuthor(c.chain.genesisHash) {
		return fmt.Errorf("entry %d lacks a valid signature of its author", r.index)
	}
	if o.Kind != KindIssue {
		return nil
	}
	leaf, err := x509.ParseCertificate(o.Certificate)
	if err != nil {
		return err
	}
	root, err := x509.ParseCertificate(c.chain.getLatest().rootCertificate)
	if err != nil {
		return fmt.Errorf("parse root certificate: %w", err)
	}
	serviceName, _ := c.formatNames(o.Service)
	switch {
	case !isLoggedAt(leaf, r.index, e):
		return fmt.Errorf("certificate with serial number %v is not entry %d", leaf.SerialNumber, r.index)
	case leaf.IsCA || !bytes.Equal(leaf.RawSubjectPublicKeyInfo, o.PublicKeyInfo):
		return errors.New("certificate is not a leaf for the requested key")
	case !hasNames(leaf, append([]string{serviceName, o.Instance + "." + serviceName}, e.request.extraNames...)):
		return fmt.Errorf("certificate has DNS names %q and addresses %v, expected those of instance %s of %s and %q", leaf.DNSNames, leaf.IPAddresses, o.Instance, o.Service, e.request.extraNames)
	case e.rsa.id != 0:
		return e.rsa.verifyCertificate(leaf)
	case e.root == 0:
		return leaf.CheckSignatureFrom(root)
	case !e.rootKey.verifySignature(leaf.RawTBSCertificate, leaf.Signature):
		return fmt.Errorf("root %d has not signed the certificate", e.root)
	}
	return nil
}

// formatNames returns the DNS name and the SPIFFE ID of service.
func (c *checker) formatNames(service string) (dnsName, spiffeID string) {
	domain := c.chain.genesis.domain
	if label, namespace, hasNamespace := strings.Cut(service, "."); hasNamespace {
		return service + ".ns." + domain, "spiffe://" + domain + "/ns/" + namespace + "/sa/" + label
	}
	return service + ".svc." + domain, "spiffe://" + domain + "/svc/" + service
}

func isLoggedAt(certificate *x509.Certificate, index int64, e entry) bool {
	return certificate.SerialNumber.IsInt64() && certificate.SerialNumber.Int64() == index && e.tbsHash == sha256.Sum256(certificate.RawTBSCertificate)
}
