package agent

import (
	"errors"
	"fmt"
	"hash/maphash"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/lomafreight/septet/internal/agent/credentials"
	"github.com/lomafreight/septet/internal/config"
)

// A repair usually needs a new certificate. These bound the issuance if another program keeps replacing the files.
const (
	repairInterval = time.Minute
	repairBurst    = 16
)

// A fileCheck finds that the files of a delivery are no longer those that it has written. Only the delivery's task uses it.
type fileCheck struct {
	// statusHash is the result of inspectFiles after the last reload command, which may edit the files.
	statusHash uint64
	// limiter is nil until the first repair.
	limiter *rate.Limiter
}

// checkFiles sets d.isDamaged if a file is missing or empty, or the path leads to other files. After a reload of
// the agent it does so for any change. At other times an edit stays, since each write may cause it again.
func (d *delivery) checkFiles(isReload bool) {
	i := d.instance
	if isReload {
		d.store.claimDirectory()
	}
	if d.writtenCertificate == (certificateSummary{}) || d.isDamaged {
		return
	}
	statusHash, err := d.inspectFiles()
	if err == nil && isReload && statusHash != d.check.statusHash {
		err = errors.New("another program has changed a file")
	}
	if err != nil {
		if d.check.limiter == nil {
			d.check.limiter = rate.NewLimiter(rate.Every(repairInterval), repairBurst)
		}
		if d.isDamaged = isReload || d.check.limiter.Allow(); d.isDamaged {
			i.getLogger().Warn("writing the files again", "directory", i.getDirectory(), "cause", err)
		}
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.damageErr = err
}

// inspectFiles returns a hash of the status of each written file. It opens none.
func (d *delivery) inspectFiles() (statusHash uint64, err error) {
	directory := d.instance.getDirectory()
	link := filepath.Join(directory, credentials.CurrentLink)
	if generation, err := os.Readlink(link); err != nil {
		return 0, err
	} else if generation != d.store.generation {
		return 0, fmt.Errorf("%s links to %q, expected %q", link, generation, d.store.generation)
	}
	var hash maphash.Hash
	hash.SetSeed(hashSeed)
	for _, name := range d.listWrittenNames() {
		path := filepath.Join(directory, name)
		var status unix.Stat_t
		if err := unix.Stat(path, &status); err != nil {
			return 0, &os.PathError{Op: "stat", Path: path, Err: err}
		}
		if status.Mode&unix.S_IFMT != unix.S_IFREG || status.Size == 0 {
			return 0, fmt.Errorf("%s is empty or not a regular file", path)
		}
		maphash.WriteComparable(&hash, [...]int64{int64(status.Ino), status.Size, status.Mtim.Nano(), int64(status.Mode), int64(status.Uid), int64(status.Gid)})
	}
	return hash.Sum64(), nil
}

func (d *delivery) listWrittenNames() []string {
	names := slices.Concat(credentials.IssuedFiles, []string{bundleMACFile, credentials.RevocationListFile}, d.instance.service.Files.Extra)
	return slices.DeleteFunc(names, func(name string) bool {
		return d.writtenList == nil && (name == credentials.RevocationListFile || name == config.DERRevocationListFile)
	})
}

// scheduleFileCheck makes the delivery of i, if it has one, check its files. One whose write has failed does so before its next attempt.
func (i *instance) scheduleFileCheck(isReload bool) {
	if i.delivery == nil {
		return
	}
	if isReload {
		i.delivery.isReloadCheckDue.Store(true)
	}
	i.mutex.Lock()
	isDue := i.lifecycle.isRunning() && (isReload || !i.delivery.isWriteFailing.Load())
	i.mutex.Unlock()
	if isDue {
		i.delivery.task.Schedule()
	}
}
