package transport

import (
	"crypto/ed25519"
	"crypto/tls"
	"errors"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/fairshare"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// newFullNode returns a node whose client slots are all in use, and the key of a granted relay.
func newFullNode(t *testing.T) (*node, ed25519.PrivateKey) {
	n, _ := newEchoNode(t)
	relayKey := generateKey()
	n.config.MaxClients, n.config.IsRelay = 1, func(key schema.PublicKey) bool { return key == schema.PublicKeyOf(relayKey) }
	startNodes(n)
	requireEcho(t, n.dialAsClient(nil), []byte{1})
	return n, relayKey
}

func TestOnlyAGrantedRelayConnectsToAFullServer(t *testing.T) {
	t.Parallel()
	n, relayKey := newFullNode(t)
	if _, err := Dialer(nil).DialAsRelay(t.Context(), n.entry.Addresses[0], generateKey(), n.config.Genesis); !errors.Is(err, ErrHandshakeRefused) {
		t.Errorf("dial of a relay without a grant returned %v, expected %v", err, ErrHandshakeRefused)
	}
	var connections []*ReplicaConn
	for range maxRelayConnections + 1 {
		conn := testutil.Must(Dialer(nil).DialAsRelay(t.Context(), n.entry.Addresses[0], relayKey, n.config.Genesis))
		t.Cleanup(conn.Close)
		requireEcho(t, conn, []byte{1})
		connections = append(connections, conn)
	}
	if _, err := connections[0].Receive(); err == nil {
		t.Errorf("the oldest of %d connections is open, expected an eviction", len(connections))
	}
}

func TestRelayTicketIsUselessToAnotherKeyAndWorksOnce(t *testing.T) {
	t.Parallel()
	n, relayKey := newFullNode(t)
	ticket := createRelayTicket(n.config.Genesis, relayKey)
	config := newTLSConfig(alpnClient, testutil.Must(createSelfSignedCertificate(generateKey())), checkOptionalCertificate)
	config.NextProtos = append(config.NextProtos, ticket)
	conn := tls.Client(n.dialWithoutTLS(), config)
	testutil.RequireNoError(t, conn.Handshake())
	if _, err := conn.Read(make([]byte, 1)); err == nil || n.GetCounters().ClientsOpened != 1 {
		t.Errorf("read returned %v with %d clients, expected an error and 1", err, n.GetCounters().ClientsOpened)
	}
	for name, invalid := range map[string]string{"spent": ticket, "of another genesis": createRelayTicket(schema.Hash{2}, relayKey), "truncated": ticket[:40]} {
		if n.admitRelayTicket([]string{invalid}) != nil {
			t.Errorf("a ticket that is %s has selected the relay's slots", name)
		}
	}
}

func TestHostsHandshakeIsShedOnlyWhileARelayIsConnected(t *testing.T) {
	t.Parallel()
	n, _ := newEchoNode(t)
	relayKey := generateKey()
	n.config.IsRelay = func(key schema.PublicKey) bool { return key == schema.PublicKeyOf(relayKey) }
	n.config.timeouts.clientHandshake = 6 * time.Second
	startNodes(n)
	n.admission.directCPU.pushJob(fairshare.PriorityConnection, "other hosts", func() int64 {
		<-t.Context().Done()
		return 0
	})
	requireEcho(t, n.dialAsClient(nil), []byte{1})
	relay := testutil.Must(Dialer(nil).DialAsRelay(t.Context(), n.entry.Addresses[0], relayKey, n.config.Genesis))
	t.Cleanup(relay.Close)
	requireEcho(t, relay, []byte{1})
	if _, err := Dial(t.Context(), n.entry.Addresses[0], nil); !errors.Is(err, ErrHandshakeRefused) {
		t.Errorf("dial behind a full queue returned %v, expected %v", err, ErrHandshakeRefused)
	}
}
