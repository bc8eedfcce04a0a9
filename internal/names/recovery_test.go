package names_test

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names"
)

// A dropped head that is smaller than the recovery's boundary still verifies, but no later head extends it.
func TestResolverDoesNotAdoptAHeadThatARecoveryHasDropped(t *testing.T) {
	for name, hasHead := range map[string]bool{"first head": false, "later head": true} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, names.ResolverConfig{})
			if hasHead {
				f.requireCurrent("db")
			}
			dropped := f.Log.Fork()
			f.Replicas[0].Lagging = true
			f.Replicas[0].Server.SetHead(dropped.Commit(), f.Trie)
			f.Commit(makeRemoval("web", "i0"))
			f.Log.RotateKey(2)
			f.PublishHead()
			f.client.ExtendChain(2, func(error) {})

			f.setDown(true, 5, 6, 7)
			if answer, err := f.resolve(names.Query{Service: "web", AllowStale: true}); err != nil || answer.Head.Tree != f.Log.Head.Tree {
				t.Errorf("stale read gives %+v and %v, expected the recovered head", answer, err)
			}
			f.setDown(false, 5, 6, 7)
			f.clock.RunFor(time.Minute)
			f.requireCurrent("web")
		})
	}
}
