package schema

import (
	"fmt"
	"time"

	"github.com/lomafreight/septet/internal/base/invalid"
	"github.com/lomafreight/septet/internal/base/wire"
)

// MaxEntryLength is the largest entry that a tlog-tiles bundle can hold.
const MaxEntryLength = 65535

// An Entry is a leaf of the log: a *Genesis, *Seal, *CertificateEntry, *ChangeEntry, *RootEntry,
// *RevocationListEntry, *BundleEntry, *RecoveryEntry, *HistoryPage, *PaddingEntry or *LostEpochsEntry. Its encoding is the format version, a type tag and the fields.
type Entry interface {
	Wire(*Codec)
	isEntry()
}

const sealTag = 2

// The tags are part of the log format: never renumber them.
var entries = wire.NewUnion(map[uint8]Entry{
	1: &Genesis{}, sealTag: &Seal{}, 3: &CertificateEntry{}, 4: &ChangeEntry{}, 5: &RootEntry{}, 6: &RevocationListEntry{}, 7: &BundleEntry{},
	8: &PaddingEntry{}, 9: &LostEpochsEntry{}, 10: &RecoveryEntry{}, 11: &HistoryPage{},
})

func (*Genesis) isEntry()             {}
func (*Seal) isEntry()                {}
func (*CertificateEntry) isEntry()    {}
func (*ChangeEntry) isEntry()         {}
func (*RootEntry) isEntry()           {}
func (*RevocationListEntry) isEntry() {}
func (*BundleEntry) isEntry()         {}
func (*PaddingEntry) isEntry()        {}
func (*LostEpochsEntry) isEntry()     {}
func (*RecoveryEntry) isEntry()       {}
func (*HistoryPage) isEntry()         {}

type versionedEntry struct{ entry Entry }

func (v *versionedEntry) Wire(c *Codec) {
	c.Version(FormatVersion)
	entries.Code(c, &v.entry)
}

// MarshalEntry returns the bytes of entry as they stand in the log.
func MarshalEntry(entry Entry) []byte { return wire.Marshal(&versionedEntry{entry}) }

// ParseEntry decodes a log entry.
func ParseEntry(data []byte) (Entry, error) {
	var decoded versionedEntry
	if err := wire.Unmarshal(data, &decoded); err != nil {
		return nil, invalid.MarkError(err)
	}
	return decoded.entry, nil
}

// IsSeal reports whether data, a well-formed log entry, is a seal and so ends a batch.
func IsSeal(data []byte) bool { return len(data) > 1 && data[1] == sealTag }

// RequestOf returns the request that authorized entry, or nil if the state machine derived it.
func RequestOf(entry Entry) *Request {
	switch entry := entry.(type) {
	case *CertificateEntry:
		return &entry.Request
	case *ChangeEntry:
		return &entry.Request
	default:
		return nil
	}
}

// A Seal is the last entry of every batch. Heads are signed only at seals.
type Seal struct {
	// Generation is that of the last recovery in the log, or 0.
	Generation   uint64 `json:"generation,omitempty"`
	StateVersion uint16 `json:"state_version"`
	// Epoch is the epoch whose members decided the batch and sign its head.
	Epoch uint64 `json:"epoch"`
	// Slot counts batches across epochs. Slot 0 holds the genesis.
	Slot uint64 `json:"slot"`
	// Proposer made the batch and leads first in an epoch that follows. It is 0 for a null batch.
	Proposer MemberID  `json:"proposer"`
	Time     Timestamp `json:"time"`
	// Age is the log's monotonic clock. It does not advance during an outage.
	Age time.Duration `json:"age"`
	// MembershipDigest commits to the membership in force after the batch.
	MembershipDigest Hash `json:"membership_digest"`
	NameRoot         Hash `json:"name_root"`
	StateRoot        Hash `json:"state_root"`
}

// Wire implements the canonical encoding.
func (s *Seal) Wire(c *Codec) {
	codeOptionalNumber(c, "generation", &s.Generation) // no state version starts with 0xff
	wire.Uint16(c, &s.StateVersion)
	wire.Uint64(c, &s.Epoch)
	wire.Uint64(c, &s.Slot)
	s.Proposer.Wire(c)
	s.Time.Wire(c)
	WireDuration(c, &s.Age)
	s.MembershipDigest.Wire(c)
	s.NameRoot.Wire(c)
	s.StateRoot.Wire(c)
}

// codeOptionalNumber codes nothing for zero. The next field must not start with 0xff.
func codeOptionalNumber(c *Codec, name string, number *uint64) {
	isPresent := *number != 0
	if c.Marker(&isPresent, "\xff"); isPresent {
		wire.Uint64(c, number)
	} else if c.Decoding() {
		*number = 0
	}
	if isPresent && *number == 0 {
		c.Fail(fmt.Errorf("%s is 0, expected it to be omitted", name))
	}
}

// An Issuance holds what the state machine chose for an object that the CA key signs.
type Issuance struct {
	// NotBefore and NotAfter are whole seconds.
	NotBefore Timestamp `json:"not_before"`
	NotAfter  Timestamp `json:"not_after"`
	// TBSHash is the SHA-256 of the DER TBSCertificate or TBSCertList.
	TBSHash Hash `json:"tbs_hash"`
}

// Wire implements the canonical encoding.
func (i *Issuance) Wire(c *Codec) {
	i.NotBefore.Wire(c)
	i.NotAfter.Wire(c)
	i.TBSHash.Wire(c)
}

// A CertificateEntry logs the certificate for an Issue or RenewTransport request, or the JWT for an IssueJWT. The
// TBSCertificate or JWS signing input is a function of the genesis, the entry and its index.
type CertificateEntry struct {
	Request Request
	Issuance
	Terms CertificateTerms
}

// Wire implements the canonical encoding.
func (e *CertificateEntry) Wire(c *Codec) {
	e.Request.Wire(c)
	e.Issuance.Wire(c)
	wire.Extension(c, &e.Terms, func(c *Codec, terms *CertificateTerms) { terms.Wire(c) })
}

// LogsCertificate reports whether the entry of operation is a CertificateEntry, for which the cluster then signs.
func LogsCertificate(operation Operation) bool {
	switch operation.(type) {
	case *Issue, *RenewTransport, *IssueJWT:
		return true
	default:
		return false
	}
}

// A ChangeEntry logs any other accepted request. Its operation gives its type.
type ChangeEntry struct {
	Request Request
}

// Wire implements the canonical encoding.
func (e *ChangeEntry) Wire(c *Codec) { e.Request.Wire(c) }

// A RootEntry logs a root certificate, when the first sharing of its key activates.
type RootEntry struct {
	CAKey PublicKey
	Issuance
	Root RootID
	// Permitted is empty for root 0.
	Permitted PermittedNames
}

// Wire implements the canonical encoding.
func (e *RootEntry) Wire(c *Codec) {
	e.CAKey.Wire(c)
	e.Issuance.Wire(c)
	wire.Extension(c, &e.Root, func(c *Codec, id *RootID) {
		id.Wire(c)
		wire.Extension(c, &e.Permitted, func(c *Codec, permitted *PermittedNames) { permitted.Wire(c) })
	})
}

// A RevocationListEntry logs a CRL of the certificates that are revoked in the state at this
// entry. NotBefore and NotAfter are thisUpdate and nextUpdate. The CRL number is the index of the
// batch's BundleEntry, or without one that of this entry.
type RevocationListEntry struct {
	Issuance
	Issuer Issuer
}

// Wire implements the canonical encoding.
func (e *RevocationListEntry) Wire(c *Codec) {
	e.Issuance.Wire(c)
	wire.Extension(c, &e.Issuer, func(c *Codec, issuer *Issuer) { issuer.Wire(c) })
}

// A BundleEntry follows the CRLs of a batch once there is a Bundle, so that one receipt proves them all.
type BundleEntry struct {
	// BundleHash is the SHA-256 of the encoded Bundle.
	BundleHash Hash `json:"bundle_hash"`
	// ListHashes has the TBSHash of the CRL of each root that is not retired.
	ListHashes []Hash `json:"list_hashes"`
}

// Wire implements the canonical encoding.
func (e *BundleEntry) Wire(c *Codec) {
	e.BundleHash.Wire(c)
	wire.List(c, &e.ListHashes, MaxSigningRoots)
}

// A PaddingEntry occupies an index that an admin recovery has dropped.
type PaddingEntry struct{}

// Wire implements the canonical encoding.
func (*PaddingEntry) Wire(*Codec) {}
