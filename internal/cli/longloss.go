package cli

import (
	"fmt"

	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// describeUnrevokedSerials names the lost indexes of recovery that the CRL may omit, or returns "" if there are none.
func describeUnrevokedSerials(recovery *schema.Recovery) string {
	if recovery.Terms == nil || recovery.Terms.LostSize-recovery.Tree.Size <= state.MinLostSerials {
		return ""
	}
	return fmt.Sprintf("the CRL may omit the lost serial numbers %d to %d, whose certificates then stay valid until they expire or their root is rotated and retired",
		recovery.Tree.Size, recovery.Terms.LostSize-state.MinLostSerials-1)
}
