package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/lomafreight/septet/internal/cli/devcluster"
)

const (
	transactionLength = 300
	rpcPortOffset     = 10
)

// cometBFTSettings replace keys of config.toml. They remove every delay on the path of a
// transaction, and the work that Septet does not do either. The application is in memory.
var cometBFTSettings = map[string]string{
	"proxy_app": `"kvstore"`, "log_level": `"error"`, "indexer": `"null"`, "recheck": "false",
	"pex": "false", "addr_book_strict": "false", "allow_duplicate_ip": "true",
	"timeout_commit": `"0s"`, "skip_timeout_commit": "true", "create_empty_blocks": "false",
	"flush_throttle_timeout": `"0s"`, "peer_gossip_sleep_duration": `"1ms"`,
	"send_rate": "1000000000", "recv_rate": "1000000000", "max_packet_msg_payload_size": "65536",
	"max_subscription_clients": "10000", "max_open_connections": "10000",
}

// measureCometBFT times unsigned transactions, sent to the validators in turn, until the validator
// that received one has committed it. The client trusts that validator and verifies nothing.
func (b *benchmark) measureCometBFT(ctx context.Context, directory string) error {
	peers, err := b.createTestnet(ctx, directory)
	if err != nil {
		return err
	}
	var validators []*devcluster.Process
	for i := range nodeCount {
		home := getValidatorHome(directory, i)
		validator, err := b.cores.getNode(i).startServer(home+".log", "cometbft", "start", "--home", home,
			"--p2p.laddr", "tcp://"+b.getPeerAddress(i), "--rpc.laddr", "tcp://"+b.getPeerAddress(rpcPortOffset+i),
			"--p2p.persistent_peers", strings.Join(peers[:i], ","))
		if err != nil {
			return err
		}
		defer validator.Kill()
		validators = append(validators, validator)
	}
	client := &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1000}, Timeout: time.Minute}
	defer client.CloseIdleConnections()
	submit := func(ctx context.Context, index int) error {
		return commitTransaction(ctx, client, "http://"+b.getPeerAddress(rpcPortOffset+index%nodeCount), index)
	}
	for i, validator := range validators {
		if err := waitUntilReady(ctx, validator, func() error {
			return checkPeerCount(ctx, client, "http://"+b.getPeerAddress(rpcPortOffset+i))
		}); err != nil {
			return err
		}
	}
	for i, validator := range validators {
		if err := waitUntilReady(ctx, validator, func() error { return submit(ctx, i) }); err != nil {
			return err
		}
	}
	if _, err := runAtRate(ctx, int(b.rate), b.rate, submit); err != nil { // opens the connections
		return err
	}
	latencies, err := runAtRate(ctx, b.getLatencyCount(), b.rate, submit)
	if err == nil {
		b.results.addSample("latency cometbft", "ms p50", getQuantile(latencies, 0.5))
		b.results.addSample("latency cometbft", "ms p99", getQuantile(latencies, 0.99))
	}
	return err
}

func getValidatorHome(directory string, index int) string {
	return filepath.Join(directory, "node"+strconv.Itoa(index))
}

// createTestnet writes the validators' directories, and returns their peer addresses.
func (b *benchmark) createTestnet(ctx context.Context, directory string) (peers []string, err error) {
	if _, err := runCommand(ctx, "cometbft", "testnet", "--home", directory, "--o", directory,
		"--v", strconv.Itoa(nodeCount), "--populate-persistent-peers=false"); err != nil {
		return nil, err
	}
	for i := range nodeCount {
		home := getValidatorHome(directory, i)
		path := filepath.Join(home, "config", "config.toml")
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for key, value := range cometBFTSettings {
			line := regexp.MustCompile(`(?m)^` + key + ` = .*$`)
			if !line.Match(text) {
				return nil, fmt.Errorf("%s has no key %s", path, key)
			}
			text = line.ReplaceAllLiteral(text, []byte(key+" = "+value))
		}
		if err := os.WriteFile(path, text, 0o600); err != nil {
			return nil, err
		}
		nodeID, err := runCommand(ctx, "cometbft", "show-node-id", "--home", home)
		if err != nil {
			return nil, err
		}
		peers = append(peers, strings.TrimSpace(string(nodeID))+"@"+b.getPeerAddress(i))
	}
	return peers, nil
}

// checkPeerCount succeeds if the validator is connected to all others.
func checkPeerCount(ctx context.Context, client *http.Client, url string) error {
	body, err := sendRequest(ctx, client, http.MethodGet, url+"/net_info", nil)
	if err == nil {
		_, err = findNumber(body, fmt.Sprintf(`"n_peers": ?"(%d)"`, nodeCount-1))
	}
	return err
}

func commitTransaction(ctx context.Context, client *http.Client, url string, index int) error {
	key := fmt.Sprintf("k%d-%d=", index, time.Now().UnixNano())
	transaction := []byte(key + strings.Repeat("v", transactionLength-len(key)))
	var response struct {
		Error  any
		Result struct {
			Height   int64              `json:"height,string"`
			TxResult struct{ Code int } `json:"tx_result"`
		}
	}
	err := postJSON(ctx, client, url, map[string]any{
		"jsonrpc": "2.0", "id": index, "method": "broadcast_tx_commit", "params": map[string]any{"tx": transaction},
	}, &response)
	if err == nil && (response.Result.Height == 0 || response.Result.TxResult.Code != 0) {
		err = fmt.Errorf("transaction %d was not committed: %+v", index, response)
	}
	return err
}
