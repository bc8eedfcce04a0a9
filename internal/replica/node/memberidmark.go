package node

import (
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/state"
)

// A memberIDMark outlives the log, so it bounds the member IDs that a recovery has lost.
type memberIDMark struct {
	keystore.MemberIDMark
	markWriteState
}

func (n *Node) loadMemberIDMark() {
	mark, err := keystore.ReadMemberIDMark(n.config.KeyDirectory)
	if err != nil {
		n.logger.Warn("continuing without the member ID mark", "error", err)
	}
	n.memberIDMark = memberIDMark{mark, markWriteState{isUnsaved: err != nil || mark.LastMemberID != 0}}
	n.raiseMemberIDMark(n.executor.GetView())
}

// raiseMemberIDMark runs before the batch of view is cosigned. The IDs of the genesis need no mark.
func (n *Node) raiseMemberIDMark(view *state.View) {
	mark, initialMembers := &n.memberIDMark, n.config.Genesis.Members
	if id := view.LastMemberID(); id > max(mark.LastMemberID, initialMembers[len(initialMembers)-1].ID) {
		*mark = memberIDMark{keystore.MemberIDMark{LastMemberID: id, LogSize: view.LogSize()}, markWriteState{isUnsaved: true}}
	}
	n.saveMark(&mark.markWriteState, "cannot write the member ID mark", func() error { return keystore.WriteMemberIDMark(n.config.KeyDirectory, mark.MemberIDMark) })
}
