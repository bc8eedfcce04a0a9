package agent

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/spiffe/go-spiffe/v2/workloadapi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// A workloadFixture runs a restartable agent with a Workload API.
type workloadFixture struct {
	t           *testing.T
	cluster     *mockcluster.Cluster
	directory   string
	hostKey     []byte
	agent       *agent
	stopAgent   func()
	applyReload func(...config.Service)
}

func newWorkloadFixture(t *testing.T) *workloadFixture {
	t.Parallel()
	return &workloadFixture{t: t, cluster: mockcluster.Start(t, time.Hour), directory: makeShortDirectory(t), hostKey: client.GenerateSigningKey()}
}

func makeWorkloadService(name string) config.Service {
	return config.Service{Name: name, Instance: "a", KeyType: "p256", Workload: new(config.Workload)}
}

func (f *workloadFixture) makeServiceWithFiles(name string) config.Service {
	service := makeWorkloadService(name)
	service.Files = &config.Files{Directory: filepath.Join(f.directory, name)}
	return service
}

func (f *workloadFixture) startAgent(services ...config.Service) {
	host := &config.Host{StateDirectory: f.directory, Agent: config.Agent{WorkloadSocket: filepath.Join(f.directory, "socket")}, Services: services}
	c := testutil.Must(blocking.New(blocking.Config{GenesisHash: f.cluster.GenesisHash, Replicas: f.cluster.Addresses, HostKey: f.hostKey, StateFile: filepath.Join(f.directory, "chain")}))
	a, result := newTestAgent(host, c), make(chan error)
	f.agent, f.applyReload = a, addSynchronousConfigSource(a)
	ctx, cancel := context.WithCancel(f.t.Context())
	go func() { result <- a.run(ctx) }()
	f.stopAgent = sync.OnceFunc(func() {
		cancel()
		testutil.RequireNoError(f.t, <-result)
		c.Close()
	})
	f.t.Cleanup(f.stopAgent)
	waitUntil(f.t, "the Workload API answers", func() bool {
		_, err := workloadapi.FetchWITBundles(ctx, workloadapi.WithAddr("unix://"+host.Agent.WorkloadSocket))
		return status.Code(err) == codes.Unimplemented
	})
}

func (f *workloadFixture) fetchHints() (hints []string, err error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), time.Minute)
	defer cancel()
	svids, err := workloadapi.FetchX509SVIDs(ctx, workloadapi.WithAddr("unix://"+f.agent.host.Agent.WorkloadSocket))
	for _, svid := range svids {
		hints = append(hints, svid.Hint)
	}
	return hints, err
}

func (f *workloadFixture) waitForHints(expectedHints ...string) {
	f.t.Helper()
	waitUntil(f.t, "FetchX509SVID returns the expected hints", func() bool {
		hints, _ := f.fetchHints()
		return slices.Equal(hints, expectedHints)
	})
}

func (f *workloadFixture) expectResponse(expectedCode codes.Code, expectedHints ...string) {
	f.t.Helper()
	if hints, err := f.fetchHints(); status.Code(err) != expectedCode || !slices.Equal(hints, expectedHints) {
		f.t.Errorf("result is %q with error %v, expected %q with code %v", hints, err, expectedHints, expectedCode)
	}
}

func (f *workloadFixture) setOutage(isUnavailable bool) {
	refuseCalls(f.cluster, func(protocol.Message) bool { return isUnavailable })
}

func TestRestartedAgentWithholdsAnSVIDThatWasRevokedWhileItWasStopped(t *testing.T) {
	f := newWorkloadFixture(t)
	service := f.makeServiceWithFiles("web")
	f.startAgent(service)
	stored := waitForFiles(t, f.agent.client, service.Files.Directory, 0)
	f.stopAgent()
	f.cluster.Revoke(stored.Receipt.Index)
	refuseCalls(f.cluster, func(message protocol.Message) bool {
		if hasType[*protocol.GetRevocationList](message) {
			time.Sleep(500 * time.Millisecond)
		}
		return hasType[*protocol.Submit](message)
	})
	f.startAgent(service)
	f.expectResponse(codes.PermissionDenied)
}

func TestRestartDuringAnOutageKeepsTheDefaultSVID(t *testing.T) {
	f := newWorkloadFixture(t)
	withoutFiles, withFiles := makeWorkloadService("web"), f.makeServiceWithFiles("ledger")
	f.startAgent(withoutFiles, withFiles)
	waitForFiles(t, f.agent.client, withFiles.Files.Directory, 0)
	f.stopAgent()
	f.setOutage(true)

	f.startAgent(withFiles, withoutFiles)
	f.expectResponse(codes.OK, "ledger/a")
	f.stopAgent()

	f.startAgent(withoutFiles, withFiles)
	waitUntil(t, "the wait for a quorum ends", func() bool { return !f.agent.instances.listInstances()[0].getSnapshot().isConfirmingList })
	f.expectResponse(codes.Unavailable)
	f.setOutage(false)
	f.waitForHints("web/a", "ledger/a")
}

func (f *workloadFixture) refuseSubmissions(code schema.RefusalCode) {
	f.cluster.SetFault(func(call mockcluster.Call) {
		if hasType[*protocol.Submit](call.Message) {
			call.Reply(mockcluster.Refuse(code, "injected refusal"))
		} else {
			call.Serve(call.Reply)
		}
	}, 1, 2, 3, 4, 5, 6, 7)
}

// storeRevokedDefault writes the files of two services, revokes the certificate of the first, and makes renewals fail.
func (f *workloadFixture) storeRevokedDefault() (first, second config.Service) {
	first, second = f.makeServiceWithFiles("web"), f.makeServiceWithFiles("ledger")
	f.startAgent(first, second)
	stored := waitForFiles(f.t, f.agent.client, first.Files.Directory, 0)
	waitForFiles(f.t, f.agent.client, second.Files.Directory, 0)
	f.stopAgent()
	f.cluster.Revoke(stored.Receipt.Index)
	f.refuseSubmissions(schema.Unavailable)
	return first, second
}

func TestRevokedDefaultSVIDIsPendingUntilRenewal(t *testing.T) {
	f := newWorkloadFixture(t)
	f.startAgent(f.storeRevokedDefault())
	f.expectResponse(codes.PermissionDenied)
	f.setOutage(false)
	f.waitForHints("web/a", "ledger/a")
}

func TestStoredSVIDThatAReloadAddsIsPendingAfterItsRevocation(t *testing.T) {
	f := newWorkloadFixture(t)
	first, second := f.makeServiceWithFiles("web"), makeWorkloadService("ledger")
	f.startAgent(first)
	waitForFiles(t, f.agent.client, first.Files.Directory, 0)
	f.stopAgent()
	f.startAgent(second)
	f.waitForHints("ledger/a")
	f.refuseSubmissions(schema.Unavailable) // The restart releases the instance, so the reload requests a new certificate.
	f.applyReload(first, second)
	f.waitForHints("web/a", "ledger/a")
	added := f.agent.instances.listInstances()[0]
	index := added.getSnapshot().certificate.index
	f.cluster.Revoke(index)
	waitUntil(t, "the agent has the CRL", func() bool { return added.getSnapshot().revocationList.IsSerialRevoked(index) })
	f.expectResponse(codes.PermissionDenied)
}

func (f *workloadFixture) waitForRejection() {
	f.t.Helper()
	waitUntil(f.t, "the first instance is rejected", func() bool {
		first := f.agent.instances.listInstances()[0]
		return first.getLifecycle().isRunning() && client.FindRejection(first.identity.Err()) != nil
	})
}

func TestRejectedFirstInstanceNeverYieldsTheDefaultSVID(t *testing.T) {
	f := newWorkloadFixture(t)
	first, second := f.storeRevokedDefault()
	first.Files = nil
	f.refuseSubmissions(schema.Unauthorized)
	f.startAgent(first, second)
	f.waitForRejection()
	f.expectResponse(codes.Unavailable)
	f.setOutage(false)
	f.waitForHints("web/a", "ledger/a")

	f.stopAgent()
	f.refuseSubmissions(schema.Unavailable)
	f.startAgent(first, second)
	f.expectResponse(codes.Unavailable)
}

func TestDefaultSVIDFollowsOnlyTheOrderOfTheConfiguration(t *testing.T) {
	f := newWorkloadFixture(t)
	rejected, stored := makeWorkloadService("web"), f.makeServiceWithFiles("ledger")
	f.startAgent(stored)
	waitForFiles(t, f.agent.client, stored.Files.Directory, 0)
	f.refuseSubmissions(schema.Unauthorized)
	f.applyReload(stored, rejected)
	f.expectResponse(codes.OK, "ledger/a")
	f.applyReload(rejected, stored)
	f.waitForRejection()
	f.expectResponse(codes.Unavailable)

	f.stopAgent()
	f.setOutage(true)
	f.startAgent(rejected, stored)
	f.expectResponse(codes.Unavailable)
	f.applyReload(stored, rejected)
	f.expectResponse(codes.OK, "ledger/a")
}

// The reload replaces the first instance. Between the removal and the addition the second would be the default.
func TestReloadNeverShowsAMixtureOfTwoConfigurations(t *testing.T) {
	f := newWorkloadFixture(t)
	second := makeWorkloadService("ledger")
	f.startAgent(makeWorkloadService("web-0"), second)
	f.waitForHints("web-0/a", "ledger/a")
	reloads, endReloads := context.WithCancel(t.Context())
	go func() {
		defer endReloads()
		for number := range 20 {
			f.applyReload(makeWorkloadService(fmt.Sprint("web-", number+1)), second)
		}
	}()
	for reloads.Err() == nil {
		if hints, _ := f.fetchHints(); len(hints) > 0 && hints[0] == "ledger/a" {
			t.Errorf("the hints are %q, expected an instance of web first", hints)
		}
	}
	f.waitForHints("web-20/a", "ledger/a")
}

func TestRestoredSVIDWithoutACRLIsServedOnlyWithOmitCRL(t *testing.T) {
	f := newWorkloadFixture(t)
	service := f.makeServiceWithFiles("web")
	f.startAgent(service)
	waitForFiles(t, f.agent.client, service.Files.Directory, 0)
	f.stopAgent()
	testutil.RequireNoError(t, os.Remove(filepath.Join(service.Files.Directory, credentials.RevocationListFile)))
	f.setOutage(true)
	f.startAgent(service)
	f.expectResponse(codes.Unavailable)
	service.Workload = &config.Workload{OmitCRL: true}
	f.applyReload(service)
	f.expectResponse(codes.OK, "web/a")
}
