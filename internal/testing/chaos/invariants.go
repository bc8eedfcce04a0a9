package chaos

import (
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// checkStateInvariants replays a log from its genesis. It checks the state after the last batch, and whenever the log has grown by a part of its leaves.
func checkStateInvariants(genesis *schema.Genesis, entries [][]byte) (err error) {
	var machine *state.Machine
	start, nextCheckSize := 0, 0
	for end := 1; end <= len(entries) && err == nil; end++ {
		if !schema.IsSeal(entries[end-1]) {
			continue
		}
		if start == 0 {
			machine, err = state.ReplayGenesis(genesis, entries[:end])
		} else {
			_, err = machine.Replay(entries[start:end], state.SkipSignatures)
		}
		start = end
		if err == nil && (end >= nextCheckSize || end == len(entries)) {
			err = machine.CheckInvariants()
			nextCheckSize = end + machine.View().CountLeaves()/4
		}
	}
	return err
}
