package cli

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/doctor"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/schema"
)

func listLeafCommands(command *cobra.Command) []*cobra.Command {
	if !command.HasSubCommands() {
		return []*cobra.Command{command}
	}
	var leaves []*cobra.Command
	for _, subcommand := range command.Commands() {
		leaves = append(leaves, listLeafCommands(subcommand)...)
	}
	return leaves
}

func TestEveryCommandIsDocumentedWithValidExamples(t *testing.T) {
	manual, err := os.ReadFile("../../docs/cli.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, command := range listLeafCommands(newRootCommand()) {
		path := command.CommandPath()
		if !strings.Contains(string(manual), "`"+path+"`") {
			t.Errorf("docs/cli.md does not list `%s`", path)
		}
		if !strings.Contains(command.Example, path) {
			t.Errorf("%s has no example", path)
		}
		for word := range strings.FieldsSeq(command.Example) {
			if name, isFlag := strings.CutPrefix(word, "--"); isFlag && name != "" && command.Flag(name) == nil {
				t.Errorf("the example of %s uses the unknown flag %s", path, word)
			}
		}
	}
}

func runCommandLine(t *testing.T, commandLine string, expectedCode int, expectedOutput string) {
	t.Helper()
	var output strings.Builder
	if code := Run(t.Context(), strings.Fields(commandLine), &output, &output); code != expectedCode || !strings.Contains(output.String(), expectedOutput) {
		t.Errorf("septet %s exited with %d, expected %d and %q:\n%s", commandLine, code, expectedCode, expectedOutput, &output)
	}
}

func TestOfflineCommands(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv(config.HostEnvironmentVariable, "septet.toml")
	for _, name := range []string{"1", "2", "3", "4"} {
		runCommandLine(t, "replica init --dir r"+name+" --name R"+name+" --datacenter dc"+name+" --address r"+name+".invalid:7700", 0, "signing key")
	}
	const members = " r1/member.toml r2/member.toml r3/member.toml r4/member.toml"
	for _, test := range []struct {
		commandLine string
		code        int
		output      string
	}{
		{"version --json", 0, `"version":`},
		{"completion bash", 0, "septet"},
		{"cert issue --help", 0, "Exit codes"},
		{"cert renew", exitInvalidInput, "unknown command"},
		{"cert issue billing --out x", exitInvalidInput, `"instance" not set`},
		{"status", exitInvalidInput, "SEPTET_CONFIG"},
		{"dev --cert-lifetime 9s", exitInvalidInput, "expected 10s"},
		{"dev --base-port 65500", exitInvalidInput, "base port"},
		{"replica init --dir r1 --name r1 --datacenter dc --address a.invalid:1", exitInvalidInput, "already exists"},
		{"replica init --dir r5 --name r5 --datacenter dc --address a.invalid:1 --log-listen 80", exitInvalidInput, "listen address"},
		{"replica init --dir r5 --name r5 --datacenter dc --address a.invalid:1", 0, "signing key"},
		{"status --config r5/replica.toml", exitInvalidInput, "holds a replica's settings"},
		{"key generate a.key", 0, "a.pub"},
		{"key generate a.key", exitInvalidInput, "already exists"},
		{"key generate b.key", 0, "b.pub"},
		{"genesis create --domain x --admin a.key" + members, exitInvalidInput, `expected "PUBLIC KEY"`},
		{"genesis create --domain x --admin a.pub r1/member.toml" + members, exitInvalidInput, "two members are named r1"},
		{"genesis create --domain Example.Internal. --admin a.pub --retention 30d" + members, 0, "retention=30d"},
		{"genesis create --domain x --admin a.pub" + members, exitInvalidInput, "already exists"},
		{"genesis verify genesis.pem", exitFailure, "example.internal"},
		{"genesis sign genesis.pem --admin-key b.key", exitInvalidInput, "not an admin key"},
		{"genesis sign genesis.pem --admin-key a.key --admin-key a.key", 0, "1 present"},
		{"genesis verify genesis.pem --json", 0, `"approved":true`},
		{"genesis verify genesis.pem --hash " + strings.Repeat("00", 32), exitFailure, "expected 0000"},
		{"config create --genesis genesis.pem --admin-key a.key", 0, "wrote"},
		{"config check --json", 0, `"r4.invalid:7700"`},
		{"cert issue billing --instance b1 --out x", exitInvalidInput, "host_key"},
		{"group set g --service a_b", exitInvalidInput, "service pattern"},
		{"member replace r1", exitInvalidInput, "pairs"},
		{"host join --datacenter dc --token septet-token-AAAA", exitInvalidInput, "name of a token file"},
		{"host join --datacenter dc --token a.pub", exitInvalidInput, "a.pub"},
		{"request show genesis.pem", exitInvalidInput, `expected "SEPTET REQUEST"`},
	} {
		runCommandLine(t, test.commandLine, test.code, test.output)
	}
	if info, err := os.Stat("a.key"); err != nil || info.Mode() != secretMode {
		t.Errorf("a.key is %v, %v, expected mode 0600", info, err)
	}

	const service = "\n[[service]]\nname = 'web'\ninstance = 'w1'\n[service.files]\ndirectory = 'tls'\nowner = 'absent-owner'\n"
	settings, err := os.ReadFile("septet.toml")
	err = errors.Join(err, os.WriteFile("septet.toml", append(settings, service...), 0o600))
	if err != nil {
		t.Fatal(err)
	}
	runCommandLine(t, "config check", exitInvalidInput, "absent-owner")
}

func TestLeaderNeedsAMajorityOfAllMembers(t *testing.T) {
	for leaders, expected := range map[string]string{"r9 r9 r1 r1 r1 r1 -": "r1", "r1 r1 r1 - - - -": "", "r1 r1 r1 r2 r2 r2 r9": ""} {
		var statuses []client.MemberStatus
		for leader := range strings.FieldsSeq(leaders) {
			if leader == "-" {
				statuses = append(statuses, client.MemberStatus{Err: errors.New("unreachable")})
			} else {
				statuses = append(statuses, client.MemberStatus{Status: &client.Status{Leader: leader}})
			}
		}
		if leader, _ := doctor.FindMajority(statuses, func(status *client.Status) string { return status.Leader }); leader != expected {
			t.Errorf("reports %q gave leader %q, expected %q", leaders, leader, expected)
		}
	}
}

func TestStatusTextMergesRemarksAndRemovesControlCharacters(t *testing.T) {
	waiting := &client.Status{Phase: protocol.PhaseStarting, WaitingFor: "status from 1 more member"}
	lying := &client.Status{Phase: "\x1b[2J", WallTime: time.Time{}.Add(time.Hour), Evidence: []protocol.EvidenceStatus{{Member: "r1\x1b[2J", Kind: "equivocation", File: "e1"}}}
	text := (&clusterStatus{Quorum: 3, Replicas: []replicaStatus{
		{Member: schema.Member{Name: "r1"}, Status: waiting}, {Member: schema.Member{Name: "r2"}, Status: waiting},
		{Member: schema.Member{Name: "r3"}, Status: lying}, {Member: schema.Member{Name: "r4"}, Error: "connection refused"},
	}}).format(time.Time{}, time.Time{})
	isAbsent := func(fragment string) bool { return !strings.Contains(text, fragment) }
	expected := []string{"NO QUORUM", "r1, r2: waiting for status from 1 more member", "r3: holds evidence against r1", "r3: its clock is 1h0m0s ahead", "r4: connection refused"}
	if slices.ContainsFunc(expected, isAbsent) || !isAbsent("\x1b") {
		t.Errorf("status is %q, expected %q and no escape character", text, expected)
	}
}

func TestParseLookupName(t *testing.T) {
	for name, expected := range map[string]string{
		"Billing": "billing/", "billing.svc": "billing/", "billing.svc.example.internal.": "billing/",
		"b1.billing.svc.example.internal": "billing/b1", "r1.replica.example.internal": "r1.replica/", "svc": "svc/",
	} {
		if service, instance := parseLookupName(name, "example.internal"); service+"/"+instance != expected {
			t.Errorf("%s gave %s/%s, expected %s", name, service, instance, expected)
		}
	}
}
