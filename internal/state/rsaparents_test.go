package state

import (
	"fmt"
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
