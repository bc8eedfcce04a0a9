package state

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/lomafreight/septet/schema"
)

// Under state version 4 no report proves the record of a loss, so the members check that it trusts no other CA.
func TestControlRecordOfVersion4CannotAddAnAuthority(t *testing.T) {
	t.Parallel()
	h := newServingHarness(t, useVersion4)
	h.publishNextRoot(0)
	foreign := h.getView().cluster.Roots.Bundle.Roots[0].Certificate // It is not of the pending root's key.
	for name, test := range map[string]struct {
		edit     func(*keyState)
		expected string
	}{
		"extra root":  {func(k *keyState) { k.ExtraRoots = []schema.ExtraRoot{{Name: "foreign", Certificate: foreign}} }, "fields of state version 5"},
		"revocations": {func(k *keyState) { k.Revocations = new(revocationHistory) }, "fields of state version 5"},
		"certificate of a root": {func(k *keyState) {
			k.Roots.Bundle.Roots = slices.Clone(k.Roots.Bundle.Roots)
			k.Roots.Bundle.Roots[1].Certificate = foreign
		}, "certificate of root 1"},
	} {
		control, keys := h.getView().BuildControl(), h.getView().buildKeyState(h.getView().records)
		test.edit(keys)
		control.KeyState = keys.encode()
		if _, err := CheckControl(h.genesis, control); !strings.Contains(fmt.Sprint(err), test.expected) {
			t.Errorf("a record with a forged %s has the error %v, expected %q", name, err, test.expected)
		}
	}
}
