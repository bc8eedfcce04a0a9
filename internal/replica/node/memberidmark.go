package node

import (
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
)

// memberIDReportTimeout bounds the wait for f+1 ReportLostMemberID requests, since fewer members may have the mark.
const memberIDReportTimeout = 5 * time.Second

// A memberIDMark outlives the log, so it bounds the member IDs that a recovery has lost.
type memberIDMark struct {
	keystore.MemberIDMark
	markWriteState
	// reportDeadline is 0 unless the executed state may reuse LastMemberID.
	reportDeadline time.Duration
}

func (n *Node) loadMemberIDMark() {
	mark, err := keystore.ReadMemberIDMark(n.config.KeyDirectory)
	if err != nil {
		n.logger.Warn("continuing without the member ID mark", "error", err)
	}
	n.memberIDMark = memberIDMark{MemberIDMark: mark, markWriteState: markWriteState{isUnsaved: err != nil || mark.LastMemberID != 0}}
	n.raiseMemberIDMark(n.executor.GetView())
}

// raiseMemberIDMark runs before the batch of view is cosigned. The IDs of the genesis need no mark.
func (n *Node) raiseMemberIDMark(view *state.View) {
	mark, initialMembers := &n.memberIDMark, n.config.Genesis.Members
	if id := view.LastMemberID(); id > max(mark.LastMemberID, initialMembers[len(initialMembers)-1].ID) {
		*mark = memberIDMark{MemberIDMark: keystore.MemberIDMark{LastMemberID: id, LogSize: view.LogSize()}, markWriteState: markWriteState{isUnsaved: true}}
	}
	n.saveMark(&mark.markWriteState, "cannot write the member ID mark", func() error { return keystore.WriteMemberIDMark(n.config.KeyDirectory, mark.MemberIDMark) })
}

func (n *Node) updateMemberIDReportDeadline() {
	if mark := &n.memberIDMark; !n.executor.GetView().MayReuseMemberID(mark.LastMemberID, mark.LogSize) {
		mark.reportDeadline = 0
	} else if mark.reportDeadline == 0 {
		mark.reportDeadline = n.scheduler.Now() + memberIDReportTimeout
	}
}

// checkMemberAddition refuses a ChangeMembership that could assign a dropped member ID, until reportDeadline.
func (n *Node) checkMemberAddition(operation schema.Operation) *schema.Refusal {
	if change, isChange := operation.(*schema.ChangeMembership); !isChange || len(change.Add) == 0 {
		return nil
	}
	n.updateMemberIDReportDeadline() // the batch that closes the loss may not have committed here
	if n.scheduler.Now() >= n.memberIDMark.reportDeadline {
		return nil
	}
	return protocol.RefuseFor(unavailableRetryDelay, schema.Unavailable, "%s waits until the log records the member IDs up to %d, which an admin recovery has dropped",
		n.config.Name, n.memberIDMark.LastMemberID)
}
