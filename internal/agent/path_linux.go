package agent

import (
	"os"

	"golang.org/x/sys/unix"
)

// searchFlags open a directory without needing permission to read it.
const searchFlags = unix.O_PATH | unix.O_DIRECTORY

// findOwnExecutable returns a path that stays valid when an upgrade replaces or deletes the file.
func findOwnExecutable() (string, error) { return "/proc/self/exe", nil }

// isProcessFileSystem reports whether directory is in /proc.
func isProcessFileSystem(directory *os.File) bool {
	var status unix.Statfs_t
	return unix.Fstatfs(int(directory.Fd()), &status) == nil && status.Type == unix.PROC_SUPER_MAGIC
}

// identifyFile also returns an ID that differs between mounts, or before Linux 5.8 between devices.
func identifyFile(path string) (id fileID, mountID uint64, err error) {
	id, err = getFileID(path)
	var status unix.Statx_t
	if err == nil && unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_MNT_ID, &status) == nil && status.Mask&unix.STATX_MNT_ID != 0 {
		return id, status.Mnt_id, nil
	}
	return id, uint64(id.device), err
}
