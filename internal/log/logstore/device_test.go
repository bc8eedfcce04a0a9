package logstore

import (
	"errors"
	"testing"

	"github.com/lomafreight/septet/internal/base/disk"
	"github.com/lomafreight/septet/internal/testing/memdisk"
	"github.com/lomafreight/septet/internal/testing/testutil"
)

func TestScrubRepairsDamageOnTheDevice(t *testing.T) {
	for name, damage := range map[string]func(*memdisk.Disk, string, int) error{
		"behind the page cache": (*memdisk.Disk).DamageDevice,
		"unreadable block":      (*memdisk.Disk).FailBlock,
	} {
		t.Run(name, func(t *testing.T) {
			for _, location := range []struct {
				path string
				// offset counts from the end if it is negative.
				offset int
			}{{"hashes-0", 0}, {"hashes-0", 2 * int(disk.BlockLength)}, {"hashes-0", -1}, {"entries/0000000", 7}, {"entries/0000000", -20}} {
				simulated := memdisk.New(1)
				store := openStore(t, simulated)
				testutil.RequireNoError(t, errors.Join(appendUntil(store, 5*TileWidth+1), store.Maintain()))
				length := len(testutil.Must(simulated.ReadFile(location.path)))
				testutil.RequireNoError(t, damage(simulated, location.path, (length+location.offset)%length))
				for range 2 { // a bundle is verified only once its hashes are repaired
					scrubAll(t, store)
					testutil.RequireNoError(t, fillAll(store))
				}
				if store.Stats().CorruptTileCount == 0 {
					t.Fatalf("the scrub has missed the damage at %+v", location)
				}
				testutil.RequireNoError(t, errors.Join(appendUntil(store, 7*TileWidth), store.Maintain()))
				simulated.Crash()
				requireIntact(t, openStore(t, simulated))
			}
		})
	}
}
