# A liar could have logged requests verified without limit

**Found by** an independent tester of [the fix that caused it](peer-charged-for-its-bundle.md), with the liars `register-long`, `record-requests` and `replay-bundles`.

**Symptom.** A liar sent 15,000 logged requests of 1 KiB in a cycle, 40,000 a second, in bundles that named the recipient as the leader. On real processes that member used 0.77 cores, against 0.17 at 717bba9d, and never throttled the liar.

**Cause.** A bundled request among the last 16,384 entries was free, on the assumption that the cache holds it after one check. The cache counts units of 512 bytes, so long requests evict each other.

**Fix.** Each recent entry excuses one check for each sender. A correct peer needs no more, since each of its excused requests has an entry of its own.

**Cost.** None found.

**Test.** `ordering.TestBundlesThatRepeatALoggedRequestAreCharged`.
