package issuer

import (
	"errors"
	"fmt"
	"io"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/statetimer"
	"github.com/lomafreight/septet/schema"
)

// A Kind says what a Target is.
type Kind uint8

const (
	// Certificate is the TBSCertificate of the log entry at Index. The key of its root signs it.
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

// getRequiredSize returns the size of the shortest log from which a signer can derive t.
func (t *Target) getRequiredSize() int64 {
	if t.Kind == Head {
		return t.Index
	}
	return t.Index + 1
}

// Content is what a host derives for a Target.
type Content struct {
	Bytes []byte
	Key   KeyID
	// IsControl is set for a control operation, which alone may be signed urgently.
	IsControl bool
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
	Send func(to schema.MemberID, delivery Delivery, payload []byte)
	// IsAvailable reports whether the host may sign target yet: for a certificate, that the log is
	// executed and durable through Index; for a head, that it has durably cosigned a size ≥ Index.
	// It must be cheap and, for each Kind, monotonic: true for an index means true for all below.
	IsAvailable func(target Target) bool
	// LoadMessage returns what to sign for an available target, or an error if that must not
	// be signed. It runs off the loop, concurrently. Peers choose the target.
	LoadMessage func(target Target) (Content, error)
	// ReportCulprit, if not nil, is told of a member that sent an invalid share or commitment.
	ReportCulprit func(member schema.MemberID, err error)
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
	// BulkTimes says what the targets of BulkLane have waited for before their sessions.
	BulkTimes statetimer.Totals
}

// An Issuer is one replica's coordinator and signer. Call its methods on the loop.
type Issuer struct {
	config      Config
	sharing     *activeSharing // nil before the first SetSharing
	stats       Stats
	coordinator *coordinator
	signer      *signer
}

// New returns an Issuer without a sharing. Until it has one, calls to Sign wait.
func New(config Config) *Issuer {
	issuer := &Issuer{config: config}
	issuer.coordinator = newCoordinator(issuer)
	issuer.signer = &signer{Issuer: issuer}
	return issuer
}

// SetSharing activates sharing and erases the shares and nonces of the previous one. Signing in
// progress continues under the new sharing.
func (i *Issuer) SetSharing(sharing Sharing) error {
	next, err := newActiveSharing(i.config, sharing)
	if err != nil {
		return fmt.Errorf("sharing %d: %w", sharing.ID, err)
	}
	i.EraseShares()
	i.sharing = next
	i.signer.switchSharing()
	i.coordinator.switchSharing()
	return nil
}

// HoldsShares reports whether the Issuer has shares of the active sharing.
func (i *Issuer) HoldsShares() bool { return i.sharing != nil && i.sharing.hasShares }

// EraseShares overwrites the shares and the signer's nonces of the active sharing, under which the Issuer no longer signs.
func (i *Issuer) EraseShares() {
	i.signer.closeLanes()
	if i.sharing != nil {
		i.sharing.shares, i.sharing.hasShares = secretShares{}, false
	}
}

// Receive handles a payload that the Issuer of another member sent. It may retain payload.
func (i *Issuer) Receive(from schema.MemberID, payload []byte) error {
	message, err := Messages.Unmarshal(payload)
	if err == nil {
		err = i.handleMessage(from, message)
	}
	if err != nil {
		return fmt.Errorf("signing message from member %d: %w", from, err)
	}
	return nil
}

// ResumeTargets tells the Issuer that more targets may be available.
func (i *Issuer) ResumeTargets() {
	i.signer.advanceLanes()
	i.coordinator.advanceLanes()
}

// Stats returns the current statistics.
func (i *Issuer) Stats() Stats {
	stats := i.stats
	stats.PendingTargets = len(i.coordinator.tasks)
	stats.BulkTimes = i.coordinator.lanes[BulkLane].timer.GetTotals(i.config.Scheduler.Now())
	return stats
}

func (i *Issuer) handleMessage(from schema.MemberID, message Message) error {
	switch message := message.(type) {
	case *CommitmentRequest:
		return i.signer.handleCommitmentRequest(from, message)
	case *CommitmentResponse:
		return i.coordinator.handleCommitmentResponse(from, message)
	case *SignRequest:
		return i.signer.handleSignRequest(from, message)
	case *SignResponse:
		return i.coordinator.handleSignResponse(from, message)
	case *OpeningResponse:
		i.coordinator.handleOpeningResponse(from, message)
		return nil
	case *ShareRequest:
		return i.signer.handleShareRequest(from, message)
	default:
		return fmt.Errorf("unexpected type %T", message)
	}
}

// sendMessage sends message to a member. The two roles of this replica exchange commitments the same way.
func (i *Issuer) sendMessage(to schema.MemberID, lane Lane, message Message) {
	if to == i.config.Self {
		i.config.Scheduler.After(0, func() { _ = i.handleMessage(to, message) }) // its own messages are valid
		return
	}
	i.config.Send(to, lane.selectDelivery(false), Messages.Marshal(message))
}

func (i *Issuer) reportCulprit(member schema.MemberID, err error) {
	if i.config.ReportCulprit != nil {
		i.config.ReportCulprit(member, err)
	}
}
