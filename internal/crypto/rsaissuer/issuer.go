// Package rsaissuer obtains threshold RSA signatures in one round trip: a coordinator asks every holder for its
// signature share, and combines the first that suffice. See journal/rsa-issuer.md.
//
// Invariants:
//   - A holder releases a share only for a message that Config.LoadMessage has derived. A challenge releases none.
//   - Only a verified signature is returned. A member that sends a wrong share delays one coordinator once per challengeLifetime.
//   - Each peer has a bounded queue, the queues share the workers' time equally, and the workers leave most cores to other certificates.
package rsaissuer

import (
	"io"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/crypto/thresholdrsa"
	"github.com/lomafreight/septet/schema"
)

const (
	// Timeout bounds one signature.
	Timeout = 30 * time.Second
	// retransmissionInterval repeats requests and challenges.
	retransmissionInterval = time.Second
)

// A Target is what root signs for the log entry at Index: a certificate, a JWT, or the CRL of a bundle entry.
type Target struct {
	Root  schema.RSARootID
	Index int64
}

// Wire implements the canonical encoding.
func (t *Target) Wire(c *wire.Codec) {
	t.Root.Wire(c)
	wire.Int64(c, &t.Index)
}

// A Key is one RSA root.
type Key struct {
	*thresholdrsa.Group
	// Holders has the member with each index of Group.
	Holders []schema.MemberID
	// Share is nil if this member has none.
	Share []byte
}

// Config holds the inputs of an Issuer.
type Config struct {
	Self      schema.MemberID
	Scheduler sched.Scheduler
	// Random is read on the loop only.
	Random io.Reader
	Send   func(to schema.MemberID, payload []byte)
	// FindKey returns nil for a root that is retired or unknown.
	FindKey func(schema.RSARootID) *Key
	// IsAvailable reports whether the entry at index is durable, and shares may be released.
	IsAvailable func(index int64) bool
	// LoadMessage derives what to sign from the member's own log. It runs off the loop.
	LoadMessage func(Target) (thresholdrsa.Message, error)
	// CoreCount bounds the workers.
	CoreCount int
	// IsBusy reports whether other work has a backlog, which then leaves one worker.
	IsBusy        func() bool
	ReportCulprit func(schema.MemberID, error)
}

// An Issuer is one member's coordinator and signer. Its methods run on the loop.
type Issuer struct {
	Config
	coordinator
	signer
}

// New returns an idle Issuer.
func New(config Config) *Issuer {
	return &Issuer{
		Config:      config,
		coordinator: coordinator{jobs: map[Target]*job{}, challenges: map[schema.MemberID]*challenge{}},
		signer:      signer{queues: map[schema.MemberID][]task{}, usages: map[schema.MemberID]time.Duration{}, shares: map[shareKey][]byte{}},
	}
}

// Receive returns an error for a malformed message.
func (i *Issuer) Receive(from schema.MemberID, payload []byte) error {
	decoded, err := messages.Unmarshal(payload)
	switch m := decoded.(type) {
	case *shareRequest:
		i.enqueueTask(from, task{target: m.Target, isUrgent: m.IsUrgent})
	case *proofRequest:
		i.enqueueTask(from, task{target: Target{Root: m.Root}, isUrgent: true, claim: m})
	case *shareReply:
		i.receiveShare(from, m)
	case *proofReply:
		i.receiveProof(from, m)
	}
	return err
}

func (i *Issuer) sendMessage(to schema.MemberID, m message) {
	payload := messages.Marshal(m)
	if to == i.Self {
		i.Scheduler.After(0, func() { _ = i.Receive(to, payload) }) // It is well-formed.
	} else {
		i.Send(to, payload)
	}
}
