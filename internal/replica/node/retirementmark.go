package node

import (
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/state"
)

// A retirementMark outlives the log, so it shows the retirement of a root that a recovery has lost. Only the latest
// matters, since the ceremony of the next rotation erases the retired key, and the members then refuse that recovery.
type retirementMark struct {
	keystore.RetirementMark
	markWriteState
}

func (n *Node) loadRetirementMark() {
	mark, err := keystore.ReadRetirementMark(n.config.KeyDirectory)
	if err != nil {
		n.logger.Warn("continuing without the root retirement mark", "error", err)
	}
	n.retirementMark = retirementMark{mark, markWriteState{isUnsaved: err != nil || mark.LogSize != 0}}
	n.updateRetirementMark(n.executor.GetView())
}

// updateRetirementMark runs before the batch of view is cosigned. A replay of earlier rotations leaves the mark unchanged.
func (n *Node) updateRetirementMark(view *state.View) {
	mark := &n.retirementMark
	switch retirement, isEnded := view.GetRetirement(); {
	case isEnded && retirement != mark.Retirement && view.LogSize() > mark.LogSize:
		*mark = retirementMark{keystore.RetirementMark{Retirement: retirement, LogSize: view.LogSize(), SealTime: view.Seal().Time}, markWriteState{isUnsaved: true}}
	case !isEnded && mark.LogSize != 0 && view.Seal().StateVersion < 3 && view.Seal().Time > mark.SealTime:
		// The log continues without the retirement, so a later repetition would invalidate certificates in use.
		*mark = retirementMark{markWriteState: markWriteState{isUnsaved: true}}
	}
	n.saveMark(&mark.markWriteState, "cannot write the root retirement mark", func() error {
		return keystore.WriteRetirementMark(n.config.KeyDirectory, mark.RetirementMark)
	})
}

// hasUnreportedRetirement reports whether the committed state needs a ReportLostRetirement of this member.
func (n *Node) hasUnreportedRetirement() bool {
	return n.committer.GetView().AcceptsLostRetirement(n.peers.GetSelf(), &n.retirementMark.Retirement, n.retirementMark.LogSize)
}
