package operations

import (
	"fmt"
	"maps"
	"net/netip"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/test/harness"
)

// listListeners returns the addresses on which a process accepts TCP connections or UDP datagrams.
func listListeners(t *testing.T, process *devcluster.Process) (addresses []string) {
	const tcpListen, udpUnconnected = 0x0a, 0x07
	proc, err := procfs.NewDefaultFS()
	harness.Check(t, err)
	entry, err := proc.Proc(process.PID())
	harness.Check(t, err)
	descriptors, err := entry.FileDescriptorTargets()
	harness.Check(t, err)
	// The IPv6 tables are absent if the kernel has no IPv6.
	tcp4, _ := proc.NetTCP()  //nolint:staticcheck // its replacement is another module
	tcp6, _ := proc.NetTCP6() //nolint:staticcheck // likewise
	udp4, _ := proc.NetUDP()
	udp6, _ := proc.NetUDP6()
	for state, sockets := range map[uint64]procfs.NetTCP{tcpListen: append(tcp4, tcp6...), udpUnconnected: procfs.NetTCP(append(udp4, udp6...))} {
		for _, socket := range sockets {
			if socket.St == state && slices.Contains(descriptors, fmt.Sprintf("socket:[%d]", socket.Inode)) {
				addresses = append(addresses, fmt.Sprintf("%s:%d", socket.LocalAddr, socket.LocalPort))
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(addresses)))
}

// getListenSettings returns the fields of settings that name a listener and are not empty.
func getListenSettings(settings any) map[string]string {
	addresses := map[string]string{}
	for field, value := range reflect.ValueOf(settings).Fields() {
		if strings.HasSuffix(field.Name, "Listen") && value.String() != "" {
			addresses[field.Name] = value.String()
		}
	}
	return addresses
}

func TestEveryListenerIsLoopbackOrAuthenticated(t *testing.T) {
	t.Parallel()
	// The defaults are only read, since their ports may be in use.
	for _, defaults := range []any{config.DefaultReplica(), config.DefaultHost().Agent} {
		for name, address := range getListenSettings(defaults) {
			if parsed, _ := netip.ParseAddrPort(address); name != "Listen" && !parsed.Addr().IsLoopback() {
				t.Errorf("the default of %T.%s is %q, expected a loopback address", defaults, name, address)
			}
		}
	}

	cluster := harness.StartCluster(t, devcluster.Options{})
	agent := cluster.StartReadyAgent()
	replicaSettings, err := config.LoadReplica(cluster.Path("r1", "replica.toml"))
	harness.Check(t, err)
	hostSettings, err := config.LoadHost(cluster.HostConfigPath())
	harness.Check(t, err)
	for process, settings := range map[*devcluster.Process]any{cluster.Replica(1): *replicaSettings, agent: hostSettings.Agent} {
		if actual, expected := listListeners(t, process), slices.Sorted(maps.Values(getListenSettings(settings))); !slices.Equal(actual, expected) {
			t.Errorf("the process with %T listens on %v, expected %v", settings, actual, expected)
		}
	}

	// The one listener that is not on loopback by default refuses a key that is not enrolled.
	cluster.RunSeptet("key", "generate", cluster.Path("host", "stranger.key")).Expect(0)
	stranger := writeVariant(t, cluster.HostConfigPath(), "host.key", "stranger.key")
	for _, arguments := range [][]string{
		{"cert", "issue", "web", "--instance", "w1", "--out", t.TempDir()}, {"name", "deregister", "hello", "--instance", "h1"}, {"crl"}, {"name", "lookup", "hello"},
	} {
		result := cluster.RunSeptet(append(arguments, "--config", stranger)...)
		if result.ExitCode == 0 || !strings.Contains(result.Stderr, "unauthorized") {
			t.Errorf("%v with an unknown key exited with %d, expected a refusal: %s", arguments, result.ExitCode, result.Stderr)
		}
	}
}
