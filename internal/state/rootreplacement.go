package state

import (
	"slices"

	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// A replacement retires every root, and logs one that has the newest unretired key under a new name. That distrusts every
// certificate so far without a ceremony. Until the members publish that root, the state has no CRL and issues nothing.
// See journal/root-replacement.md.

// A keyAlias gives a root the key that the sharings hold under the ID of an earlier root.
type keyAlias struct{ Root, Key schema.RootID }

// GetKeyID returns the ID under which a sharing holds the key of root.
func (v *View) GetKeyID(root schema.RootID) schema.RootID { return v.cluster.getRoots().getKeyID(root) }

func (s *rootSet) getKeyID(root schema.RootID) schema.RootID {
	if root == s.Alias.Root {
		return s.Alias.Key
	}
	return root
}

// isReplacing reports whether every published root is retired.
func (s *rootSet) isReplacing() bool {
	return len(s.Bundle.Roots) > 0 && s.getStatus(s.Issuers[0].Root) == 0
}

func (s *rootSet) checkNotReplacing() *schema.Refusal {
	if s.isReplacing() {
		return schema.Refuse(schema.Unavailable, "every root is retired, and the members have not yet signed root %d", s.LastRootID)
	}
	return nil
}

// beginReplacement requires a bundle.
func (s *rootSet) beginReplacement(keyID schema.RootID, key schema.PublicKey) {
	for i := range s.Bundle.Roots {
		s.Bundle.Roots[i].Status = schema.RootRetired
	}
	permitted := s.getPermittedNames(s.Issuers[len(s.Issuers)-1].Root)
	s.LastRootID++
	s.Issuers, s.Rotation, s.Alias = []schema.Issuer{{Root: s.LastRootID, Key: key}}, nil, keyAlias{s.LastRootID, keyID}
	s.setPermittedNames(permitted)
	s.retainRSARoots(func(schema.RSARootID) bool { return false })
}

func (t *transaction) planReplaceRoot() (effect, *schema.Refusal) {
	if !t.rules.ReplacesRoots {
		return nil, schema.Refuse(schema.Conflict, "replacing the root needs state version 4, and the cluster has version %d", t.base.seal.StateVersion)
	}
	return func() {
		t.replaceRoot()
		t.withdrawPublication(t.getNextIndex())
	}, nil
}

// replaceRoot also starts the ceremony that erases the other key of a rotation.
func (t *transaction) replaceRoot() {
	t.retainRSAParents(func(schema.RSARootID) bool { return false })
	roots := t.editRoots()
	keyedRoots, keyID := roots.listKeyedRoots(), roots.getKeyID(roots.Issuers[len(roots.Issuers)-1].Root)
	key := t.ceremony.Active.FindRootGroup(keyID).PublicKey
	roots.beginReplacement(keyID, key)
	t.cluster.Root = &LoggedRoot{Entry: schema.RootEntry{Root: roots.LastRootID, CAKey: key}}
	if !slices.Equal(keyedRoots, roots.listKeyedRoots()) {
		t.startCeremony()
	}
}

// finishReplacement empties the CRL and the ring of forgotten certificates, all of whose certificates have a retired issuer.
func (t *transaction) finishReplacement(root *schema.Root) {
	root.Status = schema.RootActive
	t.deleteRecords(kindRevocation, kindForgottenHead, kindForgottenPage)
}

// deleteRecords deletes every record of kinds.
func (t *transaction) deleteRecords(kinds ...recordKind) {
	var keys []trie.Key
	for _, kind := range kinds {
		for key := range t.records.Scan(kind.prefix()) {
			keys = append(keys, key)
		}
	}
	for _, key := range keys {
		t.records.Delete(key)
	}
}
