package doctor

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// A replica needs room for snapshots and a WAL rewrite besides its log. The rest write kilobytes.
	replicaLowSpace = 5 << 30
	smallLowSpace   = 64 << 20
	// slowSyncThreshold is the fsync time at which the disk dominates a request's latency.
	slowSyncThreshold = 50 * time.Millisecond
)

// checkSecret reports a file or directory to which anyone but its owner has access.
func (r *Report) checkSecret(path string) {
	if info := r.stat(path); info != nil && info.Mode().Perm()&0o077 != 0 {
		r.fail(fmt.Sprintf("%s has mode %04o, which gives other users access to a private key", path, info.Mode().Perm()),
			"Run `chmod go= %s`. If anyone may have read the key, replace it; see runbooks/rotation.md.", path)
	}
}

// checkProtected reports a file or directory that every user may change.
func (r *Report) checkProtected(path string) { r.checkNotWorldWritable(path, fs.ModeSticky) }

// checkNotWorldWritable reports a world-writable path, unless its mode has a bit of exemptMode.
func (r *Report) checkNotWorldWritable(path string, exemptMode fs.FileMode) {
	if info := r.stat(path); info != nil && info.Mode().Perm()&0o002 != 0 && info.Mode()&exemptMode == 0 {
		r.fail(fmt.Sprintf("%s has mode %04o, which lets every user change it", path, info.Mode().Perm()), "Run `chmod o-w %s`.", path)
	}
}

// checkOwners reports mixed owners in directories, as after one run with sudo. It expects their first owner other than root.
func (r *Report) checkOwners(getOwner func(fs.FileInfo) uint32, directories ...string) {
	var expected uint32
	var resolvedPaths []string
	for _, directory := range directories {
		resolved, _ := filepath.EvalSymlinks(directory) // checkDisk reports a lack of access
		if info := r.stat(resolved); info != nil {
			expected, resolvedPaths = cmp.Or(expected, getOwner(info)), append(resolvedPaths, resolved)
		}
	}
	if expected == 0 {
		return
	}
	for _, directory := range resolvedPaths {
		r.checkOwnedBy(directory, expected, getOwner)
	}
}

func (r *Report) checkOwnedBy(directory string, expected uint32, getOwner func(fs.FileInfo) uint32) {
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, _ error) error { // checkDisk reports a lack of access
		if path == filepath.Join(directory, "lost+found") && entry.IsDir() { // It belongs to the file system.
			return fs.SkipDir
		}
		// A running replica may have removed the file since the listing. It may use a path of root, as in a container's volume, through its group.
		if child, err := os.Lstat(path); err == nil && getOwner(child) != expected && (getOwner(child) != 0 || child.Mode().Perm()&0o020 == 0) {
			r.fail(fmt.Sprintf("%s belongs to user %d, expected %d like the replica's other files", path, getOwner(child), expected),
				"Run `chown -R %d %s`, and start the replica only as that user.", expected, directory)
			return fs.SkipAll
		}
		return nil
	})
}

func getOwner(info fs.FileInfo) uint32 { return info.Sys().(*syscall.Stat_t).Uid }

// stat returns nil on failure. The check that needs the file reports its absence.
func (r *Report) stat(path string) fs.FileInfo {
	info, err := os.Stat(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.warn(err.Error(), "Run `septet doctor` as the user that runs Septet.")
	}
	return info
}

// findExistingPath returns path, or its nearest parent that getInfo does not report as absent.
func findExistingPath(path string, getInfo func(string) (fs.FileInfo, error)) string {
	if _, err := getInfo(path); errors.Is(err, fs.ErrNotExist) && path != filepath.Dir(path) {
		return findExistingPath(filepath.Dir(path), getInfo)
	}
	return path
}

// checkDisk checks that directory, or its nearest existing parent, is writable and has free space.
// It returns that directory, or "" if it is unusable.
func (r *Report) checkDisk(directory string, lowSpace uint64) (existing string, freeBytes uint64) {
	directory = findExistingPath(directory, os.Lstat) // A dangling link exists, and is not writable.
	var fileSystem unix.Statfs_t
	if err := errors.Join(unix.Statfs(directory, &fileSystem), unix.Access(directory, unix.W_OK)); err != nil {
		r.fail(fmt.Sprintf("%s is not writable: %v", directory, err), "Run `septet doctor` as the user that runs Septet. If you did, fix the owner or the mount.")
		return "", 0
	}
	freeBytes = fileSystem.Bavail * uint64(fileSystem.Bsize)
	const remedy = "Free space or enlarge the file system; see runbooks/disk-error.md."
	switch summary := fmt.Sprintf("%s has %s free", directory, formatBytes(freeBytes)); {
	case freeBytes < lowSpace/16:
		r.fail(summary, remedy)
	case fileSystem.Files > 0 && fileSystem.Ffree == 0:
		r.fail(directory+" has no free inode", remedy)
	case freeBytes < lowSpace:
		r.warn(summary+", expected at least "+formatBytes(lowSpace), remedy)
	}
	return directory, freeBytes
}

// checkDurability checks that a write to directory is durable soon, and survives a reboot.
func (r *Report) checkDurability(directory string) (syncTime time.Duration) {
	if isInMemory(directory) {
		r.warn(directory+" is in memory, and a reboot erases it", "Move it to a local disk.")
	}
	syncTime, err := measureSync(directory)
	if err != nil {
		r.fail(err.Error(), "See runbooks/disk-error.md.")
	} else if syncTime > slowSyncThreshold {
		r.warn(fmt.Sprintf("fsync in %s takes %v", directory, syncTime.Round(time.Millisecond)), "Every request waits for several. Use a local SSD.")
	}
	return syncTime
}

// measureSync returns the median time of five small synchronous writes.
func measureSync(directory string) (time.Duration, error) {
	file, err := os.CreateTemp(directory, ".doctor-")
	if err != nil {
		return 0, err
	}
	defer file.Close()
	if err := os.Remove(file.Name()); err != nil {
		return 0, err
	}
	durations := make([]time.Duration, 5)
	for i := range durations {
		start := time.Now()
		if _, err := file.Write(make([]byte, 4096)); err != nil {
			return 0, err
		}
		if err := file.Sync(); err != nil {
			return 0, err
		}
		durations[i] = time.Since(start)
	}
	return findMedian(durations), nil
}

func formatBytes(count uint64) string {
	if count < 1<<30 {
		return fmt.Sprintf("%d MiB", count>>20)
	}
	return fmt.Sprintf("%.1f GiB", float64(count)/(1<<30))
}

// checkUnauthenticatedListener reports a listener that other machines can reach.
func (r *Report) checkUnauthenticatedListener(setting, address string) {
	if address != "" && !isLoopback(address) {
		r.warn(fmt.Sprintf("%s is %q, which other machines can reach without authentication", setting, address),
			"It reveals the names of services and hosts. Bind it to 127.0.0.1, or restrict it with a firewall.")
	}
}

func isLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}

// getDialAddress returns where this machine reaches its own listener.
func getDialAddress(listenAddress string) string {
	host, port, _ := net.SplitHostPort(listenAddress)
	if ip, err := netip.ParseAddr(host); host == "" || err == nil && ip.IsUnspecified() {
		host = "127.0.0.1"
	}
	return net.JoinHostPort(host, port)
}
