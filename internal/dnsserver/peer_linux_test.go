package dnsserver

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/internal/names"
	"github.com/lomafreight/septet/internal/names/namestest"
	"github.com/lomafreight/septet/schema"
)

// A measuredServer is a DNS server on loopback and the processes that it runs in.
type measuredServer struct {
	name       string
	port       int
	processIDs []int
}

// BenchmarkAgainstNSD runs dnsperf against this server and NSD by turns, each with one thread, on
// 40,000 services of four addresses and Zipf queries. Run it with -benchtime=1x.
func BenchmarkAgainstNSD(b *testing.B) {
	for _, program := range []string{"nsd", "dnsperf"} {
		if _, err := exec.LookPath(program); err != nil {
			b.Skipf("%s is not installed", program)
		}
	}
	const serviceCount = 40_000
	directory := b.TempDir()
	var endpoints []schema.Endpoint
	zone := []byte("$TTL 4\n@ SOA localhost. hostmaster 1 1 1 1 4\n@ NS localhost.\n")
	for i := range serviceCount {
		for _, endpoint := range namestest.MakeEndpoints(fmt.Sprintf("s%d", i), 4) {
			host, _, _ := net.SplitHostPort(endpoint.Address)
			endpoints, zone = append(endpoints, endpoint), fmt.Appendf(zone, "%s.svc A %s\n", endpoint.Service, host)
		}
	}
	var queries []byte
	zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 1)), 1.01, 1, serviceCount-1)
	for range 500_000 {
		queries = fmt.Appendf(queries, "s%d.svc.%s A\n", zipf.Uint64(), testZone)
	}
	writeFile(b, directory, "zone", zone)
	queryFile := writeFile(b, directory, "queries", queries)

	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	own := startServer(b, "127.0.0.1:0", names.ResolverConfig{Mirror: true}, endpoints)
	waitForAnswer(b, own.Addr().String())
	servers := []measuredServer{{"septet", int(own.Addr().Port()), []int{os.Getpid()}}, startNSD(b, directory)}
	for range 10 {
		for _, server := range servers {
			b.Run(server.name, func(b *testing.B) { measureServer(b, server, queryFile) })
		}
	}
}

func writeFile(b *testing.B, directory, name string, contents []byte) string {
	path := filepath.Join(directory, name)
	if err := os.WriteFile(path, contents, 0o600); err != nil {
		b.Fatal(err)
	}
	return path
}

func waitForAnswer(b *testing.B, address string) {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if response, err := dns.Exchange(makeQuery("s0.svc."+testZone, dns.TypeA), address); err == nil && len(response.Answer) == 4 {
			return
		}
	}
	b.Fatalf("server at %s does not answer", address)
}

func startNSD(b *testing.B, directory string) measuredServer {
	reserved, err := Listen("127.0.0.1:0", Config{Domain: "example.test"})
	if err != nil {
		b.Fatal(err)
	}
	reserved.Close()
	port := int(reserved.Addr().Port())
	config := writeFile(b, directory, "nsd.conf", fmt.Appendf(nil, `server:
  ip-address: 127.0.0.1@%d
  server-count: 1
  rrl-ratelimit: 0
  minimal-responses: yes
  receive-buffer-size: %d
  username: ""
  database: ""
  pidfile: ""
  zonesdir: %[3]q
  zonelistfile: "%[3]s/zone.list"
  xfrdfile: "%[3]s/xfrd.state"
  xfrdir: %[3]q
remote-control:
  control-enable: no
zone:
  name: example.test
  zonefile: zone
`, port, receiveBufferLength, directory))
	command := exec.Command("nsd", "-d", "-c", config)
	if err := command.Start(); err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() {
		_ = command.Process.Signal(syscall.SIGTERM)
		_ = command.Wait()
	})
	waitForAnswer(b, reserved.Addr().String())
	processIDs := []int{command.Process.Pid}
	for i := 0; i < len(processIDs); i++ {
		children, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%[1]d/children", processIDs[i]))
		for field := range strings.FieldsSeq(string(children)) {
			child, _ := strconv.Atoi(field)
			processIDs = append(processIDs, child)
		}
	}
	return measuredServer{"nsd", port, processIDs}
}

// readCPUSeconds returns the user and system time of the server's processes.
func readCPUSeconds(b *testing.B, server measuredServer) (seconds float64) {
	const userTimeField, ticksPerSecond = 11, 100
	for _, id := range server.processIDs {
		stat, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", id))
		if err != nil {
			b.Fatal(err)
		}
		for _, field := range bytes.Fields(stat[bytes.LastIndexByte(stat, ')')+1:])[userTimeField:][:2] {
			ticks, _ := strconv.ParseFloat(string(field), 64)
			seconds += ticks / ticksPerSecond
		}
	}
	return seconds
}

func measureServer(b *testing.B, server measuredServer, queryFile string) {
	const seconds = 2
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1)) // package testing resets it for each benchmark
	before := readCPUSeconds(b, server)
	output, err := exec.Command("dnsperf", "-s", "127.0.0.1", "-p", strconv.Itoa(server.port), "-d", queryFile,
		"-l", strconv.Itoa(seconds), "-T", "3", "-c", "12", "-q", "200").CombinedOutput()
	match := regexp.MustCompile(`NOERROR (\d+) \(100.00%\)`).FindSubmatch(output)
	if err != nil || match == nil {
		b.Fatalf("dnsperf: %v\n%s", err, output)
	}
	answerCount, _ := strconv.ParseFloat(string(match[1]), 64)
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(answerCount/seconds, "queries/s")
	b.ReportMetric(answerCount/(readCPUSeconds(b, server)-before), "queries/CPU-s")
}
