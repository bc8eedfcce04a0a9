package names_test

import (
	"math/rand/v2"
	"runtime"
	"testing"
	"time"
	"weak"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/namestest"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// A stalledChainClient never completes a download of the chain.
type stalledChainClient struct {
	*namestest.Client
	downloads []func(error)
	replies   []weak.Pointer[byte]
}

func (c *stalledChainClient) ExtendChain(_ schema.MemberID, done func(error)) {
	c.downloads = append(c.downloads, done)
}

func (c *stalledChainClient) Sync(member schema.MemberID, payload []byte, done func([]byte, error)) {
	c.Client.Sync(member, payload, func(reply []byte, err error) {
		if err == nil {
			c.replies = append(c.replies, weak.Make(&reply[0]))
		}
		done(reply, err)
	})
}

func TestEndedSyncReleasesAReplyThatWaitsForItsEpoch(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	client := &stalledChainClient{Client: f.client}
	client.Tier = names.NewTier(client)
	resolver := testutil.Must(names.NewResolver(names.ResolverConfig{Scheduler: f.clock, Cluster: client, Random: rand.NewChaCha8([32]byte{})}))
	f.Log.RotateKey(2)
	f.Commit(makeRemoval("web", "i0"))
	resolver.Resolve(names.Query{Service: "web"}, func(names.Answer, error) {})
	f.clock.RunFor(time.Minute)
	runtime.GC()
	if len(client.downloads) == 0 || client.replies[0].Value() != nil {
		t.Errorf("after %d downloads the first reply is retained, expected it to end with its sync", len(client.downloads))
	}
	runtime.KeepAlive(client)
}
