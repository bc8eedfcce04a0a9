package client

import (
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/submit"
	"github.com/lomafreight/septet/schema"
)

var (
	// ErrNoQuorum matches, with errors.Is, the error of a call that ended while too many replicas
	// were unreachable or unavailable for the others to form a quorum.
	ErrNoQuorum = blocking.ErrNoQuorum
	// ErrClosed is the cause of a call that Close has ended.
	ErrClosed = blocking.ErrClosed
	// ErrInvalid matches an argument, a configuration or a TLS peer's certificate that no retry can make valid.
	ErrInvalid = schema.ErrInvalid
	// ErrRevoked matches a TLS handshake in which either certificate is revoked.
	ErrRevoked = blocking.ErrRevoked
	// ErrNoCredential matches a TLS handshake of an Identity before its first certificate.
	ErrNoCredential = blocking.ErrNoCredential
	// ErrNoRevocationList matches a TLS handshake of an Identity whose client holds no CRL, and so cannot tell whether the peer is revoked.
	ErrNoRevocationList = blocking.ErrNoRevocationList
	// ErrNoHostKey is returned by calls that need Config.HostKey.
	ErrNoHostKey = blocking.ErrNoHostKey
)

// A RejectedError says that f+1 members refused a call with the same code, so that at least one
// honest member did.
//
// The call has not committed the request, although an earlier call with the same request may have. From state
// version 5 nobody else can either, if the call has signed it. A request that was passed to Submit stays valid until
// its expiry, unless it is Malformed, Superseded or Expired. So does one of an Identity, which keeps trying.
//
// Its fields are:
//
//	Refusal schema.Refusal // the one that most of the members gave
//	Members []string
//	Reasons []string       // their distinct reasons, at least one of which is an honest member's
type RejectedError = peers.RejectedError

// IsRejected reports whether err is a RejectedError with code.
func IsRejected(err error, code schema.RefusalCode) bool {
	return peers.IsRejected(err, code)
}

// FindRejection returns the *RejectedError in err, or the Rejection of its *OutcomeUnknownError, or nil.
// It is for callers that need the cluster's reason, and not the request's outcome.
func FindRejection(err error) *RejectedError {
	return submit.FindRejection(err)
}

// An UnavailableError says that a call's context ended before any replica gave a valid result.
//
// It wraps Cause, and matches ErrNoQuorum if the members that did not fail are fewer than a quorum. Its fields are:
//
//	Cause       error          // that of the context, or ErrClosed
//	Replicas    []ReplicaError // what each replica that was asked did last
//	FailedCount int            // the members that were unreachable, silent or unavailable
//	MemberCount int            // zero if no replica has supplied the genesis
//	Quorum      int
type UnavailableError = peers.UnavailableError

// A ReplicaError is one replica's failure to serve a call. A call to one named member returns a *ReplicaError.
//
// It wraps Err. Its fields are:
//
//	Replica string // a member's name, or an address that no member has
//	Err     error
type ReplicaError = peers.ReplicaError

// An OutcomeUnknownError says that a request was sent and did not get a result. It may have
// committed, or may still commit until the log's age passes Request.Expiry. Passing Request to
// Submit again is safe, and until then returns the original entry if there is one.
//
// Rejection is set if f+1 members have refused the request, and it could not be cancelled.
// The request then commits only if the cause of the refusal ends. The fields are:
//
//	Request   *schema.Request
//	Cause     error // is, or wraps, an *UnavailableError
//	Rejection *RejectedError
type OutcomeUnknownError = submit.OutcomeUnknownError
