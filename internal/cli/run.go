package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/internal/agent/claimapi"
	"github.com/lomafreight/septet/internal/cli/runner"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

// A shell has the same exit codes.
const exitNotExecutable, exitNoSuchCommand = 126, 127

func newRunCommand() *cobra.Command {
	var settings runner.Config
	var lifetime, timeout time.Duration
	command := &cobra.Command{
		Use:   "run SERVICE [--instance ID] [--address IP:PORT] -- COMMAND [ARGUMENT...]",
		Short: "Run a command with a renewed certificate and a name",
		Long: "Run claims an instance from this host's agent, and starts the command once it has a certificate. $" + runner.CredentialsVariable + " is\n" +
			"the directory of its files, $" + runner.SocketVariable + " a Workload API that serves only this instance, and\n" +
			"$" + runner.InstanceVariable + " its ID. Signals go to the command, whose exit code is returned. The instance ends with it.\n" +
			"A [[claim]] in the agent's configuration must allow the user and the service.",
		Example: "  septet run web --address 127.0.0.1:8443 -- ./server\n" +
			"  septet run backup -- sh -c 'openssl x509 -in $" + runner.CredentialsVariable + "/cert.pem -noout -subject'",
		Annotations: map[string]string{allowEmptyAnnotation: "true"},
		Args: func(command *cobra.Command, arguments []string) error {
			if command.ArgsLenAtDash() != 1 || len(arguments) < 2 {
				return errors.New("expected one SERVICE, then --, then a command")
			}
			return nil
		},
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			request := &settings.Request
			request.Service, request.LifetimeSeconds = arguments[0], uint32(min(lifetime/time.Second, math.MaxUint32))
			if request.Instance == "" {
				request.Instance = claimapi.GenerateInstanceID()
			}
			_, requestErr := request.Normalize()
			if err := cmp.Or(schema.ValidateLifetime("--lifetime", lifetime), requestErr); err != nil {
				return invalidInput(err)
			}
			if settings.AgentSocket == "" {
				if settings.AgentSocket, err = findAgentSocket(command); err != nil {
					return err
				}
			}
			if _, err := exec.LookPath(arguments[1]); err != nil {
				return classifyRunError(err)
			}
			settings.Command, settings.Warnings = exec.Command(arguments[1], arguments[2:]...), new(logFlags).queueStandardError(command)
			settings.Command.Stdin, settings.Command.Stdout, settings.Command.Stderr = os.Stdin, os.Stdout, os.Stderr
			ctx, cancel := context.WithTimeoutCause(command.Context(), timeout,
				&exitError{exitUnavailable, fmt.Errorf("timed out after %v; `septet status` shows whether the cluster has a quorum", timeout)})
			defer cancel()
			status, err := runner.Run(ctx, settings)
			if err != nil {
				return classifyRunError(err)
			}
			if exitCode := runner.PropagateStatus(status); exitCode != 0 {
				return exitStatus(exitCode)
			}
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&settings.Request.Instance, "instance", "", "instance `ID`, a DNS label that is unique within the service (default: a random one)")
	flags.StringVar(&settings.Request.Address, "address", "", "register this `IP:PORT` while the command runs")
	flags.StringVar(&settings.Request.KeyType, "key-type", config.KeyTypes[0], "`type` of key: "+strings.Join(config.KeyTypes, ", "))
	addIssuerFlags(command, (*string)(&settings.Request.Issuer), &settings.Request.TrustRSA)
	flags.StringSliceVar(&settings.Request.ExtraNames, "extra-name", nil, "IP address, or DNS `name` outside the cluster's domain, that a [[claim]] allows (repeatable)")
	flags.BoolVar(&settings.Request.OmitCRL, "omit-crl", false, "leave the CRL out of the Workload API's responses")
	flags.StringVar(&settings.AgentSocket, "socket", "", "`path` of the agent's socket (default: agent.api_socket of the host configuration)")
	addDurationFlag(command, &lifetime, "lifetime", 0, "lifetime to request, if shorter than the cluster's and the grant's")
	addDurationFlag(command, &timeout, "timeout", defaultTimeout, "how long to wait for the first certificate")
	return command
}

func findAgentSocket(command *cobra.Command) (string, error) {
	host, err := loadHostConfig(command)
	if err != nil {
		return "", err
	}
	if host.Agent.APISocket == "" {
		return "", invalidInputf("%s has no api_socket in [agent]; add that and a [[claim]], and restart the agent", getHostConfigPath(command))
	}
	return host.Agent.APISocket, nil
}

// classifyRunError gives err its exit code.
func classifyRunError(err error) error {
	refusal, isRefusal := errors.AsType[*claimapi.StatusError](err)
	_, isLookupError := errors.AsType[*exec.Error](err)
	socketErr, isSocketError := errors.AsType[*net.OpError](err)
	switch {
	case isLookupError && (errors.Is(err, exec.ErrNotFound) || errors.Is(err, fs.ErrNotExist)):
		return &exitError{exitNoSuchCommand, err}
	case isLookupError:
		return &exitError{exitNotExecutable, err}
	case isSocketError && socketErr.Op == "dial":
		return &exitError{exitUnavailable, fmt.Errorf("%w; is `septet agent` running?", err)}
	case !isRefusal:
		return err
	case refusal.Status == http.StatusBadRequest:
		return invalidInput(err)
	case refusal.Status >= http.StatusInternalServerError:
		return &exitError{exitUnavailable, err}
	default:
		return &exitError{exitRejected, err}
	}
}
