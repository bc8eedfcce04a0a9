package test

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/test/harness"
)

// A machine is a directory that stands for one computer in the manual.
type machine struct {
	t         *testing.T
	directory string
	variables []string
}

func newMachine(t *testing.T, parent, name string, variables ...string) *machine {
	m := &machine{t, filepath.Join(parent, name), variables}
	harness.WriteFile(t, m.getPath(".machine"), name)
	return m
}

func (m *machine) getPath(name string) string { return filepath.Join(m.directory, name) }

// adaptScript moves the system directories of the manual into the machine's directory.
func (m *machine) adaptScript(script string) string {
	prelude := fmt.Sprintf("cd %q\nexport SEPTET_CONFIG=%q %s\n", m.directory, m.getPath("septet.toml"), strings.Join(m.variables, " "))
	return prelude + strings.NewReplacer("/var/lib/septet", m.directory, "/etc/septet", m.directory).Replace(script)
}

func (m *machine) runScript(script string) harness.Result {
	return runShell(m.t, m.directory, m.adaptScript(script))
}

func (m *machine) startScript(script string) {
	programs := filepath.Dir(harness.BuildProgram(m.t, "septet"))
	harness.StartProcess(m.t, m.getPath("log"), "bash", "-euc", fmt.Sprintf("PATH=%q:$PATH\n%s", programs, m.adaptScript(script)))
}

// sendFile copies a file that must not hold a private key to other machines.
func (m *machine) sendFile(name, targetName string, targets ...*machine) {
	content := harness.ReadFile(m.t, m.getPath(name))
	if strings.Contains(content, "PRIVATE KEY") {
		m.t.Fatalf("the manual copies the private key in %s", name)
	}
	for _, target := range targets {
		harness.WriteFile(m.t, target.getPath(targetName), content)
	}
}

// replaceInFile edits a file of the machine, as machines that share one loopback interface need.
func (m *machine) replaceInFile(name string, oldAndNew ...string) {
	harness.WriteFile(m.t, m.getPath(name), strings.NewReplacer(oldAndNew...).Replace(harness.ReadFile(m.t, m.getPath(name))))
}

func TestDeploymentManual(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "bash")
	manual, parent, basePort := harness.LoadManual(t, "../docs/deployment.md"), t.TempDir(), harness.ReservePorts(t)
	getAddress := func(offset int) string { return fmt.Sprint("127.0.0.1:", basePort+offset) }
	alice, bob, carol := newMachine(t, parent, "alice", "ADMIN=alice"), newMachine(t, parent, "bob", "ADMIN=bob"), newMachine(t, parent, "carol", "ADMIN=carol")
	deploy := newMachine(t, parent, "deploy")
	for name, admin := range map[string]*machine{"alice": alice, "bob": bob, "carol": carol} {
		admin.runScript(manual.GetBlock("admin-key")).Expect(0)
		admin.sendFile(name+".pub", name+".pub", alice)
	}
	var replicas []*machine
	for index, site := range []string{"ams", "ams", "ams", "fra", "fra", "par", "par"} {
		name, address := devcluster.ReplicaName(index+1), getAddress(index)
		replica := newMachine(t, parent, name, "NAME="+name, "SITE="+site, "ADDRESS="+address)
		replica.runScript(manual.GetBlock("replica-init")).Expect(0)
		replica.replaceInFile("replica.toml", "':", "'127.0.0.1:", "127.0.0.1:7701", getAddress(20+index), "127.0.0.1:7702", getAddress(40+index))
		replica.sendFile("member.toml", "members/"+name+".toml", alice)
		replicas = append(replicas, replica)
	}

	alice.runScript(manual.GetBlock("genesis-create")).Expect(0, "loss of ams leaves 4 members for a quorum of 5: WRITES", "loss of fra leaves 5 members for a quorum of 5: the cluster continues")
	alice.runScript("septet genesis verify genesis.pem").Expect(exitFailure)
	alice.sendFile("genesis.pem", "genesis.pem", bob)
	bob.runScript(manual.GetBlock("genesis-sign")).Expect(0)
	var genesis struct{ Hash string }
	bob.runScript("septet genesis verify genesis.pem --json").DecodeJSON(&genesis)
	bob.sendFile("genesis.pem", "genesis.pem", append(replicas, alice, deploy)...)
	for _, replica := range replicas {
		replica.startScript("GENESIS_HASH=" + genesis.Hash + "\n" + manual.GetBlock("replica-run"))
	}
	alice.runScript(manual.GetBlock("admin-config")).Expect(0)

	deploy.runScript(manual.GetBlock("operator-key")).Expect(0)
	deploy.sendFile("deploy.pub", "deploy.pub", alice)
	alice.runScript(manual.GetBlock("request-create")).Expect(0)
	alice.runScript(manual.GetBlock("request-submit")).Expect(exitRejected)
	alice.sendFile("deploy.request", "deploy.request", bob)
	bob.runScript(manual.GetBlock("request-sign")).Expect(0, `set operator "deploy"`)
	bob.sendFile("deploy.request", "deploy.request", alice)
	alice.runScript(manual.GetBlock("request-submit")).Expect(0, "committed")
	harness.WriteFile(t, deploy.getPath("groups.toml"), manual.GetBlock("groups-file"))
	deploy.runScript(manual.GetBlock("apply")).Expect(0, "dry run", "committed")

	hosts := make([]*machine, 1000)
	if testing.Short() || harness.RaceEnabled() {
		hosts = hosts[:20]
	}
	var joins errgroup.Group
	joins.SetLimit(8)
	for index := range hosts {
		name := fmt.Sprint("host-", index)
		host, script := newMachine(t, parent, name, "NAME="+name, "SITE=ams"), manual.GetBlock("host-join")
		deploy.sendFile("billing.token", "billing.token", host)
		joins.Go(func() error { return host.runScript(script).Match(0, "committed") })
		hosts[index] = host
	}
	harness.Check(t, joins.Wait())
	first, last := hosts[0], hosts[len(hosts)-1]
	first.runScript(manual.GetBlock("host-join")).Expect(0)
	defaults := config.DefaultHost().Agent
	first.replaceInFile("septet.toml", defaults.DNSListen, getAddress(60), defaults.StatusListen, getAddress(61))
	first.startScript(manual.GetBlock("agent-run"))
	harness.WaitUntil(t, "another host resolves the instance", func() error { return last.runScript("septet name lookup billing-api").Match(0, "10.1.0.7:8443") })
	harness.WaitUntil(t, "the agent has written the files", func() error { return first.runScript("septet cert verify billing-api").Match(0) })
	deploy.runScript(manual.GetBlock("token-revoke")).Expect(0)
}
