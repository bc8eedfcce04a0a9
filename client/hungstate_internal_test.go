package client

import (
	"path/filepath"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/net/protocol"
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
