// Package runner runs a command with an instance that it claims from the local agent.
//
// Invariants: the command starts only with a valid certificate, and only its user can read the files. It keeps
// the last ones while the agent is absent or a write fails. The claim ends only with the command, or with this process.
package runner

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"github.com/lomafreight/septet/internal/agent"
	"github.com/lomafreight/septet/internal/agent/claimapi"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

// The variables that the command gets.
const (
	CredentialsVariable = "SEPTET_CREDENTIALS"
	InstanceVariable    = "SEPTET_INSTANCE"
	SocketVariable      = "SPIFFE_ENDPOINT_SOCKET"
)

// Config configures Run.
type Config struct {
	AgentSocket string
	// Request is normalized.
	Request claimapi.Request
	// Command has no environment yet.
	Command *exec.Cmd
	// Warnings gets the start and the end of each failure to renew the files. It must not block, and is used concurrently.
	Warnings io.Writer
}

// Run returns the status of the command, and reaps every other child of the process. Ctx only bounds the wait for the first certificate.
func Run(ctx context.Context, settings Config) (syscall.WaitStatus, error) {
	directory, err := createDirectory()
	if err != nil {
		return 0, err
	}
	defer directory.remove()
	credentialsPath, socketPath := filepath.Join(directory.path, "tls"), filepath.Join(directory.path, "workload.sock")
	if err := config.CheckSocketPath(socketPath); err != nil {
		return 0, fmt.Errorf("%w; set $TMPDIR to a shorter path", err)
	}
	listener, err := net.Listen("unix", socketPath)
	if err != nil {
		return 0, err
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer listener.Close()
	lifetime, endClaim := context.WithCancel(context.WithoutCancel(ctx))
	defer endClaim()

	h := newHolder(settings, agent.NewFileWriter(schema.InstanceName{Service: settings.Request.Service, Instance: settings.Request.Instance}, credentialsPath))
	tasks.Go(func() { h.holdClaim(lifetime) })
	tasks.Go(func() { h.maintainFiles(lifetime) })
	tasks.Go(func() { h.forwardConnections(lifetime, listener) })
	tasks.Go(directory.removeAbandonedSiblings)
	select {
	case err = <-h.firstResult:
	case <-ctx.Done():
		err = fmt.Errorf("wait for the first certificate: %w", errors.Join(context.Cause(ctx), h.getClaimError()))
	}
	if err != nil {
		return 0, err
	}
	h.Command.Env = append(os.Environ(), CredentialsVariable+"="+credentialsPath, InstanceVariable+"="+h.Request.Instance, SocketVariable+"=unix://"+socketPath)
	return runCommand(ctx, h.Command)
}

// forwardConnections passes each connection of listener to the agent, which serves the Workload API on it.
func (h *holder) forwardConnections(ctx context.Context, listener net.Listener) {
	for ctx.Err() == nil {
		local, err := listener.Accept()
		if err != nil { // Unless ctx is done, the process lacks descriptors.
			select {
			case <-ctx.Done():
			case <-time.After(claimRetryInterval):
			}
			continue
		}
		go func() {
			defer local.Close()
			remote, err := h.client.DialWorkloadAPI(ctx, &h.Request)
			if err != nil { // Clients retry, and holdClaim reports the cause.
				return
			}
			go func() {
				defer remote.Close()
				_, _ = io.Copy(remote, local) // The end of either side ends both.
			}()
			_, _ = io.Copy(local, remote)
		}()
	}
}
