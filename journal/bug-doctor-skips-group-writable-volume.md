# `doctor` skips the files in a group-writable volume of root

**Found by** an independent tester of the operator's tools.

**How it showed.** After `septet log restore` as root into a volume with mode 2770, the replica exits with `permission denied`. `doctor` as root exits with 0.

**Cause.** `checkOwners` exempts the content of a group-writable directory of root, and not only the directory.

**Fix.** None yet.

**Test.** `test/knownbugs/doctor-skips-group-writable-volume.py`.
