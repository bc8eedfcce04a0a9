package dnsserver

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/miekg/dns"
	"golang.org/x/sys/unix"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// enterNewNetworkNamespace moves the test's thread, and so the sockets that it opens, to a namespace
// that it configures with commands for ip(8). It returns a path of that namespace.
func enterNewNetworkNamespace(t *testing.T, commands string) string {
	if _, err := exec.LookPath("ip"); err != nil {
		testutil.SkipForMissingRequirement(t, "ip is not installed")
	}
	runtime.LockOSThread() // The thread ends with the test.
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		testutil.SkipForMissingRequirement(t, "cannot create a network namespace: "+err.Error())
	}
	namespace, err := os.Open("/proc/thread-self/ns/net")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { namespace.Close() })
	path := fmt.Sprintf("/proc/%d/fd/%d", os.Getpid(), namespace.Fd())
	configureNamespace(t, path, commands)
	return path
}

func configureNamespace(t *testing.T, path, commands string) {
	command := exec.CommandContext(t.Context(), "nsenter", "--net="+path, "ip", "-batch", "-")
	command.Stdin = strings.NewReader(commands)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("ip: %v: %s", err, output)
	}
}

// Queries arrive on the link "query", and the server's route to the client uses the link "reply".
func TestWildcardListenerRepliesOverAnotherInterface(t *testing.T) {
	serverNamespace := enterNewNetworkNamespace(t, "link set lo up")
	startServer(t, ":53", names.ResolverConfig{}, makeTestEndpoints())
	enterNewNetworkNamespace(t, fmt.Sprintf(`link set lo up
		link add query up type veth peer query netns %[1]s
		link add reply up type veth peer reply netns %[1]s
		address add 10.0.1.2/24 dev query
		address add 10.0.2.2/24 dev reply
		address add fd00:1::2/64 dev query nodad
		address add fd00:2::2/64 dev reply nodad
		route add 10.0.1.1 dev query src 10.0.2.2
		route add fd00:1::1 dev query src fd00:2::2`, serverNamespace))
	configureNamespace(t, serverNamespace, `link set query up
		link set reply up
		address add 10.0.1.1/24 dev query
		address add 10.0.2.1/24 dev reply
		address add fd00:1::1/64 dev query nodad
		address add fd00:2::1/64 dev reply nodad`)
	// Both ends accept asymmetric routes, and the client uses an address in ARP only on its own link.
	const script = `cd /proc/sys/net/ipv4/conf/all; echo 2 >rp_filter; echo 1 >arp_ignore; echo 2 >arp_announce; nsenter --net="$0" sh -c "echo 2 >$PWD/rp_filter"`
	if output, err := exec.CommandContext(t.Context(), "sh", "-ec", script, serverNamespace).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	client := dns.Client{Timeout: 20 * time.Second}
	for address, service := range map[string]string{"10.0.1.1:53": "web", "[fd00:1::1]:53": "nine"} {
		for _, state := range []string{"uncached", "cached"} {
			response, _, err := client.Exchange(makeQuery(service+".svc."+testZone, dns.TypeA), address)
			if err != nil || len(response.Answer) == 0 {
				t.Errorf("%s query to %s gives %v, %v", state, address, response, err)
			}
		}
	}
}
