package verify_test

import (
	"errors"
	"slices"
	"testing"

	"golang.org/x/mod/sumdb/tlog"

	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
	"github.com/lomafreight/septet/verify/verifytest"
)

func TestRecoveryDropsOnlyTheHeadsAfterItsKeptTree(t *testing.T) {
	log := verifytest.NewLog(7)
	kept, lost := log.Commit(), log.Fork()
	lostHead, lostLink := lost.Commit(), lost.RotateKey(1)
	lastLostHead := lost.Commit()
	log.Chain, log.Keys = lost.Chain, lost.Keys // the link of the lost epoch stays
	log.ApplyRecovery(log.PlanRecovery(lost.Size()))
	recovered := log.Commit()

	chain, err := verify.ParseChain(log.Chain.Marshal(), log.Chain.GenesisHash())
	if err != nil || chain.Generation() != 1 || chain.GetLastBoundary() != nil {
		t.Fatalf("ParseChain returned %v, expected generation 1 and no boundary that is kept", err)
	}
	if err := errors.Join(chain.VerifyHead(kept), chain.VerifyHead(recovered)); err != nil {
		t.Error(err)
	}
	for _, head := range []*schema.Head{lostHead, &lostLink.Boundary, lastLostHead} {
		if err := chain.VerifyHead(head); !errors.Is(err, verify.ErrDropped) || !errors.Is(err, verify.ErrInvalid) {
			t.Errorf("the lost head of size %d gives %v, expected ErrDropped", head.Size, err)
		}
	}
	if err := lost.Chain.VerifyHead(recovered); !errors.Is(err, verify.ErrUnknownEpoch) {
		t.Errorf("a chain without the link gives %v, expected ErrUnknownEpoch", err)
	}
}

func TestInvalidRecoveryLinksAreRejected(t *testing.T) {
	log := verifytest.NewLog(7)
	log.PublishAuthority()
	log.Commit()
	signEdited := func(edit func(*schema.RecoveryPlan), signers ...schema.MemberID) schema.EpochLink {
		plan := log.PlanRecovery(0)
		edit(plan)
		return log.SignRecovery(plan, signers...)
	}
	editSigned := func(edit func(*schema.EpochLink)) schema.EpochLink {
		link := log.SignRecovery(log.PlanRecovery(0))
		edit(&link)
		return link
	}
	replaceTwo := func(p *schema.RecoveryPlan) {
		p.Control.Members = slices.Clone(p.Control.Members)
		for i, name := range []string{"r8", "r9"} {
			id := schema.MemberID(8 + i)
			log.Keys[id] = verifytest.DeriveKey(name)
			p.Control.Members[5+i] = schema.Member{ID: id, Name: name, SigningKey: schema.PublicKeyOf(log.Keys[id]), Datacenter: "dc1", Address: name + ".test:1"}
		}
	}
	for name, link := range map[string]schema.EpochLink{
		"four signers":                  log.SignRecovery(log.PlanRecovery(0), 1, 2, 3, 4),
		"a repeated signer":             log.SignRecovery(log.PlanRecovery(0), 1, 2, 3, 4, 4),
		"no approval":                   editSigned(func(l *schema.EpochLink) { l.Recovery.Approvals = nil }),
		"a plan changed after signing":  editSigned(func(l *schema.EpochLink) { l.Recovery.Plan.LostSize = log.Size() }),
		"another next membership":       editSigned(func(l *schema.EpochLink) { l.Next.Members = l.Next.Members[1:] }),
		"generation 0":                  signEdited(func(p *schema.RecoveryPlan) { p.Generation = 0 }),
		"no authority":                  signEdited(func(p *schema.RecoveryPlan) { p.Control.Authority = nil }),
		"an unnamed loss of a boundary": signEdited(func(p *schema.RecoveryPlan) { p.Kept.Size = 2 }),
		"three other members":           signEdited(func(p *schema.RecoveryPlan) { p.OtherMembers = []schema.MemberList{p.Control.Members[:3]} }),
		"a long loss under the root":    signEdited(func(p *schema.RecoveryPlan) { p.LostSize = p.Kept.Size + schema.MaxListedLoss + 1 }),
	} {
		if _, err := log.Chain.Extend([]schema.EpochLink{link}); !errors.Is(err, verify.ErrInvalid) {
			t.Errorf("a link with %s gives %v, expected ErrInvalid", name, err)
		}
	}
	for _, signers := range [][]schema.MemberID{{1, 2, 5, 6, 7}, {1, 2, 5, 8, 9}, {1, 2, 5, 6, 7, 8, 9}} {
		if _, err := log.Chain.Extend([]schema.EpochLink{signEdited(replaceTwo, signers...)}); (err == nil) != (len(signers) == 7) {
			t.Errorf("a change of the members that %v sign gives %v, expected success only with both quorums", signers, err)
		}
	}
	listOtherMembers := func(p *schema.RecoveryPlan) {
		other := *p
		replaceTwo(&other)
		p.OtherMembers = []schema.MemberList{other.Control.Members}
	}
	for _, signers := range [][]schema.MemberID{{1, 2, 5, 6, 7}, {1, 2, 5, 8, 9}, {1, 2, 5, 6, 7, 8, 9}} {
		if _, err := log.Chain.Extend([]schema.EpochLink{signEdited(listOtherMembers, signers...)}); (err == nil) != (len(signers) == 7) {
			t.Errorf("a plan with other members that %v sign gives %v, expected success only with both quorums", signers, err)
		}
	}
}

func TestRecoveryInheritsTheReplacementOfTheRoot(t *testing.T) {
	log := verifytest.NewLog(7)
	log.Commit()
	first := log.PlanRecovery(log.Size() + 5)
	first.ReplacesRoot = true
	log.ApplyRecovery(first)
	for _, replacesRoot := range []bool{false, true} {
		second := log.PlanRecovery(first.GetStartSize())
		second.ReplacesRoot = replacesRoot
		if _, err := log.Chain.Extend([]schema.EpochLink{log.SignRecovery(second)}); (err == nil) != replacesRoot {
			t.Errorf("with ReplacesRoot %v the error is %v", replacesRoot, err)
		}
	}
}

func TestMergePrefersTheHigherGenerationAndDropsNoEpochWithAHead(t *testing.T) {
	ordinary := verifytest.NewLog(7)
	ordinary.RotateKey(1)
	commonHead, first, second := ordinary.Commit(), ordinary.Fork(), ordinary.Fork()
	ordinary.RotateKey(2)
	first.ApplyRecovery(first.PlanRecovery(0))
	plan := second.PlanRecovery(0)
	plan.Generation = 2
	second.ApplyRecovery(plan)
	mergeFrom := func(chain, other *verify.Chain, head *schema.Head) (*verify.Chain, error) {
		return chain.Merge(other.LinksFrom(chain.GetSyncEpoch(head)), head)
	}
	ascending := []*verify.Chain{ordinary.Chain, first.Chain, second.Chain}
	for i, chain := range ascending {
		for j, other := range ascending {
			merged, err := mergeFrom(chain, other, commonHead)
			if err != nil || merged.Generation() != uint64(max(i, j)) || (merged == chain) != (j <= i) {
				t.Errorf("generation %d merged with %d gives the error %v or another chain than that of the higher one", i, j, err)
			}
		}
	}

	head := ordinary.Commit()
	if _, err := ordinary.Chain.Merge(second.Chain.LinksFrom(0), head); !errors.Is(err, verify.ErrInvalid) {
		t.Errorf("dropping an epoch with a verified head gives %v, expected ErrInvalid", err)
	}
	ordinary.RotateKey(3)
	if _, err := ordinary.Chain.Merge(second.Chain.LinksFrom(0), nil); !errors.Is(err, verify.ErrInvalid) {
		t.Errorf("dropping an epoch with a boundary gives %v, expected ErrInvalid", err)
	}
}

// Both branches have an epoch 1 with the same keys.
func TestSignaturesOfAnotherGenerationDoNotCount(t *testing.T) {
	log := verifytest.NewLog(7)
	log.Commit()
	ordinary := log.Fork()
	ordinary.EndEpoch(func(*schema.Membership) {})
	log.ApplyRecovery(log.PlanRecovery(0))
	head, nonce := log.Commit(), schema.Hash{1}
	if err := ordinary.Chain.VerifyHead(head); !errors.Is(err, verify.ErrUnknownEpoch) {
		t.Errorf("a head of the later generation gives %v, expected ErrUnknownEpoch", err)
	}
	for range 5 {
		ordinary.Commit()
	}
	if err := log.Chain.VerifyHead(ordinary.Head); !errors.Is(err, verify.ErrInvalid) {
		t.Errorf("a head of the earlier generation gives %v, expected ErrInvalid", err)
	}

	for _, signer := range []*verifytest.Log{ordinary, log} {
		domain := signer.Chain.GetSigningDomain()
		freshness, proof := &verify.FreshnessProof{Nonces: schema.Tree{Size: 1, Root: tlog.RecordHash(nonce[:])}}, &schema.TreeProof{Tree: head.Tree}
		for id := schema.MemberID(1); id <= 5; id++ {
			signature := schema.Sign(log.Keys[id], verify.AttestationMessage(domain, freshness.Nonces.Root, head.Size))
			report := schema.ExecutionReport{Member: id, Trees: []schema.Tree{head.Tree}}
			report.Signature = schema.Sign(log.Keys[id], report.Message(domain))
			freshness.Attestations = append(freshness.Attestations, verify.Attestation{Member: id, Size: head.Size, Signature: signature})
			proof.Reports = append(proof.Reports, report)
		}
		freshnessErr, proofErr := log.Chain.VerifyFreshness(head, nonce, freshness), log.Chain.VerifyTreeProof(proof)
		if isValid := signer == log; (freshnessErr == nil) != isValid || (proofErr == nil) != isValid {
			t.Errorf("attestations and reports of generation %d give %v and %v", signer.Chain.Generation(), freshnessErr, proofErr)
		}
	}
}

func TestTreeProofNeedsMoreThanFDistinctReportsOfItsTree(t *testing.T) {
	log := verifytest.NewLog(7)
	tree, other := log.Commit().Tree, log.Commit().Tree
	report := func(id schema.MemberID, tree schema.Tree) schema.ExecutionReport {
		signed := schema.ExecutionReport{Member: id, Trees: []schema.Tree{tree}}
		signed.Signature = schema.Sign(log.Keys[id], signed.Message(log.Chain.GetSigningDomain()))
		return signed
	}
	for name, proof := range map[string]*schema.TreeProof{
		"two reports":            {Tree: tree, Reports: []schema.ExecutionReport{report(1, tree), report(2, tree)}},
		"a repeated report":      {Tree: tree, Reports: []schema.ExecutionReport{report(1, tree), report(2, tree), report(2, tree)}},
		"a report of other tree": {Tree: tree, Reports: []schema.ExecutionReport{report(1, tree), report(2, tree), report(3, other)}},
		"another tree's head":    {Tree: tree, Head: log.Head},
	} {
		if err := log.Chain.VerifyTreeProof(proof); !errors.Is(err, verify.ErrInvalid) {
			t.Errorf("a proof with %s gives %v, expected ErrInvalid", name, err)
		}
	}
}
