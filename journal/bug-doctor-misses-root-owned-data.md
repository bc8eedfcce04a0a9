# `doctor` passes a replica whose data directory belongs to root

**Found by** an independent tester of the operator's tools.

**How it showed.** After `septet log restore` as root, the replica exits with `permission denied` under its own user. `doctor`, also as root, exits
with 0.

**Cause.** `checkOwners` in internal/cli/doctor/files.go compares files only with their own directory, and skips a directory of root.

**Fix.** None yet.

**Test.** `test/knownbugs/doctor-misses-root-owned-data.py`.
