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
// A CRL starts after the end of every certificate that the ring has lost. See journal/clock-corrections.md.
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
	// MinThisUpdate is after the NotAfter of every forgotten certificate that the ring lacks.
	MinThisUpdate schema.Timestamp
}

func (h *forgottenHead) Wire(c *wire.Codec) {
	h.forgottenPage.Wire(c)
	wire.Uint32(c, &h.NextPage)
	h.MinThisUpdate.Wire(c)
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
			head.MinThisUpdate = max(head.MinThisUpdate, evicted.NotAfter+toMilliseconds(time.Second))
		}
		t.storeRecord(key, &head.forgottenPage)
		head.Certificates, head.NextPage = nil, (head.NextPage+1)%forgottenPageCount
	}
	t.storeRecord(forgottenHeadKey, head)
	t.forgotten = nil
}

// undoEarlyExpiries acts if the batch has set the time back. It withdraws the CRL, so that the batch either publishes another or has none.
func (t *transaction) undoEarlyExpiries() {
	if t.rules.SurvivesClockCorrections && t.seal.Time < t.base.seal.Time {
		t.revokeForgottenCertificates()
		t.withdrawPublication(t.getNextIndex())
	}
}

// updateRingForParameters follows the replacement of the parameters previous.
func (t *transaction) updateRingForParameters(previous *schema.Parameters) {
	switch skew := t.cluster.Parameters.MaxClockSkew; {
	case !t.cluster.getRules().SurvivesClockCorrections:
	case !GetRules(previous.StateVersion).SurvivesClockCorrections: // The ring lacks what the earlier version has forgotten.
		t.storeRecord(forgottenHeadKey, &forgottenHead{MinThisUpdate: truncateToSecond(t.seal.Time - toMilliseconds(min(skew, previous.MaxClockSkew)))})
	case skew > previous.MaxClockSkew: // The clocks may now step back by that much more without a correction of the time.
		t.revokeForgottenCertificates()
	}
}

// revokeForgottenCertificates must follow each change that lowers the thisUpdate of the next CRL.
func (t *transaction) revokeForgottenCertificates() {
	t.storeForgottenCertificates()
	thisUpdate := t.makeListIssuance().NotBefore
	for number := range int64(forgottenPageCount) {
		key := kindForgottenPage.orderedKey(number)
		if page, _ := loadRecord[forgottenPage](t.records, key); t.revokeUnexpired(page, thisUpdate) {
			t.storeRecord(key, page)
		}
	}
	if head := loadForgottenHead(t.records); t.revokeUnexpired(&head.forgottenPage, thisUpdate) {
		t.storeRecord(forgottenHeadKey, head)
	}
}

// revokeUnexpired moves the certificates that the next CRL must list from page to revocation records.
func (t *transaction) revokeUnexpired(page *forgottenPage, thisUpdate schema.Timestamp) (isChanged bool) {
	count := len(page.Certificates)
	page.Certificates = slices.DeleteFunc(page.Certificates, func(certificate forgottenCertificate) bool {
		if certificate.NotAfter >= thisUpdate {
			t.revokeCertificate(issuedCertificate{Index: certificate.Index, NotAfter: certificate.NotAfter})
		}
		return certificate.NotAfter >= thisUpdate
	})
	return len(page.Certificates) != count
}

// makeListIssuance returns the validity period of a complete CRL of this batch. None is published if that starts after the batch's time.
func (t *transaction) makeListIssuance() schema.Issuance {
	issuance := t.makeIssuance()
	delay := max(loadForgottenHead(t.records).MinThisUpdate-issuance.NotBefore, 0)
	return schema.Issuance{NotBefore: issuance.NotBefore + delay, NotAfter: issuance.NotAfter + delay} // Hosts read certificate_lifetime from its length.
}

// FindWithholdingEnd returns the time until which a correction of the clocks leaves the state without a CRL, or 0.
func (v *View) FindWithholdingEnd() schema.Timestamp {
	if v.publication != nil || v.cluster.getRoots().isReplacing() {
		return 0
	}
	if end := loadForgottenHead(v.records).MinThisUpdate; end > v.seal.Time {
		return end
	}
	return 0
}

// ExplainMissingPublication says why Publication is nil.
func (v *View) ExplainMissingPublication() string {
	until := v.FindWithholdingEnd()
	if until == 0 {
		return "the log holds no revocation list yet"
	}
	return "the replicas' clocks were set back, which has made more certificates valid again than the state can revoke: there is no CRL until they reach " +
		until.Time().UTC().Format(time.RFC3339) + "; correct them if they are behind, or else have the admins run `septet root replace`"
}
