package history

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"slices"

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
)

// maxTreeSize is the documented limit of the log.
const maxTreeSize = 1 << 38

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

func (d *decoder) skipAdmins() {
	d.readUnsigned(1)
	readList(d, 32, (*decoder).readKey)
}

type parameters struct {
	stateVersion uint64
	// lifetime is certificate_lifetime, in milliseconds.
	lifetime int64
}

func (d *decoder) readParameters() parameters {
	p := parameters{d.readUnsigned(2), d.readInt64()}
	d.readFixed(4 * 8)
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
	d.skipAdmins()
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
	start := d.input
	d.readVersion()
	m := &membership{epoch: d.readUnsigned(8), members: readList(d, 16, (*decoder).readMember)}
	if d.readPresence() {
		m.rootCertificate, m.logKey = d.readBytes(4096), d.readKey()
	}
	m.encoded = d.getBytesSince(start)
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
	encoded                    []byte
	stateVersion, epoch        uint64
	time, age                  int64
	membershipDigest, nameRoot tlog.Hash
}

func (d *decoder) readSeal() (s seal) {
	start := d.input
	s.stateVersion, s.epoch, _ = d.readUnsigned(2), d.readUnsigned(8), d.readFixed(8+2)
	s.time, s.age, s.membershipDigest, s.nameRoot, _ = d.readInt64(), d.readInt64(), d.readHash(), d.readHash(), d.readHash()
	s.encoded = d.getBytesSince(start)
	return s
}

type entry struct {
	// index is set by decodeSlots.
	index   int64
	tag     uint64
	request *request
	seal    seal
	tbsHash tlog.Hash
	// listHashes holds the tbsHash of each CRL of a bundle entry.
	listHashes []tlog.Hash
	// root signs the entry. rootKey is set in a root entry, and otherwise unless root is 0.
	root    uint64
	rootKey publicKey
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
	e.root = d.readUnsigned(4)
	if e.root != 0 && e.tag != tagRoot {
		e.rootKey = d.readKey()
	}
	if e.tag == tagCertificate {
		_, _, _, _ = d.readInt64(), d.readString(64), d.readString(64), d.readString(128)
	}
}

type cosignature struct {
	memberID  uint64
	signature []byte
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
	h.cosignatures = readList(d, 16, func(d *decoder) cosignature { return cosignature{d.readUnsigned(2), d.readSignature()} })
	if d.readPresence() {
		h.originSignature = d.readSignature()
	}
	h.encoded = d.getBytesSince(start)
	return h
}

type epochLink struct {
	boundary *head
	next     *membership
}

type encodedChain struct {
	genesis genesis
	links   []epochLink
}

func (d *decoder) readChain() encodedChain {
	d.readVersion()
	return encodedChain{d.readGenesis(), readList(d, 1<<24, func(d *decoder) epochLink { return epochLink{d.readHead(), d.readMembership()} })}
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
