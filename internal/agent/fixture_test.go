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
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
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

func newUnsharedStore(settings *config.Files) *fileStore {
	return new(directoryClaims).newFileStore(schema.InstanceName{Service: "web", Instance: "a"}, settings)
}

// makeShortDirectory returns a temporary directory whose path, unlike that of t.TempDir, is short enough for a Unix socket.
func makeShortDirectory(t *testing.T) string {
	directory := testutil.Must(os.MkdirTemp("", "septet"))
	t.Cleanup(func() { os.RemoveAll(directory) })
	return directory
}

// waitForProblem waits until the agent reports expected, or no problem if that is empty.
func waitForProblem(t *testing.T, getStatus func() Status, expected string) {
	t.Helper()
	waitUntil(t, "the agent reports "+strconv.Quote(expected), func() bool {
		status := getStatus()
		return status.Ready == (expected == "") && strings.Contains(strings.Join(status.Problems, "; "), expected)
	})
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

// reserveAddress returns a loopback address on which only the caller will listen.
func reserveAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testutil.RequireNoError(t, err)
	address := listener.Addr().String()
	// An open connection keeps the kernel from assigning the port again before the agent binds it.
	dialed, err := net.Dial("tcp", address)
	testutil.RequireNoError(t, err)
	accepted, err := listener.Accept()
	testutil.RequireNoError(t, err)
	t.Cleanup(func() { testutil.RequireNoError(t, errors.Join(accepted.Close(), dialed.Close())) })
	// A child that a parallel test has forked would keep the socket listening until it calls exec. Only Linux can shut it down.
	socket, err := listener.(*net.TCPListener).SyscallConn()
	testutil.RequireNoError(t, err)
	testutil.RequireNoError(t, socket.Control(func(descriptor uintptr) { _ = syscall.Shutdown(int(descriptor), syscall.SHUT_RD) }))
	testutil.RequireNoError(t, listener.Close())
	return address
}

// runWithStatusListener runs a until the test ends, and returns a function that fetches its status.
func runWithStatusListener(t *testing.T, a *agent) (getStatus func() Status) {
	a.host.Agent.StatusListen = reserveAddress(t)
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
	return func() Status { return fetchStatus(t, a.host.Agent.StatusListen) }
}

func fetchStatus(t *testing.T, address string) (status Status) {
	waitUntil(t, "the agent serves its status", func() bool {
		response, err := http.Get("http://" + address + "/readyz")
		if err != nil {
			return false
		}
		defer response.Body.Close()
		return json.NewDecoder(response.Body).Decode(&status) == nil
	})
	return status
}

func newTestAgent(host *config.Host, c *blocking.Client) *agent {
	return newAgent(host, c, slog.New(slog.DiscardHandler))
}
