# `doctor` passes a replica whose data directory belongs to root

**Found by** an independent tester of the operator's tools.

**How it showed.** After `septet log restore` as root, the replica exits with `permission denied` under its own user. `doctor`, also as root, exits
with 0.

**Cause.** `checkOwners` in internal/cli/doctor/files.go compares files only with their own directory, and skips a directory of root.

**Fix.** `checkOwners` expects one owner in both directories, and follows a symbolic link to either. It skips a group-writable directory of root, which
a container's replica can use. If both directories belong to root, `doctor` cannot know that another user runs the replica. The check of the key
files' modes skipped symbolic links, and now follows them.

**Tests.** `TestKeyAndDataDirectoriesMustHaveOneOwner`, `TestReadableKeyBehindSymbolicLinkIsReported`.
