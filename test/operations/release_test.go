package operations

import (
	"debug/elf"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/test/harness"
)

// runBuild is not bound by harness.Timeout, since it may compile the standard library.
func runBuild(t *testing.T, environment []string, program string, arguments ...string) {
	t.Helper()
	command := exec.CommandContext(t.Context(), program, arguments...)
	command.Env = append(os.Environ(), environment...)
	harness.RunCommand(t, command).Expect(0)
}

// checkDevCluster runs `septet dev` in an empty directory, with nothing but executable on the PATH.
func checkDevCluster(t *testing.T, executable string) {
	t.Helper()
	directory := t.TempDir()
	const prelude = `cd "$0"; export PATH="$1"; `
	dev := harness.StartProcess(t, filepath.Join(directory, "log"), "sh", "-ec", prelude+`exec septet dev --base-port "$2"`,
		directory, filepath.Dir(executable), strconv.Itoa(harness.ReservePorts(t)))
	harness.WaitUntil(t, "septet dev is ready", func() error {
		if !dev.Running() {
			t.Fatalf("septet dev exited: %v", dev.Wait())
		}
		if !strings.HasSuffix(harness.ReadFile(t, dev.LogPath), "\nready\n") {
			return errors.New("it has not printed the line")
		}
		return nil
	})
	result := harness.Run(t, "sh", "-ec", prelude+`. septet-dev/env
		septet cert issue web --instance w1 --out w1 --timeout 100s >&2
		septet cert verify w1 >&2
		printf %s "$SEPTET_STATUS_URL"`, directory, filepath.Dir(executable)).Expect(0, "verified")
	requireFragments(t, getBody(t, result.Stdout), "Quorum margin")
	requireFragments(t, getBody(t, result.Stdout+"/style.css"), ".banner")
	harness.Check(t, dev.Stop())
}

func skipSlowBuild(t *testing.T) {
	testutil.SkipIfShort(t, "the test builds the program again")
}

func TestDevWorksAfterGoInstall(t *testing.T) {
	t.Parallel()
	skipSlowBuild(t)
	directory := t.TempDir()
	runBuild(t, []string{"GOBIN=" + directory}, "go", "install", "-buildvcs=false", "../../cmd/septet")
	checkDevCluster(t, filepath.Join(directory, "septet"))
}

func checkManualLinks(t *testing.T, directory string) {
	t.Helper()
	linkPattern := regexp.MustCompile(`\]\(([^):#]+)[)#]`)
	for _, pattern := range []string{"README.md", "CHANGELOG.md", "docs/*.md", "docs/*/*.md"} {
		for _, page := range testutil.Must(filepath.Glob(filepath.Join(directory, pattern))) {
			for _, link := range linkPattern.FindAllStringSubmatch(harness.ReadFile(t, page), -1) {
				if _, err := os.Stat(filepath.Join(filepath.Dir(page), link[1])); err != nil {
					t.Errorf("%s has a dead link: %v", page, err)
				}
			}
		}
	}
}

func TestReleaseArtifacts(t *testing.T) {
	t.Parallel()
	skipSlowBuild(t)
	harness.RequirePrograms(t, "bash", "dpkg-deb", "sha256sum", "tar")
	if runtime.GOOS != "linux" {
		testutil.SkipForMissingRequirement(t, "the package runs on Linux")
	}
	output, root, unpacked := t.TempDir(), t.TempDir(), t.TempDir()
	runBuild(t, []string{"DEBFULLNAME=A & B", "DEBEMAIL=packages@example.com"}, "../../deploy/release.sh", "v1.2.3-rc.1", output, "linux/"+runtime.GOARCH)
	harness.Run(t, "sh", "-ec", `cd "$0"; sha256sum --check SHA256SUMS`, output).Expect(0, ".deb: OK", ".tar.gz: OK")

	packagePath, archiveName := filepath.Join(output, "septet_1.2.3~rc.1_"+runtime.GOARCH+".deb"), "septet_1.2.3-rc.1_linux_"+runtime.GOARCH
	harness.Run(t, "dpkg-deb", "--field", packagePath, "Version", "Maintainer").Expect(0, "1.2.3~rc.1", "A & B <packages@example.com>")
	harness.Run(t, "dpkg-deb", "--contents", packagePath).Expect(0, "root/root", "septet-replica.service", "septet-agent.service", "septet-relay.service", "sysusers.d/septet.conf",
		"_septet", "septet.fish", "doc/septet/LICENSE", "doc/septet/CHANGELOG.md", "doc/septet/docs/operations.md", "alerts.yml")
	harness.Run(t, "dpkg-deb", "--extract", packagePath, root).Expect(0)
	harness.Run(t, "tar", "-C", unpacked, "-xf", filepath.Join(output, archiveName+".tar.gz")).Expect(0)
	checkManualLinks(t, filepath.Join(root, "usr/share/doc/septet"))
	executable := filepath.Join(root, "usr/bin/septet")
	for _, path := range []string{executable, filepath.Join(unpacked, archiveName, "septet")} {
		harness.Run(t, path, "version").Expect(0, "septet v1.2.3-rc.1 ")
		binary, err := elf.Open(path)
		harness.Check(t, err)
		if slices.ContainsFunc(binary.Progs, func(segment *elf.Prog) bool { return segment.Type == elf.PT_INTERP }) {
			t.Errorf("%s is linked dynamically", path)
		}
		harness.Check(t, binary.Close())
	}
	harness.Run(t, "bash", "-ec", `. "$0"; complete -p septet; "$1" __complete replica sa`,
		filepath.Join(root, "usr/share/bash-completion/completions/septet"), executable).Expect(0, "__start_septet", "safe-to-stop")
	checkDevCluster(t, executable)
}

func TestSystemdUnits(t *testing.T) {
	t.Parallel()
	harness.RequirePrograms(t, "systemd-analyze")
	// The thresholds are tenths of systemd's exposure level, on which an unhardened service has 9.6.
	for name, threshold := range map[string]string{"septet-replica.service": "20", "septet-agent.service": "35", "septet-relay.service": "20"} {
		// The verifier requires that the executable exists.
		unit := strings.ReplaceAll(harness.ReadFile(t, "../../deploy/systemd/"+name), "/usr/bin/septet", harness.BuildProgram(t, "septet"))
		path := harness.WriteFile(t, filepath.Join(t.TempDir(), name), unit)
		harness.Check(t, os.Chmod(path, 0o644))
		if result := harness.Run(t, "systemd-analyze", "verify", path).Expect(0); strings.Contains(result.Stdout+result.Stderr, name) {
			t.Errorf("systemd-analyze has remarks:\n%s%s", result.Stdout, result.Stderr)
		}
		harness.Run(t, "systemd-analyze", "security", "--offline=true", "--threshold="+threshold, path).Expect(0)
	}
}
