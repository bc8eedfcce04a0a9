package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/agent/claimapi"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// startMockAgent returns the settings for an agent that calls handleClaim with the number of each claim, from 1.
func startMockAgent(t *testing.T, handleClaim func(number int64, response http.ResponseWriter, request *http.Request)) Config {
	directory := testutil.Must(os.MkdirTemp("", "septet")) // The path of t.TempDir is too long for a socket.
	t.Cleanup(func() { os.RemoveAll(directory) })
	path := filepath.Join(directory, "agent.sock")
	listener := testutil.Must(net.Listen("unix", path))
	var claimCount atomic.Int64
	server := &http.Server{ReadHeaderTimeout: time.Minute, Handler: http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		if request.URL.Path == claimapi.ClaimsPath {
			handleClaim(claimCount.Add(1), response, request)
		}
	})}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { server.Close() })
	return Config{AgentSocket: path, Request: claimapi.Request{Service: "job", Instance: "j"}, Command: exec.Command("true"), Warnings: io.Discard}
}

func sendList(response http.ResponseWriter, content string) {
	fmt.Fprintf(response, `{"files": {"crl.pem": %q}}`, content)
	_ = http.NewResponseController(response).Flush()
}

func TestFailedWriteKeepsTheClaimAndIsRepeated(t *testing.T) {
	hasStarted, written := make(chan struct{}), make(chan string, 1)
	settings := startMockAgent(t, func(number int64, response http.ResponseWriter, request *http.Request) {
		if number > 1 {
			t.Error("the holder has claimed the instance again")
		}
		sendList(response, "first")
		<-hasStarted
		sendList(response, "second")
		<-request.Context().Done()
	})
	writeCount := 0
	h := newHolder(settings, func(files map[string][]byte) error {
		if writeCount++; writeCount == 2 {
			return syscall.ENOSPC
		}
		written <- string(files["crl.pem"])
		return nil
	})
	ctx, cancel := context.WithCancel(t.Context())
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer cancel()
	tasks.Go(func() { h.holdClaim(ctx) })
	tasks.Go(func() { h.maintainFiles(ctx) })
	testutil.RequireNoError(t, <-h.firstResult)
	close(hasStarted)
	if first, second := <-written, <-written; first != "first" || second != "second" {
		t.Errorf("the writes have %q and %q, expected both lists in order", first, second)
	}
}

func TestClaimIsRepeatedIfTheAgentStopsBeforeTheFirstCertificate(t *testing.T) {
	errTimeout := errors.New("timeout")
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	_, err := Run(ctx, startMockAgent(t, func(number int64, response http.ResponseWriter, _ *http.Request) {
		switch number {
		case 1:
			panic(http.ErrAbortHandler)
		case 2:
			response.WriteHeader(http.StatusServiceUnavailable)
		default:
			cancel(errTimeout)
			response.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	if !errors.Is(err, errTimeout) {
		t.Errorf("the error is %v, expected the timeout", err)
	}
}

func TestClaimIsMarkedAsRepeatedFromItsFirstFilesUntilARefusal(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	expectedValues := []string{"false", "true", "false"}
	settings := startMockAgent(t, func(number int64, response http.ResponseWriter, request *http.Request) {
		if actual := request.Header.Get(claimapi.RepeatHeader); actual != expectedValues[number-1] {
			t.Errorf("request %d has the header value %q, expected %q", number, actual, expectedValues[number-1])
		}
		switch number {
		case 1:
			sendList(response, "first")
		case 2:
			response.WriteHeader(http.StatusConflict)
		default:
			cancel()
		}
	})
	settings.Warnings = io.Discard
	newHolder(settings, nil).holdClaim(ctx)
}

func TestEndedClaimWaitsForTheEndOfTheResponse(t *testing.T) {
	settings := startMockAgent(t, func(_ int64, response http.ResponseWriter, request *http.Request) {
		sendList(response, "first")
		<-request.Context().Done()
		fmt.Fprint(response, `{"error": "released"}`)
	})
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	startedAt := time.Now()
	err := claimapi.NewClient(settings.AgentSocket).Claim(ctx, &settings.Request, func(map[string]string) { cancel() })
	hasTimedOut := errors.Is(err, os.ErrDeadlineExceeded) && time.Since(startedAt) >= claimapi.ReleaseTimeout
	if err.Error() != "released" && !hasTimedOut {
		t.Errorf("the error is %v, expected the agent's last update or the end of ReleaseTimeout", err)
	}
}
