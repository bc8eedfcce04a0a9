package sites

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"github.com/lomafreight/septet/schema"
)

// The kernel limits bandwidth and cuts links, so that TCP reacts as it does on a real network. Each
// replica has one class on the loopback interface. A packet is attributed by a replica's listening
// port, or by the address that its sender dials from: 127.SITE.REPLICA.x, where REPLICA is 0 for hosts.
const (
	// queuesPerSecond sizes a machine's queue for 50 ms of its bandwidth.
	queuesPerSecond = 20
	// mtu is that of jumbo frames. The loopback default of 64 KiB would make short queues drop most packets.
	mtu = 9000
)

// enterNamespace returns only in a new network namespace, which it recognizes by a loopback interface
// that is down. Otherwise it executes the program again in one.
func enterNamespace(ctx context.Context) error {
	loopback, err := net.InterfaceByName("lo")
	if err != nil {
		return fmt.Errorf("a bandwidth limit or a cut link needs Linux: %w", err)
	}
	if loopback.Flags&net.FlagUp == 0 {
		return errors.Join(
			runBatch(ctx, "ip", []string{fmt.Sprintf("link set lo up mtu %d gso_max_size %d", mtu, mtu)}),
			runBatch(ctx, "tc", []string{"qdisc add dev lo root handle 1: htb direct_qlen 100000"}),
		)
	}
	path, err := exec.LookPath("unshare")
	if err != nil {
		return err
	}
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	return syscall.Exec(path, slices.Concat([]string{path, "--map-root-user", "--net", executable}, os.Args[1:]), os.Environ())
}

// runBatch passes commands to program, which is ip or tc.
func runBatch(ctx context.Context, program string, commands []string) error {
	command := exec.CommandContext(ctx, program, "-batch", "-")
	command.Stdin = strings.NewReader(strings.Join(commands, "\n") + "\n")
	output, err := command.CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, bytes.TrimSpace(output))
	}
	return nil
}

// getSourcePrefix returns the first three bytes of the addresses that a process dials from.
func getSourcePrefix(datacenter string, replicaNumber int) string {
	return fmt.Sprintf("127.%d.%d.", 1+slices.Index(Datacenters, datacenter), replicaNumber)
}

func matchPort(field string, member schema.Member) string {
	_, port, _ := net.SplitHostPort(member.Address) // The genesis is valid.
	return fmt.Sprintf("match ip %s %s 0xffff", field, port)
}

// listSiteMatches returns the selectors of the packets that a datacenter sends (src, sport) or receives (dst, dport).
func listSiteMatches(members []schema.Member, datacenter, addressField, portField string) []string {
	matches := []string{fmt.Sprintf("match ip %s %s0/16", addressField, getSourcePrefix(datacenter, 0))}
	for _, member := range members {
		if member.Datacenter == datacenter {
			matches = append(matches, matchPort(portField, member))
		}
	}
	return matches
}

// listBandwidthCommands returns the tc commands that limit what each of members sends.
func listBandwidthCommands(members []schema.Member, bytesPerSecond int64) (commands []string) {
	for i, member := range members {
		number := i + 1
		commands = append(commands,
			fmt.Sprintf("class add dev lo parent 1: classid 1:%d htb rate %dbps quantum %d burst %[4]d cburst %[4]d", number, bytesPerSecond, mtu, mtu+bytesPerSecond/1000),
			fmt.Sprintf("qdisc add dev lo parent 1:%d bfifo limit %d", number, 2*mtu+bytesPerSecond/queuesPerSecond),
			fmt.Sprintf("filter add dev lo parent 1: protocol ip prio 2 u32 %s flowid 1:%d", matchPort("sport", member), number),
			fmt.Sprintf("filter add dev lo parent 1: protocol ip prio 2 u32 match ip src %s0/24 flowid 1:%d", getSourcePrefix(member.Datacenter, number), number),
		)
	}
	return commands
}

// listCutCommands returns the tc commands that drop all packets between two datacenters.
func listCutCommands(members []schema.Member, ends [2]string) []string {
	commands := []string{"class add dev lo parent 1: classid 1:99 htb rate 1mbit", "qdisc add dev lo parent 1:99 pfifo limit 0"}
	for i, from := range ends {
		for _, source := range listSiteMatches(members, from, "src", "sport") {
			for _, destination := range listSiteMatches(members, ends[1-i], "dst", "dport") {
				commands = append(commands, fmt.Sprintf("filter add dev lo parent 1: protocol ip prio 1 u32 %s %s flowid 1:99", source, destination))
			}
		}
	}
	return commands
}
