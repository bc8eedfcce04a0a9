package ledger

import (
	"errors"

	"github.com/lomafreight/septet/internal/base/disk"
)

// RestoreMarkerName is that of a file which is in a data directory from the first write of a restore until its last is durable.
const RestoreMarkerName = "restore-incomplete"

// ErrRestoreIncomplete reports a data directory with the file RestoreMarkerName.
var ErrRestoreIncomplete = errors.New("`septet log restore` was interrupted, and the data directory holds only a part of the log; repeat that command")

// CheckRestoreComplete returns ErrRestoreIncomplete if directory holds the remains of a restore.
func CheckRestoreComplete(directory disk.FS) error {
	if disk.Exists(directory, RestoreMarkerName) {
		return ErrRestoreIncomplete
	}
	return nil
}
