package names_test

import (
	"slices"
	"testing"

	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/schema"
)

func TestServerAnswersTheHedgesAndReducedSyncsOfStateVersion3(t *testing.T) {
	f := newFixture(t, names.ResolverConfig{})
	request := wire.Marshal(&names.SyncRequest{Held: new(names.HeldSelection)})
	// The options are IsCompact, IsReduced, no preimage, and a hedge with its primary, IsOverdue and perhaps IsLate.
	for _, options := range [][]byte{{1, 1, 0, 0}, {1, 0, 0, 1, 0, 2, 1}, {1, 0, 0, 1, 0, 2, 0, 1}} {
		isAnswered := false
		f.Replicas[0].Server.NewSession().HandleSync(slices.Concat(request[:len(request)-4], options), func(_ []byte, refusal *schema.Refusal) { isAnswered = refusal == nil })
		if f.clock.RunFor(0); !isAnswered {
			t.Errorf("a sync with the options %v is refused", options)
		}
	}
}
