package planner

import (
	"errors"
	"fmt"
	"strings"
)

// A Cause says why there is no recovery, and so what the operator does next.
type Cause int

// The causes. The comment of each names its remedy.
const (
	// InvalidOptions needs other Options.
	InvalidOptions Cause = iota + 1
	// Unnecessary needs nothing: a quorum votes.
	Unnecessary
	// Unreachable needs Error.Members to be started or abandoned.
	Unreachable
	// Lagging needs time, or else Error.Members to be abandoned.
	Lagging
	// Implausible needs more participants, since Error.Members or some others lie.
	Implausible
	// LossNotAccepted needs the missing entries or Options.AcceptsLoss.
	LossNotAccepted
	// RootNotReplaced needs the missing entries or Options.MayReplaceRoot.
	RootNotReplaced
	// ControlNotConfirmed needs one of Error.Members as Options.ControlMember.
	ControlNotConfirmed
	// Rejected needs more approvals or a new plan, perhaps one that abandons Error.Members.
	Rejected
	// Incomplete needs another Submit, or else a new plan that abandons Error.Members.
	Incomplete
)

// An Error names the cause and the next step in its text, in terms of the flags of `septet recover`.
type Error struct {
	Cause Cause
	// Members holds the names that the remedy applies to.
	Members []string
	text    string
}

func (e *Error) Error() string { return e.text }

// newError appends the failure of each of members, if it has one, to the formatted text.
func newError(cause Cause, members []*member, format string, arguments ...any) *Error {
	lines := []error{fmt.Errorf(format, arguments...)}
	for _, member := range members {
		if member.failure != nil {
			lines = append(lines, fmt.Errorf("%s: %w", member.Name, member.failure))
		}
	}
	return &Error{cause, listNames(members), errors.Join(lines...).Error()}
}

func listNames(members []*member) (names []string) {
	for _, member := range members {
		names = append(names, member.Name)
	}
	return names
}

func formatNames(members []*member) string { return strings.Join(listNames(members), ", ") }
