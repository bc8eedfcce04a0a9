package blocking

import (
	"context"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
	"github.com/lomafreight/septet/internal/testing/testutil"
	"github.com/lomafreight/septet/verify"
	"github.com/lomafreight/septet/verify/verifytest"
)

// The test holds saveMutex, as a write to a hung volume would.
func TestHungStateFileBlocksNoUpdateAndIsWrittenLater(t *testing.T) {
	t.Parallel()
	log, path := verifytest.NewLog(4), filepath.Join(t.TempDir(), "state")
	trust := openTrustStore(t, log, path)
	log.RotateKey(1)
	reply := &protocol.ChainReply{Genesis: log.Chain.Genesis(), Links: log.Chain.LinksFrom(0), Head: log.Commit()}
	trust.saveMutex.Lock()
	results := make(chan error, 1)
	go func() {
		_, err := trust.applyChainReply(trust.newChainCall(), reply)
		trust.bundle.Store(&verify.Bundle{Encoded: []byte("changed")})
		trust.saveChangedBundle()
		results <- err
	}()
	select {
	case err := <-results:
		if err != nil {
			t.Fatal(err)
		}
	case <-time.After(30 * time.Second):
		t.Fatal("the updates still wait for the state file")
	}
	trust.saveMutex.Unlock()
	for deadline := time.Now().Add(2 * time.Minute); trust.isChainSaveDue(trust.getChain(), false); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the state file is not written after the hang")
		}
	}
	expectStateFile(t, log, path)
}

// The test holds a saveMutex, as a write to a hung or slow volume would.
func TestCloseWaitsForASlowWriteAndNotForAHungOne(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isRelayFile, isHung bool }{
		"slow state file": {false, false}, "slow relay file": {true, false}, "hung state file": {false, true}, "hung relay file": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log, path, relays := verifytest.NewLog(4), filepath.Join(t.TempDir(), "state"), []string{"127.0.0.1:1"}
			log.RotateKey(1)
			head := log.Commit()
			c := testutil.Must(New(Config{GenesisHash: log.Chain.GenesisHash(), Chain: log.Chain, StateFile: path}))
			c.trust.mutex.Lock()
			c.trust.head = head // observeHead would save it.
			c.trust.mutex.Unlock()
			saveMutex := &c.trust.saveMutex
			if test.isRelayFile {
				saveMutex = &c.relays.saveMutex
			}
			saveMutex.Lock()
			if !test.isHung {
				time.AfterFunc(stateSaveTimeout+time.Second, saveMutex.Unlock)
			}
			c.relays.rememberAddresses(relays)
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
				saveMutex.Unlock()
				c.Close()
			}
			expectStateFile(t, log, path)
			if stored := c.relays.loadAddresses(); !slices.Equal(stored, relays) {
				t.Errorf("the relay file has %v, expected %v", stored, relays)
			}
		})
	}
}

// The test holds saveMutex, as a write to a slow volume would.
func TestCloseOfACommandWaitsForAWriteUntilItsContextEnds(t *testing.T) {
	t.Parallel()
	for name, isCancelled := range map[string]bool{"running": false, "cancelled": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			log, path := verifytest.NewLog(4), filepath.Join(t.TempDir(), "state")
			log.RotateKey(1)
			head := log.Commit()
			c := testutil.Must(New(Config{GenesisHash: log.Chain.GenesisHash(), Chain: log.Chain, StateFile: path}))
			c.trust.mutex.Lock()
			c.trust.head = head // observeHead would save it.
			c.trust.mutex.Unlock()
			c.trust.saveMutex.Lock()
			if isCancelled {
				ctx, cancel := context.WithCancel(t.Context())
				cancel()
				c.CloseAndWait(ctx)
				c.trust.saveMutex.Unlock()
			} else {
				time.AfterFunc(closeSaveTimeout+time.Second, c.trust.saveMutex.Unlock)
			}
			c.CloseAndWait(t.Context())
			expectStateFile(t, log, path)
		})
	}
}
