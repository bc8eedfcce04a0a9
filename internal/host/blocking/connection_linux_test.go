package blocking

import (
	"context"
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/verify/verifytest"
)

// dropIncomingPackets attaches a socket filter that accepts nothing, so TCP gets no acknowledgement.
func dropIncomingPackets(t *testing.T, conn syscall.Conn) {
	raw, err := conn.SyscallConn()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}})
	}))
	testutil.RequireNoError(t, err)
}

func TestOnlyPacketLossClosesAConnectionBeforeTheSilenceTimeout(t *testing.T) {
	t.Parallel()
	for name, isLossy := range map[string]bool{"lost packets": true, "silent replica": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, sockets := mockcluster.Start(t, time.Hour), make(chan syscall.Conn, 1)
			config := Config{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, network, address)
				if tcp, isTCP := conn.(*net.TCPConn); isTCP {
					sockets <- tcp
				}
				return conn, err
			}}
			cluster.EditLog(func(log *verifytest.Log) { config.GenesisHash, config.Chain = log.Chain.GenesisHash(), log.Chain })
			c, err := New(config)
			testutil.RequireNoError(t, err)
			defer c.Close()
			opened := c.replicas.rankReplicas()[0].connect()
			testutil.RequireNoError(t, opened.syncChain(t.Context()))
			cluster.SetFault(func(mockcluster.Call) {}, opened.getPeer().ID)
			if isLossy {
				dropIncomingPackets(t, <-sockets)
			}
			_, err = roundTrip[*protocol.StatusReply](t.Context(), opened, &protocol.GetStatus{})
			if !errors.Is(err, calling.ErrNoResponse) || errors.Is(err, errPacketsLost) != isLossy {
				t.Errorf("error is %q, expected ErrNoResponse, and packet loss to be %v", err, isLossy)
			}
		})
	}
}
