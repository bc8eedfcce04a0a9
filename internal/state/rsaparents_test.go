package state

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/schema"
)

func TestExtraRootInTheChainOfAnRSARootRetiresWithIt(t *testing.T) {
	t.Parallel()
	for _, version := range []uint16{4, 5} {
		for _, replacesRoot := range []bool{false, true} {
			h := newServingHarness(t, func(parameters *schema.Parameters) { parameters.StateVersion = version })
			id := h.addRSARoot(1, 4, time.Hour)
			for name, certificate := range map[string][]byte{"company": h.getView().cluster.Roots.Bundle.RSARoots[0].Chain[0], "other": {1}} {
				h.accept(h.signAsAdmins(&schema.SetExtraRoot{ExtraRoot: schema.ExtraRoot{Name: name, Certificate: certificate}}))
			}
			if replacesRoot {
				h.replaceRoot()
			} else {
				h.accept(h.signAsAdmins(&schema.RetireRSARoot{Root: id}))
			}
			extraRoots := h.getView().cluster.Roots.Bundle.ExtraRoots
			requireEqual(t, fmt.Sprint("the number of extra roots in version ", version), len(extraRoots), map[uint16]int{4: 2, 5: 1}[version])
			requireEqual(t, "a kept extra root is the unrelated one", version == 4 || extraRoots[0].Name == "other", true)
		}
	}
}

// The successor has kept the company's CA in the bundle of the dropped branch.
func TestLossOfASuccessorRemovesTheExtraRootAboveItsRetiredPredecessor(t *testing.T) {
	t.Parallel()
	h, dropped := newBranches(t)
	company, name := []byte("company"), []byte{0x30, 2, 0x31, 0}
	addCompanyRoot := func(branch *harness, label byte) schema.RSARootID {
		id := schema.RSARootID(branch.accept(branch.signDealing(label)))
		chain := [][]byte{slices.Concat(name, branch.getView().FindRSAKey(id).Dealing.Modulus), company}
		branch.accept(branch.signAsAdmins(&schema.CertifyRSARoot{Root: id, Chain: chain, Name: name, KeyID: name, NotAfter: branch.now + toMilliseconds(time.Hour)}))
		for _, member := range branch.getView().Membership().Members {
			branch.accept(branch.sign(member.Name, &schema.AcknowledgeRSAShare{Root: id}))
		}
		return id
	}
	var predecessor schema.RSARootID
	for _, branch := range []*harness{h, dropped} {
		predecessor = addCompanyRoot(branch, 1)
		branch.accept(branch.signAsAdmins(&schema.SetExtraRoot{ExtraRoot: schema.ExtraRoot{Name: "company", Certificate: company}}))
	}
	addCompanyRoot(dropped, 2)
	dropped.accept(dropped.signAsAdmins(&schema.RetireRSARoot{Root: predecessor}))
	requireEqual(t, "extra roots of the dropped branch", len(dropped.getView().cluster.Roots.Bundle.ExtraRoots), 1)
	h.recoverFrom(dropped)
	h.requireRSAStatuses("")
	requireEqual(t, "extra roots after the loss", len(h.getView().cluster.Roots.Bundle.ExtraRoots), 0)
}
