package peers

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

func TestRejectionNeedsTheSignaturesOfEnoughMembersForThisCall(t *testing.T) {
	genesis, membership, keys := schema.Hash{1}, new(schema.Membership), map[schema.MemberID]ed25519.PrivateKey{}
	for id := schema.MemberID(1); id <= 8; id++ {
		keys[id] = ed25519.NewKeyFromSeed(slices.Repeat([]byte{byte(id)}, ed25519.SeedSize))
		if id <= 7 {
			membership.Members = append(membership.Members, schema.Member{ID: id, SigningKey: schema.PublicKeyOf(keys[id])})
		}
	}
	call := &protocol.RelayedSubmit{Nonce: [16]byte{1}, Request: []byte("request")}
	sign := func(id schema.MemberID, call *protocol.RelayedSubmit, code schema.RefusalCode) protocol.SignedRefusal {
		return *protocol.SignRefusal(genesis, id, keys[id], call, schema.Refuse(code, "reason"))
	}
	check := func(refusals ...protocol.SignedRefusal) error {
		_, err := checkRejection(&protocol.Rejection{Refusals: refusals}, membership, genesis, call)
		return err
	}
	first, second, third := sign(1, call, schema.Conflict), sign(2, call, schema.Conflict), sign(3, call, schema.Conflict)
	if err := check(first, second, third); err != nil {
		t.Fatal(err)
	}
	altered := third
	altered.Refusal.Reason = "another reason"
	for name, last := range map[string]protocol.SignedRefusal{
		"repeated member": second, "no member": sign(8, call, schema.Conflict), "other code": sign(3, call, schema.Expired), "altered reason": altered,
		"earlier call":  sign(3, &protocol.RelayedSubmit{Request: call.Request}, schema.Conflict),
		"other request": sign(3, &protocol.RelayedSubmit{Nonce: call.Nonce}, schema.Conflict),
		"other cluster": *protocol.SignRefusal(schema.Hash{2}, 3, keys[3], call, &third.Refusal),
	} {
		if check(first, second, last) == nil {
			t.Errorf("%s: the rejection is accepted", name)
		}
	}
	if check() == nil || check(first, second) == nil || check(sign(1, call, schema.Overloaded), sign(2, call, schema.Overloaded), sign(3, call, schema.Overloaded)) == nil {
		t.Error("a rejection with too few refusals or a temporary code is accepted")
	}
}
