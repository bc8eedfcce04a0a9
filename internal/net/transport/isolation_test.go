package transport

import (
	"crypto/tls"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// The member's handshake starts first and ends last, as when its round trip is long. Meanwhile dialers
// without a member's key fill their class three times, and every CPU slot of that class is taken.
func TestUnauthenticatedHandshakesDoNotBlockAPeer(t *testing.T) {
	t.Parallel()
	acceptor, member, _ := newPair(t)
	acceptor.directory.Certificate, member.directory.Certificate = nil, nil
	startNodes(acceptor, member)
	waitForChannels(acceptor, member, protocol.ChannelRecovery)
	for range acceptor.admission.clientCPU.maxWorkerCount {
		holder := new(socket)
		testutil.RequireNoError(t, acceptor.admission.clientCPU.acquireWorker(t.Context(), 0, "", holder))
		defer holder.runBeforeWrite()
	}
	trust, genesis := member.trust.Load(), member.config.Genesis
	invalidTickets := []string{"none", alpnTicketPrefix + "00", trust.createTicket(genesis, 3), trust.createTicket(schema.Hash{2}, acceptor.entry.ID)}

	config := newTLSConfig(alpnRecovery, nil, checkOptionalCertificate)
	config.NextProtos = append(config.NextProtos, trust.createTicket(genesis, acceptor.entry.ID))
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		failedCount := acceptor.GetCounters().HandshakesFailed
		for index := range 3 * maxPeerHandshakes {
			keyless := newTLSConfig(alpnRecovery, nil, checkOptionalCertificate)
			keyless.NextProtos = append(keyless.NextProtos, invalidTickets[index%len(invalidTickets)])
			conn := tls.Client(acceptor.dialWithoutTLS(), keyless)
			go func() { _ = conn.Handshake() }() // ends when either end closes the socket
		}
		waitUntil(t, "the excess handshakes are evicted", func() bool {
			return acceptor.GetCounters().HandshakesFailed >= failedCount+2*maxPeerHandshakes && acceptor.admission.unticketedPeers.Len() == maxPeerHandshakes
		})
		return trust.signingCertificate, nil
	}
	_, err := readFrame(tls.Client(acceptor.dialWithoutTLS(), config), maxControlFrameLength)
	testutil.RequireNoError(t, err)
	for _, ticket := range invalidTickets {
		if accepted := acceptor.trust.Load().verifyTicket(genesis, []string{ticket}); accepted != nil {
			t.Errorf("ticket %q was accepted for member %d", ticket, accepted.dialer)
		}
	}
}

func TestReplayedTicketGetsNoShareOfItsMember(t *testing.T) {
	t.Parallel()
	acceptor, member, _ := newPair(t)
	startNodes(acceptor, member)
	createTicket := func() []string {
		return []string{member.trust.Load().createTicket(member.config.Genesis, acceptor.entry.ID)}
	}
	first := createTicket()
	inUpperCase := []string{alpnTicketPrefix + strings.ToUpper(strings.TrimPrefix(first[0], alpnTicketPrefix))}
	var admitted []bool
	for _, protocols := range [][]string{first, createTicket(), first, inUpperCase} {
		admitted = append(admitted, acceptor.admitTicket(protocols) != nil)
	}
	if expected := []bool{true, true, false, false}; !slices.Equal(admitted, expected) {
		t.Errorf("two tickets and two replays are admitted: %v, expected %v", admitted, expected)
	}
}

func FuzzVerifyTicket(f *testing.F) {
	key := generateKey()
	acceptor := &trustStore{Directory: Directory{Self: 1, Peers: []Peer{{ID: 2, SigningKey: schema.PublicKeyOf(key)}}}}
	dialer := &trustStore{Directory: Directory{Self: 2, SigningKey: key}}
	f.Add(dialer.createTicket(schema.Hash{}, 3))
	f.Fuzz(func(t *testing.T, protocol string) {
		if accepted := acceptor.verifyTicket(schema.Hash{}, []string{protocol}); accepted != nil {
			t.Fatalf("protocol %q was accepted for member %d", protocol, accepted.dialer)
		}
	})
}

func TestOnlyAMajorityOfClientsIsCongestion(t *testing.T) {
	for _, test := range []struct {
		lateCount, timelyCount int
		isExpected             bool
	}{{16, 0, false}, {10, 50, false}, {30, 50, false}, {200, 5000, false}, {17, 0, true}, {300, 50, true}} {
		synctest.Test(t, func(t *testing.T) {
			var meter congestionMeter
			recordWrite := func(index int, isLate bool) {
				key := strconv.Itoa(index)
				if meter.isSampleDue(key) {
					meter.late.recordSample(key, isLate)
				}
			}
			// A timely client gets one reply a second. From the third second on, a late one gets fifty.
			wasCongested := false
			for step := range 300 {
				for index := step % 50; index < test.timelyCount; index += 50 {
					recordWrite(test.lateCount+index, false)
				}
				for index := 0; step >= 100 && index < test.lateCount; index++ {
					recordWrite(index, true)
				}
				wasCongested = wasCongested || meter.late.isExceeded()
				time.Sleep(time.Second / 50)
			}
			if wasCongested != test.isExpected {
				t.Errorf("congestion is %v with %d late and %d timely clients, expected %v", wasCongested, test.lateCount, test.timelyCount, test.isExpected)
			}
		})
	}
}
