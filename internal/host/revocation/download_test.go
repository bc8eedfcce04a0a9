package revocation_test

import (
	"crypto/ed25519"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/host"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/revocation"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/publication"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify/verifytest"
)

const (
	slowLinkRate = 2_000_000 / 8 // bytes a second
	oneWayDelay  = 35 * time.Millisecond
)

// A linkFixture is a host whose replies from seven replicas share one link. It implements peers.Network.
type linkFixture struct {
	*host.Host
	clock  *sched.Virtual
	log    *verifytest.Log
	served *publication.Signed
	// The link carries rate bytes a second, and is busy until idleAt.
	rate, receivedLength  int
	idleAt, maxQueueDelay time.Duration
	sockets               []*linkSocket
	// lie, unless nil, answers in place of the first two replicas that the host dials.
	lie   func(call, correctReply protocol.Message, send func(protocol.Message))
	liars []string
}

type linkSocket struct {
	fixture  *linkFixture
	address  string
	handler  peers.Handler
	isClosed bool
}

func newLinkFixture(t *testing.T, rate, entryCount int) *linkFixture {
	f := &linkFixture{clock: new(sched.Virtual), log: verifytest.NewLog(7), rate: rate}
	f.log.PublishAuthority()
	serials := make([]int64, entryCount)
	for index := range serials {
		serials[index] = 1<<20 + int64(index)
	}
	index, der := f.log.AppendRevocationList(serials...)
	f.log.Commit()
	f.served = publication.New(nil, f.log.BuildReceipt(index), [][]byte{der}, nil)
	f.Host = testutil.Must(host.New(host.Config{
		Scheduler: f.clock, Network: f, Entropy: rand.NewChaCha8([32]byte{}), Logger: slog.New(slog.NewTextHandler(t.Output(), nil)),
		GenesisHash: f.log.Chain.GenesisHash(), Chain: f.log.Chain, Head: f.log.Head, Validity: time.Minute,
	}))
	return f
}

func (f *linkFixture) Dial(address string, _ ed25519.PrivateKey, handler peers.Handler) peers.Socket {
	socket := &linkSocket{fixture: f, address: address, handler: handler}
	f.sockets = append(f.sockets, socket)
	if len(f.liars) < 2 && !slices.Contains(f.liars, address) {
		f.liars = append(f.liars, address)
	}
	for _, member := range f.log.Chain.Latest().Members {
		if member.Address == address {
			f.clock.After(4*oneWayDelay, func() { handler.HandleOpen(member.SigningKey) })
		}
	}
	return socket
}

func (*linkFixture) SendDatagram(*sched.Scope, string, []byte, func([]byte)) {}

func (*linkSocket) CountRetransmissions() int     { return 0 }
func (*linkSocket) MeasureSilence() time.Duration { return 0 }
func (s *linkSocket) Close()                      { s.isClosed = true }

func (s *linkSocket) Send(payload []byte) error {
	var call protocol.Frame
	if err := wire.Unmarshal(payload, &call); err != nil {
		return err
	}
	f := s.fixture
	send := func(reply protocol.Message) { s.sendReply(protocol.Frame{CallID: call.CallID, Message: reply}) }
	var reply protocol.Message = &protocol.Refused{Refusal: *schema.Refuse(schema.Unavailable, "the fixture serves only CRLs")}
	switch message := call.Message.(type) {
	case *protocol.GetRevocationList:
		reply = f.served.BuildReply(message.Query)
	case *protocol.GetRevocationPage:
		reply = f.served.BuildPage(message)
	}
	if f.lie != nil && slices.Contains(f.liars, s.address) {
		f.lie(call.Message, reply, send)
	} else {
		send(reply)
	}
	return nil
}

func (s *linkSocket) sendReply(reply protocol.Frame) {
	f, encoded := s.fixture, protocol.EncodeReply(reply)
	now := f.clock.Now()
	f.idleAt = max(f.idleAt, now) + time.Duration(len(encoded))*time.Second/time.Duration(f.rate)
	f.receivedLength += len(encoded)
	f.maxQueueDelay = max(f.maxQueueDelay, f.idleAt-now)
	f.clock.After(f.idleAt-now+2*oneWayDelay, func() {
		var frame protocol.Frame
		if wire.Unmarshal(encoded, &frame) == nil && !s.isClosed {
			s.handler.HandleFrame(&frame)
		}
	})
}

// requireList advances time until the host has the list, for at most maxFactor times what the link needs for it.
func (f *linkFixture) requireList(t *testing.T, maxFactor float64) {
	t.Helper()
	length := len(f.served.Lists[0])
	timeout := time.Duration(maxFactor * float64(length) / float64(f.rate) * float64(time.Second))
	if !f.clock.RunUntil(timeout, func() bool { return f.Revocations.GetList() != nil }) {
		t.Fatalf("the host lacks the CRL of %d bytes after %v and %d received bytes", length, timeout, f.receivedLength)
	}
	t.Logf("%d bytes after %v and %d received bytes, with a queue of up to %v", length, f.clock.Now(), f.receivedLength, f.maxQueueDelay)
}

func TestLongListCrossesASlowLinkOnceAndLeavesRoomForSyncs(t *testing.T) {
	for _, entryCount := range []int{100_000, protocol.MaxReplyLength/22 + 1000} {
		f := newLinkFixture(t, slowLinkRate, entryCount)
		f.Revocations.Start()
		f.requireList(t, 1.6)
		if length := len(f.served.Lists[0]); f.receivedLength > length*12/10 || f.maxQueueDelay > time.Second {
			t.Errorf("the link has carried %d bytes for %d, with a queue of %v", f.receivedLength, length, f.maxQueueDelay)
		}
	}
}

func TestPollOfAQuorumDownloadsALongListOnce(t *testing.T) {
	f := newLinkFixture(t, slowLinkRate, 100_000)
	err := errors.New("the poll has not ended")
	f.Revocations.PollLatest(f.Lifetime, func(_ *revocation.List, pollError error) { err = pollError })
	f.requireList(t, 1.6)
	f.clock.RunFor(3 * time.Second)
	if length := len(f.served.Lists[0]); err != nil || f.receivedLength > length*14/10 {
		t.Errorf("the link has carried %d bytes for %d, and the error is %v", f.receivedLength, length, err)
	}
}

func TestDownloadContinuesAfterItsConnectionFails(t *testing.T) {
	f := newLinkFixture(t, slowLinkRate, 100_000)
	sched.Every(f.clock, 4*time.Second, func() {
		for _, socket := range f.sockets {
			socket.handler.HandleClose(errors.New("connection reset"))
		}
	})
	f.Revocations.Start()
	f.requireList(t, 2.5)
}

func TestLiarsDelayALongListByABoundedFactor(t *testing.T) {
	const entryLength = 22
	lies := map[string]func(f *linkFixture, query *protocol.GetRevocationPage, page *protocol.RevocationPage) (delay time.Duration){
		"slow pages": func(*linkFixture, *protocol.GetRevocationPage, *protocol.RevocationPage) time.Duration {
			return 1200 * time.Millisecond
		},
		"one entry in each page": func(_ *linkFixture, query *protocol.GetRevocationPage, page *protocol.RevocationPage) time.Duration {
			page.Added, page.Last = page.Added[:entryLength], query.After+1
			return 0
		},
		"endless pages": func(f *linkFixture, query *protocol.GetRevocationPage, page *protocol.RevocationPage) time.Duration {
			page.Added, page.Last = f.served.Lists[0][:query.MaxLength], query.After+1
			return 0
		},
		"no last page": func(_ *linkFixture, query *protocol.GetRevocationPage, page *protocol.RevocationPage) time.Duration {
			if page.Last == query.Through {
				return time.Hour
			}
			return 0
		},
		"omitted entries": func(_ *linkFixture, _ *protocol.GetRevocationPage, page *protocol.RevocationPage) time.Duration {
			page.Added = page.Added[min(entryLength, len(page.Added)):]
			return 0
		},
	}
	for name, lie := range lies {
		t.Run(name, func(t *testing.T) {
			f := newLinkFixture(t, slowLinkRate, 100_000)
			f.lie = func(call, reply protocol.Message, send func(protocol.Message)) {
				var delay time.Duration
				if query, isPage := call.(*protocol.GetRevocationPage); isPage {
					delay = lie(f, query, reply.(*protocol.RevocationPage))
				}
				f.clock.After(delay, func() { send(reply) })
			}
			f.Revocations.Start()
			f.requireList(t, 6)
		})
	}
}

// The liars announce a short list, and send 70% of the true length as fast as the host asks. They then trickle, start again, or both.
func TestLiarsGainNothingByABurstOrByStartingAgain(t *testing.T) {
	const fastLinkRate, forgedIndex, entryLength = 100_000_000, 1 << 30, 22
	cases := map[string]struct {
		rate, tricklePageCount int
		ignoresMaxLength       bool
		timeout                time.Duration
	}{
		"start again":            {slowLinkRate, 0, false, 5 * time.Minute},
		"trickle, start again":   {slowLinkRate, 4, false, 5 * time.Minute},
		"long pages, trickle":    {slowLinkRate, 1 << 20, true, 5 * time.Minute},
		"trickle on a fast link": {fastLinkRate, 1 << 20, false, 10 * time.Second},
	}
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			f := newLinkFixture(t, c.rate, 600_000)
			list := f.served.Lists[0]
			burstLength := int64(len(list) * 7 / 10)
			f.lie = func(call, reply protocol.Message, send func(protocol.Message)) {
				var delay time.Duration
				switch query := call.(type) {
				case *protocol.GetRevocationList:
					reply = &protocol.LongRevocationList{Index: 1, Length: 2 * publication.MaxWholeLength}
					if query.Query.BaseIndex == forgedIndex {
						reply = &protocol.LongRevocationList{Index: 1, Length: publication.MaxListLength + 1}
					}
				case *protocol.GetRevocationPage: // After counts the bytes.
					length := min(int64(query.MaxLength), burstLength-query.After)
					if length <= 0 {
						length, delay = entryLength, time.Second
					} else if c.ignoresMaxLength {
						length = min(protocol.MaxPageLength, burstLength-query.After)
					}
					page := &protocol.RevocationPage{Index: forgedIndex, Added: list[:length], Last: query.After + length}
					if page.Last >= burstLength+int64(c.tricklePageCount*entryLength) {
						page.Last = query.Through
					}
					reply = page
				}
				f.clock.After(delay, func() { send(reply) })
			}
			f.Revocations.Start()
			f.requireList(t, c.timeout.Seconds()*float64(c.rate)/float64(len(list)))
		})
	}
}
