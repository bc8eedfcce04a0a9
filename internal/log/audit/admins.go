package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/lomafreight/septet/internal/log/logclient"
	"github.com/lomafreight/septet/schema"
)

// An adminTerm is the admins in force from a log size on.
type adminTerm struct {
	startSize int64
	admins    *schema.Admins
}

// recordAdmins extends adminTerms to the Auditor's view.
func (a *Auditor) recordAdmins() {
	admins := a.view.Admins()
	isEqual := func(other *schema.Admins) bool {
		return other.Threshold == admins.Threshold && slices.Equal(other.Keys, admins.Keys)
	}
	switch {
	case len(a.adminTerms) == 0 && isEqual(&a.chain.Genesis().Admins):
		// No key of theirs has been retired, so they have been admins throughout.
		a.adminTerms = []adminTerm{{0, admins}}
	case len(a.adminTerms) == 0 || !isEqual(a.adminTerms[len(a.adminTerms)-1].admins):
		a.adminTerms = append(a.adminTerms, adminTerm{a.getSize(), admins})
	}
}

// findAdmins returns the admins that the Auditor has seen in force at a log size, or nil. Members
// that fork the log can name any others.
func (a *Auditor) findAdmins(size int64) *schema.Admins {
	for _, term := range slices.Backward(a.adminTerms) {
		if term.startSize <= size && size <= a.getSize() {
			return term.admins
		}
	}
	return nil
}

// replayAdmins extends adminTerms over what the sources serve of tree, unless that contradicts the Auditor's head.
func (a *Auditor) replayAdmins(ctx context.Context, tree *logclient.Tree, summary *Summary) error {
	if a.head != nil && a.head.Size > tree.Head.Size {
		return fmt.Errorf("%w: the previous audit has a head of size %d, but the sources serve only %d entries", ErrIncomplete, a.head.Size, tree.Head.Size)
	}
	if a.head != nil && tree.CheckPrefix(ctx, a.head.Tree) != nil {
		return ctx.Err()
	}
	err := a.replayRetained(ctx, tree, summary)
	if err != nil && !isIncomplete(err) {
		return err
	}
	return cmp.Or(ctx.Err(), err)
}

func isIncomplete(err error) bool {
	return errors.Is(err, ErrIncomplete) || errors.Is(err, logclient.ErrUnavailable)
}
