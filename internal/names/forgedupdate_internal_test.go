package names

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names/delta"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A chainlessCluster suffices for a reply that has neither a head nor a freshness proof.
type chainlessCluster struct{ Cluster }

func (chainlessCluster) Chain() *verify.Chain { return nil }

func TestForgedMirrorUpdateDemotesItsSenderAfterAHedgeHasWon(t *testing.T) {
	for _, isForged := range []bool{false, true} {
		clock := new(sched.Virtual)
		resolver := &Resolver{config: ResolverConfig{Scheduler: clock, Cluster: chainlessCluster{}}}
		base := &view{head: new(schema.Head), mirror: &delta.Mirror{IsComplete: true}}
		base.head.Seal.NameRoot = base.mirror.Trie.Root()
		if isForged {
			base.head.Seal.NameRoot[0]++
		}
		isDemoted := false
		a := &attempt{demote: func() { isDemoted = true }}
		payload := wire.Marshal(&SyncReply{Delta: wire.Marshal(new(mirrorUpdate))})
		resolver.handleReply(nil, a, &transition{base: base, mirror: true}, payload, true)
		a.end()
		clock.RunFor(time.Second)
		if isDemoted != isForged {
			t.Errorf("isDemoted is %t, expected %t", isDemoted, isForged)
		}
	}
}
