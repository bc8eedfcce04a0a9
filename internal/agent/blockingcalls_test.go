package agent

import (
	"context"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/lomafreight/septet/client"
	"github.com/lomafreight/septet/internal/config"
	"github.com/lomafreight/septet/internal/testing/mockcluster"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// The log message about a problem blocks the start or the delivery of its instance, as a hung volume would.
func TestBlockedInstancesStopNoOtherOnTheirDevice(t *testing.T) {
	t.Parallel()
	for message, breakFiles := range map[string]func(*config.Files){
		"cannot apply a setting":   func(files *config.Files) { files.RemovedPIDFile = "pid" },
		"cannot deliver the files": func(files *config.Files) { files.Owner = "absent-owner" },
	} {
		t.Run(message, func(t *testing.T) {
			t.Parallel()
			cluster, host := mockcluster.Start(t, time.Hour), new(config.Host)
			for index := range 2 * maxConcurrentStarts {
				host.Services = append(host.Services, makeFileService("w"+strconv.Itoa(index), t.TempDir()))
				breakFiles(host.Services[index].Files)
			}
			healthy := makeFileService("healthy", t.TempDir())
			host.Services = append(host.Services, healthy)
			blocked, unblock := context.WithCancel(t.Context())
			defer unblock()
			a := newAgent(host, newTestClient(t, cluster, client.GenerateSigningKey()), slog.New(messageHandler(func(logged string) {
				if strings.HasPrefix(logged, message) {
					<-blocked.Done()
				}
			})))
			getStatus := runWithStatusListener(t, a)
			waitForFiles(t, a.client, healthy.Files.Directory, 0)
			cluster.Revoke(1000)
			waitForFiles(t, a.client, healthy.Files.Directory, 1)
			if status := getStatus(); status.Ready {
				t.Errorf("the status is %+v, expected an unready agent", status)
			}
		})
	}
}

// makeHungKeyFile replaces path with a FIFO, and returns a function that gives key to the readers that wait for it.
func makeHungKeyFile(t *testing.T, path string) (writeKey func(key string)) {
	_ = os.Remove(path) // It may be absent.
	testutil.RequireNoError(t, syscall.Mkfifo(path, 0o600))
	return func(key string) { testutil.RequireNoError(t, os.WriteFile(path, []byte(key), 0o600)) }
}

func TestHungKeyFileBlocksNoStartOrReloadAndIsAppliedLater(t *testing.T) {
	t.Parallel()
	directory := makeShortDirectory(t)
	wiki := config.Service{Name: "wiki", Instance: "a", KeyType: "p256", ACME: &config.ACME{KeyFile: filepath.Join(directory, "key")}}
	web := makeFileService("a", t.TempDir())
	writeKey := makeHungKeyFile(t, wiki.ACME.KeyFile)
	host := &config.Host{StateDirectory: directory, Agent: config.Agent{ACMEListen: "127.0.0.1:0"}, Services: []config.Service{wiki, web}}
	a := newTestAgent(host, newTestClient(t, mockcluster.Start(t, time.Hour), client.GenerateSigningKey()))
	reloadServices, getStatus := addConfigSource(a), runWithStatusListener(t, a)
	getKey := func() []byte { return a.instances.getInstance(wiki.InstanceName()).listeners.Load().bindingKey }
	waitForFiles(t, a.client, web.Files.Directory, 0)
	waitForProblem(t, getStatus, "service.acme.key_file: "+errSettingUnread.Error())
	writeKey(strings.Repeat("A", 64))
	waitForProblem(t, getStatus, "")

	writeKey, web = makeHungKeyFile(t, wiki.ACME.KeyFile), makeFileService("a", t.TempDir())
	reloadServices(wiki, web)
	waitForFiles(t, a.client, web.Files.Directory, 0)
	waitForProblem(t, getStatus, errSettingUnread.Error())
	if len(getKey()) != 48 {
		t.Errorf("the key during the hang is %x, expected the previous one", getKey())
	}
	writeKey(strings.Repeat("A", 128))
	waitUntil(t, "the new key is in use", func() bool { return len(getKey()) == 96 })
}

func TestCheckNamesTheInstanceWhoseFileHangs(t *testing.T) {
	t.Parallel()
	hung := config.Service{Name: "wiki", Instance: "a", ACME: &config.ACME{KeyFile: filepath.Join(t.TempDir(), "key")}}
	defer makeHungKeyFile(t, hung.ACME.KeyFile)("")
	err := CheckServices(&config.Host{Services: []config.Service{hung, {Name: "web", Instance: "a", Workload: &config.Workload{User: "absent-user"}}}})
	expectError(t, err, "instance wiki/a: a file system or the user database has not answered")
	expectError(t, err, "absent-user")
}

// A hungFile can be read once, and then calls block.
type hungFile struct {
	isRead bool
	block  func()
}

func (f *hungFile) ReadAt([]byte, int64) (int, error) {
	if f.isRead {
		f.block()
	}
	f.isRead = true
	return 0, io.EOF
}

func TestHungRevocationFileBlocksNoOther(t *testing.T) {
	t.Parallel()
	a := newTestAgent(new(config.Host), newTestClient(t, mockcluster.Start(t, time.Hour), client.GenerateSigningKey()))
	var blocked sync.WaitGroup
	for range 2 {
		blocked.Add(1)
		go a.revocationFiles.restoreListFrom(a.client, &hungFile{block: func() { //nolint:errcheck // The read ends with the test.
			blocked.Done()
			<-t.Context().Done()
		}})
	}
	testutil.RequireNoError(t, runWithTimeout(time.Minute, blocked.Wait))
}

func TestDeletedFilesDoNotWaitForTheBackoffOfAReloadCommand(t *testing.T) {
	t.Parallel()
	service := makeFileService("a", filepath.Join(t.TempDir(), "tls"))
	service.Files.ReloadCommand = []string{"false"}
	a := newTestAgent(&config.Host{Services: []config.Service{service}}, newTestClient(t, mockcluster.Start(t, time.Hour), client.GenerateSigningKey()))
	a.logger = slog.New(messageHandler(func(message string) {
		if message == "cannot deliver the files" { // The delivery's task logs it.
			a.instances.getInstance(service.InstanceName()).delivery.retryDelay = time.Hour
		}
	}))
	getStatus := runWithStatusListener(t, a)
	waitForProblem(t, getStatus, "delivery failed")
	time.Sleep(3 * resourceCheckInterval)
	if count := a.instances.getInstance(service.InstanceName()).deliveryFailureCount.Load(); count > 2 {
		t.Errorf("the command has failed %d times, expected at most once for the certificate and once for the CRL", count)
	}
	testutil.RequireNoError(t, os.RemoveAll(service.Files.Directory))
	waitForFiles(t, a.client, service.Files.Directory, 0)
}

func TestAgentIsUnreadyUntilTheUsersOfClaimsAreKnown(t *testing.T) {
	t.Parallel()
	host := &config.Host{Agent: config.Agent{APISocket: filepath.Join(makeShortDirectory(t), "agent.sock")}}
	a := newTestAgent(host, newTestClient(t, mockcluster.Start(t, time.Hour), client.GenerateSigningKey()))
	a.claimRules.applyMutex.Lock() // This blocks the lookups, as a hung user database would.
	unblock := sync.OnceFunc(a.claimRules.applyMutex.Unlock)
	defer unblock()
	getStatus := runWithStatusListener(t, a)
	waitForProblem(t, getStatus, "septet run has no socket")
	unblock()
	waitForProblem(t, getStatus, "")
}
