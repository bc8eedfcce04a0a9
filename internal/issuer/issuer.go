// Package issuer runs the threshold signing protocol, in the roles of coordinator and signer.
package issuer

import (
	"errors"
	"io"
	"time"

	"github.com/lomafreight/septet/internal/frost"
	"github.com/lomafreight/septet/internal/sched"
	"github.com/lomafreight/septet/schema"
)

// A Kind says what a Target is, and so which key signs it.
type Kind uint8

const (
	// Certificate is the TBSCertificate of the log entry at Index. The CA key signs it.
	Certificate Kind = iota
	// Head is the checkpoint of tree size Index. The log key signs it.
	Head
	kindCount
)

// A Target names a message to sign. Each signer derives the message from its own log.
type Target struct {
	Kind  Kind
	Index int64
}

// Errors that end a call to Sign.
var (
	ErrOverloaded = errors.New("too many targets await a threshold signature")
	ErrTimeout    = errors.New("no threshold signature within the timeout")
)

// Config connects an Issuer to its host. Callbacks run on the loop unless they say otherwise.
type Config struct {
	Self      schema.MemberID
	Scheduler sched.Scheduler
	// Random is read on the loop only.
	Random io.Reader
	// Send transmits payload to another member over an authenticated channel that may lose it.
	// The payload is never modified afterwards, and may be passed to several calls.
	Send func(to schema.MemberID, urgent bool, payload []byte)
	// IsAvailable reports whether the host may sign target yet: for a certificate, that the log is
	// executed and durable through Index; for a head, that it has durably cosigned a size ≥ Index.
	// It must be cheap and, for each Kind, monotonic: true for an index means true for all below.
	IsAvailable func(target Target) bool
	// LoadMessage returns the bytes to sign for an available target, and whether it is a control
	// operation, which alone may be signed urgently. It returns an error for a target that must not
	// be signed. It runs off the loop, concurrently. Peers choose the target.
	LoadMessage func(target Target) (message []byte, isControl bool, err error)
	// ReportCulprit, if not nil, is told of a member that sent an invalid share or commitment.
	ReportCulprit func(member schema.MemberID, err error)
}

// A Sharing is one generation of shares of the two keys, which have the same members and threshold.
type Sharing struct {
	ID                uint64 // increases with each resharing
	CAGroup, LogGroup *frost.Group
	// CAShare and LogShare are both nil if this replica holds no shares. SetSharing copies them.
	CAShare, LogShare *frost.SecretShare
}

// Stats are counters since New, and current queue lengths.
type Stats struct {
	Signatures     uint64 // completed as coordinator
	Shares         uint64 // produced for other coordinators
	Sessions       uint64 // batches sent to a signer set
	Retries        uint64 // batches sent again, to another signer set
	InvalidShares  uint64
	CacheHits      uint64
	Failures       uint64 // targets that ended with an error
	PendingTargets int    // awaiting a signature
}

// An Issuer is one replica's coordinator and signer. Call its methods on the loop.
type Issuer struct{ config Config }

// New returns an Issuer without a sharing. Until it has one, calls to Sign wait.
func New(config Config) *Issuer { return &Issuer{config} }

// SetSharing activates sharing and erases the shares and nonces of the previous one. Signing in
// progress continues under the new sharing.
func (i *Issuer) SetSharing(sharing Sharing) error { return nil }

// Sign obtains a signature for each target and calls done exactly once for each, on the loop and
// possibly before Sign returns. A target need not be available yet. Concurrent and recent calls for
// a target share one signature. Only control operations may be urgent. After timeout, done gets ErrTimeout.
func (i *Issuer) Sign(targets []Target, urgent bool, timeout time.Duration, done func(Target, schema.Signature, error)) {
}

// Receive handles a payload that the Issuer of another member sent. It may retain payload.
func (i *Issuer) Receive(from schema.MemberID, payload []byte) error { return nil }

// Advance tells the Issuer that more targets may be available.
func (i *Issuer) Advance() {}

// SetPeerConnected is a hint that the channel to member has come up or gone down. Members are
// presumed connected at first.
func (i *Issuer) SetPeerConnected(member schema.MemberID, connected bool) {}

// Stats returns the current statistics.
func (i *Issuer) Stats() Stats { return Stats{} }
