package trie

import (
	"math/rand/v2"
	"testing"
)

func TestAppendJoinsAnySplitOfTheKeys(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 200 {
		whole := Trie{}.Edit()
		editRandomly(random, whole, map[Key][]byte{}, random.IntN(60))
		var joined Trie
		piece := Trie{}.Edit()
		for key, value := range whole.Commit().All() {
			if random.IntN(5) == 0 {
				joined, piece = joined.Append(piece.Commit()), Trie{}.Edit()
			}
			piece.Set(key, value)
		}
		joined = joined.Append(piece.Commit())
		if err := joined.CheckStructure(); err != nil || joined.Root() != whole.Commit().Root() {
			t.Fatalf("root is %v with error %v, expected %v", joined.Root(), err, whole.Commit().Root())
		}
	}
}

func TestCheckStructureRejectsEachWrongField(t *testing.T) {
	for name, corruptNode := range map[string]func(node){
		"leaf count":         func(n node) { n.leafCount++ },
		"swapped children":   func(n node) { n.children[0], n.children[1] = n.children[1], n.children[0] },
		"bit after depth":    func(n node) { n.keyHead[15] = 1 },
		"depth":              func(n node) { n.depth-- },
		"key outside prefix": func(n node) { n.getChild(1).getChild(0).keyHead[0] = 1 },
	} {
		editor := Trie{}.Edit()
		for index := range byte(4) {
			editor.Set(Key{0, index}, []byte{index})
		}
		built := editor.Commit()
		corruptNode(built.root)
		if built.CheckStructure() == nil {
			t.Errorf("%s: the trie was accepted", name)
		}
	}
}
