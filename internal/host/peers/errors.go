package peers

import (
	"errors"
	"fmt"
	"strings"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

// ErrNoQuorum matches the error of a call that ended while too many replicas were unreachable or unavailable
// for the others to form a quorum.
var ErrNoQuorum = errors.New("no quorum")

// A RejectedError says that f+1 members refused a call with the same code, so that at least one
// honest member did.
//
// The call has not changed the log, although an earlier call with the same request may have. Unless
// schema.RefusalCode.EndsRequest holds, a faulty replica that has kept the request may commit it in a later state.
// Package submit prevents that.
type RejectedError struct {
	// Refusal is the one that most of the members gave.
	Refusal schema.Refusal
	Members []string
	// Reasons holds the distinct reasons that they gave, at least one of which is an honest member's.
	Reasons []string
	// signed holds the members' refusals of a protocol.RelayedSubmit.
	signed []protocol.SignedRefusal
}

func (e *RejectedError) Error() string {
	return fmt.Sprintf("rejected by %s: %v", strings.Join(e.Members, ", "), &e.Refusal)
}

// IsRejected reports whether err is a RejectedError with code.
func IsRejected(err error, code schema.RefusalCode) bool {
	rejected, ok := errors.AsType[*RejectedError](err)
	return ok && rejected.Refusal.Code == code
}

// An UnavailableError says that a call's context ended before any replica gave a valid result.
type UnavailableError struct {
	// Cause is that of the context, or ErrClosed.
	Cause error
	// Replicas says what each replica that was asked did last.
	Replicas []ReplicaError
	// FailedCount of MemberCount members were unreachable, silent or unavailable, and Quorum are
	// needed. MemberCount is zero if no replica has supplied the genesis.
	FailedCount, MemberCount, Quorum int
}

// A ReplicaError is one replica's failure to serve a call. A call to one named member returns a *ReplicaError.
type ReplicaError struct {
	// Replica is a member's name, or an address that no member has.
	Replica string
	Err     error
}

func (e *ReplicaError) Error() string { return e.Err.Error() }
func (e *ReplicaError) Unwrap() error { return e.Err }

func (e *UnavailableError) Error() string {
	var text strings.Builder
	switch {
	case e.MemberCount == 0:
		text.WriteString("no quorum: no replica supplied the genesis")
	case e.Is(ErrNoQuorum):
		fmt.Fprintf(&text, "no quorum: fewer than %d of the %d replicas are available", e.Quorum, e.MemberCount)
	default:
		fmt.Fprintf(&text, "no result: %v", e.Cause)
	}
	// Replicas with the same error share one mention of it.
	var messages []string
	replicasByMessage := make(map[string][]string)
	for _, failure := range e.Replicas {
		message := failure.Err.Error()
		if replicasByMessage[message] == nil {
			messages = append(messages, message)
		}
		replicasByMessage[message] = append(replicasByMessage[message], failure.Replica)
	}
	for _, message := range messages {
		fmt.Fprintf(&text, "; %s: %s", strings.Join(replicasByMessage[message], ", "), message)
	}
	return text.String()
}

// Is matches ErrNoQuorum if the members that did not fail are fewer than a quorum.
func (e *UnavailableError) Is(target error) bool {
	return target == ErrNoQuorum && (e.MemberCount == 0 || e.MemberCount-e.FailedCount < e.Quorum)
}

func (e *UnavailableError) Unwrap() error { return e.Cause }
