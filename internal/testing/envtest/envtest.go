// Package envtest gives the unit tests of a replica's components an env.Env on a virtual clock and
// an in-memory ledger, with peers that only record what they are sent.
package envtest

import (
	"cmp"
	"crypto/rand"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/log/ledger"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/replica/env"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/internal/state"
	"github.com/lomafreight/septet/internal/testing/audittest"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

// A Replica is the surroundings of member 1 of seven.
type Replica struct {
	env.Env
	Clock *sched.Virtual
	// Source is the log that the cluster commits.
	Source *audittest.Log
	// Stored describes the ledger as NewReplica left it.
	Stored *ledger.Stored
	Keys   *keystore.Store
	Peers  Peers
	// Failure is the first error that was passed to StopOnError.
	Failure error

	t    testing.TB
	last *ledger.Batch
}

// NewReplica returns a Replica whose ledger holds all of its Source.
func NewReplica(t testing.TB) *Replica {
	t.Helper()
	r := &Replica{t: t, Clock: new(sched.Virtual), Source: audittest.NewLog(memdisk.New(1), schema.DefaultParameters(6*time.Hour))}
	r.Clock.Origin = r.Source.Time.Time()
	r.Env = env.Env{
		Name: "r1", Scheduler: r.Clock, Logger: slog.New(slog.DiscardHandler), Random: rand.Reader, GetChain: r.Source.GetChain,
		StopOnError: func(err error) bool {
			r.Failure = cmp.Or(r.Failure, err)
			return err != nil
		},
		IsStopped: func() bool { return r.Failure != nil },
	}
	var err error
	r.Ledger, r.Stored, err = ledger.Open(memdisk.New(2), r.GetChain().Genesis(), r.Logger)
	r.RequireNoError(err)
	r.RequireNoError(r.Ledger.SaveChain(r.GetChain()))
	r.Stored.Batches, r.Stored.Head = r.ReplaySource(), r.Source.GetHead()
	r.Keys, err = keystore.Create(memdisk.New(3), r.Random)
	r.RequireNoError(err)
	r.Keys.Signing = verifytest.DeriveKey(r.Name)
	for _, member := range r.GetChain().Latest().Members[1:] {
		r.Peers.list = append(r.Peers.list, &peers.Peer{Member: member})
	}
	return r
}

// RequireNoError ends the test unless err is nil.
func (r *Replica) RequireNoError(err error) {
	r.t.Helper()
	if err != nil {
		r.t.Fatal(err)
	}
}

// CommitEnrolment has the Source commit one batch, which the ledger then lacks.
func (r *Replica) CommitEnrolment(host string) *schema.Head {
	r.Source.Execute(r.Source.SignEnroll(host))
	return r.Source.Publish()
}

// ReadMissingEntries returns the committed entries that the ledger lacks.
func (r *Replica) ReadMissingEntries() [][]byte {
	entries, err := r.Source.Store.ReadEntries(r.Ledger.Log.Size(), r.Source.GetHead().Size, math.MaxInt)
	r.RequireNoError(err)
	return entries
}

// ReplaySource appends the missing entries to the ledger.
func (r *Replica) ReplaySource() []*ledger.Batch {
	batches, err := r.Ledger.Replay(r.ReadMissingEntries(), nil, r.Source.GetHead().Tree)
	r.RequireNoError(err)
	r.last = batches[len(batches)-1]
	return batches
}

// GetSize and GetView describe the last ReplaySource, so a Replica can replace an executor or a committer.
func (r *Replica) GetSize() int64 { return r.last.Tree.Size }

func (r *Replica) GetView() *state.View { return r.last.View }

// Peers replaces a peers.Table.
type Peers struct {
	// Sent holds all messages in order, and LastRecipient is that of the last Send.
	Sent          []peermsg.Message
	LastRecipient schema.MemberID
	// Recipients has that of each Send.
	Recipients []schema.MemberID
	// Culprits holds the peer of each reported fault.
	Culprits []schema.MemberID
	list     []*peers.Peer
}

func (*Peers) GetSelf() schema.MemberID               { return 1 }
func (*Peers) IsMember() bool                         { return true }
func (*Peers) GetCommonWait() time.Duration           { return 0 }
func (p *Peers) List() []*peers.Peer                  { return p.list }
func (p *Peers) ListResponsiveMembers() []*peers.Peer { return p.list }
func (p *Peers) Broadcast(message peermsg.Message)    { p.Sent = append(p.Sent, message) }

func (p *Peers) Send(to schema.MemberID, message peermsg.Message) {
	p.SendEncoded(to, peermsg.Messages.Marshal(message))
}

func (p *Peers) BroadcastDeferred(message peermsg.Message) { p.Broadcast(message) }

func (p *Peers) SendDeferred(to schema.MemberID, message peermsg.Message) { p.Send(to, message) }

// ListClockOffsets reports that no peer has announced its clock.
func (p *Peers) ListClockOffsets() []time.Duration { return nil }

func (p *Peers) SendOn(_ transport.Lane, to schema.MemberID, message peermsg.Message) {
	p.Send(to, message)
}

func (p *Peers) SendEncoded(to schema.MemberID, payload []byte) {
	message, err := peermsg.Messages.Unmarshal(payload)
	if err != nil {
		panic(err)
	}
	p.Sent, p.Recipients, p.LastRecipient = append(p.Sent, message), append(p.Recipients, to), to
}

func (p *Peers) ReportFault(id schema.MemberID, err error) {
	if err != nil {
		p.Culprits = append(p.Culprits, id)
	}
}
