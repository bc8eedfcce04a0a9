package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/base/redact"
	"github.com/lomafreight/septet/schema"
)

// HostEnvironmentVariable names the host configuration file.
const HostEnvironmentVariable = "SEPTET_CONFIG"

// KeyTypes lists the types of leaf key that Septet generates. The first is the default.
var KeyTypes = []string{"p256", "p384", "p521", "rsa2048", "rsa3072", "rsa4096", "ed25519"}

// The names of the files that the agent writes only on request.
const (
	CombinedFile          = "combined.pem"
	DERRevocationListFile = "crl.der"
	KeyStoreFile          = "keystore.p12"
	TrustStoreFile        = "truststore.p12"
)

// ExtraFiles lists the values of Files.Extra.
var ExtraFiles = []string{CombinedFile, DERRevocationListFile, KeyStoreFile, TrustStoreFile}

// Host is the configuration of the command line and the agent on one machine.
type Host struct {
	// GenesisHash is the only trust anchor.
	GenesisHash schema.Hash `toml:"genesis_hash"`
	// Replicas holds addresses for the first contact. Later ones come from the epoch chain.
	Replicas []string `toml:"replicas"`
	// Relays holds the addresses of the relays through which names are synced. If empty, the log lists them.
	Relays []string `toml:"relays,omitempty"`
	// HostKeyFile is empty on a machine that only administers the cluster.
	HostKeyFile string `toml:"host_key,omitempty"`
	Datacenter  string `toml:"datacenter,omitempty"`
	// StateDirectory holds the verified epoch chain and the latest head.
	StateDirectory  string      `toml:"state_directory"`
	AdminKeyFiles   []string    `toml:"admin_keys,omitempty"`
	OperatorKeyFile string      `toml:"operator_key,omitempty"`
	Agent           Agent       `toml:"agent"`
	Services        []Service   `toml:"service,omitempty"`
	Claims          []ClaimRule `toml:"claim,omitempty"`
}

// Agent holds the agent's listeners. An empty address disables a listener.
type Agent struct {
	// DNSListen serves DNS over UDP and TCP.
	DNSListen string `toml:"dns_listen"`
	// StatusListen serves the health endpoints and the metrics over HTTP.
	StatusListen string `toml:"status_listen"`
	// StaleZone enables the DNS zone that answers from signed data that is no longer fresh.
	StaleZone bool `toml:"stale_zone,omitempty"`
	// ServeStaleUntil is the time before which DNS gives such data under the usual names, instead of refusing.
	ServeStaleUntil time.Time `toml:"serve_stale_until,omitempty"`
	// LocalServices holds the patterns of the services that DNS resolves only within the datacenter, while they have endpoints there.
	LocalServices []string `toml:"local_services,omitempty"`
	// MirrorNames holds every name in memory. See client.Config.MirrorNames for its cost.
	MirrorNames bool `toml:"mirror_names,omitempty"`
	// WorkloadSocket is the path of the Unix socket that serves the SPIFFE Workload API.
	WorkloadSocket string `toml:"workload_socket,omitempty"`
	// APISocket is the path of the Unix socket on which local processes claim instances. It is off by default,
	// since only the host's owner knows who may claim what. Set it for `septet run`; see journal/septet-run.md.
	APISocket string `toml:"api_socket,omitempty"`
	// ConsulListen serves a part of Consul's HTTP API to the holders of the token in ConsulTokenFile. It is off by default,
	// since they can register endpoints. Set it for Nomad, Prometheus or Traefik; see journal/consul-api.md.
	ConsulListen    string `toml:"consul_listen,omitempty"`
	ConsulTokenFile string `toml:"consul_token_file,omitempty"`
	// OIDCListen serves the discovery document and the keys of JWT-SVIDs, over plain HTTP. It is off by default, since
	// only the hosts behind the issuer URL need it; see journal/jwt-svids.md.
	OIDCListen string `toml:"oidc_listen,omitempty"`
	// ACMEListen serves ACME, over plain HTTP on loopback unless ACMECertificate is set.
	ACMEListen string `toml:"acme_listen,omitempty"`
	// ACMECertificate is the SERVICE/INSTANCE, one of Host.Services, whose certificate ACMEListen presents.
	ACMECertificate string `toml:"acme_certificate,omitempty"`
	// ServiceDirectory, unless empty, holds files with further services. See Host.LoadServiceFiles.
	ServiceDirectory string `toml:"service_directory,omitempty"`
}

// A Service is one instance for which the agent keeps a certificate and an endpoint.
type Service struct {
	Name     string `toml:"name"`
	Instance string `toml:"instance"`
	// Address, unless empty, is registered as the instance's endpoint.
	Address string `toml:"address,omitempty"`
	// Ports names further ports at the IP address of Address.
	Ports map[string]uint16 `toml:"ports,omitempty"`
	// Aliases holds the labels of further names below the domain.
	Aliases []string `toml:"aliases,omitempty"`
	// Tags and Metadata are the labels of the endpoint.
	Tags     []string          `toml:"tags,omitempty"`
	Metadata map[string]string `toml:"metadata,omitempty"`
	KeyType  string            `toml:"key_type,omitempty"`
	// Lifetime, unless 0, is requested for each certificate.
	Lifetime Duration `toml:"lifetime,omitempty"`
	// Issuer and ExtraNames are those of client.IssueRequest.
	Issuer     schema.IssuerKind `toml:"issuer,omitempty"`
	ExtraNames []string          `toml:"extra_names,omitempty"`
	// TrustRSA adds the RSA roots to the bundle and the CRLs of an instance of another issuer. It is off by default, since their
	// dealer could forge a peer. Set it for an instance whose peers have RSA certificates; see journal/rsa-issuer.md.
	TrustRSA bool `toml:"trust_rsa,omitempty"`
	// Files is nil if the instance's credentials are not written to disk.
	Files *Files `toml:"files,omitempty"`
	// Health is nil if the endpoint is registered unconditionally.
	Health *HealthCheck `toml:"health,omitempty"`
	// Workload is nil if the Workload API does not offer the instance.
	Workload *Workload `toml:"workload,omitempty"`
	// ACME is nil if no ACME account can be bound to the instance.
	ACME *ACME `toml:"acme,omitempty"`
}

// Files says where an instance's credentials are written and how the workload learns of it.
type Files struct {
	Directory string `toml:"directory"`
	// Extra holds the elements of ExtraFiles to write.
	Extra []string `toml:"extra,omitempty"`
	// Owner and Group are names or numeric IDs. If empty, they are the agent's.
	Owner string `toml:"owner,omitempty"`
	Group string `toml:"group,omitempty"`
	// KeyMode is the octal mode of the private key, "0600" by default.
	KeyMode string `toml:"key_mode,omitempty"`
	// ReloadCommand is a program and its arguments. It runs without a shell.
	ReloadCommand []string `toml:"reload_command,omitempty"`
	// RemovedReloadSignal and RemovedPIDFile have no effect. They are decoded so that an upgraded agent still starts; see CheckRemovedKeys.
	RemovedReloadSignal string `toml:"reload_signal,omitempty"`
	RemovedPIDFile      string `toml:"pid_file,omitempty"`
}

// A HealthCheck probes an instance by either TCP or HTTP.
type HealthCheck struct {
	// TCP is a host:port that must accept a connection.
	TCP string `toml:"tcp,omitempty"`
	// HTTP is a URL that must answer GET with a status from 200 to 399.
	HTTP     string   `toml:"http,omitempty"`
	Interval Duration `toml:"interval,omitempty"`
	Timeout  Duration `toml:"timeout,omitempty"`
	// FailureThreshold consecutive failures withdraw the endpoint, and one success restores it.
	FailureThreshold uint `toml:"failure_threshold,omitempty"`
}

// DefaultHost returns the settings that apply to the keys that a file omits.
func DefaultHost() Host {
	return Host{StateDirectory: "state", Agent: Agent{DNSListen: "127.0.0.1:7753", StatusListen: "127.0.0.1:7754"}}
}

// LoadHost reads a host configuration. The paths in the result are absolute.
func LoadHost(path string) (*Host, error) {
	host := DefaultHost()
	file, err := decodeDocument(path, &host)
	if err != nil {
		return nil, err
	}
	file.require("genesis_hash", host.GenesisHash != schema.Hash{})
	file.require("replicas", len(host.Replicas) > 0)
	file.require("state_directory", host.StateDirectory != "")
	for i := range host.Replicas {
		file.checkAddress("replicas", &host.Replicas[i])
	}
	for i := range host.Relays {
		file.checkAddress("relays", &host.Relays[i])
	}
	if host.Datacenter != "" {
		file.checkLabel("datacenter", "datacenter", &host.Datacenter)
	}
	if len(host.Agent.LocalServices) > 0 {
		file.require("datacenter", host.Datacenter != "")
		host.Agent.LocalServices, err = NormalizeServicePatterns(host.Agent.LocalServices)
		file.recordError("agent.local_services", err)
	}
	if host.Agent.DNSListen != "" {
		file.checkListenAddress("agent.dns_listen", host.Agent.DNSListen)
	}
	if host.Agent.StatusListen != "" {
		file.checkListenAddress("agent.status_listen", host.Agent.StatusListen)
	}
	if host.Agent.ConsulListen != "" {
		file.checkListenAddress("agent.consul_listen", host.Agent.ConsulListen)
		file.require("agent.consul_token_file", host.Agent.ConsulTokenFile != "")
		file.require("datacenter", host.Datacenter != "")
	}
	if err := resolvePaths(path, host.listPaths()...); err != nil {
		return nil, err
	}
	newServiceChecker(&host.Agent).checkServices(file, host.Services)
	host.checkWorkloadServers(file)
	host.checkClaimRules(file)
	if err := file.joinErrors(); err != nil {
		return nil, err
	}
	return &host, nil
}

// Encode returns the configuration as TOML.
func (h *Host) Encode() ([]byte, error) {
	return encodeDocument("Septet configuration of one machine. Paths are relative to this file.", h)
}

// ListSigningKeyPaths returns the fields that name admin and operator key files.
func (h *Host) ListSigningKeyPaths() []*string {
	var paths []*string
	for i := range h.AdminKeyFiles {
		paths = append(paths, &h.AdminKeyFiles[i])
	}
	if h.OperatorKeyFile != "" {
		paths = append(paths, &h.OperatorKeyFile)
	}
	return paths
}

func (h *Host) listPaths() []*string {
	paths := append(h.ListSigningKeyPaths(), &h.HostKeyFile, &h.StateDirectory, &h.Agent.WorkloadSocket, &h.Agent.APISocket, &h.Agent.ConsulTokenFile, &h.Agent.ServiceDirectory)
	return append(paths, listServicePaths(h.Services)...)
}

func listServicePaths(services []Service) (paths []*string) {
	for _, service := range services {
		if service.ACME != nil {
			paths = append(paths, &service.ACME.KeyFile)
		}
		if files := service.Files; files != nil {
			paths = append(paths, &files.Directory)
			if len(files.ReloadCommand) > 0 && strings.Contains(files.ReloadCommand[0], "/") {
				paths = append(paths, &files.ReloadCommand[0])
			}
		}
	}
	return paths
}

// InstanceName returns the service name with the instance ID.
func (s *Service) InstanceName() schema.InstanceName {
	return schema.InstanceName{Service: s.Name, Instance: s.Instance}
}

func (s *Service) validateFields(file *document, key string) {
	if s.Name = NormalizeName(s.Name); file.require(key+".name", s.Name != "") {
		file.recordError(key+".name", schema.ValidateService(s.Name))
	}
	file.recordError(key+".lifetime", schema.ValidateLifetime("lifetime", s.Lifetime.Duration))
	var issuerErr, namesErr error
	s.Issuer, issuerErr = NormalizeIssuer(string(s.Issuer))
	s.ExtraNames, namesErr = NormalizeExtraNames(s.ExtraNames)
	file.recordError(key+".issuer", issuerErr)
	file.recordError(key+".extra_names", namesErr)
	file.checkLabel(key+".instance", "instance ID", &s.Instance)
	if s.Address != "" {
		var err error
		s.Address, err = NormalizeServiceAddress(s.Address)
		file.recordError(key+".address", err)
	}
	var err error
	s.KeyType, err = NormalizeKeyType(s.KeyType)
	file.recordError(key+".key_type", err)
	s.validateEndpointOptions(file, key)
	if s.Files != nil {
		s.Files.validateFields(file, key+".files")
	}
	if s.Health != nil {
		file.require(key+".address", s.Address != "")
		s.Health.validateFields(file, key+".health")
	}
}

// NormalizeKeyType returns the element of KeyTypes that keyType spells, or the default if it is empty.
func NormalizeKeyType(keyType string) (string, error) {
	normalized := cmp.Or(strings.ReplaceAll(NormalizeName(keyType), "-", ""), KeyTypes[0])
	if !slices.Contains(KeyTypes, normalized) {
		return "", fmt.Errorf("key type is %q, expected one of %s", keyType, strings.Join(KeyTypes, ", "))
	}
	return normalized, nil
}

// NormalizeServiceAddress returns the canonical spelling of an endpoint's IP:port.
func NormalizeServiceAddress(address string) (string, error) {
	if parsed, err := netip.ParseAddrPort(strings.TrimSpace(address)); err == nil {
		address = netip.AddrPortFrom(parsed.Addr().Unmap(), parsed.Port()).String()
	}
	_, err := schema.ParseServiceAddress(address)
	return address, err
}

func (f *Files) validateFields(file *document, key string) {
	file.require(key+".directory", f.Directory != "")
	for i, name := range f.Extra {
		f.Extra[i] = NormalizeName(name)
		if !slices.Contains(ExtraFiles, f.Extra[i]) {
			file.recordError(key+".extra", fmt.Errorf("extra file is %q, expected one of %s", name, strings.Join(ExtraFiles, ", ")))
		}
	}
	_, err := f.ParseKeyMode()
	file.recordError(key+".key_mode", err)
}

// CheckRemovedKeys returns an error that gives the replacement, if f has a key that no longer has an effect.
func (f *Files) CheckRemovedKeys() error {
	if f.RemovedReloadSignal == "" && f.RemovedPIDFile == "" {
		return nil
	}
	return errors.New(`reload_signal and pid_file have been removed, and no signal is sent; replace them with a reload_command that fails ` +
		`until the server has started, such as ["sh", "-c", "systemctl is-active --quiet UNIT && systemctl reload UNIT"] or one from docs/servers.md`)
}

// ParseKeyMode returns the permissions of the private key.
func (f *Files) ParseKeyMode() (fs.FileMode, error) {
	mode, err := strconv.ParseUint(cmp.Or(f.KeyMode, "0600"), 8, 9)
	if err != nil || mode&0o400 == 0 {
		return 0, fmt.Errorf("key_mode is %q, expected octal permissions such as \"0640\" that let the owner read", f.KeyMode)
	}
	return fs.FileMode(mode), nil
}

func (c *HealthCheck) validateFields(file *document, key string) {
	c.Interval.Duration = cmp.Or(c.Interval.Duration, 5*time.Second)
	c.Timeout.Duration = cmp.Or(c.Timeout.Duration, 2*time.Second)
	c.FailureThreshold = cmp.Or(c.FailureThreshold, 3)
	switch {
	case (c.TCP == "") == (c.HTTP == ""):
		file.recordError(key, errors.New("a health check needs exactly one of the keys \"tcp\" and \"http\""))
	case c.TCP != "":
		file.checkAddress(key+".tcp", &c.TCP)
	default:
		if parsed, err := url.Parse(c.HTTP); err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
			file.recordError(key+".http", fmt.Errorf("health check URL %q is not an http or https URL", redact.MaskURL(c.HTTP)))
		}
	}
}
