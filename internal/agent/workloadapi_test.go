package agent

import (
	"context"
	"crypto"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/spiffe/go-spiffe/v2/workloadapi"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/host/blocking"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// A workloadFixture runs a restartable agent with a Workload API.
type workloadFixture struct {
	t              *testing.T
	cluster        *mockcluster.Cluster
	directory      string
	hostKey        []byte
	agent          *agent
	stopAgent      func()
	reloadServices func(...config.Service)
}

func newWorkloadFixture(t *testing.T) *workloadFixture {
	t.Parallel()
	directory := testutil.Must(os.MkdirTemp("", "septet")) // t.TempDir exceeds the length of a socket path
	t.Cleanup(func() { os.RemoveAll(directory) })
	return &workloadFixture{t: t, cluster: mockcluster.Start(t, time.Hour), directory: directory, hostKey: client.GenerateSigningKey()}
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
	f.agent, f.reloadServices = a, addConfigSource(a)
	ctx, cancel := context.WithCancel(f.t.Context())
	go func() { result <- a.run(ctx) }()
	f.stopAgent = sync.OnceFunc(func() {
		cancel()
		testutil.RequireNoError(f.t, <-result)
		c.Close()
	})
	f.t.Cleanup(f.stopAgent)
	waitUntil(f.t, "the Workload API answers", func() bool {
		_, err := workloadapi.FetchJWTBundles(ctx, workloadapi.WithAddr("unix://"+host.Agent.WorkloadSocket))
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
	waitUntil(t, "the wait for a quorum ends", func() bool { return !f.agent.instanceSet.Load().instances[0].getSnapshot().isConfirmingList })
	f.expectResponse(codes.Unavailable)
	f.setOutage(false)
	f.waitForHints("web/a", "ledger/a")
}

func TestDefaultSVIDThatExpiredWhileTheAgentWasStoppedIsAwaited(t *testing.T) {
	f := newWorkloadFixture(t)
	service := f.makeServiceWithFiles("web")
	f.startAgent(service)
	stored := waitForFiles(t, f.agent.client, service.Files.Directory, 0)
	for startOffset, expected := range map[time.Duration]bool{-time.Second: false, time.Second: true} {
		restarted := &instance{
			agent: f.agent, identity: f.agent.instanceSet.Load().instances[0].identity, isRestored: true,
			current: snapshot{credential: stored}, startedAt: stored.Leaf.NotAfter.Add(startOffset),
		}
		if state, _ := restarted.getWorkloadState(); state.IsPending != expected {
			t.Errorf("IsPending is %t for a start at NotAfter + %v, expected %t", state.IsPending, startOffset, expected)
		}
	}
}

func TestInstanceThatAReloadAddsDuringAnOutageDoesNotBlockLaterOnes(t *testing.T) {
	f := newWorkloadFixture(t)
	f.startAgent(makeWorkloadService("ledger"))
	f.waitForHints("ledger/a")
	f.setOutage(true)
	replaced := f.agent.instanceSet.Load().replaced
	f.reloadServices(makeWorkloadService("web"), makeWorkloadService("ledger"))
	<-replaced
	f.waitForHints("ledger/a")
}

func TestRejectedInstanceDoesNotBlockLaterOnesDuringAnOutage(t *testing.T) {
	f := newWorkloadFixture(t)
	rejected, granted := makeWorkloadService("web"), f.makeServiceWithFiles("ledger")
	f.startAgent(granted)
	waitForFiles(t, f.agent.client, granted.Files.Directory, 0)
	f.stopAgent()
	f.refuseSubmissions(schema.Unauthorized)
	f.startAgent(rejected, granted)
	waitUntil(t, "the rejection is recorded without a caller", f.agent.instanceSet.Load().instances[0].wasRejected.Load)
	f.setOutage(true)
	replaced := f.agent.instanceSet.Load().replaced
	rejected.KeyType = "ed25519" // The new Identity has no error.
	f.reloadServices(rejected, granted)
	<-replaced
	f.expectResponse(codes.OK, "ledger/a")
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

func TestRevokedDefaultSVIDIsPendingUntilRejection(t *testing.T) {
	f := newWorkloadFixture(t)
	first, second := f.storeRevokedDefault()
	f.startAgent(first, second)
	f.expectResponse(codes.PermissionDenied)
	f.refuseSubmissions(schema.Unauthorized)
	f.waitForHints("ledger/a")

	f.setOutage(true)
	replaced := f.agent.instanceSet.Load().replaced
	first.Address = "192.0.2.1:80" // The new Identity has no error.
	f.reloadServices(first, second)
	<-replaced
	f.expectResponse(codes.OK, "ledger/a")
}

func TestRevokedSVIDThatAReloadAddsDoesNotBlockLaterOnes(t *testing.T) {
	f := newWorkloadFixture(t)
	first, second := f.storeRevokedDefault()
	f.startAgent(second)
	replaced := f.agent.instanceSet.Load().replaced
	f.reloadServices(first, second)
	<-replaced
	f.waitForHints("ledger/a")
}

func TestExpiredDefaultSVIDStaysPendingAfterATransientError(t *testing.T) {
	f := newWorkloadFixture(t)
	service := f.makeServiceWithFiles("web")
	f.startAgent(service)
	stored := waitForFiles(t, f.agent.client, service.Files.Directory, 0)
	identity := testutil.Must(f.agent.client.NewIdentity(blocking.IdentityConfig{
		Name:        schema.InstanceName{Service: "web", Instance: "b"},
		GenerateKey: func() (crypto.Signer, error) { return nil, context.DeadlineExceeded },
	}))
	waitUntil(t, "the renewal fails", func() bool { return identity.Err() != nil })
	restarted := &instance{
		agent: f.agent, identity: identity, isRestored: true,
		current: snapshot{credential: stored}, startedAt: stored.Leaf.NotAfter.Add(time.Second),
	}
	if state, _ := restarted.getWorkloadState(); !state.IsPending {
		t.Errorf("IsPending is false after the error %v, expected true", state.Err)
	}
}

func (f *workloadFixture) waitForSkippedFile(service string, isListed bool) {
	f.t.Helper()
	waitUntil(f.t, "the skipped instances are stored", func() bool {
		data, err := os.ReadFile(filepath.Join(f.directory, skippedFileName))
		return err == nil && strings.Contains(string(data), service) == isListed
	})
}

func TestRejectionSurvivesRestartsUntilTheNextCertificate(t *testing.T) {
	f := newWorkloadFixture(t)
	first, second := f.storeRevokedDefault()
	f.refuseSubmissions(schema.Unauthorized)
	f.startAgent(first, second)
	f.waitForSkippedFile("web", true)
	f.refuseSubmissions(schema.Unavailable)
	for range 2 {
		f.stopAgent()
		f.startAgent(first, second)
		f.waitForHints("ledger/a")
	}
	f.setOutage(false)
	f.waitForHints("web/a", "ledger/a")
	f.waitForSkippedFile("web", false)
}

func (f *workloadFixture) applyReload(services ...config.Service) {
	replaced := f.agent.instanceSet.Load().replaced
	f.reloadServices(services...)
	<-replaced
}

// expectPendingAfterRevocation revokes the certificate of the first instance while renewals fail.
func (f *workloadFixture) expectPendingAfterRevocation() {
	f.t.Helper()
	f.waitForHints("web/a", "ledger/a")
	f.refuseSubmissions(schema.Unavailable)
	first := f.agent.instanceSet.Load().instances[0]
	index := first.getSnapshot().certificate.index
	f.cluster.Revoke(index)
	waitUntil(f.t, "the agent has the CRL", func() bool { return first.getSnapshot().revocationList.IsSerialRevoked(index) })
	f.expectResponse(codes.PermissionDenied)
}

func TestStoredSVIDThatAReloadAddsIsPendingAfterItsRevocation(t *testing.T) {
	f := newWorkloadFixture(t)
	first, second := f.makeServiceWithFiles("web"), makeWorkloadService("ledger")
	f.startAgent(first)
	waitForFiles(t, f.agent.client, first.Files.Directory, 0)
	f.stopAgent()
	f.startAgent(second)
	f.applyReload(first, second)
	time.Sleep(firstCredentialTimeout)
	f.expectPendingAfterRevocation()
}

func TestCorrectedRejectionDoesNotApplyToALaterRevocation(t *testing.T) {
	f := newWorkloadFixture(t)
	first, second := makeWorkloadService("web"), makeWorkloadService("ledger")
	f.startAgent(first, second)
	f.waitForHints("web/a", "ledger/a")
	f.refuseSubmissions(schema.Unauthorized)
	rejected := first
	rejected.Address = "192.0.2.1:80"
	f.applyReload(rejected, second)
	waitUntil(t, "the rejection is recorded", f.agent.instanceSet.Load().instances[0].wasRejected.Load)
	f.applyReload(first, second)
	f.expectPendingAfterRevocation()
}
