package peers_test

import (
	"crypto/ed25519"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/internal/replica/peermsg"
	"github.com/lomafreight/septet/internal/replica/peers"
	"github.com/lomafreight/septet/internal/testing/envtest"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/verify"
)

// A fixture is a Table and its network.
type fixture struct {
	*envtest.Replica
	table            peers.Table
	directory        transport.Directory
	sentCount        int
	fetchedAddresses []string
}

func (f *fixture) Send(schema.MemberID, transport.Lane, []byte) { f.sentCount++ }
func (f *fixture) Update(directory transport.Directory)         { f.directory = directory }

func (f *fixture) FetchChain(address string, _ *verify.Chain) {
	f.fetchedAddresses = append(f.fetchedAddresses, address)
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{Replica: envtest.NewReplica(t)}
	f.table.Init(peers.Config{
		Env: f.Env, Keys: f.Keys, Executor: f, Committer: f, Network: f, HasSlotsInFlight: func() bool { return false },
		MayVote: func() bool { return true }, IsStarted: func() bool { return true },
		GetCredentials: func() ([]byte, ed25519.PrivateKey) { return nil, nil }, OnUpdate: func() {},
	})
	f.table.Update()
	return f
}

func TestVotersAreResponsiveMembersThatSayTheyVote(t *testing.T) {
	f := newFixture(t)
	for id := schema.MemberID(2); id <= 5; id++ {
		f.table.RecordAnnounce(f.table.Find(id), &peermsg.Announce{Voting: id != 5})
	}
	counts := []int{f.table.CountVoters()}
	f.table.Find(2).SetChannel(protocol.ChannelDown)
	counts = append(counts, f.table.CountVoters())
	f.Clock.RunFor(peers.SilenceTimeout)
	counts = append(counts, f.table.CountVoters())
	if expected := []int{4, 3, 1}; !slices.Equal(counts, expected) {
		t.Errorf("voter counts after announcements, a disconnection and silence are %v, expected %v", counts, expected)
	}
}

func TestTwoPeersCannotRaiseTheCommonWait(t *testing.T) {
	f := newFixture(t)
	for index, wait := range []time.Duration{time.Hour, time.Hour, time.Second, 0} {
		f.table.RecordAnnounce(f.table.List()[index], &peermsg.Announce{Voting: true, Wait: wait})
	}
	if wait := f.table.GetCommonWait(); wait != time.Second {
		t.Errorf("common wait is %v, expected 1s", wait)
	}
}

func TestRepeatedFaultsMuteOnlyTheirSenderTemporarily(t *testing.T) {
	f := newFixture(t)
	f.table.ReportFault(3, io.ErrUnexpectedEOF)
	for range 1000 {
		f.table.ReportFault(2, io.ErrUnexpectedEOF)
		f.table.ReportFault(3, nil)
	}
	if !f.table.IsMuted(f.table.Find(2)) || f.table.IsMuted(f.table.Find(3)) {
		t.Error("expected member 2 to be muted, and member 3 not to be")
	}
	f.Clock.RunFor(peers.MuteDuration)
	if f.table.IsMuted(f.table.Find(2)) {
		t.Error("member 2 is muted after MuteDuration")
	}
}

func TestSenderOfAnInvalidMessageIsThrottledTemporarily(t *testing.T) {
	f := newFixture(t)
	f.table.ReportFault(2, io.ErrUnexpectedEOF)
	delays := []time.Duration{f.table.ComputeReadDelay(2, 1<<20), f.table.ComputeReadDelay(3, 1<<20), f.table.ComputeReadDelay(99, 1<<20)}
	f.Clock.RunFor(peers.MuteDuration)
	delays = append(delays, f.table.ComputeReadDelay(2, 1<<20))
	if expected := []time.Duration{time.Second, 0, 0, 0}; !slices.Equal(delays, expected) {
		t.Errorf("read delays are %v, expected %v", delays, expected)
	}
}

func TestTransportKeysOfARetiredSigningKeyExpire(t *testing.T) {
	f := newFixture(t)
	f.Source.RotateKey(1)
	f.ReplaySource()
	f.table.Update()
	if len(f.directory.Peers[0].TransportKeys) == 0 {
		t.Error("member 2 has no transport key during the grace period")
	}
	f.Clock.RunFor(time.Minute)
	if len(f.directory.Peers[0].TransportKeys) != 0 || len(f.directory.Peers[1].TransportKeys) == 0 {
		t.Error("expected only member 2 to lose its transport keys after the grace period")
	}
}

func TestChainIsFetchedFromSilentPeers(t *testing.T) {
	f := newFixture(t)
	for _, other := range f.table.List() {
		other.SetChannel(protocol.ChannelNormal)
	}
	f.table.Find(3).SetChannel(protocol.ChannelDown) // Its last announcement arrives later.
	for _, other := range f.table.List()[1:] {
		f.table.RecordAnnounce(other, &peermsg.Announce{Voting: true})
	}
	f.table.BroadcastAnnounce(new(peermsg.Announce))
	f.table.BroadcastAnnounce(new(peermsg.Announce))
	if expected := []string{f.table.Find(2).Address, f.table.Find(3).Address}; !slices.Equal(f.fetchedAddresses, expected) {
		t.Errorf("chain was fetched from %v, expected %v", f.fetchedAddresses, expected)
	}
}

func TestStoppedReplicaSendsNothing(t *testing.T) {
	f := newFixture(t)
	f.table.Broadcast(new(peermsg.Cosign))
	f.StopOnError(io.ErrShortWrite)
	f.table.Broadcast(new(peermsg.Cosign))
	f.table.Send(2, new(peermsg.Cosign))
	if f.sentCount != 6 {
		t.Errorf("%d messages were sent, expected the 6 of the first broadcast", f.sentCount)
	}
}
