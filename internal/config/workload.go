package config

import (
	"encoding/base64"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"strings"
)

const (
	// maxSocketPathLength is the smallest limit of the supported systems, less the terminator.
	maxSocketPathLength = 103
	minBindingKeyLength = 32
)

// A Workload selects the processes to which the Workload API gives an instance's credentials.
type Workload struct {
	// User and Group are names or numeric IDs. Each that is not empty must be the caller's effective one.
	User  string `toml:"user,omitempty"`
	Group string `toml:"group,omitempty"`
	// OmitCRL leaves the CRL out of the responses, which are otherwise refused if it does not fit. It is off by default, since
	// the caller then accepts revoked peers. Set it for a caller that ignores the CRL; see journal/agent-refusals.md.
	OmitCRL bool `toml:"omit_crl,omitempty"`
}

// ACME lets the holders of a key obtain an instance's certificates from the agent's ACME server.
type ACME struct {
	// KeyFile holds the MAC key for external account binding.
	KeyFile string `toml:"key_file"`
}

// LoadKey reads the key, which is in unpadded base64url, as ACME clients take it.
func (a *ACME) LoadKey() ([]byte, error) {
	text, err := ReadText(a.KeyFile)
	if err != nil {
		return nil, err
	}
	key, err := base64.RawURLEncoding.DecodeString(strings.TrimSpace(text))
	if err != nil || len(key) < minBindingKeyLength {
		return nil, fmt.Errorf("%s:1: expected at least %d bytes in unpadded base64url, such as the output of `openssl rand -hex 32`", a.KeyFile, minBindingKeyLength)
	}
	return key, nil
}

// CheckSocketPath returns an error if path is too long for a Unix socket.
func CheckSocketPath(path string) error {
	if len(path) > maxSocketPathLength {
		return fmt.Errorf("socket path %s has %d bytes, expected at most %d", path, len(path), maxSocketPathLength)
	}
	return nil
}

// checkWorkloadServers checks the settings of the Workload API and of the ACME server.
func (h *Host) checkWorkloadServers(file *document) {
	agent := &h.Agent
	file.recordError("agent.workload_socket", CheckSocketPath(agent.WorkloadSocket))
	if agent.OIDCListen != "" {
		file.checkListenAddress("agent.oidc_listen", agent.OIDCListen)
	}
	agent.ACMECertificate = NormalizeName(agent.ACMECertificate)
	if agent.ACMECertificate != "" {
		file.require("agent.acme_listen", agent.ACMEListen != "")
		if h.FindACMEServerInstance() < 0 {
			file.recordError("agent.acme_certificate", fmt.Errorf("acme_certificate is %q, expected SERVICE/INSTANCE of a [[service]] in this file", agent.ACMECertificate))
		}
	}
	if agent.ACMEListen != "" {
		file.checkListenAddress("agent.acme_listen", agent.ACMEListen)
		if address, _ := netip.ParseAddrPort(agent.ACMEListen); agent.ACMECertificate == "" && !address.Addr().IsLoopback() {
			file.recordError("agent.acme_listen", fmt.Errorf("acme_listen is %q, expected a loopback IP address unless acme_certificate enables TLS", agent.ACMEListen))
		}
	}
}

// checkListeners checks the settings by which the listeners of agent serve s.
func (s *Service) checkListeners(file *document, key string, agent *Agent) {
	if s.Workload != nil && s.Workload.User == "" && s.Workload.Group == "" {
		file.recordError(key+".workload", errors.New(`a workload needs at least one of the keys "user" and "group"`))
	}
	if s.Workload != nil && agent.WorkloadSocket == "" {
		file.recordError(key+".workload", errors.New(`[service.workload] needs the key "workload_socket" in [agent]`))
	}
	if s.ACME != nil && file.require(key+".acme.key_file", s.ACME.KeyFile != "") && agent.ACMEListen == "" {
		file.recordError(key+".acme", errors.New(`[service.acme] needs the key "acme_listen" in [agent]`))
	}
}

// FindACMEServerInstance returns the index in Services that Agent.ACMECertificate names, or -1.
func (h *Host) FindACMEServerInstance() int {
	return slices.IndexFunc(h.Services, func(service Service) bool { return service.InstanceName().String() == h.Agent.ACMECertificate })
}
