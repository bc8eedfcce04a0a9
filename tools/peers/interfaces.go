package main

import (
	"context"
	"crypto"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/schema"
)

const (
	// maxHostSize is the most instances that a real host has. Above it only the client and the agent
	// are timed, and the agent writes no files and is not timed with RSA, whose keys would take hours.
	maxHostSize = 1000
	// maxKeyCount bounds the leaf keys that the client's instances share.
	maxKeyCount = 16
	// concurrentProgramCount commands or ACME clients run at once.
	concurrentProgramCount = 8
)

// A workload is a number of new instances of one host, four to a service.
type workload struct {
	cluster       *devcluster.Cluster
	id, keyType   string
	instanceCount int
	acmeAddress   string
}

func (w workload) getName(index int) schema.InstanceName {
	return schema.InstanceName{Service: w.id + strconv.Itoa(index/addressesPerService), Instance: "i" + strconv.Itoa(index%addressesPerService)}
}

func (w workload) getOutputDirectory(index int) string {
	return w.cluster.Path("output", w.id, strconv.Itoa(index))
}

// timeInterfaces times one host from a cold start until all its instances have certificates.
func (b *benchmark) timeInterfaces(ctx context.Context) error {
	if err := b.cores.all.pinGenerator(ctx); err != nil {
		return err
	}
	for text := range strings.SplitSeq(b.instanceCounts, ",") {
		instanceCount, err := strconv.Atoi(text)
		if err != nil || instanceCount < 1 {
			return fmt.Errorf("instance count is %q, expected a positive number", text)
		}
		if err := b.alternateSides(ctx, func(ctx context.Context, directory string) error {
			return b.timeInstanceCount(ctx, directory, instanceCount)
		}); err != nil {
			return err
		}
	}
	return nil
}

func (b *benchmark) timeInstanceCount(ctx context.Context, directory string, instanceCount int) error {
	cluster, err := b.startCluster(ctx, directory)
	if err != nil {
		return err
	}
	defer cluster.Close()
	for name := range strings.SplitSeq(b.interfaces, ",") {
		for keyType := range strings.SplitSeq(b.keyTypes, ",") {
			w := workload{cluster: cluster, id: "w" + strings.ToLower(rand.Text()[:6]), keyType: keyType, instanceCount: instanceCount, acmeAddress: b.getPeerAddress(0)}
			row := fmt.Sprintf("%s, %d", name, instanceCount)
			var seconds, peakKilobytes float64
			switch served, isServed := agentInterfaces[name]; {
			case instanceCount > maxHostSize && name != "client" && (name != "agent" || strings.HasPrefix(keyType, "rsa")):
				continue
			case name == "cli":
				seconds, err = w.timeCommandLine(ctx)
			case name == "client":
				seconds, err = w.timeClient(ctx)
			case isServed:
				seconds, peakKilobytes, err = w.timeAgent(ctx, served)
			default:
				err = errors.New("expected the interface cli, client, agent, workload-api or acme")
			}
			if err != nil {
				return fmt.Errorf("%s, %s: %w", row, keyType, err)
			}
			b.results.addSample(row, "ms "+keyType, 1000*seconds)
			if peakKilobytes > 0 {
				b.results.addSample(row, "MB", peakKilobytes/1000)
			}
		}
	}
	return nil
}

// timeCommandLine runs `septet cert issue` for each instance. That includes key generation
// and synced files.
func (w workload) timeCommandLine(ctx context.Context) (float64, error) {
	return drainBacklog(ctx, w.instanceCount, concurrentProgramCount, func(ctx context.Context, _, index int) error {
		name := w.getName(index)
		_, err := w.cluster.Run(ctx, "cert", "issue", name.Service, "--instance", name.Instance, "--key-type", w.keyType,
			"--out", w.getOutputDirectory(index), "--timeout", "1m")
		return err
	})
}

// timeClient calls Issue on one new client, with keys that are generated before timing.
func (w workload) timeClient(ctx context.Context) (float64, error) {
	keys := make([]crypto.Signer, min(w.instanceCount, maxKeyCount))
	if _, err := drainBacklog(ctx, len(keys), runtime.GOMAXPROCS(0), func(_ context.Context, _, index int) (err error) {
		keys[index], err = client.GenerateKey(w.keyType)
		return err
	}); err != nil {
		return 0, err
	}
	start := time.Now()
	host, err := w.cluster.NewClient()
	if err != nil {
		return 0, err
	}
	defer host.Close()
	_, err = drainBacklog(ctx, w.instanceCount, w.instanceCount, func(ctx context.Context, _, index int) error {
		ctx, cancel := context.WithTimeout(ctx, startTimeout)
		defer cancel()
		_, err := host.Issue(ctx, client.IssueRequest{Name: w.getName(index), PublicKey: keys[index%len(keys)].Public(), Address: getInstanceIP(index) + ":443"})
		return err
	})
	return time.Since(start).Seconds(), err
}

// timeAgent times a new agent until every workload has its certificate. That includes key generation
// and synced files.
func (w workload) timeAgent(ctx context.Context, served agentInterface) (seconds, peakKilobytes float64, err error) {
	services := make([]config.Service, w.instanceCount)
	for index := range services {
		name := w.getName(index)
		services[index] = config.Service{Name: name.Service, Instance: name.Instance, Address: getInstanceIP(index) + ":443", KeyType: w.keyType}
	}
	path, host, err := writeAgentConfig(w.cluster, func(host *config.Host) error {
		host.Services = services
		return served.configureHost(w, host)
	})
	if err != nil {
		return 0, 0, err
	}
	start := time.Now()
	agent, err := devcluster.StartProcess(filepath.Join(w.cluster.Directory, w.id+".log"), "septet", "agent", "--config", path)
	if err != nil {
		return 0, 0, err
	}
	defer stopServer(agent)
	if err := waitUntilReady(ctx, agent, func() error {
		_, err := sendRequest(ctx, http.DefaultClient, http.MethodGet, "http://"+host.Agent.StatusListen+"/readyz", nil)
		return err
	}); err != nil {
		return 0, 0, err
	}
	if served.fetchCertificates != nil {
		if err := served.fetchCertificates(w, ctx, host); err != nil {
			return 0, 0, err
		}
	}
	seconds = time.Since(start).Seconds()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", agent.PID()))
	if err == nil {
		peakKilobytes, err = findNumber(status, `VmHWM:\s*(\d+)`)
	}
	return seconds, peakKilobytes, err
}
