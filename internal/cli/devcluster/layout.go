package devcluster

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

// The fixed properties of a development cluster.
const (
	Domain = "septet.internal"
	// ReplicaCount is the sum of defaultSiteSizes.
	ReplicaCount = 7
	// MaxReplicaNumber bounds the replicas that InitReplica can add, since each needs ports.
	MaxReplicaNumber = 19
	// PortCount is the number of ports, from the base port on, that belong to a cluster.
	PortCount = 100
	// HostName and HostGroup identify the host that is granted every service name and address.
	HostName  = "dev-host"
	HostGroup = "dev"

	hostDatacenter             = "dc1"
	adminCount, adminThreshold = 3, 2
	consulTokenFile            = "consul.token"
	commandTimeout             = "--timeout=1m"
)

// Offsets from the base port. A replica adds its number to the first three, and a relay its position among those of one IP address to the next two.
const (
	replicaPortOffset     = 0
	logPortOffset         = 20
	statusPortOffset      = 60
	relayPortOffset       = 40
	relayStatusPortOffset = relayPortOffset + relaysPerAddress
	DNSPortOffset         = 53
	agentStatusPortOffset = 54
	consulPortOffset      = 55
	// ExamplePortOffset is the port of the example service. The ports above it are unused.
	ExamplePortOffset = 80
)

// ExampleInstance is the service for which the agent keeps credentials in the directory "hello".
var ExampleInstance = schema.InstanceName{Service: "hello", Instance: "dev"}

// defaultSiteSizes holds the number of replicas in dc1, dc2 and so on. It survives the loss of any site.
var defaultSiteSizes = []int{2, 2, 2, 1}

// ListDatacenters returns the datacenter of each member of a new genesis.
func (o *Options) ListDatacenters() (datacenters []string) {
	sizes := o.SiteSizes
	if sizes == nil {
		sizes = defaultSiteSizes
	}
	for index, size := range sizes {
		datacenters = append(datacenters, slices.Repeat([]string{"dc" + strconv.Itoa(index+1)}, size)...)
	}
	return datacenters
}

// ReplicaName returns the member name of the replica with a number from 1.
func ReplicaName(number int) string { return "r" + strconv.Itoa(number) }

// Path returns the absolute path of a file in the cluster's directory.
func (c *Cluster) Path(elements ...string) string {
	return filepath.Join(c.Directory, filepath.Join(elements...))
}

// Address returns the loopback address at an offset from the base port.
func (c *Cluster) Address(portOffset int) string {
	return "127.0.0.1:" + strconv.Itoa(c.BasePort+portOffset)
}

// ReplicaAddress returns the TLS address of a replica.
func (c *Cluster) ReplicaAddress(number int) string { return c.Address(replicaPortOffset + number) }

// LogURL returns the base URL of a replica's tlog-tiles API.
func (c *Cluster) LogURL(number int) string { return "http://" + c.Address(logPortOffset+number) }

// StatusURL returns the base URL of a replica's status page and metrics.
func (c *Cluster) StatusURL(number int) string { return "http://" + c.Address(statusPortOffset+number) }

// DNSAddress returns the address of the agent's DNS server.
func (c *Cluster) DNSAddress() string { return c.Address(DNSPortOffset) }

// AgentStatusURL returns the base URL of the agent's health endpoints and metrics.
func (c *Cluster) AgentStatusURL() string { return "http://" + c.Address(agentStatusPortOffset) }

// HostConfigPath returns the host configuration, which also names the admin keys.
func (c *Cluster) HostConfigPath() string { return c.Path("host", "septet.toml") }

// AdminKeyPath returns the private key file of the admin with a number from 1 to 3.
func (c *Cluster) AdminKeyPath(number int) string { return c.Path(adminFilePrefix(number) + ".key") }

func adminFilePrefix(number int) string { return "admins/admin" + strconv.Itoa(number) }

// Environment returns the NAME=value pairs that the file "env" exports.
func (c *Cluster) Environment() []string {
	memberCount := len(c.ListDatacenters())
	if c.Genesis != nil {
		memberCount = len(c.Genesis.Members)
	}
	var logURLs []string
	for number := 1; number <= memberCount; number++ {
		logURLs = append(logURLs, c.LogURL(number))
	}
	variables := []string{
		config.HostEnvironmentVariable + "=" + c.HostConfigPath(),
		"SEPTET_DOMAIN=" + Domain,
		"SEPTET_DNS=" + c.DNSAddress(),
		"SEPTET_LOG_URLS=" + strings.Join(logURLs, " "),
		"SEPTET_STATUS_URL=" + c.StatusURL(memberCount),
	}
	if token, err := os.ReadFile(c.Path("host", consulTokenFile)); err == nil {
		variables = append(variables, "CONSUL_HTTP_ADDR="+c.Address(consulPortOffset), "CONSUL_HTTP_TOKEN="+strings.TrimSpace(string(token)))
	}
	return variables
}

// InitReplica creates the directory of the replica with a number from 1 to MaxReplicaNumber,
// unless it exists. A replica that the genesis lacks is not a member until admins add it.
func (c *Cluster) InitReplica(ctx context.Context, number int) error {
	datacenters := c.ListDatacenters()
	return c.InitReplicaIn(ctx, number, datacenters[max(0, number-1)%len(datacenters)])
}

// InitReplicaIn is InitReplica for a given datacenter.
func (c *Cluster) InitReplicaIn(ctx context.Context, number int, datacenter string) error {
	if number < 1 || number > MaxReplicaNumber {
		return fmt.Errorf("replica number is %d, expected 1 to %d", number, MaxReplicaNumber)
	}
	name := ReplicaName(number)
	return c.runUnlessExists(ctx, c.Path(name, "member.toml"), "replica", "init", "--dir", c.Path(name), "--name", name,
		"--datacenter", datacenter, "--address", c.ReplicaAddress(number), "--listen", c.ReplicaAddress(number),
		"--log-listen", c.Address(logPortOffset+number), "--status-listen", c.Address(statusPortOffset+number),
		"--genesis", "../genesis.pem", "--pid-file", "pid")
}

// createGenesis runs the ceremony of the manual. It skips the steps that an interrupted run completed.
func (c *Cluster) createGenesis(ctx context.Context, genesisArguments []string) error {
	unsignedPath := c.Path("genesis.unsigned.pem")
	create := slices.Concat([]string{"genesis", "create", "--domain", Domain, "--threshold", strconv.Itoa(adminThreshold), "--out", unsignedPath}, genesisArguments)
	sign := []string{"genesis", "sign", unsignedPath}
	for number := 1; number <= adminCount; number++ {
		publicKeyPath := c.Path(adminFilePrefix(number) + ".pub")
		if err := c.runUnlessExists(ctx, publicKeyPath, "key", "generate", c.AdminKeyPath(number)); err != nil {
			return err
		}
		create = append(create, "--admin", publicKeyPath)
		sign = append(sign, "--admin-key", c.AdminKeyPath(number))
	}
	for number := 1; number <= len(c.ListDatacenters()); number++ {
		if err := c.InitReplica(ctx, number); err != nil {
			return err
		}
		create = append(create, c.Path(ReplicaName(number), "member.toml"))
	}
	if err := c.runUnlessExists(ctx, unsignedPath, create...); err != nil {
		return err
	}
	err := c.setStateVersion(unsignedPath)
	if err != nil {
		return err
	}
	if _, err := c.Run(ctx, sign...); err != nil {
		return err
	}
	return os.Rename(unsignedPath, c.Path("genesis.pem"))
}

func (c *Cluster) setStateVersion(genesisPath string) error {
	unsigned, err := config.LoadGenesis(genesisPath)
	if err != nil || c.StateVersion == 0 {
		return err
	}
	unsigned.Genesis.Parameters.StateVersion = c.StateVersion
	encoded, err := config.EncodeGenesis(unsigned)
	if err != nil {
		return err
	}
	return os.WriteFile(genesisPath, encoded, 0o644)
}

func (c *Cluster) writeHostConfig() error {
	host := config.DefaultHost()
	host.GenesisHash, host.HostKeyFile, host.Datacenter = c.Genesis.Hash(), "host.key", hostDatacenter
	for _, member := range c.Genesis.Members {
		host.Replicas = append(host.Replicas, member.Address)
	}
	for number := 1; number <= adminThreshold; number++ {
		host.AdminKeyFiles = append(host.AdminKeyFiles, "../"+adminFilePrefix(number)+".key")
	}
	host.Agent.DNSListen, host.Agent.StatusListen, host.Agent.StaleZone = c.DNSAddress(), c.Address(agentStatusPortOffset), true
	host.Services = []config.Service{{
		Name: ExampleInstance.Service, Instance: ExampleInstance.Instance, Address: c.Address(ExamplePortOffset),
		Files: &config.Files{Directory: "../" + ExampleInstance.Service},
	}}
	if _, err := disk.MakeDirectory(c.Path("host")); err != nil {
		return err
	}
	if c.ServesAgentAPIs {
		if err := c.enableAgentAPIs(&host); err != nil {
			return err
		}
	}
	encoded, err := host.Encode()
	if err != nil {
		return err
	}
	return disk.WritePath(c.HostConfigPath(), encoded, 0o644)
}

func (c *Cluster) enableAgentAPIs(host *config.Host) error {
	// The directory's own path may be too long for a socket.
	host.Agent.APISocket = fmt.Sprintf("/tmp/septet-dev-%.16s.sock", host.GenesisHash.String())
	host.Claims = []config.ClaimRule{{User: strconv.Itoa(os.Geteuid()), Services: []string{"*"}}}
	host.Agent.ConsulListen, host.Agent.ConsulTokenFile = c.Address(consulPortOffset), consulTokenFile
	return disk.WritePath(c.Path("host", consulTokenFile), []byte(rand.Text()+rand.Text()+"\n"), 0o600)
}

// writeEnvironment writes the shell file "env". It also appends the executable to PATH, where
// `go run` does not put it.
func (c *Cluster) writeEnvironment() error {
	linkPath := c.Path("bin", "septet")
	if c.Executable != linkPath {
		if err := errors.Join(os.RemoveAll(linkPath), os.MkdirAll(c.Path("bin"), 0o755), os.Symlink(c.Executable, linkPath)); err != nil {
			return err
		}
	}
	var script strings.Builder
	for _, variable := range c.Environment() {
		name, value, _ := strings.Cut(variable, "=")
		fmt.Fprintf(&script, "export %s=%s\n", name, QuoteForShell(value))
	}
	fmt.Fprintf(&script, "command -v septet >/dev/null || export PATH=\"$PATH\":%s\n", QuoteForShell(c.Path("bin")))
	return disk.WritePath(c.Path("env"), []byte(script.String()), 0o600)
}

// QuoteForShell returns value as one word of a POSIX shell.
func QuoteForShell(value string) string {
	const literalCharacters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789_-./:"
	if value != "" && strings.Trim(value, literalCharacters) == "" {
		return value
	}
	return "'" + strings.ReplaceAll(value, "'", `'\''`) + "'"
}

func (c *Cluster) runUnlessExists(ctx context.Context, outputPath string, arguments ...string) error {
	if fileExists(outputPath) {
		return nil
	}
	_, err := c.Run(ctx, arguments...)
	return err
}

func fileExists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}
