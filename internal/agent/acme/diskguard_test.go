package acme

import (
	"io/fs"
	"net/http"
	"sync"
	"testing"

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
	f := newFixture(t)
	directory := &blockingDirectory{FS: f.config.AccountDirectory}
	f.config.AccountDirectory = directory
	f.restartServer()
	first, second := f.newRegisteredClient(wiki), f.newRegisteredClient(wiki)
	first.HTTPClient = &http.Client{Timeout: 3 * diskTimeout}
	directory.mutex.Lock()
	unblockDirectory := sync.OnceFunc(directory.mutex.Unlock)
	defer unblockDirectory()

	created, err := f.createOrder(first) // It changes the most recently used account, which is stored.
	f.expectProblem("", err)
	_, _, err = first.CreateOrderCert(t.Context(), created.FinalizeURL, createCSR(generateKey(), wikiDNSName), true)
	f.expectProblem("", err)
	f.expectProblem("serverInternal", second.DeactivateReg(t.Context()))
	if err := f.server.Load().SetBindingKey(billing, make([]byte, 32)); err == nil {
		t.Fatalf("the new key of %v has no error, expected a timeout", billing)
	}
	testutil.Must(f.createOrder(second))
}

func TestTimedOutAccountChangeIsRolledBack(t *testing.T) {
	f := newFixture(t)
	directory := &blockingDirectory{FS: f.config.AccountDirectory}
	f.config.AccountDirectory = directory
	f.restartServer()
	c := f.newRegisteredClient(wiki)
	c.HTTPClient = &http.Client{Timeout: 3 * diskTimeout}
	directory.mutex.Lock()
	err := c.AccountKeyRollover(t.Context(), generateKey())
	directory.mutex.Unlock()
	f.expectProblem("serverInternal", err)

	f.waitForDiskOperation()
	f.newRegisteredClient(billing)
	f.restartServer()
	_, err = f.createOrder(c)
	f.expectProblem("", err)
}
