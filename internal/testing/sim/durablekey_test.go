package sim

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"github.com/lomafreight/septet/internal/replica/keystore"
	"github.com/lomafreight/septet/internal/testing/memdisk"
)

// A process ends between the rename of "secrets" and the sync of the key directory. The next process
// reads the new key and may log it, so a later power loss must keep it.
func TestStartMakesTheNextSigningKeyDurable(t *testing.T) {
	const operationsBeforeDirectorySync = 4 // create, write, sync, rename
	for seed := range uint64(10) {
		cluster := New(Options{Seed: seed})
		replica := cluster.Replicas[0]
		replica.Start() // stores the peers' addresses, so that the next start writes no key file
		replica.Crash()
		keys, err := keystore.Open(replica.Keys, cluster.entropy)
		require(t, err)
		replica.Keys.FailAt(operationsBeforeDirectorySync, memdisk.SyncFailure)
		err = keys.PrepareRotation()
		if !errors.Is(err, syscall.EIO) {
			t.Fatalf("PrepareRotation returned %v, expected EIO", err)
		}
		replica.Start()
		require(t, cluster.RunFor(time.Millisecond))
		replica.Crash()
		keys, err = keystore.Open(replica.Keys, nil)
		require(t, err)
		if keys.Next == nil {
			t.Errorf("seed %d: a power loss removed the next signing key, which the replica had read", seed)
		}
	}
}
