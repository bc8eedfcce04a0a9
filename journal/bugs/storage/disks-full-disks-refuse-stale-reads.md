# With all disks full, reads that need no quorum were refused

**Found by** an independent tester of disk faults (`disks-full-disks-refuse-stale-reads`).

**How it showed.** `crl`, `cert root` and `name lookup` with `--allow-stale` exited with 4, and `fleet` with 3.

**Cause.** A failed node served a list of five calls, and the timers and workers of the name server and the CRL cache stopped with it.

**Fix.** It serves every call that needs no write, signature or peer: see [the design](../../full-disk.md#serving).

**Cost.** A stale read can now come from a read-only replica, as it can from one that is cut off.

**Test.** `TestFullDisksServeEveryReadThatNeedsNoQuorum` in `test/dataloss`.
