package blocking

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/base/sched"
	"github.com/lomafreight/septet/internal/host/peers"
	"github.com/lomafreight/septet/internal/host/statefile"
	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/verify"
	"github.com/lomafreight/septet/verify/verifytest"
)

// A hangingStorage blocks the writes of one file while its mutex is held, as a hung volume would.
type hangingStorage struct {
	fileStorage
	sync.Mutex
	hungSuffix string
}

func (s *hangingStorage) Update(suffix string, update func() []byte) error {
	if suffix == s.hungSuffix {
		s.Lock()
		defer s.Unlock()
	}
	return s.fileStorage.Update(suffix, update)
}

var rememberedRelays = []peers.Relay{{Address: "127.0.0.1:1"}}

// startHungClient returns a client with the chain and a new head of log, and with rememberedRelays. The storage is locked.
func startHungClient(t *testing.T, log *verifytest.Log, hungSuffix string) (*Client, *hangingStorage) {
	storage := &hangingStorage{fileStorage: fileStorage(filepath.Join(t.TempDir(), "state")), hungSuffix: hungSuffix}
	storage.Lock()
	config := Config{GenesisHash: log.Chain.GenesisHash(), Head: log.Commit(), Chain: log.Chain}
	return testutil.Must(newClient(config, options{storage: storage, relays: rememberedRelays})), storage
}

// hasCurrentFiles reports whether a restarted client has the head of log and rememberedRelays.
func hasCurrentFiles(log *verifytest.Log, storage *hangingStorage) bool {
	restarted := testutil.Must(New(Config{GenesisHash: log.Chain.GenesisHash(), Replicas: []string{"127.0.0.1:1"}, StateFile: string(storage.fileStorage)}))
	restarted.Close()
	return restarted.Head() != nil && restarted.Head().Tree == log.Head.Tree && restarted.Chain().Epoch() == log.Chain.Epoch() &&
		slices.Equal(restarted.core.Peers.ListRememberedRelays(), rememberedRelays)
}

func TestHungStateFileBlocksNoUpdateAndIsWrittenLater(t *testing.T) {
	t.Parallel()
	log := verifytest.NewLog(4)
	c, storage := startHungClient(t, log, "")
	defer c.Close()
	log.RotateKey(1)
	reply := &protocol.ChainReply{Links: log.Chain.LinksFrom(0), Head: log.Commit()}
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	testutil.RequireNoError(t, AwaitError(ctx, c, func(scope *sched.Scope, done func(error)) {
		c.core.Trust.ApplyChainReply(scope, c.core.Trust.NewChainCall(), reply, func(_ bool, err error) {
			c.core.Trust.SetBundle(&verify.Bundle{Encoded: []byte("changed")})
			c.core.Trust.SaveChangedBundle(scope, func() { done(cmp.Or(err, scope.Err())) })
		})
	}))
	storage.Unlock()
	for deadline := time.Now().Add(2 * time.Minute); !hasCurrentFiles(log, storage); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the state file is not written after the hang")
		}
	}
}

func TestCloseWaitsForASlowWriteAndNotForAHungOne(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		suffix string
		isHung bool
	}{"slow state file": {"", false}, "slow relay file": {".relays", false}, "hung state file": {"", true}, "hung relay file": {".relays", true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log := verifytest.NewLog(4)
			log.RotateKey(1)
			c, storage := startHungClient(t, log, test.suffix)
			if !test.isHung {
				time.AfterFunc(statefile.WaitTimeout+time.Second, storage.Unlock)
			}
			closed := make(chan struct{})
			go func() {
				defer close(closed)
				c.Close()
			}()
			select {
			case <-closed:
			case <-time.After(time.Minute):
				t.Fatal("Close still waits for the write")
			}
			if test.isHung {
				storage.Unlock()
				c.Close()
			}
			if !hasCurrentFiles(log, storage) {
				t.Error("the files are out of date after Close")
			}
		})
	}
}

func TestCloseOfACommandWaitsForAWriteUntilItsContextEnds(t *testing.T) {
	t.Parallel()
	for name, isCancelled := range map[string]bool{"running": false, "cancelled": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log := verifytest.NewLog(4)
			log.RotateKey(1)
			c, storage := startHungClient(t, log, "")
			if isCancelled {
				ctx, cancel := context.WithCancel(t.Context())
				cancel()
				c.CloseAndWait(ctx)
				storage.Unlock()
			} else {
				time.AfterFunc(closeSaveTimeout+time.Second, storage.Unlock)
			}
			c.CloseAndWait(t.Context())
			if !hasCurrentFiles(log, storage) {
				t.Error("the files are out of date after CloseAndWait")
			}
		})
	}
}
