package state

import (
	"github.com/lomafreight/septet/internal/state/nametrie"
	"github.com/lomafreight/septet/internal/state/trie"
	"github.com/lomafreight/septet/schema"
)

// A nameChangeList has a batch's changes of the name trie, in order. No rule reads that trie, so the
// keys and values are derived when the batch is sealed.
type nameChangeList []nameChange

type nameChange struct {
	leaf      nametrie.Leaf
	isDeleted bool
}

func (l *nameChangeList) setLeaf(leaf *nametrie.Leaf)    { *l = append(*l, nameChange{*leaf, false}) }
func (l *nameChangeList) deleteLeaf(leaf *nametrie.Leaf) { *l = append(*l, nameChange{*leaf, true}) }

// deleteName deletes the leaf of name in the section Members.
func (l *nameChangeList) deleteName(name schema.InstanceName) {
	l.deleteLeaf(&nametrie.Leaf{Endpoint: schema.Endpoint{InstanceName: name}})
}

// encodeChanges calls set with each key and value, which is nil for a deletion.
func (l nameChangeList) encodeChanges(values *valueBuffer, set func(key trie.Key, value []byte)) {
	for i := range l {
		if leaf := &l[i].leaf; l[i].isDeleted {
			set(leaf.GetKey(), nil)
		} else {
			set(leaf.GetKey(), values.encodeValue(leaf))
		}
	}
}
