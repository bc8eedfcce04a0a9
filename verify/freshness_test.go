package verify_test

import (
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestVerifyFreshnessNeedsAQuorumThatTheHeadCovers(t *testing.T) {
	log := verifytest.NewLog(7)
	earlierEpochHead, retiredKey := log.Commit(), log.Keys[1]
	log.RotateKey(1)
	head, nonce := log.Commit(), schema.Hash{1}
	nonces := schema.Tree{Size: 1, Root: tlog.RecordHash(nonce[:])}
	getMessage := func(size int64) []byte { return verify.AttestationMessage(log.Chain.GenesisHash(), nonces.Root, size) }
	attest := func(id schema.MemberID, size int64) verify.Attestation {
		return verify.Attestation{Member: id, Size: size, Signature: schema.Sign(log.Keys[id], getMessage(size))}
	}
	buildProof := func(size int64) *verify.FreshnessProof {
		proof := &verify.FreshnessProof{Nonces: nonces}
		for id := range schema.MemberID(5) {
			proof.Attestations = append(proof.Attestations, attest(id+1, size))
		}
		return proof
	}
	if err := log.Chain.VerifyFreshness(head, nonce, buildProof(head.Size)); err != nil {
		t.Fatal(err)
	}

	for name, edit := range map[string]func(*verify.FreshnessProof){
		"four attestations": func(p *verify.FreshnessProof) { p.Attestations = p.Attestations[:4] },
		"one member twice":  func(p *verify.FreshnessProof) { p.Attestations[4] = p.Attestations[3] },
		"a larger size":     func(p *verify.FreshnessProof) { p.Attestations[4] = attest(5, head.Size+1) },
		"an altered size":   func(p *verify.FreshnessProof) { p.Attestations[4].Size-- },
		"a non-member":      func(p *verify.FreshnessProof) { p.Attestations[4].Member = 8 },
		"a retired key": func(p *verify.FreshnessProof) {
			p.Attestations[0].Signature = schema.Sign(retiredKey, getMessage(head.Size))
		},
	} {
		proof := buildProof(head.Size)
		edit(proof)
		if log.Chain.VerifyFreshness(head, nonce, proof) == nil {
			t.Errorf("a proof with %s was accepted", name)
		}
	}
	if log.Chain.VerifyFreshness(head, schema.Hash{2}, buildProof(head.Size)) == nil {
		t.Error("a proof for another nonce was accepted")
	}
	if log.Chain.VerifyFreshness(earlierEpochHead, nonce, buildProof(earlierEpochHead.Size)) == nil {
		t.Error("a head from before the latest epoch was accepted")
	}
}
