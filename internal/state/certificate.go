package state

import (
	"github.com/lomafreight/septet/internal/base/workcount"
	"github.com/lomafreight/septet/schema"
)

// An EncodedCertificate is a certificate entry, and what a signer derives from it and its index.
type EncodedCertificate struct {
	Entry, TBS []byte
	Root       schema.RootID
	IsControl  bool
}

// A pendingCertificate has its index in the log, and no entry yet. No record depends on the entry of an
// Issue, so a batch encodes those while it hashes its tries.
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
	if t.pendingCertificates == nil {
		t.pendingCertificates = make([]pendingCertificate, 0, len(t.outcomes))
	}
	t.entries, t.pendingCertificates = append(t.entries, nil), append(t.pendingCertificates, pendingCertificate{request.Request, outcome, issuance, t.terms})
}

// appendTransportCertificate encodes the entry at once, since the cluster record holds its TBS hash.
func (t *transaction) appendTransportCertificate(request *VerifiedRequest, outcome *Outcome) {
	var entry schema.CertificateEntry
	t.entries = append(t.entries, nil)
	t.encodeCertificate(&pendingCertificate{request.Request, outcome, t.makeIssuance(), t.terms}, &entry)
	t.recordTransportCertificate(outcome.Index, &entry)
}

// encodePendingCertificates must precede appendSeal. It uses neither trie.
func (t *transaction) encodePendingCertificates() {
	var entry schema.CertificateEntry
	for i := range t.pendingCertificates {
		t.encodeCertificate(&t.pendingCertificates[i], &entry)
	}
}

// encodeCertificate overwrites entry.
func (t *transaction) encodeCertificate(pending *pendingCertificate, entry *schema.CertificateEntry) {
	workcount.Add(workcount.LogEntry, 1)
	outcome := pending.outcome
	*entry = schema.CertificateEntry{Request: *pending.request, Issuance: pending.issuance, Terms: pending.terms}
	tbs, err := t.base.origin.profile.EncodeCertificateTBS(outcome.Index, entry)
	entry.TBSHash = hashTBS(tbs, err)
	outcome.EncodedCertificate = EncodedCertificate{
		Entry: schema.MarshalEntry(entry), TBS: tbs, Root: entry.Terms.Issuer.Root,
		IsControl: entry.Request.Operation.Priority() == schema.PriorityControl,
	}
	t.entries[outcome.Index-t.base.logSize] = outcome.Entry
}
