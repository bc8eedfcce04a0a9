package names_test

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/verify"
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

// A lateChainClient learns of next after callCount calls of Chain.
type lateChainClient struct {
	*namestest.Client
	next      *verify.Chain
	callCount int
}

func (c *lateChainClient) Chain() *verify.Chain {
	c.callCount--
	if c.callCount < 0 {
		return c.next
	}
	return c.Client.Chain()
}

func TestReplyIsVerifiedAgainIfARecoveryArrivesDuringItsVerification(t *testing.T) {
	for callCount := range 12 {
		f := newFixture(t, names.ResolverConfig{})
		dropped := f.Log.Fork().Commit()
		f.Replicas[0].Lagging = true
		f.Replicas[0].Server.SetHead(dropped, f.Trie)
		f.Commit(makeRemoval("web", "i0"))
		f.Log.RotateKey(2)
		f.PublishHead()
		f.setDown(true, 5, 6, 7)
		client := &lateChainClient{f.client, f.Log.Chain, math.MaxInt}
		resolver, err := names.NewResolver(names.ResolverConfig{Scheduler: f.clock, Cluster: client, Random: rand.NewChaCha8([32]byte{}), Continuous: true})
		if err != nil {
			t.Fatal(err)
		}
		f.clock.RunUntil(time.Minute, func() bool { return resolver.Status().Err != nil })
		client.callCount = callCount
		resolver.Resolve(names.Query{Service: "web", AllowStale: true}, func(names.Answer, error) {})
		// A head that is published before the recovery is known is DropHead's to remove.
		wasKnown := false
		f.clock.RunUntil(time.Minute, func() bool {
			wasKnown = wasKnown || resolver.Status().Head == nil && client.callCount <= 0
			return resolver.Status().Head != nil
		})
		if head := resolver.Status().Head; head == nil || wasKnown && head.Tree == dropped.Tree {
			t.Errorf("with the recovery known after %d calls the resolver has no head or the dropped one", callCount)
		}
	}
}
