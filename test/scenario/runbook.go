package scenario

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"

	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

// A Runbook runs the marked code blocks of a page in docs/runbooks against a Cluster, on a machine
// whose configuration holds no key. The test fails unless it uses every block.
type Runbook struct {
	cluster *Cluster
	manual  *harness.Manual
	// Directory is the working directory. It holds the admin keys alice.key, bob.key and carol.key.
	Directory string
}

// OpenRunbook reads docs/runbooks/name.md.
func (c *Cluster) OpenRunbook(name string) *Runbook {
	c.t.Helper()
	harness.RequirePrograms(c.t, "bash")
	r := &Runbook{c, harness.LoadManual(c.t, filepath.Join("..", "..", "docs", "runbooks", name+".md")), c.t.TempDir()}
	for i, admin := range []string{"alice", "bob", "carol"} {
		for _, extension := range []string{".key", ".pub"} {
			content := harness.ReadFile(c.t, strings.TrimSuffix(c.AdminKeyPath(i+1), ".key")+extension)
			harness.WriteFile(c.t, filepath.Join(r.Directory, admin+extension), content)
		}
	}
	c.RunSeptet("config", "create", "--config", filepath.Join(r.Directory, "septet.toml"), "--genesis", c.Path("genesis.pem")).Expect(0)
	return r
}

// buildScript returns a block with its environment. Each of variables is NAME=value.
func (r *Runbook) buildScript(block string, variables []string) string {
	script := "set -euo pipefail\ncd " + devcluster.QuoteForShell(r.Directory) + "\n"
	searchPath := filepath.Dir(r.cluster.Executable) + ":" + os.Getenv("PATH")
	for _, variable := range append([]string{"PATH=" + searchPath, "SEPTET_CONFIG=" + filepath.Join(r.Directory, "septet.toml")}, variables...) {
		name, value, _ := strings.Cut(variable, "=")
		script += "export " + name + "=" + devcluster.QuoteForShell(value) + "\n"
	}
	return script + block
}

// Try runs a block once, whatever its exit code.
func (r *Runbook) Try(name string, variables ...string) harness.Result {
	r.cluster.t.Helper()
	script := r.buildScript(r.manual.GetBlock(name), variables)
	return harness.RunCommand(r.cluster.t, exec.CommandContext(harness.NewContext(r.cluster.t), "bash", "-c", script))
}

// Run runs a block once, and expects success.
func (r *Runbook) Run(name string, variables ...string) harness.Result {
	r.cluster.t.Helper()
	return r.Try(name, variables...).Expect(0)
}

// WaitForOutput repeats a block until it succeeds and prints what the block NAME-output shows.
func (r *Runbook) WaitForOutput(name string, variables ...string) {
	r.cluster.t.Helper()
	harness.WaitUntil(r.cluster.t, "block "+name+" prints the documented output", func() error {
		result := r.Try(name, variables...)
		if err := result.Match(0); err != nil {
			return err
		}
		return r.MatchOutput(name, result.Stdout)
	})
}

// MatchOutput returns an error unless output contains each line of the block NAME-output, in which
// "..." stands for any text within a line and a run of spaces for any other.
func (r *Runbook) MatchOutput(name, output string) error {
	for line := range strings.Lines(r.manual.GetBlock(name + "-output")) {
		pattern := strings.ReplaceAll(regexp.QuoteMeta(strings.Join(strings.Fields(line), " ")), `\.\.\.`, ".*")
		if !regexp.MustCompile(strings.ReplaceAll(pattern, " ", " +")).MatchString(output) {
			return fmt.Errorf("no line matches %q in:\n%s", line, output)
		}
	}
	return nil
}

// StartReplicas runs a block, which is one command, as each of the given replicas with $DIR set.
func (r *Runbook) StartReplicas(name string, numbers ...int) {
	r.cluster.t.Helper()
	for _, number := range numbers {
		script := r.buildScript("exec "+r.manual.GetBlock(name), []string{"DIR=" + r.cluster.ReplicaPath(number)})
		_, err := r.cluster.StartReplicaProgram(number, "bash", "-c", script)
		harness.Check(r.cluster.t, err)
	}
}
