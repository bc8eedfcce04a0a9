package history

import (
	"crypto/ed25519"
	"crypto/sha256"
	"crypto/x509"
	"encoding/base64"
	"fmt"
	"go/build"
	"math/big"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/mod/sumdb/tlog"
)

// forkLog records two certificates at one index, and then extends the second history.
func forkLog(f *fixture) {
	log := f.log
	f.issueCertificate("b", "10.0.0.2:1")
	delete(f.endpoints, "b")
	f.log = log
	f.issueCertificate("c", "10.0.0.3:1")
}

// recordLoss records a certificate and a lookup on a branch that the admins then give up.
func recordLoss(f *fixture) (loss, droppedLookup *Event) {
	log := f.log
	loss = f.addInterval(KindLoss, func() {
		f.issueCertificate("b", "10.0.0.2:1")
		droppedLookup = f.lookUp()
	})
	delete(f.endpoints, "b")
	loss.KeptSize = int64(len(log))
	f.commitRecovery(log, int64(len(f.log)), adminKey, 1, 2, 3, 4, 5)
	f.issueCertificate("c", "10.0.0.3:1")
	return loss, droppedLookup
}

func rotateKey(f *fixture, author byte, approvers ...byte) {
	f.memberKeys[0] = rotatedKey
	f.commitBoundary(encode(1, tagChange, f.signRequest(author, encode(tagRotateSigningKey, getPublicKey(rotatedKey)), approvers...)))
	f.lookUp()
}

// repeatLookup repeats an answer when delay has passed since a client saw a later change.
func repeatLookup(f *fixture, delay time.Duration) *Event {
	lookup := f.lookUp()
	f.issueCertificate("b", "10.0.0.2:1")
	f.advanceTime(delay)
	return f.repeatEvent(lookup)
}

func recordCheckpoint(f *fixture, cosignatureCount int) {
	text := f.getNoteText() + "\n"
	for _, key := range f.signingKeys[:cosignatureCount] {
		name := fmt.Sprintf("r%d.replica.%s", key, testDomain)
		keyID := sha256.Sum256(append([]byte(name+"\n\x04"), getPublicKey(key)...))
		signature := ed25519.Sign(getPrivateKey(key), buildCosignatureMessage(0, f.getNoteText()))
		text += "— " + name + " " + base64.StdEncoding.EncodeToString(encode(keyID[:4], int64(0), signature)) + "\n"
	}
	f.addEvent(&Event{Kind: KindCheckpoint, Data: []byte(text)})
}

func recordConsistencyProof(f *fixture) *Event {
	olderID, olderSize := f.recordHead(), int64(len(f.log))
	f.commitSlot()
	proof := requireValue(tlog.ProveTree(int64(len(f.log)), olderSize, hashEntries(f.log)))
	return f.addEvent(&Event{Kind: KindConsistency, OlderHeadID: olderID, HeadID: f.recordHead(), Data: encode(len(proof), []tlog.Hash(proof))})
}

// revokeCertificate issues and revokes a certificate, and returns its serial number.
func revokeCertificate(f *fixture) int {
	serial := len(f.log)
	certificate := f.issueCertificate("b", "10.0.0.2:1").Certificate
	receipt := f.commitEntry(encode(1, tagChange, f.signRequest(30, encode(tagRevokeCertificate, "web", "b", int64(serial), 1))))
	f.addEvent(&Event{Kind: KindRevoke, Service: "web", Instance: "b", Certificate: certificate, Data: receipt})
	return serial
}

func recordCRL(f *fixture, serials ...int) *Event {
	template := &x509.RevocationList{Number: big.NewInt(int64(len(f.log)))}
	for _, serial := range serials {
		template.RevokedCertificateEntries = append(template.RevokedCertificateEntries, x509.RevocationListEntry{SerialNumber: big.NewInt(int64(serial)), RevocationTime: time.Unix(1, 0)})
	}
	der := requireValue(x509.CreateRevocationList(nil, template, &x509.Certificate{KeyUsage: x509.KeyUsageCRLSign, SubjectKeyId: []byte{1}}, getPrivateKey(rootKey)))
	tbsHash := sha256.Sum256(requireValue(x509.ParseRevocationList(der)).RawTBSRevocationList)
	f.revocationListIndex = int64(len(f.log))
	return f.addEvent(&Event{Kind: KindCRL, CRL: der, Data: f.commitEntry(encode(1, tagRevocationList, int64(0), int64(0), tbsHash))})
}

// recordCRLAfterLoss records a CRL, which lists the lost certificate if isListed.
func recordCRLAfterLoss(f *fixture, isListed bool) {
	loss, _ := recordLoss(f)
	f.advanceTime(6 * time.Second)
	if isListed {
		recordCRL(f, int(loss.KeptSize))
	} else {
		recordCRL(f)
	}
}

// recordLosslessRecovery records a recovery that keeps the log, and a certificate after it.
func recordLosslessRecovery(f *fixture, approver byte, signerKeys ...byte) (signed *Event) {
	signed = f.addEvent(&Event{Kind: KindRecovery, KeptSize: int64(len(f.log))})
	f.commitRecovery(f.log, 0, approver, signerKeys...)
	f.issueCertificate("b", "10.0.0.2:1")
	return signed
}

// repeatCRL repeats a CRL when delay has passed since a later revocation.
func repeatCRL(f *fixture, delay time.Duration) {
	list := recordCRL(f)
	recordCRL(f, revokeCertificate(f))
	f.advanceTime(delay)
	f.repeatEvent(list)
}

func recordRefusal(f *fixture) *Event {
	return f.addEvent(&Event{Kind: KindLookup, Error: "not fresh"})
}

// recordOutage records an outage around addEvents, and a recovery.
func recordOutage(f *fixture, addEvents func()) *Event {
	outage := f.addInterval(KindOutage, addEvents)
	f.issueCertificate("z", "10.0.0.9:1")
	f.lookUp()
	return outage
}

// recordFailedCommit records an excused failure of a call whose request has committed.
func recordFailedCommit(f *fixture) (event *Event) {
	f.addInterval(KindDegraded, func() { event = f.issueCertificate("b", "10.0.0.2:1") })
	event.Error, event.Data, event.Certificate = "no result", nil, nil
	return event
}

func TestCheckFindsEachViolation(t *testing.T) {
	type expected = []Promise
	for _, test := range []struct {
		name   string
		modify func(*fixture)
		// withLog and withoutLog are the violated promises, with and without the final log.
		withLog, withoutLog expected
	}{
		{"correct history", func(f *fixture) {
			recordCheckpoint(f, 5)
			recordConsistencyProof(f)
			recordOutage(f, func() { recordCheckpoint(f, 5); f.lookUp().AllowStale = true; recordRefusal(f) }).Readable = true
			rotateKey(f, 1, rotatedKey)
			repeatLookup(f, 4900*time.Millisecond)
			stale := repeatLookup(f, time.Minute)
			stale.AllowStale, stale.Stale = true, true
			f.addEvent(&Event{Kind: KindDegraded}).Start = stale.Start
			recordOutage(f, func() { f.lookUp(); f.advanceTime(time.Minute); recordRefusal(f) })
			recordOutage(f, func() { recordRefusal(f).AllowStale = true })
			partial := f.lookUp()
			partial.Endpoints, partial.Partial = nil, true
		}, nil, nil},

		{"four cosignatures on a head", func(f *fixture) { f.cosignatureCount = 4; f.commitSlot(); f.lookUp() }, expected{QuorumHeads}, expected{QuorumHeads}},
		{"four cosignatures on a receipt", func(f *fixture) { f.cosignatureCount = 4; f.issueCertificate("b", "") }, expected{QuorumHeads}, expected{QuorumHeads}},
		{"four cosignatures on a checkpoint", func(f *fixture) { recordCheckpoint(f, 4) }, expected{QuorumHeads}, expected{QuorumHeads}},
		{"cosignature by a retired key", func(f *fixture) {
			rotateKey(f, 1, rotatedKey)
			f.signingKeys[0] = 1
			f.commitSlot()
			f.lookUp()
		}, expected{QuorumHeads}, expected{QuorumHeads}},

		{"unlogged certificate", func(f *fixture) {
			unlogged := f.signCertificate(&x509.Certificate{DNSNames: []string{"web.svc." + testDomain, "b.web.svc." + testDomain}, NotAfter: time.Unix(1, 0)}, leafKey)
			f.issueCertificate("b", "10.0.0.2:1").Certificate = unlogged.Raw
		}, expected{Issuance}, expected{Issuance}},
		{"certificate with a bad signature", func(f *fixture) {
			certificate := f.issueCertificate("b", "10.0.0.2:1").Certificate
			certificate[len(certificate)-10]++
		}, expected{Issuance}, expected{Issuance}},
		{"receipt of another request", func(f *fixture) { f.issueCertificate("b", "10.0.0.2:1").Address = "10.0.0.3:1" }, expected{Issuance}, expected{Issuance}},
		{"receipt with another index", func(f *fixture) { f.issueCertificate("b", "10.0.0.2:1").Data[8]-- }, expected{Issuance}, expected{Issuance}},
		{"CRL of a root that is not logged", func(f *fixture) {
			f.commitSlot(encode(1, tagRevocationList, int64(0), int64(0), tlog.Hash{}, uint32(1), getPublicKey(rootKey)))
			f.recordHead()
		}, expected{Issuance}, nil},
		{"certificate of a retired root", func(f *fixture) {
			f.commitSlot(encode(1, tagChange, f.signRequest(30, encode(tagRetireRoot, uint32(0)))))
			f.issueCertificate("b", "10.0.0.2:1")
		}, expected{Issuance}, nil},

		{"one receipt for two calls", func(f *fixture) { f.repeatEvent(f.issueCertificate("b", "10.0.0.2:1")) }, expected{Outcomes}, expected{Outcomes}},
		{"two entries for one call", func(f *fixture) {
			f.issueCertificate("b", "10.0.0.2:1")
			f.events = f.events[:len(f.events)-1]
			f.issueCertificate("b", "10.0.0.2:1")
		}, expected{Outcomes}, nil},
		{"entry of a call with an unknown outcome", func(f *fixture) { recordFailedCommit(f) }, nil, nil},
		{"entry of a call that sent nothing", func(f *fixture) { recordFailedCommit(f).Unsent = true }, expected{Outcomes}, nil},
		{"entry of a rejected call", func(f *fixture) { recordFailedCommit(f).Rejected = true }, expected{Outcomes, Availability}, expected{Availability}},

		{"two entries at one index", forkLog, expected{StableIndex, Prefix}, expected{StableIndex, Prefix}},
		{"entry moved to a later index", func(f *fixture) {
			log := f.log
			entry := f.issueCertificate("b", "10.0.0.2:1")
			f.log = log
			delete(f.endpoints, "b")
			f.commitSlot()
			f.issueCertificate("b", entry.Address)
		}, expected{StableIndex, Prefix}, expected{Prefix}},
		{"final log that lacks a certificate", func(f *fixture) {
			log := f.log
			f.issueCertificate("b", "10.0.0.2:1")
			f.log = log
		}, expected{StableIndex, Prefix}, nil},
		{"fork between heads of different sizes", func(f *fixture) {
			log := f.log
			for _, tbsHash := range []byte{1, 2} {
				f.log = log
				f.commitSlot(slices.Repeat([][]byte{encode(1, tagRevocationList, int64(0), int64(0), tlog.Hash{tbsHash})}, int(tbsHash))...)
				f.recordHead()
			}
		}, expected{Prefix}, expected{Prefix}},
		{"invalid consistency proof", func(f *fixture) { recordConsistencyProof(f).Data[1]++ }, expected{Prefix}, expected{Prefix}},

		{"stale answer", func(f *fixture) { repeatLookup(f, 5*time.Second) }, expected{Freshness}, expected{Freshness}},
		{"TTL beyond the bound", func(f *fixture) { repeatLookup(f, 3*time.Second).TTL = 2 * time.Second }, expected{Freshness}, expected{Freshness}},
		{"stale answer that was not allowed", func(f *fixture) { f.lookUp().Stale = true }, expected{Freshness, Availability}, expected{Freshness, Availability}},

		{"omitted endpoint", func(f *fixture) { f.lookUp().Endpoints = nil }, expected{Answers}, nil},
		{"altered endpoint", func(f *fixture) { f.lookUp().Endpoints["a"] = "10.6.6.6:1" }, expected{Answers}, nil},
		{"added endpoint", func(f *fixture) { f.lookUp().Endpoints["x"] = "10.6.6.6:1" }, expected{Answers}, nil},
		{"name root without an entry", func(f *fixture) { f.endpoints["x"] = "10.6.6.6:1"; f.commitSlot(); f.recordHead() }, expected{Answers}, nil},

		{"CRL that omits a recent revocation", func(f *fixture) { repeatCRL(f, 4900*time.Millisecond) }, nil, nil},
		{"stale CRL", func(f *fixture) { repeatCRL(f, 5*time.Second) }, expected{Revocation}, expected{Revocation}},
		{"CRL with a certificate that is not revoked", func(f *fixture) { recordCRL(f, len(f.log)-2) }, expected{Revocation}, expected{Revocation}},
		{"CRL with the receipt of another", func(f *fixture) { recordCRL(f).Data = recordCRL(f).Data }, expected{Revocation}, expected{Revocation}},

		{"key change without an entry", func(f *fixture) { f.memberKeys[0] = rotatedKey; f.commitBoundary(); f.lookUp() }, expected{KeyChanges}, nil},
		{"key change by another member", func(f *fixture) { rotateKey(f, 2, rotatedKey) }, expected{KeyChanges}, nil},
		{"key change without the new key's approval", func(f *fixture) { rotateKey(f, 1) }, expected{KeyChanges}, nil},
		{"member removed without an entry", func(f *fixture) { f.memberKeys = f.memberKeys[:6]; f.commitBoundary(); f.lookUp() }, expected{KeyChanges}, nil},
		{"epoch link with four cosignatures", func(f *fixture) { f.cosignatureCount = 4; f.commitBoundary() }, expected{KeyChanges}, expected{KeyChanges}},

		{"signed loss", func(f *fixture) { recordLoss(f) }, nil, nil},
		{"CRL with a lost certificate", func(f *fixture) { recordCRLAfterLoss(f, true) }, nil, nil},
		{"CRL that omits a lost certificate", func(f *fixture) { recordCRLAfterLoss(f, false) }, expected{Revocation}, expected{Revocation}},
		{"CRL with a certificate after a loss", func(f *fixture) {
			recordLoss(f)
			recordCRL(f, len(f.log)-2)
		}, expected{Revocation}, expected{Revocation}},
		{"lossless recovery", func(f *fixture) { recordLosslessRecovery(f, adminKey, 3, 4, 5, 6, 7) }, nil, nil},
		{"recovery that four members sign", func(f *fixture) { recordLosslessRecovery(f, adminKey, 4, 5, 6, 7) }, expected{QuorumHeads, KeyChanges}, expected{QuorumHeads, KeyChanges}},
		{"recovery without the admins", func(f *fixture) { recordLosslessRecovery(f, hostKey, 3, 4, 5, 6, 7) }, expected{QuorumHeads, KeyChanges}, expected{QuorumHeads, KeyChanges}},
		{"recovery with other sizes than were signed", func(f *fixture) { recordLosslessRecovery(f, adminKey, 3, 4, 5, 6, 7).KeptSize-- }, expected{KeyChanges}, expected{KeyChanges}},
		{"lossless recovery that drops a receipt", func(f *fixture) {
			log := f.log
			f.issueCertificate("b", "10.0.0.2:1")
			delete(f.endpoints, "b")
			f.commitRecovery(log, 0, adminKey, 3, 4, 5, 6, 7)
			f.lookUp()
		}, expected{QuorumHeads}, expected{QuorumHeads}},
		{"loss of more than was signed for", func(f *fixture) {
			loss, _ := recordLoss(f)
			loss.KeptSize++
		}, expected{QuorumHeads}, expected{QuorumHeads}},
		{"fork after a signed loss", func(f *fixture) { recordLoss(f); forkLog(f) }, expected{StableIndex, Prefix}, expected{StableIndex, Prefix}},
		{"answer from a dropped branch after the recovery", func(f *fixture) {
			_, lookup := recordLoss(f)
			f.repeatEvent(lookup)
		}, expected{Freshness}, expected{Freshness}},

		{"write without a quorum", func(f *fixture) { recordOutage(f, func() { f.issueCertificate("b", "10.0.0.2:1") }) }, expected{NoQuorum}, expected{NoQuorum}},
		{"fresh answer 5 s into an outage", func(f *fixture) { recordOutage(f, func() { f.advanceTime(5 * time.Second); f.lookUp() }) }, expected{NoQuorum}, expected{NoQuorum}},

		{"refused stale read in a readable outage", func(f *fixture) {
			recordOutage(f, func() { recordCheckpoint(f, 5); recordRefusal(f).AllowStale = true }).Readable = true
		}, expected{OutageReads}, expected{OutageReads}},
		{"no checkpoint in a readable outage", func(f *fixture) { recordOutage(f, func() {}).Readable = true }, expected{OutageReads}, expected{OutageReads}},

		{"refusal with a healthy quorum", func(f *fixture) { recordRefusal(f) }, expected{Availability}, expected{Availability}},
		{"refusal while another recorder is cut off", func(f *fixture) {
			f.addInterval(KindDegraded, func() { recordRefusal(f) }).Recorder = "other"
		}, expected{Availability}, expected{Availability}},
		{"refusal while only credentials may fail", func(f *fixture) {
			f.addInterval(KindDegraded, func() { recordRefusal(f) }).ExcusedKinds = []Kind{KindCredential}
		}, expected{Availability}, expected{Availability}},
		{"rejection of a valid request in an outage", func(f *fixture) {
			recordOutage(f, func() { f.addEvent(&Event{Kind: KindIssue, Error: "conflict", Rejected: true}) })
		}, expected{Availability}, expected{Availability}},

		{"no progress", func(f *fixture) { f.events = nil; f.recordHead() }, expected{Progress}, expected{Progress}},
		{"no progress after an outage", func(f *fixture) { f.addInterval(KindOutage, func() {}) }, expected{Progress}, expected{Progress}},
		{"replica failure", func(f *fixture) { f.addEvent(&Event{Kind: KindFailure, Text: "r1 exited"}) }, expected{Progress}, expected{Progress}},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture(t)
			test.modify(f)
			for withLog, expected := range map[bool]expected{true: test.withLog, false: test.withoutLog} {
				report := requireValue(Check([]*Record{f.readRecord(withLog)}, Options{}))
				if actual := report.ListViolated(); !slices.Equal(actual, expected) {
					var text strings.Builder
					report.WriteText(&text)
					t.Errorf("withLog=%v: violated promises are %v, expected %v\n%s", withLog, actual, expected, &text)
				}
			}
		})
	}
}

func TestStalenessUsesOtherRecordersWithinClockTolerance(t *testing.T) {
	f := newFixture(t)
	repeatLookup(f, 5100*time.Millisecond)
	reader, writer := f.readRecord(false), f.readRecord(false)
	reader.Events = slices.DeleteFunc(reader.Events, func(event *Event) bool { return event.Instance == "b" })
	writer.Events = slices.DeleteFunc(writer.Events, func(event *Event) bool { return event.Kind == KindLookup })
	for _, test := range []struct {
		records   []*Record
		tolerance time.Duration
		expected  []Promise
	}{
		{[]*Record{reader}, 0, nil},
		{[]*Record{reader, writer}, 100 * time.Millisecond, []Promise{Freshness}},
		{[]*Record{reader, writer}, 200 * time.Millisecond, nil},
	} {
		if actual := requireValue(Check(test.records, Options{ClockTolerance: test.tolerance})).ListViolated(); !slices.Equal(actual, test.expected) {
			t.Errorf("%d records with tolerance %v violate %v, expected %v", len(test.records), test.tolerance, actual, test.expected)
		}
	}
}

func TestCheckRefusesUninterpretableRecords(t *testing.T) {
	for expected, modify := range map[string]func(*Record){
		"has genesis hash": func(r *Record) { r.GenesisHash[0]++ },
		"unknown kind":     func(r *Record) { r.Events[1].Kind = "renew" },
		"is undefined":     func(r *Record) { r.Events[len(r.Events)-1].HeadID = 99 },
	} {
		f := newFixture(t)
		records := []*Record{f.readRecord(false), f.readRecord(false)}
		modify(records[1])
		if _, err := Check(records, Options{}); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one with %q", err, expected)
		}
	}
}

func TestCheckerSharesNoCodeWithTheSystem(t *testing.T) {
	for _, path := range requireValue(build.ImportDir(".", 0)).Imports {
		if firstElement, _, _ := strings.Cut(path, "/"); strings.Contains(firstElement, ".") && !strings.HasPrefix(path, "golang.org/x/mod/") {
			t.Errorf("the checker imports %s, expected only the standard library and golang.org/x/mod", path)
		}
	}
}

// FuzzCheck replaces the data of one event.
func FuzzCheck(f *testing.F) {
	history := newFixture(f)
	recordCheckpoint(history, 5)
	recordConsistencyProof(history)
	rotateKey(history, 1, rotatedKey)
	original := history.readRecord(true)
	for i, event := range original.Events {
		f.Add(uint8(i), event.Data)
	}
	f.Fuzz(func(_ *testing.T, position uint8, data []byte) {
		record := &Record{Header: original.Header, Events: slices.Clone(original.Events)}
		index := int(position) % len(record.Events)
		event := *record.Events[index]
		event.Data, record.Events[index] = data, &event
		_, _ = Check([]*Record{record}, Options{}) // It must not panic.
	})
}
