//go:build linux

package workloads

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/spiffe/go-spiffe/v2/svid/jwtsvid"
	"github.com/spiffe/go-spiffe/v2/workloadapi"

	"github.com/lomafreight/septet/internal/agent/claimapi"
	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/test/harness"
)

func getRunBlock(t *testing.T, name string) string {
	return strings.NewReplacer("/run/septet/", "", `"batch"`, strconv.Quote(strconv.Itoa(os.Geteuid()))).Replace(harness.ReadManualBlock(t, "../../docs/run.md", name))
}

// startClaimHost returns a host with the manual's rule, followed by text.
func startClaimHost(t *testing.T, cluster *harness.Cluster, name, text string) *host {
	h := joinHost(t, cluster, name, "dc1")
	h.configureAgent(getRunBlock(t, "config") + text)
	h.startReadyAgent()
	h.waitForScript("test -S agent.sock", 0)
	return h
}

// A job is a running `septet run`.
type job struct {
	*devcluster.Process
	credentials, socketURL string
	commandPID             int
}

// startJob returns once the command runs. That exits with 7 on SIGUSR1.
func (h *host) startJob(name, arguments string) *job {
	j := &job{Process: h.startScript(name, fmt.Sprintf(`exec septet run --timeout %v %s -- sh -c '
		trap "exit 7" USR1; echo "$SEPTET_CREDENTIALS $SPIFFE_ENDPOINT_SOCKET $$" >%s.env; while :; do sleep 0.1; done'`, harness.Timeout, arguments, name))}
	harness.WaitUntil(h.t, "the command runs", func() error {
		content, _ := os.ReadFile(h.getPath(name + ".env"))
		_, err := fmt.Sscanf(string(content), "%s %s %d\n", &j.credentials, &j.socketURL, &j.commandPID)
		return err
	})
	h.t.Cleanup(func() { os.RemoveAll(filepath.Dir(j.credentials)) })
	return j
}

func (j *job) readSerial(t *testing.T) string {
	root, err := os.OpenRoot(credentials.ResolveGeneration(j.credentials))
	harness.Check(t, err)
	defer root.Close()
	certificate, err := credentials.ReadUnverifiedCertificate(root)
	harness.Check(t, err)
	return certificate.SerialNumber.String()
}

func (j *job) waitForRenewal(t *testing.T) {
	first := j.readSerial(t)
	harness.WaitUntil(t, "the certificate is renewed", func() error {
		if j.readSerial(t) == first {
			return errors.New("it has serial number " + first)
		}
		return nil
	})
}

func (j *job) requireSVID(t *testing.T, expectedPath string) {
	t.Helper()
	svids, err := workloadapi.FetchX509SVIDs(harness.NewContext(t), workloadapi.WithAddr(j.socketURL))
	harness.Check(t, err)
	if len(svids) != 1 || svids[0].ID.Path() != expectedPath {
		t.Fatalf("the SVIDs are %v, expected only %s", svids, expectedPath)
	}
}

func testRunGivesAnIdentityAndAName(t *testing.T, cluster *harness.Cluster) {
	h := startClaimHost(t, cluster, "run", "")
	h.runScript(getRunBlock(t, "run")).Expect(0, "report-daily.svc."+devcluster.Domain)
	h.runScript(`echo in | septet run report-a -- sh -c 'cat; printf "[%s]" "$1" "$2"; exit 42' sh '' --help`).Expect(42, "in\n[][--help]")
	h.runScript(`septet run report-a -- sh -c 'kill -TERM $$' || exit`).Expect(128 + int(syscall.SIGTERM))
	h.runScript(`for _ in 1 2 3; do septet run report-a --instance same --lifetime 20s -- sh -c 'septet cert verify "$SEPTET_CREDENTIALS"; ls "$SEPTET_CREDENTIALS"'; done`).Expect(0, "same.report-a.svc", "crl.pem")

	first, second := h.startJob("first", "report-web --instance one --address 10.1.0.1:80"), h.startJob("second", "build.ci --address 10.1.0.2:80")
	waitForAddresses(t, "one.report-web.svc", "10.1.0.1")
	waitForAddresses(t, "build.ci.ns", "10.1.0.2")
	first.requireSVID(t, "/svc/report-web")
	second.requireSVID(t, "/ns/ci/sa/build")
	first.waitForRenewal(t)
	h.runScript(fmt.Sprintf("septet log mirror mirror --log %s; cp -rL %s/current copy", cluster.LogURL(1), second.credentials)).Expect(0)
	harness.Run(t, "python3", "-B", "../../tools/verifier/verify_receipt.py", "--genesis-hash", cluster.Genesis.Hash().String(), "--chain", h.getPath("mirror", "chain"),
		"--certificate", h.getPath("copy", credentials.CertificateFile), h.getPath("copy", credentials.ReceiptFile)).Expect(0, "verified: certificate")

	harness.Check(t, syscall.Kill(first.PID(), syscall.SIGUSR1))
	if err := first.Wait(); err == nil || !strings.Contains(err.Error(), "exit status 7") {
		t.Errorf("the result of septet run is %v, expected the command's exit status 7", err)
	}
	if _, err := os.Stat(filepath.Dir(first.credentials)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("the directory of the credentials has error %v, expected it to be deleted", err)
	}
	second.Kill()
	waitForAddresses(t, "report-web.svc")
	waitForAddresses(t, "build.ci.ns")
	h.waitForScript(fmt.Sprintf("! grep -qs '^State:.[RS]' /proc/%d/status", second.commandPID), 0)
	harness.Check(t, os.Chtimes(filepath.Dir(second.credentials), time.Time{}, time.Now().Add(-time.Hour)))
	h.runScript("septet run report-a -- true; test ! -e " + second.credentials).Expect(0)
}

func testRunPassesOnUncommonSignals(t *testing.T, cluster *harness.Cluster) {
	h := startClaimHost(t, cluster, "run-signals", "")
	const realTimeSignal = syscall.Signal(37) // SIGRTMIN+3 stops a container with systemd.
	for _, signal := range []syscall.Signal{syscall.SIGABRT, syscall.SIGPWR, syscall.SIGVTALRM, realTimeSignal} {
		h.runScript(fmt.Sprintf(`septet run report-a -- sh -c 'trap "exit 7" %[1]d; kill -%[1]d $PPID; for i in $(seq 100); do sleep 0.1; done'`, signal)).Expect(7)
	}
}

func testRunSurvivesARestartOfTheAgent(t *testing.T, cluster *harness.Cluster) {
	h := startClaimHost(t, cluster, "run-restart", "")
	h.runScript("mkfifo stderr").Expect(0)
	reader := h.startScript("reader", "exec cat stderr")
	unread := h.startJob("unread", "report-unread 2>stderr")
	reader.Kill()
	kept, killed := h.startJob("kept", "report-kept --instance k --address 10.1.0.3:80"), h.startJob("killed", "report-killed --address 10.1.0.4:80")
	waitForAddresses(t, "report-killed.svc", "10.1.0.4")
	harness.Check(t, h.agent.Stop())
	killed.Kill()
	h.runScript("septet run report-a -- true").Expect(4, "is `septet agent` running?")
	h.startReadyAgent()
	kept.waitForRenewal(t)
	kept.requireSVID(t, "/svc/report-kept")
	unread.waitForRenewal(t)
	waitForAddresses(t, "report-killed.svc")
	waitForAddresses(t, "report-kept.svc", "10.1.0.3")
	search := h.runScript("septet audit --once --log "+cluster.LogURL(1)+"; septet log search report-kept --all").Expect(0, "Issue")
	if search.Match(0, "Deregister") == nil {
		t.Error("the restart has withdrawn the endpoint of a running command")
	}

	h.configureAgent(strings.Replace(getRunBlock(t, "config"), "report-*", "other", 1))
	harness.Check(t, syscall.Kill(h.agent.PID(), syscall.SIGHUP))
	waitForAddresses(t, "report-kept.svc")
	h.waitForScript("grep -q 'allows service report-kept' kept.log", 0)
}

func TestRunWithARefusedClaimFollowsTheCRLAfterARestart(t *testing.T) {
	cluster, _ := startCluster(t, time.Hour)
	h := startClaimHost(t, cluster, "run-refused", "")
	refused, peer := h.startJob("refused", "report-refused --instance r"), h.startJob("peer", "report-peer --instance p")
	h.runScript("cp -L " + peer.credentials + "/cert.pem peer.pem").Expect(0)
	harness.Check(t, h.agent.Stop())
	cluster.RunSeptet("instance", "revoke", "report-refused", "--instance", "r", "--timeout", harness.Timeout.String()).Expect(0)
	h.startReadyAgent()
	h.waitForScript("grep -q revoked refused.log", 0)
	verifyPeer := fmt.Sprintf("openssl verify -crl_check -CAfile %[1]s/bundle.pem -CRLfile %[1]s/crl.pem peer.pem", refused.credentials)
	h.runScript(verifyPeer).Expect(0)
	cluster.RunSeptet("instance", "revoke", "report-peer", "--instance", "p", "--timeout", harness.Timeout.String()).Expect(0)
	h.waitForScript("{ "+verifyPeer+" 2>&1 || true; } | grep 'certificate revoked'", 0)

	address := workloadapi.WithAddr(refused.socketURL)
	harness.WaitUntil(t, "the Workload API serves bundles", func() error {
		_, err := workloadapi.FetchX509Bundles(harness.NewContext(t), address)
		return err
	})
	harness.WaitUntil(t, "the Workload API refuses a JWT without asking the cluster", func() error {
		if _, err := workloadapi.FetchJWTSVID(harness.NewContext(t), jwtsvid.Params{Audience: "test"}, address); !strings.Contains(fmt.Sprint(err), "its claim is not held") {
			return fmt.Errorf("the error is %w", err)
		}
		return nil
	})
}

func TestStoppedRunKeepsItsInstanceThroughARestart(t *testing.T) {
	cluster, _ := startCluster(t, time.Hour)
	h := startClaimHost(t, cluster, "run-stopped", "")
	const arguments = "report-stopped --instance s --address "
	stopped, ended := h.startJob("stopped", arguments+"10.1.0.21:80"), h.startJob("ended", "report-ended --instance e --address 10.1.0.22:80")
	waitForAddresses(t, "report-ended.svc", "10.1.0.22")
	h.waitForScript("grep -rq report-ended --include claims.json .", 0)
	harness.Check(t, syscall.Kill(stopped.PID(), syscall.SIGSTOP))
	harness.Check(t, h.agent.Stop())
	ended.Kill()
	h.startReadyAgent()
	waitForAddresses(t, "report-ended.svc") // The agent has released the instances that it does not await.
	h.runScript("septet run --timeout 1m "+arguments+"10.1.0.23:80 -- true").Expect(3, "holds instance report-stopped/s")
	waitForAddresses(t, "report-stopped.svc", "10.1.0.21")
	stopped.Kill()
	waitForAddresses(t, "report-stopped.svc")
	h.runScript("septet run --timeout 1m " + arguments + "10.1.0.23:80 -- true").Expect(0)
}

func TestRunTakesTheOnlyInstanceOfADeadHost(t *testing.T) {
	cluster, _ := startCluster(t, time.Hour) // The lease outlasts the test.
	const arguments = "report-singleton --instance primary --address "
	first, second := startClaimHost(t, cluster, "run-dead", ""), startClaimHost(t, cluster, "run-successor", "")
	first.startJob("first", arguments+"10.1.0.11:80")
	first.agent.Kill()
	second.waitForScript("septet run "+arguments+"10.1.0.12:80 -- true || { sleep 1; false; }", 0)
	second.startJob("second", arguments+"10.1.0.12:80")
	waitForAddresses(t, "report-singleton.svc", "10.1.0.12")
}

func testRunRefusalsAffectNoOtherInstance(t *testing.T, cluster *harness.Cluster) {
	cluster.RunSeptet("group", "set", "claims", "--service", "report-*", "--network", "10.1.0.0/16", "--timeout", harness.Timeout.String()).Expect(0)
	h := joinGroup(t, cluster, "claims", "run-refusals", "dc1")
	h.configureAgent(getRunBlock(t, "config") + "max_instances = 2\n" + formatService("report-fixed", "f", "10.1.0.5:80"))
	h.startReadyAgent()
	h.waitForScript("test -S agent.sock", 0)
	h.startJob("held", "report-held --instance h --address 10.1.0.6:80")
	for _, c := range []struct {
		arguments string
		exitCode  int
		message   string
	}{
		{"billing", 3, "no [[claim]]"}, {"report-a.prod", 3, "no [[claim]]"}, {"build.ci", 3, "not granted service"},
		{"report-a --address 10.2.0.1:80", 3, "not granted address"},
		{"report-fixed --instance f", 3, "in the agent's configuration"}, {"report-held --instance h", 3, "holds instance report-held/h"},
		{"report_a", 2, "not a DNS label"}, {"report-a --address nowhere", 2, "not IP:port"}, {"report-a --lifetime 1s", 2, "at least 10s"},
	} {
		h.runScript("septet run --timeout 1m "+c.arguments+" -- touch started").Expect(c.exitCode, c.message)
	}
	const commandInstance = " report-manual --instance m "
	// The agent has the absence of the instance in its cache when the command registers it.
	h.runScript("septet run --timeout 1m" + commandInstance + "-- true").Expect(0)
	for _, flags := range []string{"", "--address 10.1.0.10:80"} {
		h.runScript("septet name deregister --timeout 1m"+commandInstance+"; sleep 1; septet name register --timeout 1m --address 10.1.0.9:80"+commandInstance+
			"&& septet run --timeout 1m"+commandInstance+flags+" -- touch started").Expect(3, "already has the endpoint 10.1.0.9:80")
	}
	waitForAddresses(t, "report-manual.svc", "10.1.0.9")
	h.runScript("septet name deregister --timeout 1m" + commandInstance + "&& for _ in 1 2 3; do septet run --timeout 1m --address 10.1.0.10:80" + commandInstance + "-- sleep 1; done").Expect(0)
	h.runScript("septet run report-a touch started").Expect(2, "then --")
	h.runScript("septet run report-a -- no-such-command").Expect(127, "not found")
	h.runScript("test ! -e started").Expect(0)
	for _, body := range []string{"", "[]", `{"service": "report-a", "instance": "a", "user": "root"}`, `{"service": "report-a", "instance": "../a"}`, `{"service": "report-a", "instance": "a"} {}`} {
		h.runScript("curl -s -w '%{http_code}' --unix-socket agent.sock http://agent/v1/claims -d '"+body+"'").Expect(0, `{"error":`, "400")
	}
	h.runScript("curl -s -w '%{http_code}' -X POST --unix-socket agent.sock http://agent/v1/claims/report-fixed/f/workload-api").Expect(0, "403")

	h.startScript("curl", "exec "+strings.TrimSpace(getRunBlock(t, "api"))+" >updates")
	harness.WaitUntil(t, "curl has the files", func() error {
		var update claimapi.Update
		content, _ := os.ReadFile(h.getPath("updates"))
		if err := json.NewDecoder(strings.NewReader(string(content))).Decode(&update); err != nil || update.Files[credentials.KeyFile] == "" {
			return fmt.Errorf("the first update has error %q: %w", update.Error, err)
		}
		return nil
	})
	h.runScript("septet run report-a -- true").Expect(3, "claim.max_instances is 2")
	h.waitForAgent("")
	waitForAddresses(t, "report-fixed.svc", "10.1.0.5")
	waitForAddresses(t, "report-held.svc", "10.1.0.6")
	waitForAddresses(t, "report-weekly.svc", "10.1.0.7")
}

func TestRunRefusesARegisteredInstanceUnderStateVersion4(t *testing.T) {
	cluster, _ := startClusterWithOptions(t, devcluster.Options{CertificateLifetime: 10 * time.Minute, StateVersion: 4})
	h := startClaimHost(t, cluster, "run", "")
	h.runSeptet("name", "register", "report-a", "--instance", "m", "--address", "10.1.0.9:80").Expect(0)
	h.runScript("septet run --timeout 1m report-a --instance m --address 10.1.0.10:80 -- true").Expect(3, "already has the endpoint 10.1.0.9:80")
	h.runScript("for _ in 1 2; do septet run --timeout 1m report-a --instance free --address 10.1.0.10:80 -- true; done").Expect(0)
	waitForAddresses(t, "report-a.svc", "10.1.0.9")
}
