package agent

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/schema"
)

// refuseCalls makes every member refuse the calls for which isRefused holds.
func refuseCalls(cluster *mockcluster.Cluster, isRefused func(protocol.Message) bool) {
	cluster.SetFault(func(call mockcluster.Call) {
		if isRefused(call.Message) {
			call.Reply(mockcluster.Refuse(schema.Unavailable, "no quorum"))
		} else {
			call.Serve(call.Reply)
		}
	}, 1, 2, 3, 4, 5, 6, 7)
}

func hasType[T protocol.Message](message protocol.Message) bool {
	_, ok := message.(T)
	return ok
}

func makeFileService(instance, directory string) config.Service {
	return config.Service{Name: "web", Instance: instance, KeyType: "p256", Files: &config.Files{Directory: directory}}
}

// addConfigSource returns a function that makes a reload its configuration with other services. It returns before the reload ends.
func addConfigSource(a *agent) (reloadServices func(...config.Service)) {
	signals, hosts := make(chan os.Signal, 1), make(chan *config.Host, 1)
	a.configSource = ConfigSource{ReloadSignals: signals, LoadHost: func() (*config.Host, error) { return <-hosts, nil }}
	return func(services ...config.Service) {
		host := *a.host
		host.Services = services
		hosts <- &host
		signals <- nil
	}
}

// addSynchronousConfigSource is addConfigSource with a function that returns once the reload has ended. It replaces the logger.
func addSynchronousConfigSource(a *agent) (applyReload func(...config.Service)) {
	reloadServices, ended := addConfigSource(a), make(chan struct{})
	a.logger = slog.New(messageHandler(func(message string) {
		if message == "configuration reloaded" || strings.HasPrefix(message, "cannot reload") {
			ended <- struct{}{}
		}
	}))
	return func(services ...config.Service) {
		reloadServices(services...)
		<-ended
	}
}

func TestChangedInstanceKeepsItsCertificateWithoutAQuorum(t *testing.T) {
	t.Parallel()
	cluster, first, second := mockcluster.Start(t, time.Hour), makeFileService("a", t.TempDir()), makeFileService("a", t.TempDir())
	a := newTestAgent(&config.Host{Services: []config.Service{first}}, newTestClient(t, cluster, client.GenerateSigningKey()))
	reloadServices, getStatus := addConfigSource(a), runWithStatusListener(t, a)
	waitUntil(t, "the agent is ready", func() bool { return getStatus().Ready })
	refuseCalls(cluster, hasType[*protocol.Submit])
	expected := waitForFiles(t, a.client, first.Files.Directory, 0)
	reloadServices(second)
	if actual := waitForFiles(t, a.client, second.Files.Directory, 0); !actual.Leaf.Equal(expected.Leaf) {
		t.Errorf("the new directory has certificate %d, expected %d", actual.Receipt.Index, expected.Receipt.Index)
	}
	reloadServices(config.Service{Name: "web", Instance: "a", KeyType: "p256", Workload: new(config.Workload)})
	waitUntil(t, "the Workload API has the certificate", func() bool {
		i := a.instances.listInstances()[0]
		state, _ := i.getWorkloadState()
		return i.delivery == nil && state.Credential != nil && state.Credential.Leaf.Equal(expected.Leaf)
	})
}

func TestStoredCredentialIsLoadedOnceTheChainArrives(t *testing.T) {
	t.Parallel()
	original, directory := t.TempDir(), t.TempDir()
	cluster, first := startTestAgent(t, original)
	expected := waitForFiles(t, first, original, 0)
	testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(credentials.ResolveGeneration(original))))
	var isReachable atomic.Bool
	refuseCalls(cluster, func(message protocol.Message) bool {
		return !isReachable.Load() || !hasType[*protocol.GetChain](message)
	})
	a := newTestAgent(&config.Host{Services: []config.Service{makeFileService("w0", directory)}}, newTestClient(t, cluster, client.GenerateSigningKey()))
	getStatus := runWithStatusListener(t, a)
	getStatus()
	isReachable.Store(true)
	waitUntil(t, "the stored credential and CRL are in use", func() bool {
		status := getStatus()
		return status.Instances[0].Index == expected.Receipt.Index && status.RevocationList.Index > 0
	})
}

func TestInstanceWithoutFilesIsNotServedWithTheRootsOfTheStateFile(t *testing.T) {
	t.Parallel()
	cluster := mockcluster.Start(t, time.Hour)
	refuseCalls(cluster, hasType[*protocol.GetRevocationList])
	host := &config.Host{Services: []config.Service{{Name: "web", Instance: "a", KeyType: "p256", Workload: new(config.Workload)}}}
	a := newTestAgent(host, newTestClient(t, cluster, client.GenerateSigningKey()))
	getStatus := runWithStatusListener(t, a)
	waitUntil(t, "the certificate is issued", func() bool { return getStatus().Instances[0].Index != 0 })
	i := a.instances.listInstances()[0]
	if state, _ := i.getWorkloadState(); state.Credential != nil {
		t.Fatal("the certificate is served before a replica has supplied the roots")
	}
	refuseCalls(cluster, func(protocol.Message) bool { return false })
	waitUntil(t, "the certificate is served", func() bool {
		state, _ := i.getWorkloadState()
		return state.Credential != nil
	})
}

func TestStartOutlastsAHungRead(t *testing.T) {
	t.Parallel()
	hung, healthy := filepath.Join(t.TempDir(), "hung"), t.TempDir()
	host := &config.Host{Services: []config.Service{makeFileService("a", hung), makeFileService("b", healthy)}}
	a := newTestAgent(host, newTestClient(t, mockcluster.Start(t, time.Hour), client.GenerateSigningKey()))
	blocked, unblockRead := context.WithCancel(t.Context())
	defer unblockRead()
	a.findDeviceID = func(path string) deviceID {
		if path == hung {
			<-blocked.Done()
		}
		return findDeviceID(path)
	}
	getStatus := runWithStatusListener(t, a)
	waitUntil(t, "the healthy instance has a certificate", func() bool { return getStatus().Instances[1].Index != 0 })
}

func TestReloadReadsEveryFormerDirectoryBeforeItWrites(t *testing.T) {
	t.Parallel()
	cluster, directories := mockcluster.Start(t, time.Hour), []string{t.TempDir(), t.TempDir()}
	makeServices := func(first, second int) []config.Service {
		return []config.Service{makeFileService("w0", directories[first]), makeFileService("w1", directories[second])}
	}
	a := newTestAgent(&config.Host{Services: makeServices(0, 1)}, newTestClient(t, cluster, client.GenerateSigningKey()))
	var delaysNextRead atomic.Bool
	a.findDeviceID = func(path string) deviceID {
		if path == directories[0] && delaysNextRead.Swap(false) {
			time.Sleep(time.Second)
		} else if path == directories[1] && delaysNextRead.Load() {
			time.Sleep(100 * time.Millisecond) // The first read of directories[0] is thus that of its former instance.
		}
		return findDeviceID(path)
	}
	reloadServices, getStatus := addConfigSource(a), runWithStatusListener(t, a)
	waitUntil(t, "the agent is ready", func() bool { return getStatus().Ready })
	refuseCalls(cluster, hasType[*protocol.Submit])
	expected := []*client.Credential{waitForFiles(t, a.client, directories[0], 0), waitForFiles(t, a.client, directories[1], 0)}
	delaysNextRead.Store(true)
	reloadServices(makeServices(1, 0)...)
	for index, credential := range expected {
		waitUntil(t, fmt.Sprintf("the new directory of w%d has its certificate", index), func() bool {
			leaf, err := readDirectory(directories[1-index], credentials.ReadUnverifiedCertificate)
			return err == nil && leaf.Equal(credential.Leaf)
		})
	}
}

func TestCredentialIsAdoptedWhenAHungReadReturns(t *testing.T) {
	t.Parallel()
	original, directory := t.TempDir(), t.TempDir()
	cluster, first := startTestAgent(t, original)
	expected := waitForFiles(t, first, original, 0)
	testutil.RequireNoError(t, os.CopyFS(directory, os.DirFS(credentials.ResolveGeneration(original))))
	refuseCalls(cluster, hasType[*protocol.Submit])
	a := newTestAgent(&config.Host{Services: []config.Service{makeFileService("w0", directory)}}, newTestClient(t, cluster, client.GenerateSigningKey()))
	blocked, unblockRead := context.WithCancel(t.Context())
	defer unblockRead()
	a.findDeviceID = func(path string) deviceID {
		<-blocked.Done()
		return findDeviceID(path)
	}
	getStatus := runWithStatusListener(t, a)
	waitForProblem(t, getStatus, "no certificate has been delivered") // The read has timed out.
	unblockRead()
	waitUntil(t, "the stored credential is in use", func() bool { return getStatus().Instances[0].Index == expected.Receipt.Index })
}
