package state

import (
	"crypto/sha256"
	"fmt"

	"github.com/lomafreight/septet/internal/base/workcount"
	"github.com/lomafreight/septet/internal/crypto/batchhash"
	"github.com/lomafreight/septet/schema"
)

// An EncodedCertificate is a certificate entry, and what a signer derives from it and its index.
type EncodedCertificate struct {
	Entry, TBS []byte
	Root       schema.RootID
	RSARoot    schema.RSARootID
	IsControl  bool
}

// A pendingCertificate has its index in the log, and no entry yet. No record depends on the entry of an
// Issue, so Seal encodes those.
type pendingCertificate struct {
	request  *schema.Request
	outcome  *Outcome
	issuance schema.Issuance
	terms    schema.CertificateTerms
}

// appendCertificate reserves the entry for an Issue, unless a replay has derived it ahead of time.
func (t *transaction) appendCertificate(request *VerifiedRequest, outcome *Outcome) {
	issuance := t.issuance
	if l := request.logged; l != nil && l.index == outcome.Index && l.entry.NotBefore == issuance.NotBefore && l.entry.NotAfter == issuance.NotAfter && l.entry.Terms == t.terms {
		t.entries = append(t.entries, l.encoded)
		return
	}
	t.entries, t.pendingCertificates = append(t.entries, nil), append(t.pendingCertificates, pendingCertificate{request.Request, outcome, issuance, t.terms})
}

// appendTransportCertificate encodes the entry at once, since the cluster record holds its TBS hash.
func (t *transaction) appendTransportCertificate(request *VerifiedRequest, outcome *Outcome) {
	pending := pendingCertificate{request.Request, outcome, t.makeIssuance(), t.terms}
	t.entries = append(t.entries, nil)
	t.encodeCertificates([]pendingCertificate{pending})
	entry := pending.buildEntry(sha256.Sum256(outcome.TBS))
	t.recordTransportCertificate(outcome.Index, &entry)
}

func (p *pendingCertificate) buildEntry(tbsHash schema.Hash) schema.CertificateEntry {
	entry := schema.CertificateEntry{Request: *p.request, Issuance: p.issuance, Terms: p.terms}
	entry.TBSHash = tbsHash
	return entry
}

// encodeCertificates fills in entries and outcomes. It uses neither trie, and may run concurrently on other certificates.
func (t *transaction) encodeCertificates(certificates []pendingCertificate) {
	workcount.Add(workcount.LogEntry, len(certificates))
	prefetchRequests(certificates)
	var entry schema.CertificateEntry
	tbs, hashes := make([][]byte, len(certificates)), make([]schema.Hash, len(certificates))
	for i := range certificates {
		var err error
		entry = certificates[i].buildEntry(schema.Hash{})
		if tbs[i], err = t.base.origin.profile.EncodeCertificateTBS(certificates[i].outcome.Index, &entry); err != nil {
			panic(fmt.Sprintf("state: encode a derived certificate: %v", err))
		}
	}
	batchhash.Sum256(hashes, tbs)
	for i := range certificates {
		outcome := certificates[i].outcome
		entry = certificates[i].buildEntry(hashes[i])
		outcome.EncodedCertificate = EncodedCertificate{
			Entry: schema.MarshalEntry(&entry), TBS: tbs[i], Root: entry.Terms.Issuer.Root, RSARoot: entry.Terms.RSAIssuer.Root,
			IsControl: entry.Request.Operation.Priority() == schema.PriorityControl,
		}
		t.entries[outcome.Index-t.base.logSize] = outcome.Entry
	}
}
