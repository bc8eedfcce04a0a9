package blocking

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/lomafreight/septet/schema"
)

var (
	// ErrNoQuorum matches, with errors.Is, the error of a call that ended while too many replicas
	// were unreachable or unavailable for the others to form a quorum.
	ErrNoQuorum = errors.New("no quorum")
	// ErrClosed is the cause of a call that Close has ended.
	ErrClosed = errors.New("client is closed")
	// ErrInvalid matches an argument, a configuration or a TLS peer's certificate that no retry can make valid.
	ErrInvalid = schema.ErrInvalid
	// ErrNoHostKey is returned by calls that need Config.HostKey.
	ErrNoHostKey = errors.New("client has no host key")
)

// A RejectedError says that f+1 members refused a call with the same code, so that at least one
// honest member did.
//
// The call has not changed the log, although an earlier call with the same request may have.
// A request that is Malformed, Superseded or Expired can no longer commit. One with another code
// remains valid until its expiry, so a faulty replica that has kept it may commit it if the state changes by then.
type RejectedError struct {
	// Refusal is the one that most of the members gave.
	Refusal schema.Refusal
	Members []string
	// Reasons holds the distinct reasons that they gave, at least one of which is an honest member's.
	Reasons []string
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

// An OutcomeUnknownError says that a request was sent and did not get a result. It may have
// committed, or may still commit until the log's age passes Request.Expiry. Passing Request to
// Submit again is safe, and until then returns the original entry if there is one.
type OutcomeUnknownError struct {
	Request *schema.Request
	// Cause is, or wraps, an *UnavailableError.
	Cause error
	// Rejection is set if f+1 members have refused the request, and another replica may have forwarded it.
	// The request then commits only if the cause of the refusal ends.
	Rejection *RejectedError
}

func (e *OutcomeUnknownError) Error() string {
	return fmt.Sprintf("%v; the request was sent, so its outcome is unknown until log age %v", e.Cause, e.Request.Expiry.Round(time.Second))
}

func (e *OutcomeUnknownError) Unwrap() error { return e.Cause }
