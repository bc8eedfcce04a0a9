package peers_test

import (
	"context"
	"errors"
	"net"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/net/calling"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// dropIncomingPackets attaches a socket filter that accepts nothing, so TCP gets no acknowledgement.
func dropIncomingPackets(t *testing.T, conn syscall.Conn) {
	raw, err := conn.SyscallConn()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, raw.Control(func(descriptor uintptr) {
		err = unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}})
	}))
	if errors.Is(err, unix.EPERM) {
		testutil.SkipForMissingRequirement(t, "this kernel lets only root filter a TCP socket")
	}
	testutil.RequireNoError(t, err)
}

func TestOnlyPacketLossClosesAConnectionBeforeTheSilenceTimeout(t *testing.T) {
	t.Parallel()
	for name, isLossy := range map[string]bool{"lost packets": true, "silent replica": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster, sockets := mockcluster.Start(t, time.Hour), make(chan syscall.Conn, 1)
			c, ranked := startClient(t, cluster, blocking.Config{DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
				conn, err := new(net.Dialer).DialContext(ctx, network, address)
				if tcp, isTCP := conn.(*net.TCPConn); isTCP {
					sockets <- tcp
				}
				return conn, err
			}})
			useConnection(t, c, ranked[0])
			cluster.SetFault(func(mockcluster.Call) {}, ranked[0].GetMember().ID)
			if isLossy {
				dropIncomingPackets(t, <-sockets)
			}
			_, err := blocking.Await(t.Context(), c, func(scope *sched.Scope, done func(protocol.Message, error)) {
				ranked[0].Connect().Call(scope, &protocol.GetStatus{}, done)
			})
			if !errors.Is(err, calling.ErrNoResponse) || errors.Is(err, peers.ErrPacketsLost) != isLossy {
				t.Errorf("error is %q, expected ErrNoResponse, and packet loss to be %v", err, isLossy)
			}
		})
	}
}
