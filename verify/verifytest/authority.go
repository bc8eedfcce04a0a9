package verifytest

import (
	"crypto/sha256"
	"time"

	"github.com/lomafreight/septet/internal/crypto/pki"
	"github.com/lomafreight/septet/schema"
)

// PublishAuthority logs the root certificate and ends the epoch with the Authority.
func (l *Log) PublishAuthority() schema.EpochLink {
	entry := &schema.RootEntry{CAKey: schema.PublicKeyOf(l.CAKey), Issuance: l.newIssuance(100 * 365 * 24 * time.Hour)}
	root := l.signAndAppend(must(l.newProfile().EncodeRootTBS(l.Size(), entry)), entry, &entry.Issuance)
	return l.EndEpoch(func(next *schema.Membership) {
		next.Authority = &schema.Authority{RootCertificate: root, LogKey: schema.PublicKeyOf(l.LogKey)}
	})
}

// AppendCertificate adds the entry for an Issue or RenewTransport request to the open batch, and
// returns its index and the DER certificate.
func (l *Log) AppendCertificate(request *schema.Request) (int64, []byte) {
	index := l.Size()
	entry := &schema.CertificateEntry{Request: *request, Issuance: l.newIssuance(l.Chain.Genesis().Parameters.CertificateLifetime)}
	entry.Terms.BundleVersion = l.BundleVersion
	return index, l.signAndAppend(must(l.newProfile().EncodeCertificateTBS(index, entry)), entry, &entry.Issuance)
}

// AppendRevocationList adds the entry for a CRL of the certificates at revokedIndexes to the open
// batch, and returns its index and the DER CRL.
func (l *Log) AppendRevocationList(revokedIndexes ...int64) (int64, []byte) {
	index := l.Size()
	entry := &schema.RevocationListEntry{Issuance: l.newIssuance(l.Chain.Genesis().Parameters.CertificateLifetime)}
	var revocations []pki.Revocation
	for _, revoked := range revokedIndexes {
		revocations = append(revocations, pki.Revocation{Index: revoked, Time: entry.NotBefore})
	}
	return index, l.signAndAppend(must(l.newProfile().EncodeRevocationListTBS(index, entry, revocations)), entry, &entry.Issuance)
}

func (l *Log) newProfile() *pki.Profile { return pki.NewProfile(l.Chain.Genesis()) }

func (l *Log) newIssuance(lifetime time.Duration) schema.Issuance {
	notBefore := l.Time.Time().Truncate(time.Second)
	return schema.Issuance{NotBefore: schema.TimestampOf(notBefore), NotAfter: schema.TimestampOf(notBefore.Add(lifetime))}
}

func (l *Log) signAndAppend(tbs []byte, entry schema.Entry, issuance *schema.Issuance) []byte {
	issuance.TBSHash = sha256.Sum256(tbs)
	l.Append(entry)
	return pki.Assemble(tbs, schema.Sign(l.CAKey, tbs))
}
