package names_test

import (
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
)

func TestOnlyAGrantedRelayHasPriorityAndForOneSyncAtATime(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	server := f.Replicas[0].Server
	mirrorSync := &names.SyncRequest{IsRelayTier: true, Held: new(names.HeldSelection)}
	mirrorSync.Mirror = new(names.MirrorRequest)
	request := wire.Marshal(mirrorSync)
	const floodCount = 500
	for _, floodingHost := range []string{"", "corrupt", ""} {
		var replies []string
		for _, host := range append(slices.Repeat([]string{floodingHost}, floodCount), "correct") {
			session := server.NewSession()
			session.GetRelayHost = func() string { return host }
			session.HandleSync(request, func(_ []byte, refusal *schema.Refusal) {
				if refusal == nil {
					replies = append(replies, host)
				}
			})
		}
		f.clock.RunFor(time.Second)
		if index := slices.Index(replies, "correct"); index < 0 || index > floodCount/2 {
			t.Errorf("the correct relay got reply %d of %d, expected it to pass those to host %q", index, len(replies), floodingHost)
		}
	}
}
