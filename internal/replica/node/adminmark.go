package node

import (
	"slices"
	"time"

	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A learner's log may end before a change of the admins. The key directory outlives the log and names the latest
// admins, so that retired ones cannot sign a recovery that undoes their retirement.

// adminMarkRetryDelay follows a failed write of the mark.
const adminMarkRetryDelay = time.Minute

func (n *Node) loadAdminMark() {
	mark, err := keystore.ReadAdminMark(n.config.KeyDirectory)
	if err != nil {
		n.logger.Warn("continuing without the admin mark", "error", err)
	} else if mark.LogSize == 0 {
		mark.Admins = n.config.Genesis.Admins
	}
	n.adminRecovery.adminMark = mark
	n.updateAdminMark() // a crash may have followed the append
}

// updateAdminMark stores a change of the admins before its batch is cosigned, so a quorum has marked every committed one.
// It returns to a smaller size only with a transport certificate, which shows that a recovery has dropped the larger one.
func (n *Node) updateAdminMark() {
	a, view := &n.adminRecovery, n.executor.GetView()
	admins, marked := view.Admins(), &a.adminMark.Admins
	if admins.Threshold == marked.Threshold && slices.Equal(admins.Keys, marked.Keys) ||
		n.keys.Learner != nil || view.LogSize() < a.adminMark.LogSize && !n.renewer.HasCertificate() || n.scheduler.Now() < a.nextAdminMarkWrite {
		return
	}
	mark := keystore.AdminMark{Admins: *admins, LogSize: view.LogSize()}
	if err := keystore.WriteAdminMark(n.config.KeyDirectory, mark); err != nil {
		n.logger.Warn("cannot write the admin mark", "error", err)
		a.nextAdminMarkWrite = n.scheduler.Now() + adminMarkRetryDelay
		return
	}
	a.adminMark = mark
}

// checkAdmins requires the approvals of the admins of view, and for a learner those of the mark if they are later. It
// returns request with only the former, which are those that its record and its RecordLoss can hold.
func (a *adminRecovery) checkAdmins(request *schema.Recovery, view *state.View) (*schema.Recovery, *schema.Refusal) {
	message, approved := request.ApprovalMessage(a.GetChain().GenesisHash()), *request
	// Any other view may have the admins of a dropped change, which must not become those of the record.
	if view.LogSize() <= request.Tree.Size || view.LogSize() < a.adminMark.LogSize || a.store.Contains(request) {
		approved.Approvals = selectApprovals(request, view.Admins())
	}
	if err := verify.CheckApprovals(view.Admins(), message, approved.Approvals); err != nil {
		return nil, schema.Refuse(schema.Unauthorized, "recovery: at size %d, %v", view.LogSize(), err)
	}
	if count := len(approved.Approvals); count > schema.MaxAdmins { // duplicates, which a record could not encode
		return nil, schema.Refuse(schema.Unauthorized, "recovery: the admins at size %d have given %d approvals, expected at most %d", view.LogSize(), count, schema.MaxAdmins)
	}
	if mark := &a.adminMark; a.keys.Learner != nil && view.LogSize() < mark.LogSize && !a.store.Contains(request) {
		if err := verify.CheckApprovals(&mark.Admins, message, selectApprovals(request, &mark.Admins)); err != nil {
			return nil, schema.Refuse(schema.Unauthorized, "recovery: %s has seen a change of the admins after size %d, so the later admins must sign too: %v",
				a.Name, view.LogSize(), err)
		}
	}
	return &approved, nil
}

func selectApprovals(request *schema.Recovery, admins *schema.Admins) []schema.Approval {
	return slices.DeleteFunc(slices.Clone(request.Approvals), func(approval schema.Approval) bool { return !slices.Contains(admins.Keys, approval.Key) })
}
