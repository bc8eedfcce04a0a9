package names_test

import (
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/names/delta"
	"github.com/lomafreight/septet/internal/testing/namestest"
)

func TestNewSessionsDoNotResetAnAccountsLimit(t *testing.T) {
	const maxByteCount = 21e6 // the burst, the rate for one second, and one reply
	f := newFixture(t, names.ResolverConfig{})
	f.Commit(namestest.MakeEndpoints("large", 2000)...)
	server := f.Replicas[0].Server
	for range 5 {
		for range 100 {
			session := server.NewSession()
			session.SetAccount("flooding")
			f.sendSync(session, &names.SyncRequest{Held: &names.HeldSelection{Selectors: make([]delta.Selector, 1)}})
			session.Close()
		}
		f.clock.RunFor(time.Second / 5)
	}
	if stats := server.Stats(); stats.ReplyBytes > maxByteCount || stats.ReplyBytes < maxByteCount/4 || stats.Syncs+stats.Refusals != 500 {
		t.Errorf("counters are %+v, expected 500 answers with %v to %v bytes", stats, maxByteCount/4, maxByteCount)
	}
}
