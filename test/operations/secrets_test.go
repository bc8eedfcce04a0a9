package operations

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/base/wire"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/test/harness"
)

// findSecret reports whether text holds any 15 consecutive bytes of secret, in an encoding that
// package fmt, slog or json could give them.
func findSecret(text string, secret []byte) bool {
	const windowLength, minDistinctCount = 15, 11
	for start := 0; start+windowLength <= len(secret); start++ {
		window := secret[start : start+windowLength]
		if len(slices.Compact(slices.Sorted(slices.Values(window)))) < minDistinctCount {
			continue // a length or a counter
		}
		encodings := []string{
			string(window), hex.EncodeToString(window), base64.StdEncoding.EncodeToString(window), base64.URLEncoding.EncodeToString(window),
			strings.Trim(fmt.Sprintf("%d", window), "[]"), strings.Trim(strconv.Quote(string(window)), `"`),
		}
		if slices.ContainsFunc(encodings, func(encoding string) bool { return strings.Contains(text, encoding) }) {
			return true
		}
	}
	return false
}

func TestLogsAndStatusHoldNoSecret(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	septet, secrets := harness.BuildProgram(t, "septet"), map[string][]byte{}
	collectReplicaSecrets := func(stage string) {
		for number := 1; number <= devcluster.ReplicaCount; number++ {
			name := devcluster.ReplicaName(number)
			keys, err := keystore.Open(disk.Directory(cluster.Path(name, "keys")), nil)
			harness.Check(t, err)
			secrets[stage+" signing key of "+name], secrets[stage+" shares of "+name] = keys.Signing.Seed(), wire.Marshal(&keys.Threshold)
		}
	}
	collectReplicaSecrets("first")
	cluster.KillReplicas()
	for number := 1; number <= devcluster.ReplicaCount; number++ {
		_, err := cluster.StartReplicaProgram(number, septet, "replica", "run", "--log-level", "debug", "--log-json", "--config", cluster.Path(devcluster.ReplicaName(number), "replica.toml"))
		harness.Check(t, err)
	}
	agent := harness.StartProcess(t, cluster.Path("agent-debug.log"), septet, "agent", "--log-level", "debug", "--log-json", "--config", cluster.HostConfigPath())
	harness.WaitUntil(t, "the agent has written the files", func() error { return cluster.RunSeptet("cert", "verify", cluster.Path("hello")).Match(0) })

	var output strings.Builder
	run := func(exitCode int, arguments ...string) {
		result := cluster.RunSeptet(append(arguments, "--timeout", "100s")...).Expect(exitCode)
		output.WriteString(result.Stdout + result.Stderr)
	}
	tokenPath, joinedPath := cluster.Path("token"), cluster.Path("joined", "septet.toml")
	run(0, "token", "create", devcluster.HostGroup, "--out", tokenPath)
	run(0, "host", "join", "--token", tokenPath, "--name", "joined", "--datacenter", "dc1", "--config", joinedPath)
	run(3, "host", "join", "--token", tokenPath, "--name", "second", "--datacenter", "dc1", "--config", cluster.Path("second", "septet.toml"))
	// A secret in the wrong argument must not be quoted in the error.
	run(2, "status", "--config", tokenPath)
	run(2, "status", "--config", cluster.AdminKeyPath(1))
	run(2, "host", "join", "--token", cluster.AdminKeyPath(1), "--datacenter", "dc1")
	before := cluster.GetStatus()
	run(0, "member", "rotate", "r2")
	run(0, "shares", "refresh")
	cluster.WaitForStatus("the rotation and the resharing are complete", func(status harness.Status) bool {
		return status.Epoch > before.Epoch && status.Replicas[0].Status != nil && status.Replicas[0].Status.Sharing > 1
	})
	collectReplicaSecrets("second")

	token, err := client.ParseToken(strings.TrimSpace(harness.ReadFile(t, tokenPath)))
	harness.Check(t, err)
	secrets["token"] = token.Key.Seed()
	for _, path := range []string{cluster.AdminKeyPath(1), cluster.AdminKeyPath(2), cluster.Path("host", "host.key"), cluster.Path("joined", "host.key")} {
		key, err := config.LoadPrivateKey(path)
		harness.Check(t, err)
		secrets[path] = key.Seed()
	}
	leafKey, _ := pem.Decode([]byte(harness.ReadFile(t, cluster.Path("hello", "key.pem"))))
	secrets["leaf key"] = leafKey.Bytes
	for _, planted := range []string{harness.ReadFile(t, tokenPath), fmt.Sprintf("%v", token.Key), fmt.Sprintf("%x", token.Key)} {
		if !findSecret(planted, secrets["token"]) {
			t.Fatal("findSecret misses a planted secret")
		}
	}

	texts := map[string]string{"commands": output.String(), "agent": harness.ReadFile(t, agent.LogPath) + getBody(t, cluster.AgentStatusURL()+"/metrics")}
	for number := 1; number <= devcluster.ReplicaCount; number++ {
		text := harness.ReadFile(t, cluster.Replica(number).LogPath)
		if lastLine := cluster.Replica(number).ReadLogTail(1); !json.Valid([]byte(lastLine)) {
			t.Errorf("--log-json wrote %q", lastLine)
		}
		for _, path := range []string{"/", "/search", "/status.json", "/metrics"} {
			text += getBody(t, cluster.StatusURL(number)+path)
		}
		texts[devcluster.ReplicaName(number)] = text
	}
	for source, text := range texts {
		for name, secret := range secrets {
			if findSecret(text, secret) {
				t.Errorf("the output of %s holds the %s", source, name)
			}
		}
	}
}
