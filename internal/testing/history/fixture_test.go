package history

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/binary"
	"math/big"
	"slices"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"
)

const (
	testDomain   = "test.internal"
	testLifetime = 60_000
	// Keys 1 to 7 are those of the genesis members.
	hostKey, rootKey, logKey, leafKey, rotatedKey, adminKey = 20, 21, 22, 23, 24, 30
)

func getPrivateKey(number byte) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{number}, ed25519.SeedSize))
}

func getPublicKey(number byte) []byte { return getPrivateKey(number)[ed25519.SeedSize:] }

// encode concatenates values. An int is a u8, an int64 has 8 bytes, and a string a length of 1 byte.
func encode(values ...any) (output []byte) {
	for _, value := range values {
		switch value := value.(type) {
		case int:
			output = append(output, byte(value))
		case string:
			output = append(append(output, byte(len(value))), value...)
		default:
			output, _ = binary.Append(output, binary.BigEndian, value)
		}
	}
	return output
}

func requireValue[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// A fixture plays a cluster and one recorder. It holds every key, so it can sign any history.
type fixture struct {
	t               testing.TB
	now             Time
	genesis         []byte
	genesisHash     tlog.Hash
	rootCertificate *x509.Certificate
	// memberKeys is the membership after the next seal, and signingKeys the one that cosigns it.
	memberKeys, signingKeys []byte
	cosignatureCount        int
	// generation is 0 until commitRecovery. revocationListIndex is that which the names announce from then on.
	generation, revocationListIndex int64
	links                           [][]byte
	log                             [][]byte
	endpoints                       map[string]string
	head                            []byte
	events                          []*Event
}

// newFixture returns a history in which a host has enrolled, got a certificate and looked it up.
func newFixture(t testing.TB) *fixture {
	f := &fixture{t: t, now: 1e15, memberKeys: []byte{1, 2, 3, 4, 5, 6, 7}, cosignatureCount: 5, endpoints: map[string]string{}}
	f.signingKeys = slices.Clone(f.memberKeys)
	f.genesis = encode(1, testDomain, int64(0), f.encodeMembers(), 1, 1, getPublicKey(adminKey), uint16(1), int64(testLifetime), make([]byte, 32))
	f.genesisHash = hashMessage("genesis", tlog.Hash{}, f.genesis)
	f.log = [][]byte{encode(1, tagGenesis, f.genesis)}
	f.commitSlot()
	f.rootCertificate = f.signCertificate(&x509.Certificate{IsCA: true, BasicConstraintsValid: true, NotAfter: time.Unix(1<<32, 0)}, rootKey)
	f.commitBoundary(encode(1, tagRoot, getPublicKey(rootKey), int64(0), int64(0), sha256.Sum256(f.rootCertificate.RawTBSCertificate)))
	f.commitSlot(encode(1, tagChange, f.signRequest(31, encode(tagEnroll, "host", "dc", getPublicKey(hostKey)))))
	f.issueCertificate("a", "10.0.0.1:1")
	f.lookUp()
	return f
}

func (f *fixture) encodeMembers() []byte {
	output := encode(len(f.memberKeys))
	for i, key := range f.memberKeys {
		output = encode(output, uint16(i+1), "r"+string(rune('1'+i)), getPublicKey(key), "dc", "address")
	}
	return output
}

func (f *fixture) encodeMembership(epoch int) []byte {
	if f.rootCertificate == nil {
		return encode(1, int64(epoch), f.encodeMembers(), 0)
	}
	return encode(1, int64(epoch), f.encodeMembers(), 1, uint16(len(f.rootCertificate.Raw)), f.rootCertificate.Raw, getPublicKey(logKey))
}

// signCertificate uses the next log index as the serial number.
func (f *fixture) signCertificate(template *x509.Certificate, subjectKey byte) *x509.Certificate {
	template.SerialNumber = big.NewInt(int64(len(f.log)))
	der := requireValue(x509.CreateCertificate(nil, template, new(x509.Certificate), getPrivateKey(subjectKey).Public(), getPrivateKey(rootKey)))
	return requireValue(x509.ParseCertificate(der))
}

func (f *fixture) signRequest(author byte, operation []byte, approvers ...byte) []byte {
	body := encode(1, getPublicKey(author), int64(0), int64(0), operation)
	id := hashMessage("request", f.genesisHash, body)
	message := buildMessage("request-id", f.genesisHash, id[:])
	output := encode(body, ed25519.Sign(getPrivateKey(author), message), len(approvers))
	for _, approver := range approvers {
		output = encode(output, getPublicKey(approver), ed25519.Sign(getPrivateKey(approver), message))
	}
	return output
}

func (f *fixture) proveEntry(index int) []byte {
	proof := requireValue(tlog.ProveRecord(int64(len(f.log)), int64(index), hashEntries(f.log)))
	return encode(len(proof), []tlog.Hash(proof))
}

func (f *fixture) getNoteText() string {
	c := chain{genesisHash: f.genesisHash, genesis: genesis{domain: testDomain}}
	return c.formatNoteText(hashEntries(f.log).getTree(int64(len(f.log))))
}

func (f *fixture) sealSlot(entries [][]byte, nextEpoch int) {
	names := newNameModel(genesis{})
	for instance, address := range f.endpoints {
		*names.getLease(instanceName{"web", instance}) = lease{holder: &host{datacenter: "dc"}, address: address, endAge: 1}
	}
	next, version := f.encodeMembership(nextEpoch), encode(uint16(1))
	if f.generation > 0 {
		names.revocationListIndex, version = f.revocationListIndex, encode(0xff, f.generation, uint16(recoveryStateVersion))
	}
	seal := encode(version, int64(len(f.links)), make([]byte, 8+2+8+8), hashMessage("membership", f.genesisHash, next),
		names.computeRoot(requireValue(decode(next, (*decoder).readMembership))), tlog.Hash{})
	f.log = slices.Concat(f.log, entries, [][]byte{encode(1, tagSeal, seal)})
	tree := hashEntries(f.log).getTree(int64(len(f.log)))
	f.head = encode(1, tree.N, tree.Hash, seal, f.proveEntry(len(f.log)-1), f.cosignatureCount)
	for i, key := range f.signingKeys[:f.cosignatureCount] {
		f.head = encode(f.head, uint16(i+1), ed25519.Sign(getPrivateKey(key), buildCosignatureMessage(0, f.getNoteText())))
	}
	f.head = encode(f.head, 0)
}

func (f *fixture) commitSlot(entries ...[]byte) { f.sealSlot(entries, len(f.links)) }

// commitEntry returns the receipt of entry.
func (f *fixture) commitEntry(entry []byte) []byte {
	index := len(f.log)
	f.commitSlot(entry)
	return encode(1, int64(index), uint16(len(entry)), entry, f.proveEntry(index), f.head)
}

func (f *fixture) commitBoundary(entries ...[]byte) {
	f.sealSlot(entries, len(f.links)+1)
	f.links = append(f.links, encode(f.head, f.encodeMembership(len(f.links)+1)))
	f.signingKeys = slices.Clone(f.memberKeys)
}

// commitRecovery continues the log from keptLog, with a link that approver and the members with signerKeys sign.
func (f *fixture) commitRecovery(keptLog [][]byte, lostSize int64, approver byte, signerKeys ...byte) {
	keptSize, next := int64(len(keptLog)), f.encodeMembership(0)[1+8:]
	plan := encode(1, f.generation+1, f.generation, int64(len(f.links)), keptSize, hashEntries(keptLog).getTree(keptSize).Hash, lostSize, int64(0), 0,
		next, 1, 1, getPublicKey(adminKey), uint16(1), int64(testLifetime), make([]byte, 32), uint16(7), uint16(0), keptSize, 0, 0, 0)
	link := encode(0xff, plan, 1, getPublicKey(approver), ed25519.Sign(getPrivateKey(approver), buildMessage("recovery-approval", f.genesisHash, plan)), len(signerKeys))
	for _, key := range signerKeys {
		link = encode(link, uint16(key), ed25519.Sign(getPrivateKey(key), buildMessage("recovery-link", f.genesisHash, plan)))
	}
	entries := append([][]byte{encode(1, tagRecovery, plan)}, slices.Repeat([][]byte{encode(1, tagPadding)}, int(max(0, lostSize-keptSize)))...)
	f.log, f.generation, f.revocationListIndex = keptLog, f.generation+1, keptSize+int64(len(entries))
	f.sealSlot(entries, len(f.links)+1)
	f.links = append(f.links, link)
	f.commitSlot()
}

// addEvent records event as taking the next 10 ms.
func (f *fixture) addEvent(event *Event) *Event {
	event.Start, event.End = f.now.Add(time.Millisecond), f.now.Add(10*time.Millisecond)
	f.now, f.events = event.End, append(f.events, event)
	return event
}

func (f *fixture) advanceTime(duration time.Duration) { f.now = f.now.Add(duration) }

// addInterval records an interval around the events that addEvents records.
func (f *fixture) addInterval(kind Kind, addEvents func()) *Event {
	interval := f.addEvent(&Event{Kind: kind})
	addEvents()
	f.advanceTime(time.Millisecond)
	interval.End = f.now
	return interval
}

func (f *fixture) issueCertificate(instance, address string) *Event {
	serviceName := "web.svc." + testDomain
	leaf := f.signCertificate(&x509.Certificate{DNSNames: []string{serviceName, instance + "." + serviceName}}, leafKey)
	keyInfo := leaf.RawSubjectPublicKeyInfo
	request := f.signRequest(hostKey, encode(tagIssue, "web", instance, address, uint16(len(keyInfo)), keyInfo))
	entry := encode(1, tagCertificate, request, int64(0), int64(0), sha256.Sum256(leaf.RawTBSCertificate))
	f.endpoints[instance] = address
	return f.addEvent(&Event{
		Kind: KindIssue, Service: "web", Instance: instance, Address: address, PublicKeyInfo: keyInfo, Certificate: leaf.Raw,
		Data: f.commitEntry(entry),
	})
}

func (f *fixture) recordHead() int {
	return f.addEvent(&Event{Kind: KindHead, HeadID: len(f.events) + 1, Data: f.head}).HeadID
}

func (f *fixture) lookUp() *Event {
	endpoints := map[string]string{}
	for instance, address := range f.endpoints {
		endpoints[instance] = address
	}
	return f.addEvent(&Event{Kind: KindLookup, Service: "web", HeadID: f.recordHead(), Endpoints: endpoints})
}

// repeatEvent records a copy of event at the current time.
func (f *fixture) repeatEvent(event *Event) *Event {
	repeated := *event
	return f.addEvent(&repeated)
}

// encodeRecord adds the chain and, if withLog is set, the final log to the events.
func (f *fixture) encodeRecord(withLog bool) []byte {
	var output bytes.Buffer
	writer := NewWriter(&output, "client", f.genesisHash)
	writer.Append(&Event{Kind: KindChain, Data: encode(1, f.genesis, uint32(len(f.links)), slices.Concat(f.links...))})
	for _, event := range f.events {
		writer.Append(event)
	}
	for _, entry := range f.log {
		if withLog {
			writer.Append(&Event{Kind: KindEntry, Data: entry})
		}
	}
	if err := writer.Close(); err != nil {
		f.t.Fatal(err)
	}
	return output.Bytes()
}

func (f *fixture) readRecord(withLog bool) *Record {
	return requireValue(ReadRecord(bytes.NewReader(f.encodeRecord(withLog))))
}
