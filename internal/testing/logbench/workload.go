package main

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/lomafreight/septet/schema"
)

// The reference fleet, in its least compressible form: a bundle rarely has one host twice.
const (
	instanceCount = 160_000
	serviceCount  = 40_000
	hostCount     = 40_000
)

// p256Prefix begins the DER SubjectPublicKeyInfo of every P-256 key.
const p256Prefix = "\x30\x59\x30\x13\x06\x07\x2a\x86\x48\xce\x3d\x02\x01\x06\x08\x2a\x86\x48\xce\x3d\x03\x01\x07\x03\x42\x00\x04"

type instance struct {
	name    schema.InstanceName
	address string
	hostKey schema.PublicKey
}

// A workload generates renewals of random instances in the production encoding. Random bytes stand
// in for keys, signatures and hashes.
type workload struct {
	source    *rand.ChaCha8
	random    *rand.Rand
	instances []instance
	seal      schema.Seal
	size      int64
}

func newWorkload(size int64) *workload {
	var seed [32]byte
	binary.BigEndian.PutUint64(seed[:], uint64(size))
	w := &workload{source: rand.NewChaCha8(seed), size: size}
	w.random = rand.New(w.source)
	w.seal = schema.Seal{StateVersion: 1, Epoch: 12, Slot: uint64(size), Proposer: 3, Time: 1_800_000_000_000, Age: 1000 * time.Hour}
	w.fillRandom(w.seal.MembershipDigest[:], w.seal.NameRoot[:])
	hostKeys := make([]schema.PublicKey, hostCount)
	for i := range hostKeys {
		w.fillRandom(hostKeys[i][:])
	}
	teams := []string{"billing", "routing", "customs", "tracking", "fleet", "quotes", "warehouse", "identity"}
	roles := []string{"api", "worker", "cache", "gateway"}
	services := rand.NewZipf(w.random, 1.1, 100, serviceCount-1)
	for i := range instanceCount {
		service, host := services.Uint64(), w.random.IntN(hostCount)
		w.instances = append(w.instances, instance{
			name:    schema.InstanceName{Service: fmt.Sprintf("%s-%s-%d", teams[service%8], roles[service/8%4], service/32), Instance: fmt.Sprintf("i-%d", i)},
			address: fmt.Sprintf("10.%d.%d.%d:%d", host%3, host/256, host%256, 8000+service%16),
			hostKey: hostKeys[host],
		})
	}
	return w
}

func (w *workload) fillRandom(buffers ...[]byte) {
	for _, buffer := range buffers {
		_, _ = w.source.Read(buffer) // It never fails.
	}
}

// appendBatch appends certificateCount certificate entries and their seal. Batches arrive at
// random, 15 a second on average.
func (w *workload) appendBatch(entries [][]byte, certificateCount int) [][]byte {
	elapsed := 1 + int64(w.random.ExpFloat64()*1000/15)
	w.seal.Slot++
	w.seal.Time += schema.Timestamp(elapsed)
	w.seal.Age += time.Duration(elapsed) * time.Millisecond
	for range certificateCount {
		entries = append(entries, schema.MarshalEntry(w.makeCertificateEntry()))
	}
	w.fillRandom(w.seal.StateRoot[:])
	w.size += int64(certificateCount) + 1
	return append(entries, schema.MarshalEntry(&w.seal))
}

func (w *workload) makeCertificateEntry() *schema.CertificateEntry {
	renewed := &w.instances[w.random.IntN(instanceCount)]
	issue := &schema.Issue{Name: renewed.name, Address: renewed.address, PublicKeyInfo: make([]byte, len(p256Prefix)+64)}
	copy(issue.PublicKeyInfo, p256Prefix)
	notBefore := w.seal.Time/1000*1000 - 60_000
	entry := &schema.CertificateEntry{
		Request: schema.Request{
			Author:    renewed.hostKey,
			Sequence:  schema.NextSequence(0, max(w.size-w.random.Int64N(30), 0)),
			Expiry:    w.seal.Age + 10*time.Minute - time.Duration(w.random.IntN(1000))*time.Millisecond,
			Operation: issue,
		},
		Issuance: schema.Issuance{NotBefore: notBefore, NotAfter: notBefore + 6*3_600_000},
	}
	w.fillRandom(issue.PublicKeyInfo[len(p256Prefix):], entry.Request.Signature[:], entry.TBSHash[:])
	return entry
}
