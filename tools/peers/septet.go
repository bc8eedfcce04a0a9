package main

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/fleet"
)

// compareLatency gives Septet's replicas and CometBFT's validators the same cores and request rate.
func (b *benchmark) compareLatency(ctx context.Context) error {
	if err := b.cores.getRemainder(nodeCount).pinGenerator(ctx); err != nil {
		return err
	}
	return b.alternateSides(ctx, func(ctx context.Context, directory string) error {
		report, err := b.runStorm(ctx, directory, b.getLatencyCount(), b.rate)
		if err == nil {
			b.results.addSample("latency septet", "ms p50", report.P50)
			b.results.addSample("latency septet", "ms p99", report.P99)
		}
		return err
	}, b.measureCometBFT)
}

// compareStorm gives step-ca one node's cores and its generator all others. Septet's generator
// verifies receipts too and needs more than the remainder, so it shares the replicas' cores.
func (b *benchmark) compareStorm(ctx context.Context) error {
	return b.alternateSides(ctx, func(ctx context.Context, directory string) error {
		if err := b.cores.all.pinGenerator(ctx); err != nil {
			return err
		}
		report, err := b.runStorm(ctx, directory, b.stormCount, 0)
		if err == nil {
			b.results.addSample("storm septet", "s", report.Seconds)
			b.results.addSample("storm septet", "per second", report.PerSecond)
			b.results.addSample("storm septet", "generator CPU s", report.CPUSeconds)
		}
		return err
	}, b.measureStepCA)
}

// runStorm runs `septet-fleet storm` against a new cluster. A rate of 0 starts all requests at once.
func (b *benchmark) runStorm(ctx context.Context, directory string, count int, rate float64) (*fleet.Report, error) {
	cluster, err := b.startCluster(ctx, directory)
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	output, err := runCommand(ctx, "septet-fleet", "storm", "--config", cluster.HostConfigPath(), "--json",
		"--instances", strconv.Itoa(count), "--hosts", strconv.Itoa(min(b.hostCount, count)), "--rate", strconv.FormatFloat(rate, 'f', -1, 64))
	if err != nil {
		return nil, err
	}
	report := new(fleet.Report)
	return report, json.Unmarshal(output, report)
}

// startCluster starts seven replicas, each on its node's cores. The caller closes the cluster.
func (b *benchmark) startCluster(ctx context.Context, directory string) (*devcluster.Cluster, error) {
	executable, err := exec.LookPath("septet")
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	cluster, err := devcluster.Open(ctx, devcluster.Options{
		Executable: executable, Directory: filepath.Join(directory, "septet"), BasePort: b.basePort, CertificateLifetime: 6 * time.Hour,
		GetReplicaCommand: func(number int, command []string) []string {
			return b.cores.getNode(number - 1).wrapCommand(command...)
		},
	})
	if err != nil {
		return nil, err
	}
	if err := cluster.Start(ctx); err != nil {
		return nil, errors.Join(err, cluster.Close())
	}
	return cluster, nil
}

// writeAgentConfig writes a configuration of the cluster's host, as editHost has changed it.
func writeAgentConfig(cluster *devcluster.Cluster, editHost func(*config.Host) error) (string, *config.Host, error) {
	host, err := config.LoadHost(cluster.HostConfigPath())
	if err != nil {
		return "", nil, err
	}
	if err := editHost(host); err != nil {
		return "", nil, err
	}
	encoded, err := host.Encode()
	if err != nil {
		return "", nil, err
	}
	path := cluster.Path("agent.toml")
	return path, host, os.WriteFile(path, encoded, 0o600)
}
