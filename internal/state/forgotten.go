package state

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// The state forgets a certificate once both the age and the time have passed it. If all clocks were ahead, their correction
// makes it valid again. So a ring keeps the latest forgotten certificates, and a correction revokes those that are unexpired.
// If the ring has lost such a one, no CRL can be complete, and none is published. See journal/clock-corrections.md.
const (
	forgottenPerPage   = 64
	forgottenPageCount = 1024
)

var forgottenHeadKey = trie.Key{byte(kindForgottenHead)}

type forgottenCertificate struct {
	Index    int64
	NotAfter schema.Timestamp
}

func (f *forgottenCertificate) Wire(c *wire.Codec) {
	wire.Int64(c, &f.Index)
	f.NotAfter.Wire(c)
}

type forgottenPage struct{ Certificates []forgottenCertificate }

func (p *forgottenPage) Wire(c *wire.Codec) { wire.List(c, &p.Certificates, forgottenPerPage) }

// A forgottenHead has the ring's newest page, which is not full.
type forgottenHead struct {
	forgottenPage
	// NextPage is the number of the page that this one overwrites when it is full.
	NextPage uint32
	// EvictedNotAfter is the latest NotAfter in the overwritten pages.
	EvictedNotAfter schema.Timestamp
	// WithheldUntil is 0, or the EvictedNotAfter that a correction has made unexpired. There is no CRL until the time passes it.
	WithheldUntil schema.Timestamp
}

func (h *forgottenHead) Wire(c *wire.Codec) {
	h.forgottenPage.Wire(c)
	wire.Uint32(c, &h.NextPage)
	h.EvictedNotAfter.Wire(c)
	h.WithheldUntil.Wire(c)
}

func loadForgottenHead(records recordSource) *forgottenHead {
	head, _ := loadRecord[forgottenHead](records, forgottenHeadKey)
	return head
}

// forgetCertificate must be called for each expired certificate that leaves a record.
func (t *transaction) forgetCertificate(certificate issuedCertificate) {
	if t.rules.SurvivesClockCorrections {
		t.forgotten = append(t.forgotten, forgottenCertificate{certificate.Index, certificate.NotAfter})
	}
}

// storeForgottenCertificates adds those of the batch to the ring.
func (t *transaction) storeForgottenCertificates() {
	if len(t.forgotten) == 0 {
		return
	}
	head := loadForgottenHead(t.records)
	for _, certificate := range t.forgotten {
		head.Certificates = append(head.Certificates, certificate)
		if len(head.Certificates) < forgottenPerPage {
			continue
		}
		key := kindForgottenPage.orderedKey(int64(head.NextPage))
		overwritten, _ := loadRecord[forgottenPage](t.records, key)
		for _, evicted := range overwritten.Certificates {
			head.EvictedNotAfter = max(head.EvictedNotAfter, evicted.NotAfter)
		}
		t.storeRecord(key, &head.forgottenPage)
		head.Certificates, head.NextPage = nil, (head.NextPage+1)%forgottenPageCount
	}
	t.storeRecord(forgottenHeadKey, head)
	t.forgotten = nil
}

// undoEarlyExpiries revokes the forgotten certificates that are unexpired, if the batch has set the time back. It withdraws the
// CRL, so that the batch either publishes another or has none.
func (t *transaction) undoEarlyExpiries() {
	if !t.rules.SurvivesClockCorrections || t.seal.Time >= t.base.seal.Time {
		return
	}
	for number := range int64(forgottenPageCount) {
		key := kindForgottenPage.orderedKey(number)
		if page, _ := loadRecord[forgottenPage](t.records, key); t.revokeUnexpired(page) {
			t.storeRecord(key, page)
		}
	}
	head := loadForgottenHead(t.records)
	t.revokeUnexpired(&head.forgottenPage)
	if head.EvictedNotAfter >= t.makeIssuance().NotBefore {
		head.WithheldUntil = head.EvictedNotAfter
	}
	t.storeRecord(forgottenHeadKey, head)
	t.withdrawPublication(t.getNextIndex())
}

// revokeUnexpired moves the certificates that the next CRL must list from page to revocation records.
func (t *transaction) revokeUnexpired(page *forgottenPage) (isChanged bool) {
	count, thisUpdate := len(page.Certificates), t.makeIssuance().NotBefore
	page.Certificates = slices.DeleteFunc(page.Certificates, func(certificate forgottenCertificate) bool {
		if certificate.NotAfter >= thisUpdate {
			t.revokeCertificate(issuedCertificate{Index: certificate.Index, NotAfter: certificate.NotAfter})
		}
		return certificate.NotAfter >= thisUpdate
	})
	return len(page.Certificates) != count
}

// resumeRevocationLists reports whether a CRL of this batch would be complete, and then clears WithheldUntil.
func (t *transaction) resumeRevocationLists() bool {
	head := loadForgottenHead(t.records)
	if head.WithheldUntil == 0 {
		return true
	}
	if head.WithheldUntil >= t.makeIssuance().NotBefore {
		return false
	}
	head.WithheldUntil = 0
	t.storeRecord(forgottenHeadKey, head)
	return true
}

// FindWithholdingEnd returns the time until which a correction of the clocks leaves the state without a CRL, or 0.
func (v *View) FindWithholdingEnd() schema.Timestamp {
	if v.publication != nil || v.cluster.getRoots().isReplacing() {
		return 0
	}
	return loadForgottenHead(v.records).WithheldUntil
}

// ExplainMissingPublication says why Publication is nil.
func (v *View) ExplainMissingPublication() string {
	until := v.FindWithholdingEnd()
	if until == 0 {
		return "the log holds no revocation list yet"
	}
	return "the replicas' clocks were set back, which has made more certificates valid again than the state can revoke: there is no CRL until " +
		until.Time().UTC().Format(time.RFC3339) + ", or until the admins run `septet root replace`"
}
