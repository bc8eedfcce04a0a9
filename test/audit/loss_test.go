package audit

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/cli/devcluster"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/config/clientconfig"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/net/transport"
	"github.com/lomafreight/septet/schema"
	"github.com/lomafreight/septet/test/harness"
)

func waitForLearners(cluster *harness.Cluster, numbers ...int) {
	cluster.WaitForStatus("the learners have the log", func(status harness.Status) bool {
		return len(status.Replicas) > 0 && !slices.ContainsFunc(numbers, func(number int) bool {
			learner := status.Replicas[number-1].Status
			return learner == nil || learner.Phase != protocol.PhaseLearner
		})
	})
}

func eraseData(t *testing.T, cluster *harness.Cluster, numbers ...int) {
	for _, number := range numbers {
		harness.Check(t, os.RemoveAll(cluster.Path(devcluster.ReplicaName(number), "data")))
	}
}

func TestRecoveryKeepsTheNewestReceipt(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, devcluster.Options{})
	load := cluster.StartLoad()
	load.WaitForProgress(20)
	receiptPath := filepath.Join(cluster.IssueCertificate("billing", "newest"), "receipt.tlog-proof")
	cluster.KillReplicas()
	eraseData(t, cluster, 1, 2, 3)
	cluster.StartReplicas(1, 2, 3, 4, 5)
	waitForLearners(cluster, 1, 2, 3)
	cluster.RunSeptet("recover", "--abandon", "R5").Expect(exitUnavailable, "start r6, r7")
	cluster.RunSeptet("recover", "--abandon", "r9").Expect(exitInvalidInput, "no member named")
	cluster.RunSeptet("recover", "--abandon", "r5,r6,r7").Expect(exitInvalidInput, "quorum")

	cluster.StartReplicas(6, 7)
	cluster.WaitForStatus("r6 and r7 answer", func(status harness.Status) bool {
		return status.Replicas[5].Status != nil && status.Replicas[6].Status != nil
	})
	pipePath, receipt := filepath.Join(t.TempDir(), "pipe"), harness.ReadFile(t, receiptPath) // It can be read only once.
	harness.Check(t, syscall.Mkfifo(pipePath, 0o600))
	go func() { _ = os.WriteFile(pipePath, []byte(receipt), 0o600) }()
	cluster.RunSeptet("recover", "--receipt", pipePath, "--timeout", harness.Timeout.String()).Expect(0, "accepted", "keep every confirmed entry")
	waitUntilAllServe(cluster)
	cluster.CheckReceipts(1, load.Stop())
}

// The agent, its relay, a Go client and the command's state file have all seen entries that the mirror lacks.
func TestClientsResumeAfterARestoreFromALaggingMirror(t *testing.T) {
	const relayPortOffset, relayStatusPortOffset = 50, 51
	for _, test := range []struct {
		stateVersion uint16
		dropsEpoch   bool
	}{{2, false}, {2, true}, {3, false}, {3, true}, {4, false}, {4, true}} {
		t.Run(fmt.Sprintf("stateVersion=%d,dropsEpoch=%v", test.stateVersion, test.dropsEpoch), func(t *testing.T) {
			t.Parallel()
			cluster, mirrorPath, auditPath := harness.StartCluster(t, devcluster.Options{StateVersion: test.stateVersion}), t.TempDir(), t.TempDir()
			runReader(t, cluster, cluster.LogURL(1), "log", "mirror", mirrorPath).Expect(0)
			if test.stateVersion < 4 { // The hosts need incarnations, so the lost entries include the raise.
				harness.WaitUntil(t, "the version is raised", func() error { return cluster.RunSeptet("parameters", "set", "--state-version=4").Match(0) })
			}
			arguments := []string{"recover", "--timeout", harness.Timeout.String()}
			if test.dropsEpoch {
				rotateKey(cluster, 7)
			}
			growLog(cluster)
			lostDirectory := cluster.IssueCertificate("billing", "lost")
			goClient := cluster.OpenClient()
			identity, err := goClient.NewIdentity(client.IdentityConfig{Name: schema.InstanceName{Service: "orders", Instance: "o1"}, Address: "192.0.2.1:8443"})
			harness.Check(t, err)
			lost, err := identity.WaitForCredential(harness.NewContext(t))
			harness.Check(t, err)
			relayAddress, relayStatusAddress := cluster.Address(relayPortOffset), cluster.Address(relayStatusPortOffset)
			harness.WriteFile(t, cluster.HostConfigPath(), fmt.Sprintf("relays = [%q]\n", relayAddress)+harness.ReadFile(t, cluster.HostConfigPath()))
			harness.StartProcess(t, filepath.Join(t.TempDir(), "relay.log"), cluster.Executable,
				"relay", "--config", cluster.HostConfigPath(), "--listen", relayAddress, "--status-listen", relayStatusAddress)
			waitForReadiness(t, relayStatusAddress, http.StatusOK)
			cluster.StartReadyAgent()
			cluster.RunSeptet("name", "register", "unmirrored", "--instance", "u1", "--address", "192.0.2.2:8443").Expect(0)
			cluster.WaitForDNS("unmirrored.svc", dns.RcodeSuccess)
			cluster.RunSeptet("cert", "revoke", cluster.IssueCertificate("billing", "unmirrored")).Expect(0)
			var lostList *client.RevocationList
			harness.WaitUntil(t, "the client has the CRL", func() (err error) {
				lostList, err = goClient.GetRevocationList(harness.NewContext(t))
				if err == nil && lostList.Receipt.Index < lost.Receipt.Index {
					return errors.New("it precedes the revocation")
				}
				return err
			})
			runReader(t, cluster, cluster.LogURL(1), "audit", "--once", "--dir", auditPath).Expect(0)
			droppedMirrorPath := t.TempDir()
			runReader(t, cluster, cluster.LogURL(1), "log", "mirror", droppedMirrorPath).Expect(0)

			host, err := config.LoadHost(cluster.HostConfigPath())
			harness.Check(t, err)
			statePath := clientconfig.Build(host, nil).StateFile
			droppedState := harness.ReadFile(t, statePath)

			cluster.KillReplicas()
			restoreAllReplicas(t, cluster, mirrorPath)
			waitForReadiness(t, relayStatusAddress, http.StatusServiceUnavailable)
			cluster.RunSeptet(arguments...).Expect(exitFailure, "--accept-loss")
			cluster.RunSeptet(append(arguments, "--accept-loss")...).Expect(0, "accepted")

			cluster.WaitForDNS("unmirrored.svc", dns.RcodeNameError)
			cluster.WaitForDNS("orders.svc", dns.RcodeSuccess)
			waitForReadiness(t, relayStatusAddress, http.StatusOK)
			waitForRelayedRecovery(t, relayAddress)
			harness.WaitUntil(t, "the lost certificate is replaced", func() error {
				if identity.Credential() == lost {
					return errors.Join(errors.New("it is unchanged"), identity.Err())
				}
				return nil
			})
			cluster.CheckReceipts(1, []*client.Certificate{&identity.Credential().Certificate})
			list, err := goClient.GetRevocationList(harness.NewContext(t))
			harness.Check(t, err)
			if list.Receipt.Index <= lostList.Receipt.Index || !list.IsRevoked(lost.Leaf) {
				t.Errorf("the CRL has index %d, expected one after the dropped index %d that lists the lost certificate", list.Receipt.Index, lostList.Receipt.Index)
			}
			cluster.RunSeptet("cert", "verify", cluster.IssueCertificate("billing", "after")).Expect(0, "verified")
			harness.WriteFile(t, statePath, droppedState) // as on a host that has run no command since the recovery
			cluster.RunSeptet("cert", "verify", lostDirectory).Expect(exitFailure, "is not in the current log")
			harness.WriteFile(t, statePath, droppedState)
			cluster.RunSeptet("cert", "verify", lostDirectory, "--skip-revocation").Expect(exitFailure, "is not in the current log")
			runReader(t, cluster, cluster.LogURL(1), "audit", "--once", "--dir", auditPath).Expect(exitMisbehaviour, "loss: an admin recovery dropped entries")
			if names, err := os.ReadDir(filepath.Join(auditPath, "evidence")); err != nil || len(names) > 0 {
				t.Errorf("the evidence directory has %v and error %v, expected no evidence against correct members", names, err)
			}
			runReader(t, cluster, cluster.LogURL(1), "audit", "--once", "--dir", t.TempDir()).Expect(0, "entries 0 to")
			checkLossIsNoFork(t, cluster, droppedMirrorPath)
		})
	}
}

func waitForRelayedRecovery(t *testing.T, relayAddress string) {
	conn, err := transport.Dial(harness.NewContext(t), relayAddress, nil)
	harness.Check(t, err)
	defer conn.Close()
	isRecovery := func(link schema.EpochLink) bool { return link.Recovery != nil }
	harness.WaitUntil(t, "the relay serves the link of the recovery", func() error {
		message, err := conn.Call(&protocol.GetChain{})
		harness.Check(t, err)
		if reply, isReply := message.(*protocol.ChainReply); !isReply || !slices.ContainsFunc(reply.Links, isRecovery) {
			return fmt.Errorf("its reply is %+v", message)
		}
		return nil
	})
}

func TestClientRepeatsALostWithdrawalAndKeyRotation(t *testing.T) {
	t.Parallel()
	cluster, mirrorPath, ctx := harness.StartCluster(t, devcluster.Options{}), t.TempDir(), harness.NewContext(t)
	goClient := openProcessClient(t, cluster)
	removed, restored := schema.InstanceName{Service: "orders", Instance: "removed"}, schema.InstanceName{Service: "orders", Instance: "restored"}
	check := func(_ *schema.Receipt, err error) { harness.Check(t, err) }
	check(goClient.Register(ctx, removed, "192.0.2.1:8443"))
	check(goClient.Register(ctx, restored, "192.0.2.2:8443"))
	runReader(t, cluster, cluster.LogURL(1), "log", "mirror", mirrorPath).Expect(0)
	check(goClient.Release(ctx, removed))
	check(goClient.Deregister(ctx, restored))
	check(goClient.Register(ctx, restored, "192.0.2.2:8443"))
	check(goClient.RotateHostKey(ctx, client.GenerateSigningKey()))

	cluster.KillReplicas()
	restoreAllReplicas(t, cluster, mirrorPath)
	harness.WaitUntil(t, "the recovery is accepted", func() error { return cluster.RunSeptet("recover", "--accept-loss").Match(0, "accepted") })
	harness.WaitUntil(t, "the new key finds only the restored instance", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		answer, err := goClient.Resolve(ctx, client.Query{Service: "orders"})
		if err == nil && (len(answer.Endpoints) != 1 || answer.Endpoints[0].InstanceName != restored || answer.Head.Seal.Epoch < 2) {
			err = fmt.Errorf("the endpoints are %v", answer.Endpoints)
		}
		return err
	})
}

// The client may learn of the recovery before or after the command has registered the instance.
func TestRepeatedWithdrawalKeepsALaterRegistrationOfAnotherProgram(t *testing.T) {
	t.Parallel()
	cluster, mirrorPath, ctx := harness.StartCluster(t, devcluster.Options{}), t.TempDir(), harness.NewContext(t)
	goClient := openProcessClient(t, cluster)
	names := []schema.InstanceName{{Service: "orders", Instance: "registered"}, {Service: "orders", Instance: "removed"}}
	check := func(_ *schema.Receipt, err error) { harness.Check(t, err) }
	for _, name := range names {
		check(goClient.Register(ctx, name, "192.0.2.1:8443"))
	}
	runReader(t, cluster, cluster.LogURL(1), "log", "mirror", mirrorPath).Expect(0)
	for _, name := range names {
		check(goClient.Release(ctx, name))
	}

	cluster.KillReplicas()
	restoreAllReplicas(t, cluster, mirrorPath)
	harness.WaitUntil(t, "the recovery is accepted", func() error { return cluster.RunSeptet("recover", "--accept-loss").Match(0, "accepted") })
	waitUntilAllServe(cluster)
	cluster.RunSeptet("name", "register", "orders", "--instance", "registered", "--address", "192.0.2.2:8443").Expect(0)
	harness.WaitUntil(t, "the last withdrawal has removed only its own instance", func() error {
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		answer, err := goClient.Resolve(ctx, client.Query{Service: "orders"})
		if err == nil && (len(answer.Endpoints) != 1 || answer.Endpoints[0].InstanceName != names[0]) {
			err = fmt.Errorf("the endpoints are %v", answer.Endpoints)
		}
		return err
	})
}

// checkLossIsNoFork compares the mirrors of both branches without asking a member. The chain alone must explain the difference.
func checkLossIsNoFork(t *testing.T, cluster *harness.Cluster, droppedMirrorPath string) {
	mirrorPath, auditPath := t.TempDir(), t.TempDir()
	runReader(t, cluster, cluster.LogURL(1), "log", "mirror", mirrorPath).Expect(0)
	harness.Check(t, os.RemoveAll(filepath.Join(mirrorPath, "recoveries")))
	runReader(t, cluster, mirrorPath, "audit", "--once", "--skip-members", "--dir", auditPath, "--log", droppedMirrorPath).
		Expect(exitMisbehaviour, "loss: an admin recovery dropped entries")
	if names, _ := os.ReadDir(filepath.Join(auditPath, "evidence")); len(names) > 0 {
		t.Errorf("the evidence directory has %v, expected no evidence against correct members", names)
	}
}

func waitForReadiness(t *testing.T, address string, expectedStatusCode int) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprint(address, "/readyz answers ", expectedStatusCode), func() error {
		response, err := http.Get("http://" + address + "/readyz")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		if response.StatusCode != expectedStatusCode {
			return errors.New(response.Status)
		}
		return nil
	})
}
