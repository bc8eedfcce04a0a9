package trie

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

func TestDeferredHashingAndGetManyMatchTheSimpleForms(t *testing.T) {
	type version struct {
		deferred, expected Trie
		backlog            Backlog
	}
	versions, done := make(chan *version, 8), make(chan struct{})
	go func() {
		defer close(done)
		for v := range versions {
			if v.backlog.Hash(); v.deferred.Root() != v.expected.Root() {
				t.Errorf("root is %v, expected %v", v.deferred.Root(), v.expected.Root())
			}
		}
	}()
	random, editor, model := rand.New(rand.NewPCG(2, 2)), Trie{}.Edit(), map[Key][]byte{}
	for range 200 {
		editRandomly(random, editor, model, random.IntN(8))
		keys, rebuilt := []Key{generateKey(random), generateKey(random)}, Trie{}.Edit()
		for key, value := range model {
			keys = append(keys, key)
			rebuilt.Set(key, value)
		}
		for i, value := range editor.GetMany(keys) {
			if !bytes.Equal(value, model[keys[i]]) {
				t.Errorf("key %x has value %x, expected %x", keys[i], value, model[keys[i]])
			}
		}
		v := &version{expected: rebuilt.Commit()}
		v.deferred = editor.CommitUnhashed(&v.backlog)
		versions <- v
	}
	close(versions)
	<-done
}
