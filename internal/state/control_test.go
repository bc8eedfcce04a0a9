package state

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

// makeLargestRootGrant returns the grant whose names give a root the longest certificate.
func makeLargestRootGrant() schema.Grant {
	grant := makeGrant("web")
	grant.Networks, grant.CertifiesAddresses = nil, true
	for number := range 5 {
		grant.DNSSuffixes = append(grant.DNSSuffixes, fmt.Sprint(strings.Repeat(makeLongestLabel("d", 0)+".", 3), strings.Repeat("y", 58), ".c", number))
	}
	for len(grant.Networks)+len(grant.DNSSuffixes) < schema.MaxPermittedNames {
		grant.Networks = append(grant.Networks, fmt.Sprint("::/", len(grant.Networks)+1))
	}
	return grant
}

func TestKeyStateEvictsRetiredRootsToFitInAControlRecord(t *testing.T) {
	t.Parallel()
	l := newLimitTester(t, 1, MaxStateVersion)
	l.accept(l.signAsAdmins(&schema.SetGroup{Group: "names", Grant: makeLargestRootGrant()}))
	l.publishNextRoot(0)
	for range schema.MaxRoots {
		l.replaceRoot()
	}
	for number := range schema.MaxExtraRoots {
		l.accept(l.signExtraRoot(number))
	}
	l.accept(l.signAsAdmins(&schema.SetDistributionPoint{URL: "http://crl.example.com/" + strings.Repeat("p", 100)}))
	l.publishNextRoot(maxRotationDelay)
	l.accept(l.signAsAdmins(&schema.ChangeMembership{Add: []schema.Member{l.makeLongestMember(), l.makeLongestMember()}}))
	if length := len(wire.Marshal(l.getView().buildKeyState(l.getView().records))); length <= schema.MaxKeyStateLength {
		t.Fatalf("the key state with every root has %d bytes, expected more than %d", length, schema.MaxKeyStateLength)
	}
	listRootIDs := func(roots *rootSet) (ids string) {
		for _, root := range roots.Bundle.Roots {
			ids += fmt.Sprint(root.ID, " ")
		}
		return ids
	}
	const laterIDs = "4 5 6 7 8 9 10 "
	requireEqual(t, "roots of the key state", listRootIDs(&decodeRecord[keyState](l.getView().BuildControl().KeyState).Roots), laterIDs)
	l.applyRecovery(l.planRecovery(l.harness))
	requireEqual(t, "roots after a lossless recovery", listRootIDs(l.getView().cluster.getRoots()), "3 "+laterIDs)
	plan := l.planRecovery(l.harness)
	plan.LostSize = plan.Kept.Size + 1
	l.applyRecovery(plan)
	requireEqual(t, "roots after a loss", listRootIDs(l.getView().cluster.getRoots()), laterIDs)
}
