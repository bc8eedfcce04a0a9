package history

import (
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"
)

// Entry tags.
const (
	tagGenesis = iota + 1
	tagSeal
	tagCertificate
	tagChange
	tagRoot
	tagRevocationList
	tagBundle
	tagPadding
	tagRecovery    = 10
	tagHistoryPage = 11
)

// maxTreeSize is the documented limit of the log.
const maxTreeSize = 1 << 43

type publicKey [ed25519.PublicKeySize]byte

func (k publicKey) verifySignature(message, signature []byte) bool {
	return ed25519.Verify(k[:], message, signature)
}

func buildMessage(tag string, genesisHash tlog.Hash, body []byte) []byte {
	return slices.Concat([]byte("septet/v1/"+tag+"\x00"), genesisHash[:], body)
}

func hashMessage(tag string, genesisHash tlog.Hash, body []byte) tlog.Hash {
	return sha256.Sum256(buildMessage(tag, genesisHash, body))
}

type member struct {
	id                        uint64
	name, datacenter, address string
	key                       publicKey
}

func (d *decoder) readMember() member {
	return member{id: d.readUnsigned(2), name: d.readLabel(), key: d.readKey(), datacenter: d.readLabel(), address: d.readString(255)}
}

type admins struct {
	threshold int
	keys      []publicKey
}

func (d *decoder) readAdmins() admins {
	return admins{int(d.readUnsigned(1)), readList(d, 32, (*decoder).readKey)}
}

type parameters struct {
	stateVersion uint64
	// lifetime is certificate_lifetime and skew is max_clock_skew, in milliseconds.
	lifetime, skew int64
}

// computeLifetime returns the lifetime of a certificate whose request asks for requested, or for none with 0.
func (p parameters) computeLifetime(requested time.Duration) time.Duration {
	limit := time.Duration(p.lifetime) * time.Millisecond
	if requested == 0 {
		return limit
	}
	if p.stateVersion >= 5 {
		requested = max(requested, time.Duration((5*p.skew+999)/1000)*time.Second)
	}
	return min(requested, limit)
}

func (d *decoder) readParameters() parameters {
	p := parameters{d.readUnsigned(2), d.readInt64(), d.readInt64()}
	d.readFixed(3 * 8)
	return p
}

type genesis struct {
	encoded, encodedMembers []byte
	domain                  string
	parameters              parameters
}

func (d *decoder) readGenesis() (g genesis) {
	start := d.input
	d.readVersion()
	g.domain = d.readString(120)
	d.readInt64()
	membersStart := d.input
	readList(d, 16, (*decoder).readMember)
	g.encodedMembers = d.getBytesSince(membersStart)
	d.readAdmins()
	g.parameters = d.readParameters()
	g.encoded = d.getBytesSince(start)
	return g
}

type membership struct {
	encoded []byte
	epoch   uint64
	members []member
	// rootCertificate is nil without an authority.
	rootCertificate []byte
	logKey          publicKey
}

func (d *decoder) readMembership() *membership {
	d.readVersion()
	return d.readMembersAndAuthority(d.readUnsigned(8))
}

func (d *decoder) readMembersAndAuthority(epoch uint64) *membership {
	start := d.input
	m := &membership{epoch: epoch, members: readList(d, 16, (*decoder).readMember)}
	if d.readPresence() {
		m.rootCertificate, m.logKey = d.readBytes(4096), d.readKey()
	}
	m.encoded = append(binary.BigEndian.AppendUint64([]byte{1}, epoch), d.getBytesSince(start)...)
	return m
}

func (m *membership) getQuorum() int {
	n := len(m.members)
	return (n + (n-1)/3 + 2) / 2
}

func (m *membership) findMember(id uint64) (member, bool) {
	if i := slices.IndexFunc(m.members, func(candidate member) bool { return candidate.id == id }); i >= 0 {
		return m.members[i], true
	}
	return member{}, false
}

// A seal has its time and age in milliseconds.
type seal struct {
	encoded                               []byte
	generation, stateVersion, epoch, slot uint64
	time, age                             int64
	membershipDigest, nameRoot            tlog.Hash
}

func (d *decoder) readSeal() (s seal) {
	start := d.input
	if d.readMarker() {
		s.generation = d.readUnsigned(8)
	}
	s.stateVersion, s.epoch, s.slot, _ = d.readUnsigned(2), d.readUnsigned(8), d.readUnsigned(8), d.readFixed(2)
	s.time, s.age, s.membershipDigest, s.nameRoot, _ = d.readInt64(), d.readInt64(), d.readHash(), d.readHash(), d.readHash()
	s.encoded = d.getBytesSince(start)
	return s
}

type entry struct {
	// index is set by decodeSlots.
	index    int64
	tag      uint64
	request  *request
	seal     seal
	recovery *recoveryPlan
	// revocations is the list of a history page.
	revocations []byte
	tbsHash     tlog.Hash
	// listHashes holds the tbsHash of each CRL of a bundle entry.
	listHashes []tlog.Hash
	// root signs the entry. rootKey is set in a root entry, and otherwise unless root is 0.
	root    uint64
	rootKey publicKey
	// rsa, unless it is zero, signs a certificate in place of root. permitted is set in a root entry.
	rsa       rsaIssuer
	permitted []string
}

func (d *decoder) readEntry() (e entry) {
	d.readVersion()
	switch e.tag = d.readUnsigned(1); e.tag {
	case tagGenesis:
		d.readGenesis()
	case tagSeal:
		e.seal = d.readSeal()
	case tagCertificate, tagChange:
		e.request = d.readRequest()
	case tagRoot:
		e.rootKey = d.readKey()
	case tagRecovery:
		e.recovery = d.readRecoveryPlan()
	case tagHistoryPage:
		d.readFixed(8 + 32 + 8) // previous, first_index
		e.revocations = d.readBytes(33792)
	case tagRevocationList, tagPadding:
	case tagBundle:
		_, e.listHashes = d.readHash(), readList(d, 2, (*decoder).readHash)
	default:
		d.setError(fmt.Errorf("unknown entry tag %d", e.tag))
	}
	if e.tag == tagCertificate || e.tag == tagRoot || e.tag == tagRevocationList {
		_, _, e.tbsHash = d.readInt64(), d.readInt64(), d.readHash()
		if len(d.input) > 0 {
			d.readEntryExtension(&e)
		}
	}
	return e
}

func (d *decoder) readEntryExtension(e *entry) {
	if e.tag == tagCertificate {
		d.readMarker() // uses_qualifier
	}
	e.root = d.readUnsigned(4)
	if e.root != 0 && e.tag != tagRoot {
		e.rootKey = d.readKey()
	}
	if e.tag == tagCertificate {
		_, _, _, _ = d.readInt64(), d.readString(64), d.readString(64), d.readString(128)
	}
	if len(d.input) > 0 && e.tag == tagCertificate {
		e.rsa = d.readRSAIssuer()
	} else if len(d.input) > 0 && e.tag == tagRoot {
		e.permitted = d.readPermitted()
	}
}

type cosignature struct {
	memberID  uint64
	signature []byte
}

func (d *decoder) readCosignature() cosignature {
	return cosignature{d.readUnsigned(2), d.readSignature()}
}

type head struct {
	tlog.Tree
	encoded         []byte
	seal            seal
	sealProof       []tlog.Hash
	cosignatures    []cosignature
	originSignature []byte
}

func (d *decoder) readHead() *head {
	start := d.input
	d.readVersion()
	h := &head{Tree: tlog.Tree{N: d.readInt64(), Hash: d.readHash()}, seal: d.readSeal(), sealProof: d.readProof()}
	if h.N > maxTreeSize {
		d.setError(fmt.Errorf("tree size is %d, expected at most %d", h.N, maxTreeSize))
	}
	h.cosignatures = readList(d, 16, (*decoder).readCosignature)
	if d.readPresence() {
		h.originSignature = d.readSignature()
	}
	h.encoded = d.getBytesSince(start)
	return h
}

// An epochLink has either a boundary or a recovery.
type epochLink struct {
	boundary *head
	recovery *signedRecovery
	next     *membership
}

func (d *decoder) readEpochLink() epochLink {
	if d.readMarker() {
		recovery := d.readSignedRecovery()
		return epochLink{recovery: recovery, next: recovery.next}
	}
	return epochLink{boundary: d.readHead(), next: d.readMembership()}
}

// getEndSize returns the size of the log before the first slot of the next epoch.
func (l epochLink) getEndSize() int64 {
	if l.recovery != nil {
		return l.recovery.getStartSize()
	}
	return l.boundary.N
}

type encodedChain struct {
	genesis genesis
	links   []epochLink
}

func (d *decoder) readChain() encodedChain {
	d.readVersion()
	return encodedChain{d.readGenesis(), readList(d, 1<<24, (*decoder).readEpochLink)}
}

type receipt struct {
	index int64
	entry []byte
	proof []tlog.Hash
	head  *head
}

func (d *decoder) readReceipt() receipt {
	d.readVersion()
	return receipt{d.readInt64(), d.readBytes(65535), d.readProof(), d.readHead()}
}
