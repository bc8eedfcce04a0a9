// Package runner runs a command with an instance that it claims from the local agent.
//
// Invariants: the command starts only with a valid certificate, and only its user can read the files. It keeps
// the last ones while the agent is absent. The claim ends with the command, or with this process.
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

// claimRetryInterval is well within the time for which a restarted agent keeps an endpoint that nobody has claimed.
const claimRetryInterval = 500 * time.Millisecond

// Config configures Run.
type Config struct {
	AgentSocket string
	// Request is normalized.
	Request claimapi.Request
	// Command has no environment yet.
	Command *exec.Cmd
	// Warnings gets the loss and the return of the claim.
	Warnings io.Writer
}

// Run returns the exit code of the command, or 128 plus the number of the signal that has ended it. Ctx
// only bounds the wait for the first certificate.
func Run(ctx context.Context, settings Config) (exitCode int, err error) {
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

	h := &holder{Config: settings, client: claimapi.NewClient(settings.AgentSocket), files: map[string][]byte{}, firstResult: make(chan error, 1)}
	h.writeFiles = agent.NewFileWriter(schema.InstanceName{Service: h.Request.Service, Instance: h.Request.Instance}, credentialsPath)
	tasks.Go(func() { h.holdClaim(lifetime) })
	tasks.Go(func() { h.forwardConnections(lifetime, listener) })
	tasks.Go(directory.removeAbandonedSiblings)
	select {
	case err = <-h.firstResult:
	case <-ctx.Done():
		err = fmt.Errorf("wait for the first certificate: %w", context.Cause(ctx))
	}
	if err != nil {
		return 0, err
	}
	h.Command.Env = append(os.Environ(), CredentialsVariable+"="+credentialsPath, InstanceVariable+"="+h.Request.Instance, SocketVariable+"=unix://"+socketPath)
	return runCommand(ctx, h.Command)
}

// A holder keeps the claim of one command.
type holder struct {
	Config
	client     *claimapi.Client
	writeFiles func(map[string][]byte) error
	// files is empty until the first write.
	files map[string][]byte
	// firstResult gets nil after the first write, or the error that has prevented it.
	firstResult chan error
}

// holdClaim claims the instance again after each loss, until ctx is done or the first attempt fails.
func (h *holder) holdClaim(ctx context.Context) {
	var hasStarted bool
	var warning string
	for {
		err := h.client.Claim(ctx, &h.Request, func(changed map[string]string) error {
			for name, content := range changed {
				h.files[name] = []byte(content)
			}
			if err := h.writeFiles(h.files); err != nil {
				return err
			}
			if !hasStarted {
				h.firstResult <- nil
			} else if warning != "" {
				fmt.Fprintln(h.Warnings, "septet: the agent renews the certificate again")
			}
			hasStarted, warning = true, ""
			return nil
		})
		if !hasStarted {
			h.firstResult <- err
			return
		}
		if _, isRefusal := errors.AsType[*claimapi.StatusError](err); ctx.Err() == nil && (warning == "" || isRefusal && warning != err.Error()) {
			warning = err.Error()
			fmt.Fprintf(h.Warnings, "septet: the certificate and the name are not being renewed; retrying: %s\n", warning)
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(claimRetryInterval):
		}
	}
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
