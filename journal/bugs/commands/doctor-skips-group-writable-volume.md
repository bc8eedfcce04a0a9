# `doctor` skips the files in a group-writable volume of root

**Found by** an independent tester of the operator's tools.

**How it showed.** After `septet log restore` as root into a volume with mode 2770, the replica exits with `permission denied`. `doctor` as root exits with 0.

**Cause.** `checkOwners` exempts the content of a group-writable directory of root, and not only the directory.

**Fix.** The exemption applies to each path, so the directory is walked like any other.

**Test.** `doctor.TestFileOfRootInAGroupWritableDirectoryMustBeGroupWritable`.
