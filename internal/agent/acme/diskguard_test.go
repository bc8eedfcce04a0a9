package acme

import (
	"io/fs"
	"net/http"
	"sync"
	"testing"
	"time"

	acmeclient "golang.org/x/crypto/acme"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

// A blockingDirectory creates no file while mutex is locked.
type blockingDirectory struct {
	disk.FS
	mutex sync.Mutex
}

func (d *blockingDirectory) Create(name string, mode fs.FileMode) (disk.File, error) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.FS.Create(name, mode)
}

func TestHungAccountDirectoryStopsNoOrder(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	directory := f.useBlockingDirectory()
	first, second := f.newRegisteredClient(wiki), f.newRegisteredClient(wiki)
	first.HTTPClient = &http.Client{Timeout: 3 * maintenanceTimeout}
	directory.mutex.Lock()
	unblockDirectory := sync.OnceFunc(directory.mutex.Unlock)
	defer unblockDirectory()

	created, err := f.createOrder(first) // It changes the most recently used account, which is stored.
	f.expectProblem("", err)
	_, _, err = first.CreateOrderCert(t.Context(), created.FinalizeURL, createCSR(generateKey(), wikiDNSName), true)
	f.expectProblem("", err)
	f.requestTimeout.Store(int64(time.Second))
	f.expectProblem("serverInternal", second.DeactivateReg(t.Context()))
	f.requestTimeout.Store(0)
	if err := f.server.Load().SetBindingKey(billing, make([]byte, 32)); err == nil {
		t.Fatalf("the new key of %v has no error, expected a timeout", billing)
	}
	testutil.Must(f.createOrder(second))
}

func (f *fixture) useBlockingDirectory() *blockingDirectory {
	directory := &blockingDirectory{FS: f.config.AccountDirectory}
	f.config.AccountDirectory = directory
	f.restartServer()
	return directory
}

func TestAbandonedAccountChangeIsRolledBack(t *testing.T) {
	f := newFixture(t)
	directory := f.useBlockingDirectory()
	c := f.newRegisteredClient(wiki)
	directory.mutex.Lock()
	f.requestTimeout.Store(int64(time.Second))
	err := c.AccountKeyRollover(t.Context(), generateKey())
	f.requestTimeout.Store(0)
	directory.mutex.Unlock()
	f.expectProblem("serverInternal", err)

	f.waitForDiskOperation()
	f.newRegisteredClient(billing)
	f.restartServer()
	_, err = f.createOrder(c)
	f.expectProblem("", err)
}

func TestAccountsAreCreatedOnASlowDirectory(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	directory := f.useBlockingDirectory()
	existing := f.newRegisteredClient(billing)
	directory.mutex.Lock()
	var registrations sync.WaitGroup
	var created [3]*acmeclient.Client
	for index := range created {
		registrations.Go(func() { created[index] = f.newRegisteredClient(wiki) })
	}
	time.Sleep(maintenanceTimeout + time.Second)
	_, err := existing.GetReg(t.Context(), "")
	directory.mutex.Unlock()
	registrations.Wait()
	f.expectProblem("", err)
	f.restartServer()
	for _, c := range created {
		testutil.Must(f.createOrder(c))
	}
}
