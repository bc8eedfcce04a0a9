package state

import (
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/registry"
	"github.com/lomafreight/septet/internal/state/trie"
)

func TestCheckInvariantsFindsEachKindOfDamage(t *testing.T) {
	t.Parallel()
	instanceKey := makeInstanceKey(makeName("a"))
	// A nil value deletes the key.
	editTrie := func(edited *trie.Trie, key trie.Key, value []byte) {
		editor := edited.Edit()
		if value == nil {
			editor.Delete(key)
		} else {
			editor.Set(key, value)
		}
		*edited = editor.Commit()
	}
	for expected, damage := range map[string]func(*Machine){
		"InstanceCount": func(m *Machine) { editTrie(&m.view.records, instanceKey, nil) },
		"lacks the registration record": func(m *Machine) {
			editTrie(&m.view.records, registry.MakeRegistrationKey(0, instanceKey), nil)
		},
		"does not refer to it": func(m *Machine) {
			editTrie(&m.view.records, makeIncarnationIDKey(m.indexes.incarnationsByIndex[0].ID), nil)
		},
		"in its block":   func(m *Machine) { editTrie(&m.view.records, makeBlockKey(0), nil) },
		"lacks the leaf": func(m *Machine) { editTrie(&m.view.names, nametrie.Key(makeName("a")), nil) },
		"follows from no record": func(m *Machine) {
			value, _ := m.view.names.Get(nametrie.Key(makeName("a")))
			editTrie(&m.view.names, nametrie.Key(makeName("b")), value)
		},
		"differs from that of the revocation records": func(m *Machine) {
			editTrie(&m.view.records, kindRevocation.orderedKey(5), wire.Marshal(&revocation{issuedCertificate{Index: 5}, testStart}))
		},
		"indexed instances of host h1": func(m *Machine) { m.indexes.addOwnership("h1", makeInstanceKey(makeName("b"))) },
		"service index":                func(m *Machine) { clear(m.indexes.services.byDigest) },
		"has no timer":                 func(m *Machine) { m.indexes.timers = timerHeap{} },
		"cached group":                 func(m *Machine) { m.indexes.grants["web"].MaxInstances++ },
		"cached incarnation":           func(m *Machine) { m.indexes.incarnationsByIndex[0].Nonce++ },
		"cached host": func(m *Machine) {
			for _, record := range m.indexes.authors {
				record.LiveCount++
			}
		},
	} {
		h := newServingHarness(t)
		h.accept(h.startAgent("h1").signIssue("a", "10.0.0.1:80"))
		damage(h.machine)
		if err := h.machine.CheckInvariants(); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected one with %q", err, expected)
		}
	}
}
