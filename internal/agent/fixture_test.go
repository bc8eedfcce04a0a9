package agent

import (
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// workloadID is the user and group of an unprivileged workload.
const workloadID = 54321

func requireRoot(t *testing.T) {
	if os.Geteuid() != 0 {
		testutil.SkipForMissingRequirement(t, "only root can act as another user")
	}
}

// expectError checks that err contains expectedText, or is nil if that is empty.
func expectError(t *testing.T, err error, expectedText string) {
	t.Helper()
	if (err == nil) != (expectedText == "") || (err != nil && !strings.Contains(err.Error(), expectedText)) {
		t.Errorf("error is %v, expected %q", err, expectedText)
	}
}

// getPath returns the path of a file in the store's directory.
func (s *fileStore) getPath(name string) string { return filepath.Join(s.settings.Directory, name) }

func waitUntil(t *testing.T, description string, isSatisfied func() bool) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); !isSatisfied(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

func newTestClient(t *testing.T, cluster *mockcluster.Cluster, hostKey []byte) *blocking.Client {
	c, err := blocking.New(blocking.Config{GenesisHash: cluster.GenesisHash, Replicas: cluster.Addresses, HostKey: hostKey, KeepNamesFresh: true})
	testutil.RequireNoError(t, err)
	t.Cleanup(c.Close)
	return c
}

// runWithStatusListener runs a until the test ends, and returns a function that fetches its status.
func runWithStatusListener(t *testing.T, a *agent) (getStatus func() Status) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	a.host.Agent.StatusListen = listener.Addr().String()
	// An open connection keeps the kernel from assigning the port again before the agent binds it.
	dialed, err := net.Dial("tcp", a.host.Agent.StatusListen)
	testutil.RequireNoError(t, err)
	accepted, err := listener.Accept()
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, errors.Join(accepted.Close(), dialed.Close())) })
	// A child that a parallel test has forked would keep the socket listening until it calls exec. Only Linux can shut it down.
	socket, err := listener.(*net.TCPListener).SyscallConn()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, socket.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RD) }))
	testutil.RequireNoError(t, listener.Close())
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		expectError(t, a.run(ctx), "")
	}()
	t.Cleanup(func() {
		cancel()
		<-stopped
	})
	return func() (status Status) {
		waitUntil(t, "the agent serves its status", func() bool {
			response, err := http.Get("http://" + a.host.Agent.StatusListen + "/readyz")
			if err != nil {
				return false
			}
			defer response.Body.Close()
			return json.NewDecoder(response.Body).Decode(&status) == nil
		})
		return status
	}
}

func newTestAgent(host *config.Host, c *blocking.Client) *agent {
	return newAgent(host, c, slog.New(slog.DiscardHandler))
}
