package transport

import (
	"errors"
	"testing"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestServerDecidesAboutAFallbackTicketAndAboutNoOtherClient(t *testing.T) {
	t.Parallel()
	n, _ := newEchoNode(t)
	n.config.AdmitFallback = func(ticket *protocol.DialRequest, _ string) bool { return ticket.Purpose == protocol.DialForExpiry }
	isFallback, acceptClient := make(chan bool, 2), n.config.AcceptClient
	n.config.AcceptClient = func(conn *Conn) Handlers {
		isFallback <- conn.GetFallbackTicket() != nil
		return acceptClient(conn)
	}
	startNodes(n)
	dial := func(purpose protocol.DialPurpose) (*ReplicaConn, error) {
		return Dialer(nil).DialAsFallback(t.Context(), n.entry.Addresses[0], generateKey(), &protocol.DialRequest{Purpose: purpose})
	}
	if _, err := dial(protocol.DialForCalls); !errors.Is(err, ErrHandshakeRefused) {
		t.Errorf("dial with a refused ticket returned %v, expected %v", err, ErrHandshakeRefused)
	}
	conn := testutil.Must(dial(protocol.DialForExpiry))
	t.Cleanup(conn.Close)
	if requireEcho(t, conn, []byte{1}); !<-isFallback {
		t.Error("GetFallbackTicket is nil for a connection with a ticket")
	}
	if requireEcho(t, n.dialAsClient(nil), []byte{1}); <-isFallback {
		t.Error("GetFallbackTicket is not nil for a connection without a ticket")
	}
}
