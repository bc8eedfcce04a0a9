package state

import (
	"reflect"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/schema"
)

func (h *harness) requireProvenGrant(keyLabel string, expected *schema.Grant) {
	h.Helper()
	view, key := h.getView(), h.deriveKey(keyLabel)
	proof, err := view.ProveGrant(key)
	h.requireNoError(err)
	grant, err := CheckGrant(new(view.Seal()), key, proof)
	if err != nil || !reflect.DeepEqual(grant, expected) {
		h.Fatalf("grant of %s is %+v with error %v, expected %+v", keyLabel, grant, err, expected)
	}
}

func TestProvenGrantFollowsTheGroupAndTheEnrolment(t *testing.T) {
	h := newServingHarness(t)
	h.requireProvenGrant("h1", new(makeGrant("web-*")))
	h.requireProvenGrant("token", nil)
	h.requireProvenGrant("unknown", nil)
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("shop")}))
	h.accept(h.signAsAdmins(&schema.RevokeHost{Host: "h2"}))
	h.requireProvenGrant("h1", new(makeGrant("shop")))
	h.requireProvenGrant("h2", nil)
	h.accept(h.signAsAdmins(&schema.DeleteGroup{Group: "web"}))
	h.requireProvenGrant("h1", nil)
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "web", Grant: makeGrant("shop")}))
	h.requireProvenGrant("h1", nil)
}

func TestGrantProofWithOtherHintsIsRejected(t *testing.T) {
	h := newServingHarness(t)
	h.accept(h.signAsAdmins(&schema.SetGroup{Group: "other", Grant: makeGrant("*")}))
	view, key := h.getView(), h.deriveKey("h1")
	for _, proof := range []grantProof{{}, {hostName: "h1"}, {hostName: "h1", groupName: "other"}, {hostName: "h2", groupName: "web"}, {hostName: "h2"}} {
		var err error
		proof.nodes, err = view.records.AppendProof(nil, proof.makeSelection(key), maxGrantProofLength)
		h.requireNoError(err)
		if grant, err := CheckGrant(new(view.Seal()), key, wire.Marshal(&proof)); err == nil {
			t.Errorf("host %q and group %q prove the grant %+v", proof.hostName, proof.groupName, grant)
		}
	}
}

func FuzzCheckGrant(f *testing.F) {
	h := newServingHarness(f)
	view, key := h.getView(), h.deriveKey("h1")
	proof, err := view.ProveGrant(key)
	h.requireNoError(err)
	f.Add(proof)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if grant, err := CheckGrant(new(view.Seal()), key, encoded); err == nil && !reflect.DeepEqual(grant, new(makeGrant("web-*"))) {
			t.Fatalf("the proof gives the grant %+v", grant)
		}
	})
}

func TestEmptyGrantCoversNoServiceAndNoPrefixScopeCoversIt(t *testing.T) {
	operation := &schema.SetGroup{Group: "web", Grant: makeGrant(schema.EmptyGrant)}
	version3, h := newServingHarness(t, useVersion3), newServingHarness(t)
	version3.refuse(schema.Conflict, "state version 4", version3.signAsAdmins(operation))
	h.accept(h.signAsAdmins(operation), h.signAsAdmins(&schema.SetOperator{Operator: "o", Key: h.deriveKey("o"), Services: []string{"web-*", "*.*"}}))
	h.requireProvenGrant("h1", &operation.Grant)
	h.refuse(schema.Unauthorized, "not granted", h.sign("h1", makeIssue("a", "")))
	h.refuse(schema.Malformed, "", h.sign("h1", makeServiceIssue(schema.EmptyGrant, "a", "")))
	h.refuse(schema.Unauthorized, "outside the operator's scope", h.sign("o", &schema.SetGroup{Group: "web", Grant: makeGrant("web-*")}))
}
